package client

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater.example/megablock/format"
)

// A Transaction is what a sender wants done: one leg for a single, several for
// a bundle.
type Transaction struct {
	// Key signs as the sender. For a key that is kept elsewhere, such as in a hardware
	// module, set Signer in its place. That may be of another curve too: see [AddressOf].
	Key    ed25519.PrivateKey
	Signer crypto.Signer
	Legs   []format.Leg
	// Memo is signed and stored, and no application sees it.
	Memo []byte

	// Sections has the reference, the idempotency key that [Transaction.PayOnce] gives, and the parties that [Transaction.Act] adds. With parties, the sender only sponsors.
	format.Sections
	// Seals are those of a [Proposal]. Cosigners make any others that the parties need, at each signing.
	Seals     []format.Seal
	Cosigners []crypto.Signer

	// Sending, unless nil, hears of each signing before [Client.Submit] sends it, so that
	// a caller who is killed has an ID to look up. Only the latest can still run. It may be
	// called on another goroutine than the caller's.
	Sending func(format.ID)

	signed func(*format.Tx) // like Sending
	lead   format.Height    // how many heights its signers are expected to take
}

// Leg returns a call to an application written on appkit.
func Leg(application, method string, args ...format.Value) format.Leg {
	return format.Leg{App: application, Call: format.EncodeCall(method, args...)}
}

// Act adds legs that act for a party. Either all legs are added so, or none. The reference is the first party's.
func (t *Transaction) Act(party format.Party, legs ...format.Leg) {
	actor := slices.IndexFunc(t.Parties, func(p format.Party) bool { return p.Account == party.Account })
	if actor < 0 {
		actor, t.Parties = len(t.Parties), append(t.Parties, party)
	}
	t.Legs, t.Actors = append(t.Legs, legs...), append(t.Actors, slices.Repeat([]uint8{uint8(actor)}, len(legs))...)
}

// identity returns a claim that has only the sender's key.
func (t Transaction) identity() (format.Claim, error) {
	switch {
	case t.Signer != nil && t.Key != nil:
		return format.Claim{}, errors.New("the transaction has both a Key and a Signer")
	case t.Signer != nil:
		return identify(t.Signer)
	}
	return identify(t.Key)
}

func (t Transaction) sender() (format.Address, error) {
	who, err := t.identity()
	return who.Key, err
}

func (t Transaction) sign(message []byte) ([]byte, error) {
	if t.Signer == nil {
		return format.Sign(t.Key, message), nil
	}
	claim, err := identify(t.Signer)
	if err == nil {
		claim, err = signWith(t.Signer, claim, message)
	}
	return claim.Signature, err
}

// Sign signs a transaction with a random salt, to expire half a window after
// the client's height. That leaves equal room for a client that is behind the
// network and for a validator that is behind the client. See [Client.Sync].
func (c *Client) Sign(t Transaction) (*format.Tx, error) {
	draft, sender, err := c.sealed(t)
	if err != nil {
		return nil, err
	}
	if t.Signer == nil {
		return draft.Sign(t.Key)
	}
	messages := [][]byte{draft.Unsigned(sender)}
	if len(messages[0]) > maxModuleMessage && t.mayUseModule() && c.verifier.book.At(c.Height()+1).Adopted() {
		messages = append(messages, nil) // It then signs only the short root of the two, of which the second is no transaction.
	}
	message, paths, err := format.Gather(messages)
	if err != nil {
		return nil, err
	}
	signature, err := t.sign(message)
	if err != nil {
		return nil, err
	}
	return draft.Assemble(sender, paths[0], signature)
}

// maxModuleMessage is the longest message that some hardware modules' tools can sign with Ed25519.
const maxModuleMessage = 1024

// mayUseModule reports whether the sender's key is of Ed25519, and kept elsewhere.
func (t Transaction) mayUseModule() bool {
	if _, isPlain := t.Signer.(ed25519.PrivateKey); isPlain || t.Signer == nil {
		return false
	}
	_, isEd25519 := t.Signer.Public().(ed25519.PublicKey)
	return isEd25519
}

func (c *Client) draft(t Transaction) format.Draft {
	return format.Draft{
		Genesis:  c.genesisHash,
		Salt:     rand.Uint64(),
		Expiry:   c.Height() + t.lead + (c.genesis.Window+1)/2,
		Legs:     t.Legs,
		Memo:     t.Memo,
		Sections: withStart(t.Sections, c.passedTime()),
	}
}

// passedTime returns a time that the chain has reached, since it never falls.
func (c *Client) passedTime() int64 {
	if time := c.verifier.time.Load(); time > 0 {
		return time
	}
	return surelyPassed()
}

// A signing makes the signature of a claim: see [signWith].
type signing func(crypto.Signer, format.Claim, []byte) (format.Claim, error)

// gatherSeals returns a draft with the seals that it needs and that there are signers for, and with all their keys. It also returns the sender.
func (c *Client) gatherSeals(t Transaction, sign signing) (d format.Draft, _ format.Address, _ error) {
	sender, err := t.identity()
	if err != nil {
		return d, sender.Key, err
	}
	d = c.draft(t)
	for _, seal := range t.Seals {
		if seal.Party < 0 || seal.Party >= len(d.Parties) || lacking(d, seal.Party) > 0 {
			d.Seals = append(d.Seals, seal)
		}
	}
	d.Sections = d.WithKey(sender.Public)
	given, passes := len(d.Seals), []signing{sign}
	if !d.HasTimes() {
		passes = []signing{signBlank, sign} // The seals cover the keys, so those must be known first.
	}
	for _, sign := range passes {
		d.Seals = d.Seals[:given]
		for _, signer := range t.Cosigners {
			if _, err := cosign(&d, sender.Key, signer, sign); err != nil {
				return d, sender.Key, err
			}
		}
		for _, seal := range d.Seals {
			d.Sections = d.WithKey(seal.Public)
		}
	}
	return d, sender.Key, nil
}

// sealed returns a draft with exactly the seals that it needs, and its sender.
func (c *Client) sealed(t Transaction) (d format.Draft, sender format.Address, err error) {
	if d, sender, err = c.gatherSeals(t, signWith); err != nil {
		return d, sender, err
	}
	for i, party := range d.Parties {
		if n := lacking(d, i); n > 0 {
			return d, sender, fmt.Errorf("party %d, %s, lacks %d of the %d seals that it needs", i, party.Account.Checksummed(), n, party.Policy.Threshold)
		}
	}
	return d, sender, nil
}

// lacking returns how many more seals a party needs.
func lacking(d format.Draft, party int) int {
	n := d.Parties[party].Policy.Threshold
	for _, seal := range d.Seals {
		if seal.Party == party {
			n--
		}
	}
	return max(n, 0)
}

func hasSeal(d format.Draft, party int, key format.Address) bool {
	return slices.ContainsFunc(d.Seals, func(s format.Seal) bool { return s.Party == party && s.Key == key })
}

// cosign adds a signer's seal for each party that has its key and lacks seals. It reports whether any party has the key.
func cosign(d *format.Draft, sender format.Address, signer crypto.Signer, sign signing) (known bool, _ error) {
	who, err := identify(signer)
	if err != nil {
		return false, err
	}
	for i, party := range d.Parties {
		if !party.Policy.Has(who.Key) {
			continue
		}
		if known = true; lacking(*d, i) == 0 || hasSeal(*d, i, who.Key) {
			continue
		}
		claim, err := sign(signer, who, d.Unsealed(i, sender))
		if err != nil {
			return known, err
		}
		d.Seals = append(d.Seals, format.SealOf(i, claim))
	}
	return known, nil
}

// Unsigned returns the transaction with zeros for its signature and seals, so that it needs no signer and cannot be sent.
func (c *Client) Unsigned(t Transaction) (*format.Tx, error) {
	d, sender, err := c.gatherSeals(t, signBlank)
	if err != nil {
		return nil, err
	}
	return d.Blank(sender)
}

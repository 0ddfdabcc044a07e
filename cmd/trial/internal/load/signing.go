package load

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater.example/megablock/format"
)

// A secret is a key, as a [pen] wants it.
type secret struct {
	scalar  edwards25519.Scalar
	address format.Address
}

func secretOf(seed [ed25519.SeedSize]byte) (s secret) {
	expanded := sha512.Sum512(seed[:])
	sized(s.scalar.SetBytesWithClamping(expanded[:32]))
	s.address = format.Address(voi.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	return s
}

// A signing is what a transaction needs beyond its sender's key.
type signing struct {
	format.Sections
	sealers []sealer
}

// A sealer is a key that seals for a party.
type sealer struct {
	party int
	secret
}

// act adds a party, for which some keys seal.
func (s *signing) act(party format.Party, keys ...secret) {
	for _, key := range keys {
		s.sealers = append(s.sealers, sealer{len(s.Parties), key})
	}
	s.Parties = append(s.Parties, party)
}

// signTx makes a transaction of a draft, with the sections and the seals of a signing unless that is nil.
func (p *pen) signTx(d format.Draft, s *signing, sender secret) (*format.Tx, error) {
	if s != nil {
		d.Sections = s.Sections
	}
	if s == nil || s.Parties == nil {
		return format.ParseTx(p.sign(d.Unsigned(sender.address), sender.scalar, sender.address))
	}
	signature := func(message []byte, key secret) []byte {
		return p.sign(message, key.scalar, key.address)[len(message):]
	}
	var message []byte
	for i, key := range s.sealers {
		if i == 0 || key.party != s.sealers[i-1].party {
			message = d.Unsealed(key.party, sender.address)
		}
		d.Seals = append(d.Seals, format.Seal{Party: key.party, Key: key.address, Signature: [ed25519.SignatureSize]byte(signature(message, key.secret))})
	}
	return d.Assemble(sender.address, nil, signature(d.Unsigned(sender.address), sender))
}

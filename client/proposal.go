package client

import (
	"bytes"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
)

// MaxProposalBytes bounds the file of a [Proposal].
const MaxProposalBytes = 4 * format.MaxTxBytes

// A Proposal is a transaction that gathers its parties' seals. It needs no network, and lasts until its NotAfter.
// Once it has them all, whoever holds it can send it, and its idempotency key or its reference lets it run once.
// To take it back, see [Client.Revoke].
type Proposal struct {
	draft format.Draft // without a salt or an expiry; every seal has been verified
}

// Propose returns a proposal for the network with a genesis hash. The transaction needs parties, and no signing key.
// It also needs [Transaction.PayOnce], or else a reference and NotAfter.
func Propose(genesis format.Hash, t Transaction) (*Proposal, error) {
	d := format.Draft{Genesis: genesis, Legs: t.Legs, Memo: t.Memo, Sections: withStart(t.Sections, surelyPassed())}
	if d.Keys = nil; d.Parties == nil || d.Reference == 0 && !d.IsKeyed() || !d.HasTimes() {
		return nil, errors.New("a proposal needs parties, an idempotency key or a reference, and a time after which it lapses")
	}
	if d.IsKeyed() && time.Until(time.UnixMilli(d.NotAfter)) > MaxProposalLife {
		return nil, errors.New("the deadline lies over 90 days ahead by this machine's clock, so the proposal could not be revoked: give it a reference in place of an idempotency key")
	}
	tx, err := d.Blank(format.Address{})
	if err != nil {
		return nil, err
	}
	d, _ = tx.Draft() // which shares nothing with the caller
	d.Seals = nil
	return &Proposal{d}, nil
}

// Genesis returns the hash of the genesis of the proposal's network.
func (p *Proposal) Genesis() format.Hash { return p.draft.Genesis }

// Digest returns what all the seals cover, so that signers can compare what they were shown.
func (p *Proposal) Digest() format.Hash { return format.Sum(p.draft.Unsigned(format.Address{})) }

// Transaction returns what is proposed, with its seals so far. Give it any Key to submit it. Nothing else of it may be changed.
func (p *Proposal) Transaction() Transaction {
	return Transaction{Legs: p.draft.Legs, Memo: p.draft.Memo, Sections: p.draft.Sections, Seals: slices.Clone(p.draft.Seals)}
}

// Lacking returns how many more seals a party needs.
func (p *Proposal) Lacking(party int) int { return lacking(p.draft, party) }

// Sign adds a signer's seal for each party that has its key and lacks seals. It fails if no party has that key.
func (p *Proposal) Sign(signer crypto.Signer) error {
	known, err := cosign(&p.draft, format.Address{}, signer, signWith)
	if err == nil && !known {
		err = errors.New("no party of the proposal has that key")
	}
	return err
}

// Merge adds the seals of another copy of the proposal.
func (p *Proposal) Merge(other *Proposal) error {
	if other.Digest() != p.Digest() {
		return errors.New("they are not copies of one proposal")
	}
	for _, seal := range other.draft.Seals {
		p.add(seal)
	}
	return nil
}

func (p *Proposal) add(seal format.Seal) {
	if !hasSeal(p.draft, seal.Party, seal.Key) {
		p.draft.Seals = append(p.draft.Seals, seal)
	}
}

type proposalFile struct {
	Proposal []byte     `json:"proposal"`
	Seals    []sealFile `json:"seals"`
}

type sealFile struct {
	Party     int               `json:"party"`
	Key       format.Address    `json:"key"`
	Signature []byte            `json:"signature"`
	Public    *format.PublicKey `json:"public_key,omitempty"`
}

// Encode returns the proposal's file, which is JSON.
func (p *Proposal) Encode() []byte {
	file := proposalFile{p.draft.Unsigned(format.Address{}), []sealFile{}}
	for _, seal := range p.draft.Seals {
		file.Seals = append(file.Seals, sealFile{seal.Party, seal.Key, seal.WholeSignature(), seal.Public})
	}
	text, _ := json.MarshalIndent(file, "", "  ") // None of its types can fail.
	return append(text, '\n')
}

// ParseProposal decodes a proposal's file, and verifies its seals.
func ParseProposal(text []byte) (*Proposal, error) {
	if len(text) > MaxProposalBytes {
		return nil, fmt.Errorf("a proposal has at most %d bytes", MaxProposalBytes)
	}
	var file proposalFile
	if err := usertext.DecodeJSON(text, &file); err != nil {
		return nil, err
	}
	d, err := format.ParseUnsigned(file.Proposal)
	if err != nil {
		return nil, fmt.Errorf("proposal: %w", err)
	}
	p, err := Propose(d.Genesis, Transaction{Legs: d.Legs, Memo: d.Memo, Sections: d.Sections})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(p.draft.Unsigned(format.Address{}), file.Proposal) {
		return nil, errors.New("proposal: its sender, salt and expiry must be zero")
	}
	for i, seal := range file.Seals {
		if seal.Party < 0 || seal.Party >= len(d.Parties) || !d.Parties[seal.Party].Policy.Has(seal.Key) {
			return nil, fmt.Errorf("seal %d: there is no party %d with the key %s", i, seal.Party, seal.Key.Checksummed())
		}
		if hasSeal(p.draft, seal.Party, seal.Key) {
			return nil, fmt.Errorf("seal %d repeats an earlier one", i)
		}
		claim := format.Claim{Key: seal.Key, Message: d.Unsealed(seal.Party, format.Address{}), Signature: seal.Signature, Public: seal.Public}
		if !claim.Verify() {
			return nil, fmt.Errorf("seal %d is not the signature of %s on this proposal, so one of them was altered", i, seal.Key.Checksummed())
		}
		p.add(format.SealOf(seal.Party, claim))
	}
	return p, nil
}

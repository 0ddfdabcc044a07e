// Package certificate proves that a manifest was decided.
//
// A certificate is a block header, the precommits for it, and the manifest that
// the header names. Whoever holds the genesis and its links can check one alone, whatever its
// height and wherever it came from.
package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// MaxBytes bounds a certificate.
const MaxBytes = MaxSignedHeaderBytes + format.MaxManifestBytes + 16

// ErrInvalid is wrapped by every error of this package.
var ErrInvalid = errors.New("invalid certificate")

// ErrUnknownRoster is wrapped too if a certificate names other validators than the book has for its
// height. That need not be a lie: fetch the links that the book lacks, and try again.
var ErrUnknownRoster = errors.New("it names validators that no known charter gives its height")

// A Certificate is a decoded certificate. Two for one height agree in Time and
// Manifest, and may differ in the rest. None of it may be changed.
type Certificate struct {
	Bytes  []byte // the encoding, to store or send
	Height format.Height
	// Time is the header's, in Unix milliseconds. The next manifest carries it.
	Time     int64
	Round    int
	Manifest *format.Manifest
	// Header is the hash of the header, and Parent that of the header below, which it names.
	Header, Parent format.Hash
	// Fences are the header's. Only validators need them.
	Fences Fences
	// Signers lists whose precommits it holds, by slot and in
	// ascending order. A validator that is missing may merely have been slower
	// than the quorum. [Parse] leaves it nil.
	Signers []int
}

// Parse decodes a certificate WITHOUT checking its signatures. It is for bytes
// that this node has verified before, and for deciding whether to verify.
func Parse(b []byte) (*Certificate, error) {
	c, _, err := parse(b)
	return c, err
}

func parse(b []byte) (*Certificate, *decision, error) {
	signedHeader, encoded, err := Split(b)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	d, err := readDecision(signedHeader)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if !d.names(encoded) {
		return nil, nil, fmt.Errorf("%w: the header names another manifest", ErrInvalid)
	}
	manifest, err := format.ParseManifest(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: manifest: %w", ErrInvalid, err)
	}
	if manifest.Height != format.Height(d.height) {
		return nil, nil, fmt.Errorf("%w: header of height %d, manifest of %d", ErrInvalid, d.height, manifest.Height)
	}
	return &Certificate{
		Bytes: b, Height: manifest.Height, Time: d.time.UnixMilli(), Round: int(d.round), Manifest: manifest,
		Header: d.header, Parent: d.parent, Fences: FencesIn(d.appHash),
	}, d, nil
}

// ChainID returns what every signed message of a network holds. It is taken from the hash of the
// genesis, so no signature counts on another network, even one of the same name.
func ChainID(g *genesis.Genesis) string { return g.Hash().String()[:chainIDDigits] }

// A Verifier checks the certificates of one network. It is safe for concurrent use.
type Verifier struct {
	// Quick, unless it is nil, reports whether some signatures are all right. The library judges those that it refuses.
	// It must be set before any use.
	Quick func([]format.Claim) bool

	book    *genesis.Book
	chainID func() string
	eras    Eras[*voters]
}

// NewVerifier returns the verifier of a valid genesis whose validators never change.
func NewVerifier(g *genesis.Genesis) *Verifier { return Following(genesis.NewBook(g)) }

// Following returns a verifier that goes by each height's roster in a book.
func Following(book *genesis.Book) *Verifier {
	return &Verifier{book: book, chainID: sync.OnceValue(func() string { return ChainID(book.Genesis()) })}
}

func (v *Verifier) voters(height format.Height) *voters {
	return v.eras.Get(v.book.Era(height), votersOf)
}

// SameVoters reports whether two heights have the same consensus keys, with the same powers.
func (v *Verifier) SameVoters(a, b format.Height) bool { return v.voters(a).hash == v.voters(b).hash }

// Fits returns an error unless a certificate is small enough to be worth decoding.
func (v *Verifier) Fits(b []byte) error {
	signedHeader, manifest, err := Split(b)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if len(signedHeader) <= headerBytes+precommitBytes*v.book.Slots() {
		return nil
	}
	if m, err := format.ParseManifest(manifest); err == nil && m.Height > genesis.Notice {
		return fmt.Errorf("%w: it is too large for this network, so %w", ErrInvalid, ErrUnknownRoster)
	}
	return fmt.Errorf("%w: it is too large for this network", ErrInvalid)
}

// Verify decodes a certificate, and checks that validators with more than two
// thirds of the power precommitted its manifest on this network. Every signature
// in it must be good, also those beyond the quorum. Each validator has one place
// for its signature, so none counts twice.
func (v *Verifier) Verify(b []byte) (*Certificate, error) {
	if err := v.Fits(b); err != nil {
		return nil, err
	}
	c, d, err := parse(b)
	if err != nil {
		return nil, err
	}
	voters := v.voters(c.Height)
	if string(d.chainID) != v.chainID() {
		return nil, fmt.Errorf("%w: it belongs to a network with another genesis", ErrInvalid)
	}
	if other := !bytes.Equal(d.validatorsHash, voters.hash[:]); other && c.Height > genesis.Notice {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, ErrUnknownRoster)
	} else if other {
		return nil, fmt.Errorf("%w: it names other validators than the genesis", ErrInvalid)
	}
	if err := voters.verify(d, v.Quick); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	c.Signers = voters.signers(d)
	return c, nil
}

// Roll returns who proposed a certificate's megablock and who signed it, by
// slot, WITHOUT checking a signature. It is for certificates
// that this node has verified before.
func (v *Verifier) Roll(c *Certificate) (proposer int, signers []int, err error) {
	_, d, err := parse(c.Bytes)
	if err != nil {
		return 0, nil, err
	}
	voters := v.voters(c.Height)
	if !bytes.Equal(d.validatorsHash, voters.hash[:]) { // It was verified by an earlier roster like its own.
		return 0, nil, fmt.Errorf("%w: %w", ErrInvalid, ErrUnknownRoster)
	}
	seat := slices.IndexFunc(voters.list, func(v voter) bool { return bytes.Equal(v.address, d.proposer) })
	if seat < 0 || len(d.precommits) != len(voters.list) {
		return 0, nil, fmt.Errorf("%w: it names other validators", ErrInvalid)
	}
	return voters.list[seat].slot, voters.signers(d), nil
}

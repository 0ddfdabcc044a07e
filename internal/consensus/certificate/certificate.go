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

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
)

// MaxBytes bounds a certificate.
const MaxBytes = comet.MaxSignedHeaderBytes + format.MaxManifestBytes + 16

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

func parse(b []byte) (*Certificate, comet.Decision, error) {
	d, err := comet.Decode(b)
	if err != nil {
		return nil, d, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	manifest, err := format.ParseManifest(d.Manifest)
	if err != nil {
		return nil, d, fmt.Errorf("%w: manifest: %w", ErrInvalid, err)
	}
	if manifest.Height != format.Height(d.Height) {
		return nil, d, fmt.Errorf("%w: header of height %d, manifest of %d", ErrInvalid, d.Height, manifest.Height)
	}
	return &Certificate{
		Bytes:    b,
		Height:   manifest.Height,
		Time:     d.Time.UnixMilli(),
		Round:    int(d.Commit.Round),
		Manifest: manifest,
	}, d, nil
}

// A Verifier checks the certificates of one network. It is safe for concurrent use.
type Verifier struct {
	book     *genesis.Book
	networks comet.Eras[*comet.Network]
}

// NewVerifier returns the verifier of a valid genesis whose validators never change.
func NewVerifier(g *genesis.Genesis) *Verifier { return Following(genesis.NewBook(g)) }

// Following returns a verifier that goes by each height's roster in a book.
func Following(book *genesis.Book) *Verifier { return &Verifier{book: book} }

func (v *Verifier) network(height format.Height) *comet.Network {
	return v.networks.Get(v.book.Era(height), func(era *genesis.Era) *comet.Network { return comet.NetworkOf(v.book.Genesis(), era.Roster) })
}

// Fits returns an error unless a certificate is small enough to be worth decoding.
func (v *Verifier) Fits(b []byte) error {
	switch {
	case comet.Fits(b, v.book.Slots()):
		return nil
	case comet.Fits(b, format.MaxValidators) && comet.HeightOf(b) > genesis.Notice:
		return fmt.Errorf("%w: it is too large for this network, so %w", ErrInvalid, ErrUnknownRoster)
	}
	return fmt.Errorf("%w: it is malformed, or too large for this network", ErrInvalid)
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
	network := v.network(c.Height)
	if d.ChainID != network.ChainID {
		return nil, fmt.Errorf("%w: it belongs to a network with another genesis", ErrInvalid)
	}
	if c.Height > genesis.Notice && !bytes.Equal(d.ValidatorsHash, network.Hash) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, ErrUnknownRoster)
	}
	if err := network.Validators.VerifyCommit(d.ChainID, d.Commit.BlockID, d.Height, d.Commit); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	c.Signers = signersOf(d, network)
	return c, nil
}

// Roll returns who proposed a certificate's megablock and who signed it, by
// slot, WITHOUT checking a signature. It is for certificates
// that this node has verified before.
func (v *Verifier) Roll(c *Certificate) (proposer int, signers []int, err error) {
	d, err := comet.Decode(c.Bytes)
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	network := v.network(c.Height)
	seat, _ := network.Validators.GetByAddress(d.ProposerAddress)
	if seat < 0 || len(d.Commit.Signatures) != len(network.Index) {
		return 0, nil, fmt.Errorf("%w: it names other validators", ErrInvalid)
	}
	return network.Index[seat], signersOf(d, network), nil
}

func signersOf(d comet.Decision, network *comet.Network) (signers []int) {
	for seat, precommit := range d.Commit.Signatures {
		if precommit.BlockIDFlag == types.BlockIDFlagCommit {
			signers = append(signers, network.Index[seat])
		}
	}
	slices.Sort(signers)
	return signers
}

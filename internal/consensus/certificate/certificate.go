// Package certificate proves that a manifest was decided.
//
// A certificate is a block header, the precommits for it, and the manifest that
// the header names. Whoever holds the genesis can check one alone, whatever its
// height and wherever it came from.
package certificate

import (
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

// A Certificate is a decoded certificate. Two for one height agree in Time and
// Manifest, and may differ in the rest. None of it may be changed.
type Certificate struct {
	Bytes  []byte // the encoding, to store or send
	Height format.Height
	// Time is the header's, in Unix milliseconds. The next manifest carries it.
	Time     int64
	Round    int
	Manifest *format.Manifest
	// Signers lists whose precommits it holds, by index in the genesis and in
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
type Verifier struct{ network *comet.Network }

// NewVerifier returns the verifier of a valid genesis.
func NewVerifier(g *genesis.Genesis) *Verifier { return &Verifier{comet.NewNetwork(g)} }

// Verify decodes a certificate, and checks that validators with more than two
// thirds of the power precommitted its manifest on this network. Every signature
// in it must be good, also those beyond the quorum. Each validator has one place
// for its signature, so none counts twice.
func (v *Verifier) Verify(b []byte) (*Certificate, error) {
	if !v.network.Fits(b) {
		return nil, fmt.Errorf("%w: it is malformed, or too large for this network", ErrInvalid)
	}
	c, d, err := parse(b)
	if err != nil {
		return nil, err
	}
	if d.ChainID != v.network.ChainID {
		return nil, fmt.Errorf("%w: it belongs to a network with another genesis", ErrInvalid)
	}
	if err := v.network.Validators.VerifyCommit(d.ChainID, d.Commit.BlockID, d.Height, d.Commit); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	c.Signers = v.signers(d)
	return c, nil
}

// Roll returns who proposed a certificate's megablock and who signed it, by
// index in the genesis, WITHOUT checking a signature. It is for certificates
// that this node has verified before.
func (v *Verifier) Roll(c *Certificate) (proposer int, signers []int, err error) {
	d, err := comet.Decode(c.Bytes)
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	seat, _ := v.network.Validators.GetByAddress(d.ProposerAddress)
	if seat < 0 || len(d.Commit.Signatures) != len(v.network.Index) {
		return 0, nil, fmt.Errorf("%w: it names other validators", ErrInvalid)
	}
	return v.network.Index[seat], v.signers(d), nil
}

func (v *Verifier) signers(d comet.Decision) (signers []int) {
	for seat, precommit := range d.Commit.Signatures {
		if precommit.BlockIDFlag == types.BlockIDFlagCommit {
			signers = append(signers, v.network.Index[seat])
		}
	}
	slices.Sort(signers)
	return signers
}

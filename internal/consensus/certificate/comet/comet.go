// Package comet states a genesis and a certificate in CometBFT's types. It is
// shared by the engine, which makes certificates, and by the package that checks
// them. Nothing else in the node should import it.
package comet

import (
	"bytes"
	"fmt"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	tagCertificate = 'C'
	// These are room for a header, and for each precommit.
	headerBytes, precommitBytes = 1 << 10, 128
	// MaxSignedHeaderBytes is room for both in the largest network.
	MaxSignedHeaderBytes = headerBytes + precommitBytes*format.MaxValidators
)

// A Network is a genesis as CometBFT sees it. CometBFT sorts validators by power
// and address, and a validator's place in that order is its seat.
type Network struct {
	// ChainID is part of every signed message. It is taken from the hash of the
	// genesis, so no signature counts on another network, even one of the same name.
	ChainID string
	// Validators must be copied before it is changed.
	Validators *types.ValidatorSet
	Seat       []int32 // by index in the genesis
	Index      []int   // by seat
}

// NewNetwork translates a valid genesis.
func NewNetwork(g *genesis.Genesis) *Network { return NetworkOf(g, g.Roster()) }

// NetworkOf translates one of a network's rosters.
func NetworkOf(g *genesis.Genesis, roster genesis.Roster) *Network {
	validators := make([]*types.Validator, len(roster))
	for i, v := range roster {
		validators[i] = types.NewValidator(ed25519.PubKey(v.ConsensusKey[:]), v.Power)
	}
	n := &Network{
		ChainID:    g.Hash().String()[:types.MaxChainIDLen],
		Validators: types.NewValidatorSet(validators),
		Seat:       make([]int32, len(validators)),
		Index:      make([]int, len(validators)),
	}
	for i, v := range validators {
		n.Seat[i], _ = n.Validators.GetByAddress(v.Address)
		n.Index[n.Seat[i]] = i
	}
	return n
}

// Fits reports whether a certificate's signed header is small enough for this network. One
// that is padded with absent precommits takes fifty times its size to decode.
func (n *Network) Fits(certificate []byte) bool {
	r := codec.NewReader(certificate)
	r.Tag(tagCertificate, "a certificate")
	r.Bytes(headerBytes+precommitBytes*len(n.Index), "signed header")
	return r.Err() == nil
}

// A Decision is the content of a certificate.
type Decision struct {
	types.SignedHeader
	Manifest []byte
}

// Encode returns the bytes of the certificate.
func (d Decision) Encode() []byte {
	header, err := d.ToProto().Marshal()
	if err != nil {
		panic(fmt.Sprintf("comet: encode a signed header: %v", err))
	}
	b := append(make([]byte, 0, len(header)+len(d.Manifest)+8), tagCertificate)
	return codec.AppendBytes(codec.AppendBytes(b, header), d.Manifest)
}

// Decode accepts only what [Decision.Encode] can have written, for a commit
// that names the header and a header that names the manifest. It checks no
// signature.
func Decode(b []byte) (Decision, error) {
	r := codec.NewReader(b)
	r.Tag(tagCertificate, "a certificate")
	header := r.Bytes(MaxSignedHeaderBytes, "signed header")
	manifest := r.Bytes(format.MaxManifestBytes, "manifest")
	if err := r.Close(); err != nil {
		return Decision{}, err
	}
	signed, err := decodeSignedHeader(header)
	if err != nil {
		return Decision{}, fmt.Errorf("%w: signed header: %w", codec.ErrMalformed, err)
	}
	d := Decision{SignedHeader: *signed, Manifest: manifest}
	if !bytes.Equal(d.DataHash, types.Txs{manifest}.Hash()) {
		return Decision{}, fmt.Errorf("%w: the header names another manifest", codec.ErrMalformed)
	}
	if !bytes.Equal(d.Encode(), b) {
		return Decision{}, fmt.Errorf("%w: the signed header is not canonical", codec.ErrMalformed)
	}
	return d, nil
}

func decodeSignedHeader(b []byte) (*types.SignedHeader, error) {
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(b); err != nil {
		return nil, err
	}
	signed, err := types.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, err
	}
	if err := signed.ValidateBasic(message.GetHeader().GetChainID()); err != nil {
		return nil, err
	}
	if id := signed.Commit.BlockID; !id.IsComplete() {
		return nil, fmt.Errorf("incomplete block ID %v", id)
	}
	return signed, nil
}

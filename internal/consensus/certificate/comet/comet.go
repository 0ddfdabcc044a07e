// Package comet states a genesis and a certificate in CometBFT's types, for the engine, which
// makes certificates. Nothing else in the node should import it.
package comet

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// A Network is a genesis as CometBFT sees it. CometBFT sorts validators by power
// and address, and a validator's place in that order is its seat.
type Network struct {
	// ChainID is part of every signed message. It is taken from the hash of the
	// genesis, so no signature counts on another network, even one of the same name.
	ChainID string
	// Validators must be copied before it is changed.
	Validators *types.ValidatorSet
	Hash       []byte  // of Validators, as a header has it
	Seat       []int32 // by slot; -1 for one without power
	Index      []int   // by seat
}

// ChainID returns [Network.ChainID].
func ChainID(g *genesis.Genesis) string { return certificate.ChainID(g) }

// NewNetwork translates a valid genesis.
func NewNetwork(g *genesis.Genesis) *Network { return NetworkOf(g, g.Roster()) }

// NetworkOf translates one of a network's rosters.
func NetworkOf(g *genesis.Genesis, roster genesis.Roster) *Network {
	var validators []*types.Validator
	var slots []int
	for slot, v := range roster {
		if v.Power > 0 {
			validators, slots = append(validators, types.NewValidator(ed25519.PubKey(v.ConsensusKey[:]), v.Power)), append(slots, slot)
		}
	}
	n := &Network{
		ChainID:    ChainID(g),
		Validators: types.NewValidatorSet(validators),
		Seat:       slices.Repeat([]int32{-1}, len(roster)),
		Index:      make([]int, len(validators)),
	}
	n.Hash = n.Validators.Hash()
	for i, slot := range slots {
		n.Seat[slot], _ = n.Validators.GetByAddress(validators[i].Address)
		n.Index[n.Seat[slot]] = slot
	}
	return n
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
	return certificate.Join(header, d.Manifest)
}

// Decode accepts only what [Decision.Encode] can have written, for a commit
// that names the header and a header that names the manifest. It checks no
// signature.
func Decode(b []byte) (Decision, error) {
	header, manifest, err := certificate.Split(b)
	if err != nil {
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

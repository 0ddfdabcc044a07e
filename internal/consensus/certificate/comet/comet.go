// Package comet states a genesis and a certificate in CometBFT's types. It is
// shared by the engine, which makes certificates, and by the package that checks
// them. Nothing else in the node should import it.
package comet

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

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
	Hash       []byte  // of Validators, as a header has it
	Seat       []int32 // by slot; -1 for one without power
	Index      []int   // by seat
}

// ChainID returns [Network.ChainID].
func ChainID(g *genesis.Genesis) string { return g.Hash().String()[:types.MaxChainIDLen] }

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

// Eras keeps something that is costly to make for each of the last few eras that were asked about. The zero value is ready.
type Eras[T any] struct {
	mu   sync.Mutex
	kept atomic.Pointer[[]ofEra[T]]
}

type ofEra[T any] struct {
	era   *genesis.Era
	value T
}

const keptEras = 8

// Get returns an era's value.
func (e *Eras[T]) Get(era *genesis.Era, build func(*genesis.Era) T) T {
	if value, ok := e.find(era); ok {
		return value
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	value, ok := e.find(era)
	if !ok {
		value = build(era)
		kept := []ofEra[T]{{era, value}}
		if before := e.kept.Load(); before != nil {
			kept = append(kept, (*before)[:min(len(*before), keptEras-1)]...)
		}
		e.kept.Store(&kept)
	}
	return value
}

func (e *Eras[T]) find(era *genesis.Era) (value T, ok bool) {
	if kept := e.kept.Load(); kept != nil {
		for _, k := range *kept {
			if k.era == era {
				return k.value, true
			}
		}
	}
	return value, false
}

// Fits reports whether a certificate's signed header is small enough for so many validators. One
// that is padded with absent precommits takes fifty times its size to decode.
func Fits(certificate []byte, validators int) bool {
	r := codec.NewReader(certificate)
	r.Tag(tagCertificate, "a certificate")
	r.Bytes(headerBytes+precommitBytes*validators, "signed header")
	return r.Err() == nil
}

// HeightOf returns the height that a certificate's manifest claims, or zero. It does not decode the signed header.
func HeightOf(certificate []byte) format.Height {
	r := codec.NewReader(certificate)
	r.Tag(tagCertificate, "a certificate")
	r.Bytes(MaxSignedHeaderBytes, "signed header")
	m, err := format.ParseManifest(r.Bytes(format.MaxManifestBytes, "manifest"))
	if err != nil {
		return 0
	}
	return m.Height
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

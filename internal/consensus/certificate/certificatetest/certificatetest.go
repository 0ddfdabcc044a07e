// Package certificatetest makes certificates without running consensus, for tests.
package certificatetest

import (
	"crypto/ed25519"
	"fmt"
	"time"

	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
)

// Key returns the consensus key that [Validators] gives validator i.
func Key(i int) ed25519.PrivateKey {
	seed := format.Sum(fmt.Append(nil, "consensus ", i))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Validators returns validators with the given powers, for a genesis.
func Validators(powers ...int64) []genesis.Validator {
	validators := make([]genesis.Validator, len(powers))
	for i, power := range powers {
		key := format.AddressOf(Key(i))
		validators[i] = genesis.Validator{Name: fmt.Sprint("v", i), Power: power, ConsensusKey: key, NodeKey: key}
	}
	return validators
}

// Sign returns a certificate of the manifest, with a header time in Unix
// milliseconds. The genesis must have its validators from [Validators]. Those
// named sign, or all if none is named.
func Sign(g *genesis.Genesis, manifest *format.Manifest, headerTime int64, signers ...int) []byte {
	return SignWith(Key, g, manifest, headerTime, signers...)
}

// SignWith is [Sign] for any genesis, given each validator's consensus key.
func SignWith(key func(validator int) ed25519.PrivateKey, g *genesis.Genesis, manifest *format.Manifest, headerTime int64, signers ...int) []byte {
	return SignFor(g.Roster(), key, g, manifest, headerTime, signers...)
}

// SignFor is [SignWith] for a later roster.
func SignFor(roster genesis.Roster, key func(validator int) ed25519.PrivateKey, g *genesis.Genesis, manifest *format.Manifest, headerTime int64, signers ...int) []byte {
	return sign(roster, key, g, manifest, headerTime, nil, signers)
}

// SignFenced is [Sign] for a header that has fences.
func SignFenced(g *genesis.Genesis, manifest *format.Manifest, headerTime int64, fences certificate.Fences, signers ...int) []byte {
	return sign(g.Roster(), Key, g, manifest, headerTime, fences.AppHash(manifest.Root[:]), signers)
}

func sign(roster genesis.Roster, key func(int) ed25519.PrivateKey, g *genesis.Genesis, manifest *format.Manifest, headerTime int64, appHash []byte, signers []int) []byte {
	network, encoded := comet.NetworkOf(g, roster), manifest.Encode()
	header := &types.Header{
		Version:         cmtversion.Consensus{Block: version.BlockProtocol},
		ChainID:         network.ChainID,
		Height:          int64(manifest.Height),
		Time:            time.UnixMilli(headerTime).UTC(),
		DataHash:        types.Txs{encoded}.Hash(),
		ValidatorsHash:  network.Validators.Hash(),
		AppHash:         appHash,
		ProposerAddress: network.Validators.Validators[0].Address,
	}
	commit := &types.Commit{
		Height:  header.Height,
		BlockID: types.BlockID{Hash: header.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: header.DataHash}},
	}
	for range network.Index {
		commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
	}
	if len(signers) == 0 {
		signers = network.Index
	}
	for _, i := range signers {
		seat := network.Seat[i]
		commit.Signatures[seat] = types.CommitSig{
			BlockIDFlag:      types.BlockIDFlagCommit,
			ValidatorAddress: network.Validators.Validators[seat].Address,
			Timestamp:        header.Time,
		}
		commit.Signatures[seat].Signature = ed25519.Sign(key(i), commit.VoteSignBytes(network.ChainID, seat))
	}
	return comet.Decision{SignedHeader: types.SignedHeader{Header: header, Commit: commit}, Manifest: encoded}.Encode()
}

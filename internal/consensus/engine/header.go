package engine

import (
	"bytes"
	"errors"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"
	"github.com/cometbft/cometbft/version"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// This file puts a manifest into a CometBFT block, and checks that others have done so. Clients and
// remote signers know that format, so a header has every field as a CometBFT node would fill it in.

// A parent is all that a new block takes from the one below it, which need not be decided. At the genesis it has only a time.
type parent struct {
	height   format.Height
	time     time.Time
	id       types.BlockID
	manifest *format.Manifest
	root     []byte      // the manifest's
	digest   format.Hash // the manifest's
	fences   certificate.Fences
	builder  int
	lag      format.Height // see [Round.Lag]; the most that it can be, if only the certificate is known
}

func (p parent) hash() format.Hash { return wire.FromBlockID(p.id).Hash }

func (all *rosters) parentFrom(header *types.Header, id types.BlockID, manifest *format.Manifest) parent {
	return parent{
		height: manifest.Height, time: header.Time, id: id, manifest: manifest, root: manifest.Root[:], digest: format.Sum(manifest.Encode()),
		fences: certificate.FencesIn(header.AppHash), builder: all.at(manifest.Height).builderOf(header), lag: contract.Depth - 1,
	}
}

// parentOf takes a verified certificate, or nil for the genesis, and also returns its commit. The error is
// [certificate.ErrUnknownRoster] if the book now gives its height other validators than those who signed it.
func (all *rosters) parentOf(c *certificate.Certificate) (parent, *types.Commit, error) {
	if c == nil {
		return parent{time: all.genesis.Time.UTC(), builder: nobody}, new(types.Commit), nil
	}
	d, err := comet.Decode(c.Bytes)
	if err != nil {
		return parent{}, nil, err
	}
	if !bytes.Equal(d.ValidatorsHash, all.at(c.Height).Hash) {
		return parent{}, nil, certificate.ErrUnknownRoster
	}
	return all.parentFrom(d.Header, d.Commit.BlockID, c.Manifest), d.Commit, nil
}

// oneEmptyResult is the hash of the results of a block's one transaction, the manifest.
var oneEmptyResult = types.NewResults([]*abci.ExecTxResult{{}}).Hash()

// parametersHash is that of CometBFT's limits on a block, which bind nothing here. They leave it the room that it would reserve.
func (all *rosters) parametersHash() []byte {
	parameters := types.DefaultConsensusParams()
	parameters.Block.MaxBytes = max(wire.MaxBlockBytes, types.MaxOverheadForBlock+types.MaxHeaderBytes+types.MaxCommitBytes(all.size()))
	return parameters.Hash()
}

// makeBlock takes the precommits of its builder's tip, by the seats of that roster. That is the parent or one of the
// two blocks before. The block's time is their weighted median, or just after the parent's if that is no earlier.
func (all *rosters) makeBlock(below parent, manifest []byte, commit *types.Commit, builder types.Address) *types.Block {
	at := below.time
	var root, results []byte
	if below.height > 0 {
		var times []*cmttime.WeightedTime
		var total int64
		r := all.at(format.Height(commit.Height))
		for _, validator := range r.Index {
			if precommit := r.precommitIn(commit, validator); precommit != nil {
				times, total = append(times, cmttime.NewWeightedTime(precommit.Timestamp, r.power(validator))), total+r.power(validator)
			}
		}
		if at = cmttime.WeightedMedian(times, total); !at.After(below.time) {
			at = below.time.Add(time.Millisecond)
		}
		root, results = all.fencesAbove(below, commit).AppHash(below.root), oneEmptyResult
	}
	height := below.height + 1
	block := types.MakeBlock(int64(height), types.Txs{manifest}, commit, nil)
	block.Populate(cmtversion.Consensus{Block: version.BlockProtocol}, all.chainID, at, below.id,
		all.at(height).Hash, all.at(height+1).Hash, all.parametersHash(), root, results, builder)
	return block
}

// checkHeader fails unless a block that has passed [rosters.checkBlock] is what some validator could have made on a parent.
func (all *rosters) checkHeader(below parent, block *types.Block) error {
	switch {
	case len(block.Txs) != 1:
		return errors.New("a block without a manifest")
	case !all.at(below.height + 1).Validators.HasAddress(block.ProposerAddress):
		return errors.New("a block that names no validator as its builder")
	case block.LastCommit.Height == 0 && len(block.LastCommit.Signatures) > 0:
		return errors.New("precommits for the genesis")
	}
	if commit := block.LastCommit; commit.Height > 0 { // All its precommits count toward its time, so a quorum of good ones is not enough.
		if err := all.at(format.Height(commit.Height)).checking.VerifyCommit(all.chainID, commit.BlockID, commit.Height, commit); err != nil {
			return err
		}
	}
	// The fences are checked only in a new block. One that an earlier release has locked on has none, whatever its precommits say.
	made := all.makeBlock(below, block.Txs[0], block.LastCommit, block.ProposerAddress)
	if made.AppHash = certificate.FencesIn(block.AppHash).AppHash(below.root); !block.HashesTo(made.Hash()) {
		return errors.New("a header that does not follow from its parent and its precommits")
	}
	return nil
}

// emptyCommit returns one for a block at a turn of this roster, in which every seat is absent.
func (r *roster) emptyCommit(turn wire.Turn, block signer.Block) *types.Commit {
	absent := slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, len(r.Index))
	return &types.Commit{Height: int64(turn.Height), Round: int32(turn.Round), BlockID: wire.ToBlockID(block), Signatures: absent}
}

// fill returns a copy of a commit of this roster, with the counted precommits that it lacks. It has no room for those for another block.
func (r *roster) fill(commit *types.Commit, votes *tendermint.Votes) *types.Commit {
	full := &types.Commit{Height: commit.Height, Round: commit.Round, BlockID: commit.BlockID, Signatures: slices.Clone(commit.Signatures)}
	block := wire.FromBlockID(commit.BlockID)
	for seat, validator := range r.Index[:min(len(r.Index), len(full.Signatures))] {
		vote, voted := votes.Of(validator, int(commit.Round), signer.Precommit)
		if voted && full.Signatures[seat].BlockIDFlag == types.BlockIDFlagAbsent && (vote.Block == block || vote.Block.IsNil()) {
			full.Signatures[seat] = r.cometVote(validator, vote).CommitSig()
		}
	}
	return full
}

// certify returns the certificate of a block, given a quorum's precommits for it.
func certify(block *types.Block, commit *types.Commit) (*certificate.Certificate, error) {
	return certificate.Parse(comet.Decision{SignedHeader: types.SignedHeader{Header: &block.Header, Commit: commit}, Manifest: block.Txs[0]}.Encode())
}

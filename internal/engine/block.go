package engine

import (
	"bytes"
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/engine/wire"
)

// checkBlock fails unless a proposal's content is the only one with its hash that
// can pass this check.
//
// A block's hash covers neither how it is encoded, nor the height, round and block
// that its commit is for. The state machine takes two blocks with one hash for the
// same, and panics when a quorum votes for the twin of the one that it holds. It
// would do so again at every start, from its log.
func (r *roster) checkBlock(p *wire.Proposal) error {
	var message cmtproto.Block
	if err := message.Unmarshal(p.Content); err != nil {
		return err
	}
	if len(message.Evidence.Evidence) > 0 {
		return errors.New("blocks carry no evidence")
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return err
	}
	if block.Height != int64(p.Height) || !block.HashesTo(p.Block.Hash[:]) {
		return errors.New("not the block that the proposal names")
	}
	canonical, err := block.ToProto()
	if err != nil {
		return err
	}
	if content, err := canonical.Marshal(); err != nil || !bytes.Equal(content, p.Content) {
		return errors.New("not the canonical encoding")
	}
	commit := block.LastCommit
	if block.Height > 1 {
		// The hash covers the signatures, and only they pin the round.
		return r.checking.VerifyCommitLight(r.ChainID, block.LastBlockID, block.Height-1, commit)
	}
	if commit.Height != 0 || commit.Round != 0 || !commit.BlockID.IsZero() {
		return errors.New("the first block follows no commit")
	}
	return nil
}

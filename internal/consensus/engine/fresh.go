package engine

import (
	"context"
	"errors"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

// This file bounds the heights at which a wiped or rebooted key may have signed, where the chain
// goes on with the help of validators that never vouch.
//
// A block is fresh if it was surely built after this node's start: it holds precommits, for the height
// below, of a blocking share that had vouched before it signed there. Some of that share is honest. If a
// fresh block has a polka, its height was not decided at the start, since the polka shares an honest validator
// with the quorum that would have been locked on an older block. So the key had not signed above it.
//
// The faulty cannot avoid that, whoever builds: each block holds the precommits of a quorum. A certificate
// would not do, because a laggard can add its precommit to one that is old.

var errNoValidBlock = errors.New("this validator has no valid block of its newest height")

// showValid answers a call on [wire.ValidTopic].
func (r *responder) showValid(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
	if !r.allow(from) {
		return nil, errTooManyAsks
	}
	valid := r.inbox.valid(r.store.height())
	if valid == nil {
		return nil, errNoValidBlock
	}
	return valid.Append(nil), nil
}

// wantsFresh reports whether the key needs a fresh block, and the newest may be one.
func (r *repair) wantsFresh() bool {
	if r.voter == nil || !r.voter.signer.Record().Lost && !r.voter.doubts() {
		return false
	}
	newest := r.Newest()
	return newest > 0 && r.greeting.freshHeight() == 0 && !r.greeting.isVouched() &&
		r.signedSinceStart(newest-1, func(int) bool { return true })
}

// signedSinceStart reports whether some signature of those validators at a height is surely younger than this node's start.
func (r *repair) signedSinceStart(height format.Height, signed func(validator int) bool) bool {
	roster := r.at(height)
	return roster.weigh(func(validator int) bool { return signed(validator) && r.greeting.unsignedAt(validator, height) }) >= roster.blocking
}

// askFresh asks a validator for a fresh block, if one is wanted. One that fails the checks is blamed on nobody: it may be of an era that the book lacks.
func (r *repair) askFresh(ctx context.Context, validator int) {
	if !r.wantsFresh() {
		return
	}
	reply, err := r.network.Call(ctx, mesh.Peer(validator), wire.ValidTopic, nil)
	if err != nil {
		return
	}
	if valid, err := codec.Parse(reply, wire.ReadValid); err == nil && r.isFresh(valid) {
		r.greeting.hearOfFresh(valid.Turn().Height)
	}
}

// isFresh checks the polka of a block, whose honest voters have checked the precommits in it.
func (r *repair) isFresh(valid *wire.Valid) bool {
	checked, err := r.checkValid(valid)
	if err != nil {
		return false
	}
	below := format.Height(checked.held.LastCommit.Height)
	return below > 0 && r.signedSinceStart(below, func(validator int) bool { return r.at(below).precommitIn(checked.held.LastCommit, validator) != nil })
}

// precommitIn returns a validator's precommit for the block of a commit, or nil.
func (r *roster) precommitIn(commit *types.Commit, validator int) *types.CommitSig {
	if seat := int(r.Seat[validator]); seat >= 0 && seat < len(commit.Signatures) && commit.Signatures[seat].BlockIDFlag == types.BlockIDFlagCommit {
		return &commit.Signatures[seat]
	}
	return nil
}

// passedFresh reports whether a fresh block has been seen, and its height is decided.
func (e *Engine) passedFresh() bool {
	height := e.greeting.freshHeight()
	return height > 0 && e.Newest() >= height
}

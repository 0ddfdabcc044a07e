package engine

import (
	"bytes"
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// early has the next height's proposer build while this height is voted on, so that
// its manifest is ready at the decision. It belongs to the state machine's goroutine.
//
// A build that ends before the decision has cut the lanes sooner than it had to, and
// one that ends after it holds up the chain. So it begins one build before the decision
// is expected, and at this node's precommit at the latest.
type early struct {
	pending *earlyBuild // nil unless this node proposes next, on the block that it accepted last

	precommit, decision time.Time     // this node's last ones
	trip                time.Duration // from a precommit to the decision, smoothed
	period              time.Duration // between the last two decisions
	took                time.Duration // this node's last build
}

// begin returns when to build on a block that was accepted at some time. Votes take two
// trips from when most validators have it, which is a trip after the last decision at best.
//
// This node's last build may be long ago, so a slow last height also foretells a long one.
func (e *early) begin(accepted time.Time) time.Time {
	return later(accepted, e.decision.Add(e.trip)).Add(2*e.trip - max(e.took, e.period-e.trip*5/2))
}

// An earlyBuild is a call of [Chain.Propose] that counts only if a certain block is decided.
type earlyBuild struct {
	height format.Height
	below  []byte // the hash of that block
	slot   time.Time
	cancel context.CancelFunc
	result func() built // makes the call, or waits for it
	timer  *time.Timer
}

type built struct {
	manifest []byte
	err      error
	took     time.Duration
}

func propose(ctx context.Context, chain Chain, round Round) built {
	began := time.Now()
	manifest, err := chain.Propose(ctx, round)
	return built{manifest, err, time.Since(began)}
}

// prepareEarly is told of each block that the Chain has just accepted.
func (s *session) prepareEarly(accepted Round, manifest format.Hash, block []byte) {
	s.early.drop()
	next := Round{Height: accepted.Height + 1, Proposer: s.network.Self(), Time: accepted.HeaderTime, Below: manifest}
	if s.proposers.of(wire.Turn{Height: next.Height}) != s.voter.self {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.early.pending = &earlyBuild{
		height: next.Height, below: block, slot: s.pacer.slotAfter(time.Now()), cancel: cancel,
		result: sync.OnceValue(func() built {
			if err := ctx.Err(); err != nil {
				return built{err: err}
			}
			// It begins before its round opens, so this deadline is the stricter.
			next.Budget = s.pacer.next(s.chain.Work(next.Height))
			next.Deadline = time.Now().Add(next.Budget.Build)
			return propose(ctx, s.chain, next)
		}),
	}
	s.early.pending.start(s.early.begin(time.Now()))
}

// start has the build begin at a time, but not before its slot.
func (b *earlyBuild) start(at time.Time) {
	if b.timer != nil {
		b.timer.Stop()
	}
	b.timer = time.AfterFunc(time.Until(later(at, b.slot)), func() { b.result() })
}

func (e *early) precommitted(block []byte, now time.Time) {
	if e.precommit = now; e.pending != nil && bytes.Equal(e.pending.below, block) {
		e.pending.start(now)
	}
}

func (e *early) decided(now time.Time) {
	if !e.precommit.IsZero() {
		e.trip += (now.Sub(e.precommit) - e.trip) / 4
	}
	e.precommit, e.decision, e.period = time.Time{}, now, min(now.Sub(e.decision), budget.MaxWait)
}

func (e *early) drop() {
	if b := e.pending; b != nil {
		b.cancel()
		b.timer.Stop()
		e.pending = nil
	}
}

// build returns this node's manifest for a round: the early one, if that stands on the
// block that was decided, or else a new one.
func (s *session) build(round Round) ([]byte, error) {
	var result built
	if b := s.early.pending; b != nil && b.height == round.Height && round.Number == 0 && bytes.Equal(b.below, s.state.LastBlockID.Hash) {
		result = b.result()
	}
	s.early.drop()
	if result.manifest == nil {
		result = propose(s.ctx, s.chain, round)
	}
	s.early.took = result.took
	return result.manifest, result.err
}

package engine

import (
	"context"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/log"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/signer"
)

// How often a wait is looked at again: for links that fail, and for votes that come.
const (
	linkPoll = 100 * time.Millisecond
	votePoll = 5 * time.Millisecond
)

// A timeout is the underlying type of the one that CometBFT does not export.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// A ticker is a [consensus.TimeoutTicker]. That interface is public but names a
// private type, which only a type parameter can spell.
type ticker[T ~timeout] struct {
	schedule func(timeout)
	fired    chan T
}

// newTicker learns T from its first argument, which it does not call.
func newTicker[T ~timeout](_ func(consensus.TimeoutTicker, T), schedule func(timeout)) *ticker[T] {
	return &ticker[T]{schedule: schedule, fired: make(chan T)}
}

func (t *ticker[T]) ScheduleTimeout(next T) { t.schedule(timeout(next)) }
func (t *ticker[T]) Chan() <-chan T         { return t.fired }
func (*ticker[T]) Start() error             { return nil }
func (*ticker[T]) Stop() error              { return nil }
func (*ticker[T]) SetLogger(log.Logger)     {}

func (t *ticker[T]) fire(ctx context.Context, due timeout) {
	select {
	case t.fired <- T(due):
	case <-ctx.Done():
	}
}

// The pacer tells the state machine when its timeouts are over. It ignores the
// durations that they ask for, and decides by [wait.deadline] as events unfold.
type pacer struct {
	roster *roster
	inbox  *inbox
	voter  *voter

	mu      sync.Mutex
	current timeout
	fired   bool
	since   time.Time
	slot    time.Time // zero until this session has seen a height end

	probation probation
	opened    time.Time // when the current round began
}

// schedule replaces the current timeout, if next is for a later step.
func (p *pacer) schedule(next timeout) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if consensus.CompareHRS(next.Height, next.Round, next.Step, p.current.Height, p.current.Round, p.current.Step) <= 0 {
		return
	}
	now := time.Now()
	if p.current.Height != 0 && next.Height > p.current.Height {
		p.slot = p.nextSlot(format.Height(p.current.Height), now)
	}
	if next.Height > p.current.Height || next.Round > p.current.Round {
		p.endRound(next.Height > p.current.Height, now)
	}
	p.current, p.fired, p.since = next, false, now
	// The end of a round can wait for the slot, but not the start of one.
	if next.Step == cstypes.RoundStepNewHeight || next.Step == cstypes.RoundStepPrecommitWait {
		now = later(now, p.slot)
	}
	p.inbox.expect(now)
	p.inbox.news.Ring()
}

// slotAfter returns the slot that would follow the current height, were that decided now.
func (p *pacer) slotAfter(height format.Height, now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nextSlot(height, now)
}

func (p *pacer) nextSlot(height format.Height, now time.Time) time.Time {
	arrival := p.inbox.proposedAt(height)
	if arrival.IsZero() {
		arrival = now
	}
	return nextSlot(p.slot, arrival, p.roster.genesis.BlockInterval.Duration)
}

// brief reports whether a turn's proposer is on probation.
func (p *pacer) brief(turn wire.Turn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.probation.covers(turn)
}

// endRound judges the current round's proposer. The rounds of a session's first height
// are slow because validators are starting, and say nothing.
func (p *pacer) endRound(decided bool, now time.Time) {
	turn := wire.Turn{Height: format.Height(p.current.Height), Round: int(p.current.Round)}
	if decided {
		p.probation.decided(turn)
	} else if !p.slot.IsZero() {
		p.probation.failed(turn, now.Sub(later(p.opened, p.slot)))
	}
	p.opened = now
}

func (p *pacer) run(ctx context.Context, fire func(context.Context, timeout)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-p.inbox.news:
		case <-ctx.Done():
			return
		}
		if due, left := p.poll(time.Now()); left > 0 {
			timer.Reset(left)
		} else {
			fire(ctx, due)
			timer.Reset(linkPoll)
		}
	}
}

// poll returns the timeout that is due, or else how long until it is worth asking again.
func (p *pacer) poll(now time.Time) (due timeout, left time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fired {
		return due, time.Hour
	}
	// Just after a start every peer looks absent.
	if !p.voter.greeted() {
		p.since = now
		return due, linkPoll / 4
	}
	w := p.assess()
	if left = w.deadline().Sub(now); left <= 0 {
		p.fired = true
		return p.current, 0
	}
	if !w.pointless && (w.what == awaitPrevotes || w.what == awaitPrecommits) {
		return due, min(left, votePoll)
	}
	return due, min(left, linkPoll)
}

func (p *pacer) assess() pause {
	turn := wire.Turn{Height: format.Height(p.current.Height), Round: int(p.current.Round)}
	w := pause{round: turn.Round, since: p.since, slot: p.slot, brief: p.probation.covers(turn)}
	switch p.current.Step {
	case cstypes.RoundStepNewHeight:
		w.what, w.paced = awaitSlot, p.coming(turn)
	case cstypes.RoundStepPropose:
		proposal, _ := p.inbox.proposal(turn)
		w.what, w.pointless = awaitProposal, proposal == nil && !p.coming(turn)
		// Only a session that saw the last height end knows who took part in that.
		w.brief = w.brief || proposal == nil && !p.slot.IsZero() && p.inbox.lags(p.roster.proposer(turn), turn.Height)
	case cstypes.RoundStepPrevoteWait:
		w.what, w.pointless = awaitPrevotes, p.settled(turn, signer.Prevote)
	default:
		w.what, w.pointless = awaitPrecommits, p.settled(turn, signer.Precommit)
		w.paced = p.coming(wire.Turn{Height: turn.Height, Round: turn.Round + 1})
	}
	return w
}

// coming reports whether a turn's proposal is still to be expected.
func (p *pacer) coming(turn wire.Turn) bool {
	proposal, passed := p.inbox.proposal(turn)
	return proposal == nil && !passed && p.inbox.present(p.roster.proposer(turn))
}

// settled reports whether more waiting can change nothing in a step: no block can
// reach a quorum with the votes of those present, or one has and this node holds it.
func (p *pacer) settled(turn wire.Turn, step signer.Step) bool {
	now := p.inbox.view()
	if now.Height != turn.Height {
		return false
	}
	set := now.set(turn.Round, step)
	if id, ok := set.TwoThirdsMajority(); ok {
		proposal, _ := p.inbox.proposal(turn)
		return id.IsZero() || proposal != nil && proposal.Block == wire.FromBlockID(id)
	}
	var outstanding, best int64
	support := map[string]int64{}
	for validator, seat := range p.roster.Seat {
		if vote := set.GetByIndex(seat); vote == nil && p.inbox.present(validator) {
			outstanding += p.roster.power(validator)
		} else if vote != nil && !vote.BlockID.IsZero() {
			support[string(vote.BlockID.Hash)] += p.roster.power(validator)
			best = max(best, support[string(vote.BlockID.Hash)])
		}
	}
	return best+outstanding < p.roster.quorum
}

package lane

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
)

// A validator that is short of CPU would vote late or nil, and while the quorum needs it, lose every round. So it leaves
// signatures to the others: once over a third of the power has prevoted for a block, an honest validator has checked them.
// It checks them afterwards all the same: see [debt].
const (
	// checkLag is how long signatures wait for a node that is starved. It is also how long such a node waits for the others.
	checkLag = spread / 2
	// After starvedFor a node tries to keep up again, and has recovery to clear what it has left.
	starvedFor = 3 * time.Second
	recovery   = 2 * spread
)

func (p *pool) isStarved(now time.Time) bool { return now.Before(p.starvedUntil) }

// wasStarved also covers the while in which a starved node tries to keep up again.
func (p *pool) wasStarved(now time.Time) bool { return p.isStarved(now.Add(-calmFor)) }

// isLate reports whether a batch of the lane has waited too long for its check. A restricted lane's come last, and show nothing.
func (lane *laneState) isLate(now time.Time) bool {
	first := slices.IndexFunc(lane.backlog, (*held).isUnjudged)
	return first >= 0 && !lane.restricted && now.Sub(lane.backlog[first].arrived) >= checkLag
}

// noteStarvation goes by over a third of the lanes. They take turns, so the faulty can make only their own late.
//
// A node that has just vouched is not starved, however late. If all were, all would idle until the proposal, and then wait for each other.
func (p *pool) noteStarvation(roster genesis.Roster, now time.Time) {
	if now.Sub(p.vouched) >= calmFor && now.Sub(p.starvedUntil) >= recovery && roster.Sum(func(lane int) bool { return p.lanes[lane].isLate(now) }) >= roster.Blocking() {
		p.starvedUntil, p.outrun = now.Add(starvedFor), false
	}
}

// Outrun says that others had vouched for a block well before this node could vote on it, so that its own checks would
// have gained nothing. A starved node then stays so: each try to keep up would hold up a quorum that needs its vote.
func (l *Lanes) Outrun() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.noteOutrun(time.Now())
}

func (p *pool) noteOutrun(now time.Time) {
	p.vouched = time.Time{}
	if p.wasStarved(now) {
		p.starvedUntil, p.outrun = now.Add(starvedFor), true
	}
}

// skipped returns the weight in the lanes that a starved node would otherwise have checked, and could cut.
func (p *pool) skipped(now time.Time) (weight int) {
	if !p.isStarved(now) {
		return 0
	}
	for i := range p.lanes {
		for _, h := range p.lanes[i].backlog {
			if h.isUnjudged() && !p.lanes[i].restricted {
				weight += h.weight
			}
		}
	}
	return min(weight, p.limits.cut)
}

func (h *held) isUnjudged() bool { return h.status == unchecked || h.status == checking }

// Behind reports whether this node has lately fallen behind with signatures and has little to cut, less than it would leave out,
// and so should not propose. After an outage or a spike all are behind, and must not hand the turn on at every height.
func (l *Lanes) Behind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, now := l.pool, time.Now()
	return p.isStarved(now) && (p.outrun || p.verified() < min(p.skipped(now), p.limits.step))
}

// Busy reports whether this node has lately been starved. A transaction costs its entry validator
// several times what it costs the others, so clients should then enter elsewhere.
func (l *Lanes) Busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.wasStarved(time.Now())
}

func (l *Lanes) isStarved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.isStarved(time.Now())
}

// verified returns the weight of the unordered batches that are valid.
func (p *pool) verified() (weight int) {
	for i := range p.lanes {
		for _, h := range p.lanes[i].unordered {
			if h.status == valid {
				weight += h.weight
			}
		}
	}
	return weight
}

// UncheckedBatches is [Lanes.Batches] for running ahead of a vote. A starved node, and the proposer, return
// them as soon as they hold them, neither verified nor logged, so nothing may be signed on its strength.
func (l *Lanes) UncheckedBatches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error) {
	if int(proposer) != l.self && !l.isStarved() {
		return l.Batches(ctx, cut, proposer)
	}
	if err := checkRuns(cut, l.book.Slots()); err != nil {
		return nil, err
	}
	w := l.newWalk(cut, format.MaxCutBytes, source{holder: proposer})
	w.defers = true
	found, err := l.trace(ctx, w)
	l.unpin(found)
	if err != nil {
		return nil, err
	}
	return batchesOf(found), nil
}

// awaitValid waits until the batches of a walk are verified, or may be taken on others' word.
func (l *Lanes) awaitValid(ctx context.Context, w *walk, batches []*held) error {
	if w.vouched == nil {
		return l.awaitChecked(ctx, batches, nil)
	}
	// A starved node first waits for the others alone, and any other for its own checks alone.
	var vouched <-chan struct{}
	if w.defers {
		vouched = w.vouched
	}
	first, cancel := context.WithTimeout(ctx, checkLag)
	defer cancel()
	err := l.awaitChecked(first, batches, vouched)
	if err != nil && first.Err() != nil {
		l.demand(w, batches)
		if err = l.awaitChecked(ctx, batches, w.vouched); err == nil {
			l.endStarvation() // Nobody was quicker, so all may be waiting for each other.
		}
	}
	l.noteWhoVouches(w.vouched, err == nil && !w.defers)
	if err != errVouched { //nolint:errorlint // it is never wrapped
		return err
	}
	if trusted, err := l.trust(batches); trusted || err != nil {
		return err
	}
	l.demand(w, batches)
	l.endStarvation()
	return l.awaitChecked(ctx, batches, nil)
}

// awaitChecked waits for the verdicts on some batches. It returns [errVouched] if that channel is closed first.
func (l *Lanes) awaitChecked(ctx context.Context, batches []*held, vouched <-chan struct{}) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var ended error
	for rest := batches; len(rest) > 0; {
		switch h := rest[0]; {
		case h.status == valid:
			rest = rest[1:]
		case h.status == invalid:
			return fmt.Errorf("%w: batch %v has a wrong signature or network", ErrInvalid, h.Digest)
		case ended != nil:
			return ended
		default:
			changed := l.changed.Next()
			l.mu.Unlock()
			select {
			case <-ctx.Done():
				ended = ctx.Err()
			case <-vouched:
				ended = errVouched
			case <-changed:
			}
			l.mu.Lock()
		}
	}
	return nil
}

// demand has the batches verified that a walk has deferred.
func (l *Lanes) demand(w *walk, batches []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batches {
		if w.defers && h.status == unchecked {
			l.pool.enqueue(h, w.source)
		}
	}
	w.defers = false
	l.checkable.Ring()
}

// noteWhoVouches is called when the wait for a proposal's signatures has ended.
func (l *Lanes) noteWhoVouches(others <-chan struct{}, checked bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.vouched = time.Time{}
	select {
	case <-others:
	default:
		if checked {
			l.pool.vouched = time.Now()
		}
	}
}

func (l *Lanes) endStarvation() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.pool.isStarved(now) {
		l.pool.starvedUntil = now
		l.checkable.Ring()
	}
}

// trust makes batches valid without a check, which is then owed. It reports false if too much is owed
// already, or if one is known to be invalid.
func (l *Lanes) trust(batches []*held) (bool, error) {
	l.mu.Lock()
	height := l.pool.height + 1
	refuted := slices.ContainsFunc(batches, func(h *held) bool { return h.status == invalid })
	batches = slices.DeleteFunc(slices.Clone(batches), func(h *held) bool { return !h.isUnjudged() })
	l.mu.Unlock()
	if refuted || l.debt.isFull() {
		return false, nil
	}
	// The note is logged first, so the sync of any of these batches covers it.
	if err := l.debt.add(height, batches, l.limits.until(height), time.Now()); err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batches {
		if refuted = refuted || h.status == invalid; h.isUnjudged() {
			h.takeAsValid()
			l.metrics.vouched.Add(float64(len(h.Txs)))
		}
	}
	l.changed.Fire()
	return !refuted, nil
}

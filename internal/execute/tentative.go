package execute

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/order"
)

// This file keeps the heights that stand on megablocks which are not decided yet.
//
// They form a tree on the open height, since a round may fail and its block be decided after all. The tree is kept as a
// flat list in which each height carries its own ancestry. A decision then only has to filter that list, and nothing is undone:
// the node's state changes only for decided heights, and an application forgets the versions that its commit leaves aside.

// maxTentative bounds the tentative heights: one chain of the greatest depth, and what a few failed rounds leave beside it.
const maxTentative = 2 * contract.MaxUnapplied

var (
	errDecided = errors.New("the height has been decided")
	errOrphan  = errors.New("another megablock has been decided in place of one below it")
)

// A parent names the block that a height stands on. Two blocks with one manifest can differ in their time.
type parent struct {
	manifest   format.Hash
	headerTime int64
}

// An ancestor is a megablock below an open height.
type ancestor struct {
	parent
	manifest *format.Manifest
	plan     *plan // nil if it came from history
}

func newAncestor(m *format.Manifest, p *plan, headerTime int64) *ancestor {
	return &ancestor{parent{format.Sum(m.Encode()), headerTime}, m, p}
}

// newHeight returns the height above a megablock of h, or above one from history if h is nil. The lock is held.
func (x *Executor) newHeight(h *openHeight, below *ancestor, applied format.Height) *openHeight {
	next := &openHeight{x: x, height: 1, time: below.headerTime, parent: below.parent, before: below.manifest, below: below.plan, heeded: map[int]int{}}
	if below.manifest != nil {
		next.height = below.manifest.Height + 1
	}
	if below.plan != nil {
		// Copies that trail a little start from the decided ones.
		next.ancestors = append(slices.Clone(h.ancestorsAbove(applied-min(applied, replica.TrailHeights))), below)
	}
	apps := x.apps()
	next.apps = apps[:min(len(apps), len(x.history.Book().At(next.height).Applications))]
	next.applied.Store(uint64(applied))
	next.ctx, next.close = context.WithCancel(context.Background())
	return next
}

// ancestorsAbove returns those of a later height, lowest first.
func (h *openHeight) ancestorsAbove(height format.Height) []*ancestor {
	return h.ancestors[len(h.ancestors)-min(len(h.ancestors), int(h.height-1-min(height, h.height-1))):]
}

// descendsFrom reports whether a block of some height is among the ancestors.
func (h *openHeight) descendsFrom(block parent) bool {
	return slices.ContainsFunc(h.ancestors, func(a *ancestor) bool { return a.parent == block })
}

// Applied implements [replica.Ancestry].
func (h *openHeight) Applied() format.Height { return format.Height(h.applied.Load()) }

// Orphaned implements [replica.Ancestry].
func (h *openHeight) Orphaned() bool { return h.ctx.Err() != nil && h.Applied()+1 < h.height }

// isWorkable reports whether enough of the ancestors are applied. The book, by which the executor
// knows a height's charter, has only those that decided heights have announced.
func (h *openHeight) isWorkable() bool {
	unapplied := h.ancestorsAbove(h.Applied())
	return len(unapplied) <= contract.MaxUnapplied && !slices.ContainsFunc(unapplied, func(a *ancestor) bool {
		charter := a.plan.settlement.Announced()
		return charter != nil && charter.Start <= h.height
	})
}

// openAfter opens the height that follows the state, and lets the drivers at those before it.
// It keeps the tentative heights that stand on the state's last megablock, which is nil at genesis.
func (x *Executor) openAfter(last *format.Manifest, p *plan, headerTime int64) {
	height, below := x.state.Height(), &ancestor{parent: parent{headerTime: headerTime}}
	if last != nil {
		below = newAncestor(last, p, headerTime)
	}
	x.spending.forget(height)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.dropTentative(func(h *openHeight) bool { return !h.descendsFrom(below.parent) })
	for _, h := range x.tentative {
		h.applied.Store(uint64(height))
	}
	for part, queue := range x.state.Backlog().Queues {
		ranNothing := last != nil && last.App(format.Part(part)).IsEmpty()
		x.apps()[part].SetBacklog(height, replica.SegmentTasks(queue), ranNothing)
	}
	closing := x.open
	if i := x.indexOn(below.parent); i >= 0 {
		x.open = x.tentative[i]
		x.tentative = slices.Delete(x.tentative, i, i+1)
	} else {
		x.open = x.newHeight(closing, below, height)
	}
	if closing != nil {
		closing.close()
	}
	x.open.sound = true
	x.applied.Fire()
	x.changed.Fire()
}

// openAbove opens the height above a proposal of h, unless h has closed. The applications have yet to confirm that
// proposal, but each of them can go on as soon as it has run its own part.
func (x *Executor) openAbove(h *openHeight, below *ancestor) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if h.ctx.Err() != nil || x.indexOn(below.parent) >= 0 {
		return
	}
	next := x.newHeight(h, below, h.Applied())
	if len(x.tentative) == maxTentative {
		// At most half of them are the new one's ancestors.
		oldest := x.tentative[slices.IndexFunc(x.tentative, func(h *openHeight) bool { return !next.descendsFrom(h.parent) })]
		x.dropTentative(func(h *openHeight) bool { return h.descendsFrom(oldest.parent) })
	}
	x.tentative = append(x.tentative, next)
	x.changed.Fire()
}

// accept notes that this node has found a proposal valid, so that the height above it may be built and voted on.
func (x *Executor) accept(block parent, own bool) {
	x.acceptedOwn.Store(own)
	x.mu.Lock()
	defer x.mu.Unlock()
	if i := x.indexOn(block); i >= 0 {
		h := x.tentative[i]
		h.sound = true
		x.tentative = append(slices.Delete(x.tentative, i, i+1), h)
		x.changed.Fire()
	}
}

// indexOn returns that of the tentative height which stands on a block, or -1. The lock is held.
func (x *Executor) indexOn(block parent) int {
	return slices.IndexFunc(x.tentative, func(h *openHeight) bool { return h.parent == block })
}

// dropTentative abandons some tentative heights. The lock is held.
func (x *Executor) dropTentative(drops func(*openHeight) bool) {
	x.tentative = slices.DeleteFunc(x.tentative, func(h *openHeight) bool {
		if drops(h) {
			h.close()
		}
		return h.ctx.Err() != nil
	})
}

func (x *Executor) current() *openHeight {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.open
}

// latest returns the tentative height that passes a test and was opened or found sound last, or else the open one. The lock is held.
func (x *Executor) latest(test func(*openHeight) bool) *openHeight {
	for _, h := range slices.Backward(x.tentative) {
		if test(h) {
			return h
		}
	}
	return x.open
}

// newestUpTo returns the height above the megablock that was accepted last, of those below a height.
// That is the open one if there is none. It returns nil once the executor has stopped.
func (x *Executor) newestUpTo(height format.Height) *openHeight {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.open.ctx.Err() != nil {
		return nil
	}
	return x.latest(func(h *openHeight) bool { return h.sound && h.height <= height })
}

// awaitOpen returns a height once work on it can begin: the open one, or a tentative one that fits. It calls fits under the lock.
func (x *Executor) awaitOpen(ctx context.Context, height format.Height, fits func(*openHeight) bool) (h *openHeight, _ error) {
	opened := x.changed.Await(ctx, &x.mu, func() bool {
		h = x.latest(func(h *openHeight) bool { return h.height == height && fits(h) && h.isWorkable() })
		return h.height >= height
	})
	switch {
	case !opened:
		return nil, fmt.Errorf("height %d is not applied yet: %w", height-1, ctx.Err())
	case h.height > height:
		return nil, errDecided
	}
	return h, nil
}

// awaitRound is [Executor.awaitOpen] for the height that stands on the block which a round names.
func (x *Executor) awaitRound(ctx context.Context, round contract.Round) (*openHeight, error) {
	h, err := x.awaitOpen(ctx, round.Height, isOf(round))
	if err == nil && round.Below != (format.Hash{}) && !isOf(round)(h) {
		return nil, errOrphan
	}
	return h, err
}

func isOf(round contract.Round) func(*openHeight) bool {
	return func(h *openHeight) bool { return h.parent == parent{round.Below, round.Time} }
}

// isAtHand reports whether [Executor.awaitOpen] would return at once.
func (x *Executor) isAtHand(height format.Height, fits func(*openHeight) bool) bool {
	_, err := x.awaitOpen(ended, height, fits)
	return !errors.Is(err, context.Canceled)
}

// awaitSound waits until the megablock below is accepted or decided.
func (h *openHeight) awaitSound(ctx context.Context) error {
	if !h.x.changed.Await(ctx, &h.x.mu, func() bool { return h.sound || h.ctx.Err() != nil }) {
		return fmt.Errorf("the megablock below is not accepted yet: %w", ctx.Err())
	}
	if h.Orphaned() {
		return errOrphan
	}
	return nil
}

// whileOpen runs some work, whose context is cancelled if the height closes first. The error then says why it has.
func (h *openHeight) whileOpen(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	switch err := work(ctx); {
	case h.Orphaned():
		return errOrphan
	case err != nil && h.ctx.Err() != nil:
		return errDecided
	default:
		return err
	}
}

// stateBelow returns the node's state after the megablock below. It is good for as long as the caller holds stateMu.
func (h *openHeight) stateBelow() (*order.State, error) {
	state := h.x.state
	if state.Height() >= h.height {
		return nil, errDecided
	}
	// The state moves a moment before the orphans are dropped.
	if state.Height() > h.Applied() && !slices.ContainsFunc(h.ancestors, func(a *ancestor) bool { return a.parent.manifest == state.Manifest() }) {
		return nil, errOrphan
	}
	for _, a := range h.ancestorsAbove(state.Height()) {
		state = state.After(a.plan.settlement)
		state.NoteRoots(a.manifest)
	}
	return state, nil
}

// batchesBelow returns what the ancestors have ordered and the lanes still offer.
func (h *openHeight) batchesBelow() (batches []*format.Batch) {
	for _, a := range h.ancestorsAbove(h.Applied()) {
		batches = append(batches, a.plan.batches...)
	}
	return batches
}

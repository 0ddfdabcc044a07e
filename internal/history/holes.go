package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/rules/order"
)

// An application that is down on every validator needs the last heights that it ran, and the
// cuts whose work waits for it. It needs none of the heights since, which are empty for it. So
// pruning cuts those out, which leaves a hole: a gap like a snapshot's, that no backfill fills unasked.
// The layout notes the run of heights that were seen to be empty, and the application steps over it.
//
// No peer can then fill the gap of a node that is away meanwhile, and that may befall every node
// in turn. So a node cuts a hole only if it could also step over such a gap: see [Store.Bridge].

// idleRun returns the heights that are known to leave an application as it is.
func (l layout) idleRun(part format.Part) stretch {
	if int(part) < len(l.idle) {
		return l.idle[part]
	}
	return stretch{}
}

// idling returns the layout with another idle run for an application.
func (l layout) idling(part format.Part, run stretch) layout {
	l.idle = append(slices.Clone(l.idle), make([]stretch, max(int(part)+1-len(l.idle), 0))...)
	l.idle[part] = run
	return l
}

// hollow reports whether a height lies in a hole, or below one.
func (l layout) hollow(height format.Height) bool { return 0 < height && height <= l.holeTop }

// reach is [layout.base] for one application, which can step over its idle run.
func (l layout) reach(part format.Part) format.Height {
	run, i := l.idleRun(part), len(l.stretches)-1
	for ; i > 0; i-- {
		bottom, top := l.stretches[i-1].last, l.stretches[i].base
		if bottom < top && (bottom < run.base || run.last < top) {
			break
		}
	}
	if base := l.stretches[i].base; !run.has(base) {
		return base
	}
	return run.base
}

// cutOff reports whether an application lies below heights that it cannot step over, and that a backfill is to fetch.
func (l layout) cutOff(durable []format.Height) bool {
	for part, height := range durable {
		if reach := l.reach(format.Part(part)); height < reach && (l.short || reach > l.stretches[0].base && !l.hollow(reach)) {
			return true
		}
	}
	return false
}

// without returns the layout with a hole.
func (l layout) without(hole stretch) layout {
	var rest []stretch
	for _, s := range l.stretches {
		if s.base < hole.base {
			rest = append(rest, stretch{s.base, min(s.last, hole.base)})
		}
		if s.last > hole.last {
			rest = append(rest, stretch{max(s.base, hole.last), s.last})
		}
	}
	l.stretches, l.holeTop = rest, max(l.holeTop, hole.last)
	return l
}

// ReplayBase is [Store.Base] for an application that stands at a height, and may yet come to [Store.StepOver] a hole.
func (s *Store) ReplayBase(part format.Part, height format.Height) format.Height {
	if held := s.held(); held.whole(height + 1) {
		return held.reach(part)
	}
	return s.Base()
}

// StepOver returns the height beyond a hole at which an application can commit its state as it
// is, given its height and root. That is zero if it does not stand before a hole, or in one.
// It steps even if a gap lies further on, since the heights before that may have results which only this state can make.
func (s *Store) StepOver(part format.Part, height format.Height, root format.Hash) format.Height {
	held := s.held()
	if base := s.unnamedBase(held, part, height); base > 0 {
		return base
	}
	run := held.idleRun(part)
	if !run.has(height+1) || height >= held.base() || !held.whole(run.last+1) {
		return 0
	}
	c, err := s.Certificate(run.last)
	if err != nil {
		return 0 // It has been pruned meanwhile. Any other fault, the next reader meets.
	}
	if sub := c.Manifest.App(part); sub.Root != root && !sub.IsUnnamed() {
		return 0
	}
	return run.last
}

// unnamedBase returns the top of the newest gap above a height if no manifest had given an application's root
// by then, or zero. It had never run, so to it such a gap is as good as a hole.
func (s *Store) unnamedBase(held extent, part format.Part, height format.Height) format.Height {
	for _, next := range slices.Backward(held.stretches) {
		if next.base <= height || held.whole(next.base) {
			continue
		}
		if c, err := s.Certificate(next.base); err == nil && c.Manifest.App(part).IsUnnamed() {
			return next.base
		}
	}
	return 0
}

// leastHole returns how many heights are worth cutting out, if the retention ends at a height.
func (s *Store) leastHole(held extent, doomed format.Height) format.Height {
	return s.genesis.Window + max(s.alwaysKept(), (held.last-doomed)/pruneSteps)
}

// Bridge extends an application's idle run over the newest gaps, as far down as they leave it as it is.
// It is given the application's durable height, and reports whether it has. Unlike a backfill it brings no results, so it is a last resort.
func (s *Store) Bridge(part format.Part, durable format.Height) (bool, error) {
	s.moving.Lock()
	defer s.moving.Unlock()
	return s.bridge(part, durable)
}

func (s *Store) bridge(part format.Part, durable format.Height) (bool, error) {
	held := s.held()
	old, run := held.idleRun(part), stretch{held.base(), held.base()}
	if old.has(run.last) {
		return false, nil
	}
	lower := held.stretches[:held.unbroken()]
	// A copy may stand at a snapshot that another followed at once. That left no stretch, but its record.
	if _, err := s.Record(durable); err == nil && durable < run.base && held.gaps().Has(durable) && held.gaps().Has(durable+1) {
		lower = slices.Insert(slices.Clone(lower), held.above(durable), stretch{durable, durable})
	}
	for _, below := range slices.Backward(lower) {
		if known := old.has(run.base) && old.base <= below.last; !known && below.last < run.base {
			if same, err := s.unchanged(part, below.last, run.base); err != nil {
				return false, err
			} else if !same {
				break
			}
		}
		busy, err := s.lastBusy(part, below)
		if err != nil {
			return false, err
		}
		if run.base = max(below.base, busy); busy > 0 {
			break
		}
	}
	// There is only one run. One that does not reach the old must not replace it while that may be needed.
	if run.base == run.last || old.last < run.base && durable < old.last && held.stretches[0].base <= old.last {
		return false, nil
	}
	if old.has(run.base) {
		run.base = old.base
	}
	return true, s.move(held.idling(part, run))
}

// unchanged reports whether two heights show that those between have left an application as it was. The root of
// one that takes only singles need not cover all its state, so it must have had no work either. The later record
// says so under a charter. Before that, the same segment must wait at the front of its queue.
func (s *Store) unchanged(part format.Part, from, to format.Height) (bool, error) {
	var (
		roots  [2]format.Hash
		fronts [2]format.Height
		busy   []format.Height
	)
	for i, height := range []format.Height{from, to} {
		record, err := s.Record(height)
		if err != nil {
			return false, err
		}
		if height == to && record.Manifest.App(part).IsUnnamed() {
			return true, nil // It has never run.
		}
		oldest, err := record.Unsettled(s.network())
		if err != nil {
			return false, err
		}
		progress, err := record.Progress(s.network())
		if err != nil {
			return false, err
		}
		roots[i], fronts[i], busy = record.Manifest.App(part).Root, oldest[part], progress.Busy
	}
	idle := int(part) < len(busy) && busy[part] <= from || fronts[0] == fronts[1] && fronts[0] > 0
	return roots[0] == roots[1] && (idle || !s.network().Applications[part].SinglesOnly), nil
}

// cutHole cuts out the heights up to through, as far down as they are empty for all the applications that are not durable there.
func (s *Store) cutHole(durable []format.Height, through format.Height) error {
	held := s.held()
	least, hole := s.leastHole(held, through), stretch{held.base(), through}
	if through < max(hole.base, s.busy)+least {
		return nil
	}
	for i, at := range durable {
		if at < hole.base {
			if _, err := s.bridge(format.Part(i), at); err != nil {
				return err
			}
		}
	}
	if held = s.held(); held.cutOff(durable) {
		return nil
	}
	next := held.layout
	for i, at := range durable {
		part := format.Part(i)
		if at >= through {
			continue
		}
		// A later gap would begin at the last height or above, which must be able to show that nothing has changed since.
		if shows, err := s.unchanged(part, held.last, held.last); !shows {
			return err
		}
		run, busy, err := s.idleUpTo(held, part, at, through)
		if s.busy = max(s.busy, busy); err != nil || run.last < through {
			return err
		}
		if next = next.idling(part, run); at < run.base {
			hole.base = max(hole.base, run.base)
		}
	}
	if through < hole.base+least {
		return nil
	}
	// The applications may still owe results below the hole.
	if err := s.shrink(next.without(hole).doubted(s.checked(), hole.base)); err != nil {
		return err
	}
	return s.sweep(through)
}

// idleUpTo returns what the idle run of an application that is durable at a height can become, and the
// work that it has come upon, if any. There is only one run, so while the old one may be needed it can only grow.
func (s *Store) idleUpTo(held extent, part format.Part, at, through format.Height) (run stretch, busy format.Height, err error) {
	run, base := held.idleRun(part), held.base()
	if at >= min(base, run.last) || run.last < held.stretches[0].base {
		from := max(at, base)
		busy, err = s.lastBusy(part, stretch{from, through})
		return stretch{max(from, busy), through}, busy, err
	}
	if run.last < base {
		return run, 0, nil
	}
	if busy, err = s.lastBusy(part, stretch{run.last, through}); busy == 0 {
		run.last = max(run.last, through)
	}
	return run, busy, err
}

// lastBusy returns the newest of some heights that has work for an application, or zero.
func (s *Store) lastBusy(part format.Part, heights stretch) (format.Height, error) {
	for height := heights.last; height > heights.base; height-- {
		c, err := s.Certificate(height)
		if err != nil {
			return 0, err
		}
		if !c.Manifest.App(part).IsEmpty() {
			return height, nil
		}
	}
	return 0, nil
}

// sweepSpared frees the heights that lie below the oldest stretch only because older work waits.
func (s *Store) sweepSpared(held extent) error {
	if base := held.stretches[0].base; base >= max(held.floor, s.swept)+s.leastHole(held, base) {
		return s.sweep(base)
	}
	return nil
}

// sweep deletes the heights below the window of a stretch's base that nothing needs: those in no stretch, in
// no window, and whose work does not wait. No reader looks for them, so a crash may leave any part of it undone.
func (s *Store) sweep(base format.Height) error {
	held, below := s.held(), order.WindowStart(base, s.genesis.Window)
	kept, err := s.neededBelow(held, below)
	if err != nil {
		return err
	}
	// A height's index lies under the keys of the window after it, so it is written again.
	indexes := map[format.Height]entries{}
	for _, run := range kept {
		for height := max(run.base+1, order.WindowStart(run.last, s.genesis.Window)); height <= run.last; height++ {
			if indexes[height], err = s.entriesOf(height); err != nil {
				return err
			}
		}
	}
	defer s.prunings.Add(1)
	err = s.db.commit(func(b *pebble.Batch) {
		var from format.Height
		for _, run := range append(slices.Clip(kept), stretch{below - 1, below - 1}) {
			if from <= run.base {
				_ = b.DeleteRange(key(from), key(run.base+1), nil) // It cannot fail, like set.
			}
			from = run.last + 1
		}
		for height, e := range indexes {
			e.write(b, height)
		}
	})
	s.forget(below - 1)
	s.spared = tally{}
	if err == nil {
		err = s.db.compact(min(s.swept, below-1), below)
	}
	if err == nil {
		err = s.sweepLogs(kept, below)
	}
	s.swept = below
	return err
}

// neededBelow returns the runs of heights below a given one that a layout needs, oldest first. They do not touch.
func (s *Store) neededBelow(held extent, below format.Height) (merged []stretch, err error) {
	var runs []stretch
	for _, next := range held.stretches {
		runs = append(runs, stretch{order.WindowStart(next.base, s.genesis.Window) - 1, next.last})
		if next.base == 0 {
			continue
		}
		waiting, err := s.waitingAt(next.base)
		if err != nil {
			return nil, err
		}
		for _, height := range waiting {
			runs = append(runs, stretch{height - 1, height})
		}
	}
	slices.SortFunc(runs, func(a, b stretch) int { return cmp.Compare(a.base, b.base) })
	for _, run := range runs {
		run.last = min(run.last, below-1)
		if end := len(merged) - 1; end >= 0 && run.base <= merged[end].last {
			merged[end].last = max(merged[end].last, run.last)
		} else if run.base < run.last {
			merged = append(merged, run)
		}
	}
	return merged, nil
}

// entriesOf returns a height's entries of the index.
func (s *Store) entriesOf(height format.Height) (entries, error) {
	record, err := s.Record(height)
	if err != nil {
		return nil, err
	}
	results, err := s.Results(height, format.NodePart)
	if _, restored := errors.AsType[*PrunedError](err); restored {
		err = nil
	}
	return newEntries(record, results), err
}

// sweepLogs frees the logs below a height. They free only whole files, so the data of the heights
// that are kept moves to a log of its own first. That goes in portions, since there may be much.
// A node that is stopping leaves the rest to its next run, as a crash would.
func (s *Store) sweepLogs(kept []stretch, below format.Height) error {
	const portionBytes = 256 << 20
	var moved int
	for _, run := range kept {
		for height := run.base + 1; height <= run.last; height++ {
			if s.stopping.Load() {
				return nil
			}
			at, err := s.summary(height)
			if err != nil {
				return err
			}
			c, err := s.Certificate(height)
			if err != nil {
				return err
			}
			bytes, err := s.logs.spare(height, append(slices.Clip(at.batches), c.Manifest.Transcript))
			if errors.Is(err, batchlog.ErrUnreadable) {
				s.logger.Warn("cannot copy data that an application needs, so the batch log keeps all from its height on", "height", height, "error", err)
				return s.logs.sweep(height)
			}
			if moved += bytes; err == nil && moved >= portionBytes {
				moved, err = 0, s.logs.sweep(height)
			}
			if err != nil {
				return err
			}
		}
	}
	if err := s.logs.sweep(below); err != nil {
		return err
	}
	return s.freeSpent(below)
}

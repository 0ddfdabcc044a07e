package history

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/history/heights"
)

// A stretch is a run of whole heights: those above its base, up to its last. What
// the state at its base needs is held too: a window of records, and the records and
// batches of the heights whose work still waited.
type stretch struct{ base, last format.Height }

func (s stretch) has(height format.Height) bool { return s.base < height && height <= s.last }

// growing is the last height of the newest stretch.
const growing = format.Height(math.MaxUint64)

// A layout says which heights a store holds, up to its last. Every snapshot starts a
// stretch, and leaves a gap below it that a backfill closes from above. Below heights
// that no peer has, a backfill starts a stretch too.
//
// A layout is a value: its stretches are never changed in place.
type layout struct {
	floor     format.Height // nothing below it is held
	stretches []stretch     // oldest first, and at least one; they may touch, and never overlap
	// short means that there is a gap below the oldest stretch too, since it was not
	// the retention that cut it off, or an application has come to need it again.
	short bool
	// lacking has the heights whose results may be missing. Only its two ends are stored, so a restart checks all between.
	lacking heights.Set
	// idle has, by application, the heights that it may step over, and holeTop is the highest that [Store.cutHole] has taken.
	idle    []stretch
	holeTop format.Height
}

// An extent is all the heights that a store holds: floor <= base <= last.
type extent struct {
	layout
	last format.Height
	tip  summary // of the last height
}

// unbroken returns the index of the oldest stretch that has no gap above it.
func (l layout) unbroken() int {
	i := len(l.stretches) - 1
	for i > 0 && l.stretches[i-1].last == l.stretches[i].base {
		i--
	}
	return i
}

// base returns the height above which there is no gap.
func (l layout) base() format.Height { return l.stretches[l.unbroken()].base }

func (l layout) first() format.Height { return l.stretches[0].base + 1 }

func (l layout) oldest() format.Height { return max(l.base(), l.lacking.Top().Last) + 1 }

// whole reports whether a height lies in a stretch, or will.
func (l layout) whole(height format.Height) bool {
	return slices.ContainsFunc(l.stretches, func(s stretch) bool { return s.has(height) })
}

// blocks returns the heights that lie in a stretch, or will.
func (l layout) blocks() heights.Set {
	ranges := make([]heights.Range, len(l.stretches))
	for i, s := range l.stretches {
		ranges[i] = heights.Range{Base: s.base, Last: s.last}
	}
	return heights.Of(ranges...)
}

// gaps returns the heights that a backfill could add.
func (l layout) gaps() heights.Set {
	if l.short {
		return heights.From(1).Minus(l.blocks())
	}
	return heights.From(l.first()).Minus(l.blocks())
}

// jumped returns the layout after a snapshot has taken history from last to top.
func (l layout) jumped(last, top format.Height) layout {
	l.stretches = slices.Clone(l.stretches)
	newest := &l.stretches[len(l.stretches)-1]
	if last == newest.base { // it is empty
		newest.base = top
		l.short = l.short || len(l.stretches) == 1
		return l
	}
	newest.last = last
	l.stretches = append(l.stretches, stretch{top, growing})
	return l
}

// above returns the index of the oldest stretch whose base is at least a height, which must be no higher than [layout.base].
func (l layout) above(height format.Height) int {
	return slices.IndexFunc(l.stretches, func(s stretch) bool { return s.base >= height })
}

// filled returns the layout with some more heights of a gap.
func (l layout) filled(run stretch) layout {
	i := l.above(run.last)
	if l.stretches = slices.Clone(l.stretches); l.stretches[i].base == run.last {
		l.stretches[i].base = run.base
	} else {
		l.stretches = slices.Insert(l.stretches, i, run)
	}
	return l
}

// trimmed returns the layout without the heights up to through.
func (l layout) trimmed(through format.Height) layout {
	l.stretches = slices.DeleteFunc(slices.Clone(l.stretches), func(s stretch) bool { return s.last <= through })
	first := &l.stretches[0]
	l.short = first.base > through && !l.hollow(first.base)
	first.base = max(first.base, through)
	l.lacking = l.lacking.Within(heights.From(first.base + 1))
	return l
}

// doubted returns the layout in which results may be missing above sound and up to through.
func (l layout) doubted(sound, through format.Height) layout {
	l.lacking = l.lacking.Plus(heights.Above(sound, through))
	return l
}

func (l layout) encode() []byte {
	var short byte
	if l.short {
		short = 1
	}
	lacking := l.lacking.Top()
	if len(l.lacking) > 1 {
		lacking.Base = l.lacking[0].Base
	}
	b := lacking.Append(codec.AppendUint([]byte{short}, l.floor))
	b = codec.AppendList(b, l.stretches, stretch.append)
	return codec.AppendList(codec.AppendUint(b, l.holeTop), l.idle, stretch.append)
}

func (s stretch) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, s.base), s.last)
}

func readStretch(r *codec.Reader) stretch {
	return stretch{format.Height(r.Uint()), format.Height(r.Uint())}
}

func parseLayout(b []byte) (layout, error) {
	return codec.Parse(b, func(r *codec.Reader) layout {
		l := layout{short: r.Byte() == 1, floor: format.Height(r.Uint()), lacking: heights.Of(heights.ReadRange(r))}
		l.stretches = codec.List(r, math.MaxInt32, 2, "stretches", readStretch)
		if r.Len() > 0 { // An earlier release cut no holes.
			l.holeTop = format.Height(r.Uint())
			l.idle = codec.List(r, format.MaxApps, 2, "applications", readStretch)
		}
		if len(l.stretches) == 0 {
			r.Fail("no stretch")
		}
		return l
	})
}

// write adds the layout to a batch.
func (l layout) write(b *pebble.Batch) { set(b, layoutKey, l.encode()) }

// publish shows readers a layout that has been committed. The caller holds moving.
func (s *Store) publish(l layout) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.layout = l
	s.grown.Fire()
}

// move commits a layout that needs no other write, and publishes it.
func (s *Store) move(l layout) error {
	if err := s.db.commit(l.write); err != nil {
		return err
	}
	s.publish(l)
	return nil
}

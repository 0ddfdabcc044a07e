package history

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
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
	// Results may be missing above sound and up to abandoned. If none may, both are zero.
	sound, abandoned format.Height
	// Those above unsought a backfill has sought in vain. That is not stored, so it tries again after a restart.
	unsought format.Height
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

func (l layout) oldest() format.Height { return max(l.base(), l.abandoned) + 1 }

// whole reports whether a height lies in a stretch, or will.
func (l layout) whole(height format.Height) bool {
	return slices.ContainsFunc(l.stretches, func(s stretch) bool { return s.has(height) })
}

// lacking counts the heights in gaps.
func (l layout) lacking() (heights format.Height) {
	if l.short {
		heights = l.stretches[0].base
	}
	for i, below := range l.stretches[:len(l.stretches)-1] {
		heights += l.stretches[i+1].base - below.last
	}
	return heights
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

// extended returns the layout with its base lowered.
func (l layout) extended(base format.Height) layout {
	if l.abandoned <= l.base() {
		l = l.reclaimed(base)
	}
	l.unsought = min(l.unsought, base)
	l.stretches = slices.Clone(l.stretches)
	l.stretches[l.unbroken()].base = base
	return l
}

// above returns the index of the oldest stretch whose base is at least a height, which must be no higher than [layout.base].
func (l layout) above(height format.Height) int {
	return slices.IndexFunc(l.stretches, func(s stretch) bool { return s.base >= height })
}

// filled returns the layout with some more heights of a gap, which leave its base where it is.
func (l layout) filled(heights stretch) layout {
	i := l.above(heights.last)
	if l.stretches = slices.Clone(l.stretches); l.stretches[i].base == heights.last {
		l.stretches[i].base = heights.base
	} else {
		l.stretches = slices.Insert(l.stretches, i, heights)
	}
	return l
}

// trimmed returns the layout without the heights up to through.
func (l layout) trimmed(through format.Height) layout {
	l.stretches = slices.DeleteFunc(slices.Clone(l.stretches), func(s stretch) bool { return s.last <= through })
	first := &l.stretches[0]
	l.short = first.base > through && !l.hollow(first.base)
	first.base = max(first.base, through)
	if l.abandoned <= first.base {
		return l.reclaimed(0)
	}
	return l
}

// doubted returns the layout in which results may be missing above sound and up to
// through, and a backfill has yet to seek them.
func (l layout) doubted(sound, through format.Height) layout {
	if through <= sound {
		return l
	}
	l.unsought = max(l.unsought, through)
	return l.lacks(sound, through)
}

// lacks is doubted for results that a backfill has just sought.
func (l layout) lacks(sound, through format.Height) layout {
	if l.abandoned != 0 {
		sound = min(sound, l.sound)
	}
	l.sound = sound
	l.abandoned = max(l.abandoned, through)
	return l
}

// reclaimed returns the layout in which no results are abandoned above a height.
func (l layout) reclaimed(above format.Height) layout {
	l.abandoned = min(l.abandoned, above)
	if l.abandoned <= l.sound {
		l.sound = 0
		l.abandoned = 0
	}
	l.unsought = min(l.unsought, l.abandoned)
	return l
}

func (l layout) encode() []byte {
	var short byte
	if l.short {
		short = 1
	}
	b := []byte{short}
	for _, height := range []format.Height{l.floor, l.sound, l.abandoned} {
		b = codec.AppendUint(b, height)
	}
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
		l := layout{short: r.Byte() == 1, floor: format.Height(r.Uint()), sound: format.Height(r.Uint()), abandoned: format.Height(r.Uint())}
		l.unsought = l.abandoned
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

package schedule

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// A line is bundles in the order in which they are to run. A bundle stands in many lines,
// and runs in the first that gets to it.
type line struct {
	app    bundle.Set // whose line it is; empty for the common line and the retries
	source *source    // nil for the retries
	drawn  []*job     // from the source, and perhaps not done yet

	rank   rank          // it has no bundle of a lower one
	used   time.Duration // by its turns
	most   int           // the size of its next window at most
	wasted bool          // its last turn was
	closed bool
}

func (l *line) isOldestFirst() bool { return l.source != nil && !l.source.lightest }

// A source yields the waiting bundles that touch any of some applications and can run: the
// oldest first, or the lightest. It reads a page only when it gets there, so what lies
// further back costs nothing.
type source struct {
	touching, ready bundle.Set
	lightest        bool
	pages           []*order.Page // unread, in the order of their first bundles
	read            runs
}

func newSource(waiting *order.Waiting, touching, ready bundle.Set, lightest bool) *source {
	s := &source{touching: touching, ready: ready, lightest: lightest}
	for _, page := range waiting.Pages() {
		if page.Any&touching != 0 && page.Every.Within(ready) {
			s.pages = append(s.pages, page)
		}
	}
	if lightest {
		slices.SortStableFunc(s.pages, func(a, b *order.Page) int { return cmp.Compare(a.Lightest, b.Lightest) })
	}
	return s
}

// next returns nil at the end.
func (s *source) next() *bundle.Bundle {
	for len(s.pages) > 0 && (len(s.read) == 0 || s.lightest && mayPrecede(s.pages[0], s.read[0][0])) {
		s.readPage()
	}
	if len(s.read) == 0 {
		return nil
	}
	b := s.read[0][0]
	if s.read[0] = s.read[0][1:]; len(s.read[0]) == 0 {
		heap.Pop(&s.read)
	} else {
		heap.Fix(&s.read, 0)
	}
	return b
}

func (s *source) readPage() {
	var run []*bundle.Bundle
	for _, b := range s.pages[0].Bundles {
		if b.Apps&s.touching != 0 && b.Apps.Within(s.ready) {
			run = append(run, b)
		}
	}
	s.pages = s.pages[1:]
	if s.lightest {
		slices.SortFunc(run, lighter)
	}
	if len(run) > 0 {
		heap.Push(&s.read, run)
	}
}

// lighter orders bundles by their load, and in a tie by their age.
func lighter(a, b *bundle.Bundle) int {
	if a.Load != b.Load {
		return cmp.Compare(a.Load, b.Load)
	}
	return a.Position.Compare(b.Position)
}

// mayPrecede reports whether a page may hold a bundle that is lighter than b.
func mayPrecede(page *order.Page, b *bundle.Bundle) bool {
	return lighter(&bundle.Bundle{Load: page.Lightest, Position: page.Bundles[0].Position}, b) < 0
}

// runs is a heap of sorted lists that are not empty, by their first bundles.
type runs [][]*bundle.Bundle

func (r runs) Len() int           { return len(r) }
func (r runs) Less(i, j int) bool { return lighter(r[i][0], r[j][0]) < 0 }
func (r runs) Swap(i, j int)      { r[i], r[j] = r[j], r[i] }
func (r *runs) Push(run any)      { *r = append(*r, run.([]*bundle.Bundle)) }

func (r *runs) Pop() any {
	*r = (*r)[:len(*r)-1]
	return nil
}

package schedule

import (
	"cmp"
	"container/heap"
	"math"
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
	sieve  bool // see [Scheduler.openSieves]
}

func (l *line) isOldestFirst() bool { return l.source != nil && l.source.read.by == oldest }

// A precedence says which bundles of a line come first. In a tie the older does, as a rule.
type precedence int

const (
	oldest precedence = iota
	lightest
	newest   // by cut, and within a cut the lightest
	leftOver // by cut, and within a cut what [newest] has last
)

func (p precedence) compare(a, b *bundle.Bundle) int {
	switch {
	case (p == newest || p == leftOver) && a.Position.Ordered != b.Position.Ordered:
		return cmp.Compare(b.Position.Ordered, a.Position.Ordered)
	case p == leftOver:
		return newest.compare(b, a)
	case p != oldest && a.Load != b.Load:
		return cmp.Compare(a.Load, b.Load)
	}
	return a.Position.Compare(b.Position)
}

// front returns a stand-in that no bundle of a page comes before.
func (p precedence) front(page *order.Page) *bundle.Bundle {
	if p == leftOver {
		return &bundle.Bundle{Load: math.MaxInt, Position: page.Bundles[0].Position}
	}
	return &bundle.Bundle{Load: page.Lightest, Position: page.Bundles[0].Position}
}

// A source yields the waiting bundles that touch any of some applications and can run. It
// reads a page only when it gets there, so what lies further back costs nothing.
type source struct {
	touching, ready bundle.Set
	pages           []*order.Page // unread, in the order of their first bundles
	read            runs
}

func newSource(pages []*order.Page, touching, ready bundle.Set, by precedence) *source {
	s := &source{touching: touching, ready: ready, read: runs{by: by}}
	for _, page := range pages {
		if page.Any&touching != 0 && page.Every.Within(ready) {
			s.pages = append(s.pages, page)
		}
	}
	slices.SortFunc(s.pages, func(a, b *order.Page) int { return by.compare(by.front(a), by.front(b)) })
	if by != oldest {
		// Every page may have one light bundle, and then all would be read for the first few.
		pages := 0
		for bundles := 0; pages < len(s.pages) && bundles < maxBundles; pages++ {
			bundles += len(s.pages[pages].Bundles)
		}
		s.pages = s.pages[:pages]
	}
	return s
}

// next returns nil at the end.
func (s *source) next() *bundle.Bundle {
	r := &s.read
	for len(s.pages) > 0 && (r.Len() == 0 || r.by.compare(r.by.front(s.pages[0]), r.lists[0][0]) < 0) {
		s.readPage()
	}
	if r.Len() == 0 {
		return nil
	}
	b := r.lists[0][0]
	if r.lists[0] = r.lists[0][1:]; len(r.lists[0]) == 0 {
		heap.Pop(r)
	} else {
		heap.Fix(r, 0)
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
	slices.SortFunc(run, s.read.by.compare)
	if len(run) > 0 {
		heap.Push(&s.read, run)
	}
}

// runs is a heap of sorted lists that are not empty, by their first bundles.
type runs struct {
	by    precedence
	lists [][]*bundle.Bundle
}

func (r *runs) Len() int           { return len(r.lists) }
func (r *runs) Less(i, j int) bool { return r.by.compare(r.lists[i][0], r.lists[j][0]) < 0 }
func (r *runs) Swap(i, j int)      { r.lists[i], r.lists[j] = r.lists[j], r.lists[i] }
func (r *runs) Push(run any)       { r.lists = append(r.lists, run.([]*bundle.Bundle)) }

func (r *runs) Pop() any {
	r.lists = r.lists[:len(r.lists)-1]
	return nil
}

package order

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/bundle"
)

// pageIndexes is how many consecutive positions of a cut share a page.
const pageIndexes = 1024

// Waiting is the bundles that are ordered and not settled. It never changes, and the zero
// value is empty.
//
// The bundles lie in pages, and a value shares with the one that it was made from every
// page that it did not change. So a height pays for the bundles that it adds and removes,
// and for the others only a few words a page. Which page holds a bundle follows from its
// position alone, so a restored state has the same pages as a live one.
type Waiting struct {
	pages []*Page // oldest first
	total tally
	apps  [format.MaxApps]tally // of the bundles that touch each application
}

type tally struct{ count, weight int }

// A Page is the waiting bundles from one stretch of one cut. It is never empty, and never changes.
type Page struct {
	Bundles []*bundle.Bundle // oldest first
	// Any is the applications that some bundle touches, and Every those that all of them do.
	Any, Every bundle.Set
	// Lightest is the least [bundle.Bundle.Load].
	Lightest int

	expiry   format.Height // the earliest
	notAfter int64         // the earliest
	steps    []byte        // from each index to the next, encoded
	digest   format.Hash   // of the IDs
}

func newPage(bundles []*bundle.Bundle) *Page {
	p := &Page{Bundles: bundles, Every: bundles[0].Apps, Lightest: math.MaxInt, expiry: math.MaxUint64, notAfter: math.MaxInt64}
	ids, last := make([]byte, 0, len(bundles)*len(format.ID{})), 0
	var charges RowCharges
	for _, b := range bundles {
		p.Any |= b.Apps
		p.Every &= b.Apps
		p.Lightest = min(p.Lightest, b.Load)
		p.expiry = min(p.expiry, b.Tx.ID.Expiry())
		p.notAfter = min(p.notAfter, b.NotAfter())
		p.steps = codec.AppendUint(p.steps, b.Position.Index-last)
		last = b.Position.Index
		ids, charges = append(ids, b.Tx.ID[:]...), charges.with(b.Tx, b.RowCharge)
	}
	p.digest = format.Sum(charges.append(ids))
	return p
}

// compare returns zero if a bundle at that position belongs in the page.
func (p *Page) compare(at format.Position) int {
	first := p.Bundles[0].Position
	return cmp.Or(cmp.Compare(first.Ordered, at.Ordered), cmp.Compare(first.Index/pageIndexes, at.Index/pageIndexes))
}

// Len returns how many bundles wait.
func (w *Waiting) Len() int { return w.total.count }

// Touching returns how many of the bundles touch an application.
func (w *Waiting) Touching(part format.Part) int { return w.apps[part].count }

// Pages returns the pages, oldest first.
func (w *Waiting) Pages() []*Page { return w.pages }

// All returns the bundles, oldest first.
func (w *Waiting) All() iter.Seq[*bundle.Bundle] {
	return func(yield func(*bundle.Bundle) bool) {
		for _, p := range w.pages {
			for _, b := range p.Bundles {
				if !yield(b) {
					return
				}
			}
		}
	}
}

// At returns the bundle that waits at a position, or nil.
func (w *Waiting) At(at format.Position) *bundle.Bundle {
	if page, i, found := w.find(at); found {
		return w.pages[page].Bundles[i]
	}
	return nil
}

func (w *Waiting) find(at format.Position) (page, i int, found bool) {
	if page, found = slices.BinarySearchFunc(w.pages, at, (*Page).compare); !found {
		return 0, 0, false
	}
	i, found = slices.BinarySearchFunc(w.pages[page].Bundles, at.Index, func(b *bundle.Bundle, index int) int {
		return cmp.Compare(b.Position.Index, index)
	})
	return page, i, found
}

// count adds a bundle to the tallies, or with a sign of -1 takes it away.
func (w *Waiting) count(b *bundle.Bundle, sign int) {
	change := func(t *tally) {
		t.count += sign
		t.weight += sign * weight(b)
	}
	change(&w.total)
	for part := range b.Apps.All() {
		change(&w.apps[part])
	}
}

// with returns w and the bundles of one cut, which is newer than all in w.
func (w Waiting) with(bundles []*bundle.Bundle) Waiting {
	w.pages = slices.Clip(w.pages)
	for len(bundles) > 0 {
		n := 0
		for n < len(bundles) && bundles[n].Position.Index/pageIndexes == bundles[0].Position.Index/pageIndexes {
			w.count(bundles[n], 1)
			n++
		}
		w.pages = append(w.pages, newPage(slices.Clone(bundles[:n])))
		bundles = bundles[n:]
	}
	return w
}

// A removal takes bundles out of a [Waiting].
type removal struct {
	left    Waiting                  // its tallies are current, and its pages are the old ones
	changed map[int][]*bundle.Bundle // by page: a copy, with nil for each bundle that is taken
}

func (w Waiting) removal() *removal { return &removal{left: w, changed: map[int][]*bundle.Bundle{}} }

// take returns the bundle at a position, or nil if none is left there.
func (r *removal) take(at format.Position) *bundle.Bundle {
	page, i, found := r.left.find(at)
	if !found {
		return nil
	}
	bundles := r.changed[page]
	if bundles == nil {
		bundles = slices.Clone(r.left.pages[page].Bundles)
		r.changed[page] = bundles
	}
	b := bundles[i]
	if b != nil {
		bundles[i] = nil
		r.left.count(b, -1)
	}
	return b
}

// result returns the bundles that were not taken.
func (r *removal) result() Waiting {
	w := r.left
	if len(r.changed) == 0 {
		return w
	}
	w.pages = make([]*Page, 0, len(w.pages))
	for i, page := range r.left.pages {
		if bundles, changed := r.changed[i]; changed {
			if bundles = slices.DeleteFunc(bundles, func(b *bundle.Bundle) bool { return b == nil }); len(bundles) == 0 {
				continue
			}
			page = newPage(slices.Clone(bundles))
		}
		w.pages = append(w.pages, page)
	}
	return w
}

// withoutExpired returns w without the bundles that height may no longer run, and those bundles.
func (w Waiting) withoutExpired(height format.Height) (_ Waiting, expired []*bundle.Bundle) {
	r := w.removal()
	for _, page := range w.pages {
		if page.expiry >= height {
			continue
		}
		for _, b := range page.Bundles {
			if b.Tx.ID.Expiry() < height {
				expired = append(expired, r.take(b.Position))
			}
		}
	}
	return r.result(), expired
}

// within returns as much of w as weighs no more than limit, and the bundles that had to
// go. Each is the oldest of the application that then has the most waiting, so a flood
// on some applications costs the users of the others nothing.
func (w Waiting) within(limit int) (_ Waiting, shed []*bundle.Bundle) {
	r := w.removal()
	var next [format.MaxApps]struct{ page, i int } // by application: where its search goes on
	for r.left.total.weight > limit {
		var heaviest format.Part
		for part, t := range &r.left.apps {
			if t.weight > r.left.apps[heaviest].weight {
				heaviest = format.Part(part)
			}
		}
		for at, before := &next[heaviest], len(shed); len(shed) == before; {
			page := w.pages[at.page]
			if !page.Any.Has(heaviest) || at.i == len(page.Bundles) {
				at.page, at.i = at.page+1, 0
				continue
			}
			if b := page.Bundles[at.i]; b.Apps.Has(heaviest) && r.take(b.Position) != nil {
				shed = append(shed, b)
			}
			at.i++
		}
	}
	return r.result(), shed
}

// orderedAt returns the pages of a height that is the newest in w, if it has any.
func (w *Waiting) orderedAt(height format.Height) []*Page {
	first := len(w.pages)
	for first > 0 && w.pages[first-1].Bundles[0].Position.Ordered == height {
		first--
	}
	return w.pages[first:]
}

// detach returns w with the transactions of its newest height copied out of their batches.
func (w Waiting) detach(height format.Height) Waiting {
	w.pages = slices.Clone(w.pages)
	newest := w.orderedAt(height)
	for i, old := range newest {
		page := *old
		page.Bundles = make([]*bundle.Bundle, len(old.Bundles))
		for j, b := range old.Bundles {
			detached := *b
			detached.Tx = detach(b.Tx)
			page.Bundles[j] = &detached
		}
		newest[i] = &page
	}
	return w
}

// appendOutline appends the bundles' positions to b, in about a byte each, and what
// pins their IDs to pinned.
func (w *Waiting) appendOutline(b, pinned []byte) (_, _ []byte) {
	b = codec.AppendList(append(make([]byte, 0, len(b)+w.Len()+16*len(w.pages)+64), b...), w.pages, func(p *Page, b []byte) []byte {
		pinned = append(pinned, p.digest[:]...)
		return codec.AppendBytes(codec.AppendUint(b, p.Bundles[0].Position.Ordered), p.steps)
	})
	return b, pinned
}

// readOutline reads what [Waiting.appendOutline] wrote, as indexes by height. It skips the
// heights below from.
func readOutline(r *codec.Reader, from format.Height) map[format.Height][]int {
	indexes := map[format.Height][]int{}
	for range r.Count(math.MaxInt32, 3, "pages") {
		ordered := format.Height(r.Uint())
		steps := codec.NewReader(r.Bytes(math.MaxInt32, "page"))
		for index := 0; ordered >= from && steps.Len() > 0 && steps.Err() == nil; {
			index += steps.Int(math.MaxInt32-index, "index")
			indexes[ordered] = append(indexes[ordered], index)
		}
		if err := steps.Err(); err != nil {
			r.Fail("%v", err)
		}
	}
	return indexes
}

package order

import (
	"iter"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/bundle"
)

// late returns the bundles that can never run, oldest first.
func (w *Waiting) late(time int64) iter.Seq[*bundle.Bundle] {
	return func(yield func(*bundle.Bundle) bool) {
		for _, page := range w.pages {
			if page.notAfter >= time {
				continue
			}
			for _, b := range page.Bundles {
				if b.IsLate(time) && !yield(b) {
					return
				}
			}
		}
	}
}

// withoutLate ends the bundles that are past their not_after. Before format 3 they wait for their expiry.
func (o *Ordering) withoutLate(w Waiting, c *genesis.Charter) Waiting {
	if c.Format < genesis.Format3 {
		return w
	}
	removal, outcome := w.removal(), format.Outcome{Status: format.Expired, Code: format.CodeExpired, Reason: "the bundle did not get its turn before its not_after"}
	for b := range w.late(o.Time) {
		o.drop([]*bundle.Bundle{removal.take(b.Position)}, outcome)
	}
	return removal.result()
}

// lateness is the weight of the late bundles that still wait. Only admission looks at it, so it changes no result.
type lateness struct {
	payers map[format.Address]int
	apps   map[format.Part]int
}

func (w *Waiting) lateAt(time int64) lateness {
	late := lateness{map[format.Address]int{}, map[format.Part]int{}}
	for b := range w.late(time) {
		late.payers[b.Payer()] += weight(b)
		for part := range b.Apps.All() {
			late.apps[part] += weight(b)
		}
	}
	return late
}

// isCrowded reports whether admission stops at a weight, of which some is late. It does if half of the
// bound can still run, or if too little is left for what has been admitted and not yet ordered.
func isCrowded(weight, late, bound int) bool { return weight-late >= bound/2 || weight >= bound*7/8 }

package order

import "tidewater.example/megablock/format"

// lateness is the weight of the waiting bundles that can never run. Only admission looks at it, so it changes no result.
type lateness struct {
	payers map[format.Address]int
	apps   map[format.Part]int
}

func (w *Waiting) lateAt(time int64) lateness {
	late := lateness{map[format.Address]int{}, map[format.Part]int{}}
	for _, page := range w.pages {
		if !page.timed {
			continue
		}
		for _, b := range page.Bundles {
			if b.IsLate(time) {
				late.payers[b.Payer()] += weight(b)
				for part := range b.Apps.All() {
					late.apps[part] += weight(b)
				}
			}
		}
	}
	return late
}

// isCrowded reports whether admission stops at a weight, of which some is late. It does if half of the
// bound can still run, or if too little is left for what has been admitted and not yet ordered.
func isCrowded(weight, late, bound int) bool { return weight-late >= bound/2 || weight >= bound*7/8 }

package bundle

import (
	"bytes"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/protocol"
)

// The window is the bundles that one pass runs. A pass costs a round trip plus
// its legs, and a round trip is worth about 50 legs, so a window below the least
// saves nothing and one above the most gains nothing.
const (
	leastWindow = 8
	firstWindow = 512
	mostWindow  = 4096

	// lap is the passes that a window may take before it shrinks. Ordinary
	// chains need one pass a leg, and two more for the effects of their aborts.
	lap = 8
)

// A Resolver finds the transcript of a list of bundles.
//
// It guesses each bundle's entry, has all applications run a window of bundles
// on those guesses at once, and corrects the guesses from what they return. The
// bundles before the first correction ran exactly as they would have one after
// another, and are settled. Since the first unsettled bundle always starts from
// the true state, each pass gets at least one more of its legs right.
type Resolver struct {
	bundles  []*Bundle
	guesses  []guess
	holdings Holdings // after the settled bundles

	settled int // bundles[:settled] are final
	end     int // bundles[settled:end] are the window
	window  int // the size of the next window
	passes  int // passes in this lap
	lapFrom int // what was settled when this lap began

	tails []tail // by application
	dealt []Set  // by bundle of the window: the applications that have an item of it
}

// A guess is an entry whose purses may be wrong. Those from known on were never
// seen, and are empty.
type guess struct {
	format.Entry
	known int
}

// A tail is the items that an application last ran beyond the settled bundles.
type tail struct {
	items   []protocol.Item
	results []protocol.Result
}

// A Call asks one application to rewind its latest version and run items on it.
type Call struct {
	Part   format.Part
	Rewind int
	Items  []protocol.Item
}

// NewResolver returns a resolver that starts from the given holdings.
func NewResolver(holdings Holdings) *Resolver {
	return &Resolver{holdings: holdings.clone(), window: firstWindow, tails: make([]tail, len(holdings.apps))}
}

// Add appends bundles to the list.
func (r *Resolver) Add(bundles ...*Bundle) {
	for _, b := range bundles {
		entry := format.Entry{Bundle: b.Position, Purses: make([]format.Purse, len(b.Parts))}
		r.bundles, r.guesses = append(r.bundles, b), append(r.guesses, guess{Entry: entry})
	}
}

// Done reports whether every bundle is settled.
func (r *Resolver) Done() bool { return r.settled == len(r.bundles) }

// Transcript returns the entries of the settled bundles.
func (r *Resolver) Transcript() format.Transcript {
	transcript := make(format.Transcript, r.settled)
	for i := range transcript {
		transcript[i] = r.guesses[i].Entry
	}
	return transcript
}

// Pass returns the calls of the next pass, which may run in parallel. Their
// results must go to [Resolver.Observe] before the next. An application whose
// items have not changed is not called again.
func (r *Resolver) Pass() []Call {
	r.resize()
	items := make([][]protocol.Item, len(r.tails))
	r.dealt = r.dealt[:0]
	for i := r.settled; i < r.end; i++ {
		r.dealt = append(r.dealt, r.bundles[i].deal(r.guesses[i].Entry, items))
	}
	var calls []Call
	for part, want := range items {
		t := &r.tails[part]
		if len(want) > len(t.items) || !slices.EqualFunc(want, t.items[:len(want)], sameItem) {
			calls = append(calls, Call{Part: format.Part(part), Rewind: len(t.items), Items: want})
			*t = tail{items: want}
		}
	}
	return calls
}

// resize opens the next window once the last is settled, and shrinks one that
// settles too slowly to about what it did settle.
func (r *Resolver) resize() {
	switch {
	case r.settled == r.end:
		if r.passes > 0 && r.passes < lap {
			r.window = min(2*r.window, mostWindow)
		}
		r.end = min(r.settled+r.window, len(r.bundles))
	case r.passes == lap:
		r.window = max(min(r.settled-r.lapFrom, r.window/2), leastWindow)
		r.end = min(r.settled+r.window, r.end)
	default:
		return
	}
	r.passes, r.lapFrom = 0, r.settled
}

// Bundle returns the bundle that an item of this pass belongs to.
func (r *Resolver) Bundle(part format.Part, item int) *Bundle {
	for i, dealt := range r.dealt {
		if dealt.Has(part) {
			if item == 0 {
				return r.bundles[r.settled+i]
			}
			item--
		}
	}
	panic("bundle: no such item in this pass")
}

// Observe takes the results of a pass: results[i] answers every item of calls[i].
func (r *Resolver) Observe(calls []Call, results [][]protocol.Result) {
	for i, call := range calls {
		r.tails[call.Part].results = results[i]
	}
	var (
		first    = r.settled
		holdings = r.holdings.clone()
		next     = make([]int, len(r.tails)) // by application: its next item
		seen     = make([]protocol.Result, len(r.tails))
	)
	for i, dealt := range r.dealt {
		for part := range r.tails {
			if dealt.Has(format.Part(part)) {
				seen[part] = r.tails[part].results[next[part]]
				next[part]++
			}
		}
		old := r.guesses[first+i]
		corrected, sure := correct(holdings.begin(r.bundles[first+i]), old, seen)
		r.guesses[first+i] = corrected
		if sure && r.settled == first+i && sameEntry(old.Entry, corrected.Entry) {
			r.settled++
			copy(r.holdings.amounts, holdings.amounts)
		}
	}
	for _, dealt := range r.dealt[:r.settled-first] {
		for part, t := range r.tails {
			if dealt.Has(format.Part(part)) {
				r.tails[part] = tail{t.items[1:], t.results[1:]}
			}
		}
	}
	r.passes++
}

// correct returns the guess that follows from the results of running old, and
// whether all of it was seen. It consumes the results' purses.
func correct(run *run, old guess, results []protocol.Result) (_ guess, sure bool) {
	b := run.bundle
	g := guess{Entry: format.Entry{Bundle: b.Position, Purses: make([]format.Purse, 0, len(b.Parts))}}
	for leg, part := range b.Parts[:reach(old.Entry)] {
		in := purseInto(old.Entry, leg)
		if leg > old.known && !in.Equal(g.Purses[leg-1]) {
			// The leg ran on a purse that was never more than a placeholder.
			break
		}
		result := &results[part]
		if len(result.Purses) == 0 {
			g.Outcome = format.Reject(leg, result.Code, result.Reason)
		} else {
			g.Purses, result.Purses = append(g.Purses, result.Purses[0]), result.Purses[1:]
			g.Outcome = run.move(leg, in, g.Purses[leg])
		}
		if g.known = len(g.Purses); g.Outcome.Status != format.Applied {
			run.undo()
			return g, true
		}
	}
	if g.known == len(b.Parts) {
		return g, true
	}
	run.undo()
	g.Purses = g.Purses[:len(b.Parts)]
	return g, false
}

func sameEntry(a, b format.Entry) bool {
	return a.Outcome == b.Outcome && slices.EqualFunc(a.Purses, b.Purses, format.Purse.Equal)
}

func sameItem(a, b protocol.Item) bool {
	return a.Undo == b.Undo && a.Sender == b.Sender && slices.EqualFunc(a.Legs, b.Legs, func(a, b protocol.Leg) bool {
		return a.Purse.Equal(b.Purse) && bytes.Equal(a.Call, b.Call)
	})
}

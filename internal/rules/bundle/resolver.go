package bundle

import (
	"bytes"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// The window is the bundles that one pass runs, and its size is their [Bundle.Cost].
// A pass costs a round trip plus its legs, and a round trip is worth about 50 legs, so
// a window below the least saves nothing and one above the most gains nothing.
const (
	leastBundles = 8 // whatever they cost, unless time has run short
	leastWindow  = leastBundles * 2 * 2
	firstWindow  = 512 * 3 * 3
	mostWindow   = 4096 * 3 * 3 // with at most 2.25 MiB of calls

	// A lap is the passes that a window may take before it shrinks. Ordinary
	// chains need one pass a leg, and two more for the effects of their aborts.
	leastLap = 8
	lapSlack = 2
)

// A Resolver finds a transcript for as many as it can of a queue of bundles.
//
// It guesses each bundle's entry, has all applications run a window of bundles
// on those guesses at once, and corrects the guesses from what they return. The
// bundles before the first correction ran exactly as they would have one after
// another, and are settled. Since the first unsettled bundle always starts from
// the true state, each pass gets at least one more of its legs right.
//
// That bundle also holds up all those behind it. So it is charged for the pass, and
// those who run up too much are deferred: see [accounts].
type Resolver struct {
	queue    []*job
	holdings Holdings // after the settled bundles

	settled int // queue[:settled] are final; the rest are in order of rank
	end     int // queue[settled:end] are the window, and have one rank
	window  int // the size of the next window
	least   int // the bundles that it has at least
	longest int // the most legs of any bundle in this lap
	passes  int // passes in this lap
	lapFrom int // what was settled when this lap began

	tails []tail // by application
	dealt []Set  // by bundle of the window: the applications that have an item of it

	accounts  accounts
	abandoned Set
	overruns  []format.Position
}

// A job is a bundle in the queue.
type job struct {
	*Bundle
	rank  rank
	guess guess // set when it first enters a window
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

// NewResolver returns a resolver that starts from the given holdings. Its queue is
// the bundles, and after them the retries, which are bundles that have overrun before.
func NewResolver(holdings Holdings, bundles, retries []*Bundle) *Resolver {
	r := &Resolver{
		holdings: holdings.clone(), window: firstWindow, least: leastBundles,
		tails: make([]tail, len(holdings.apps)), accounts: newAccounts(len(holdings.apps)),
	}
	jobs := make([]job, len(bundles)+len(retries))
	for i, b := range slices.Concat(bundles, retries) {
		jobs[i].Bundle = b
		if i >= len(bundles) {
			jobs[i].rank = retried
		}
		r.queue = append(r.queue, &jobs[i])
	}
	return r
}

// Done reports whether every bundle is settled or given up.
func (r *Resolver) Done() bool { return r.settled == len(r.queue) }

// Settled returns how many bundles are settled.
func (r *Resolver) Settled() int { return r.settled }

// InLap reports whether the next pass goes on with a window, so that to stop now
// would waste the passes before.
func (r *Resolver) InLap() bool { return r.settled < r.end && r.passes < r.lap() }

// Retrying reports whether the next pass runs one of the retries. Each runs alone.
func (r *Resolver) Retrying() bool { return r.queue[r.settled].rank == retried }

// Overruns returns the bundles that were given up for taking a whole call's time.
func (r *Resolver) Overruns() []format.Position { return r.overruns }

// Transcript returns the entries of the settled bundles.
func (r *Resolver) Transcript() format.Transcript {
	transcript := make(format.Transcript, r.settled)
	for i := range transcript {
		transcript[i] = r.queue[i].guess.Entry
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
	for _, j := range r.queue[r.settled:r.end] {
		r.dealt = append(r.dealt, j.deal(j.guess.Entry, items))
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
		if r.passes > 0 && r.passes < r.lap() {
			r.window = min(2*r.window, mostWindow)
			r.least = min(2*r.least, leastBundles)
		}
		r.beginLap(r.queue[r.settled:])
	case r.passes == r.lap():
		r.window = max(min(cost(r.queue[r.lapFrom:r.settled]), r.window/2), leastWindow)
		r.beginLap(r.queue[r.settled:r.end])
	}
}

func (r *Resolver) lap() int { return max(leastLap, r.longest+lapSlack) }

// beginLap makes a window of the first of the unsettled jobs.
func (r *Resolver) beginLap(jobs []*job) {
	r.end, r.lapFrom = r.settled, r.settled
	r.passes, r.longest = 0, 0
	if r.Retrying() {
		jobs = jobs[:1]
	}
	room := r.window
	for i, j := range jobs {
		room -= j.Cost
		if j.rank != jobs[0].rank || room < 0 && i >= r.least {
			return
		}
		if j.guess.Purses == nil {
			j.guess.Entry = format.Entry{Bundle: j.Position, Purses: make([]format.Purse, len(j.Parts))}
		}
		r.longest = max(r.longest, len(j.Parts))
		r.end++
	}
}

// Fit says that there is time for only so many more passes like the last. If the
// window may need more it is halved, since one that is cut off settles nothing.
func (r *Resolver) Fit(passes int) {
	if size := r.end - r.settled; size > 1 && r.passes+passes <= r.longest {
		r.shorten(size / 2)
	}
}

// shorten keeps only the first bundles of the window, and makes the next smaller too.
func (r *Resolver) shorten(size int) {
	r.end = r.settled + size
	r.window = max(cost(r.queue[r.settled:r.end]), r.window/4, 1)
	r.least = min(max(size, 1), leastBundles)
}

func cost(jobs []*job) (sum int) {
	for _, j := range jobs {
		sum += j.Cost
	}
	return sum
}

// Abandon says that an application's call of this pass has failed. [Resolver.Observe]
// then gives up the unsettled bundles that touch it, and blames none of them.
func (r *Resolver) Abandon(part format.Part) { r.abandoned = r.abandoned.With(part) }

// Observe takes the results of a pass. results[i] answers the first items of
// calls[i], which are all of them unless the call ran out of time. The window then
// ends before the first bundle that did not finish.
//
// It reports whether the passes are being wasted: only deferred bundles are left,
// some have had their turn, and they have now run up as much again.
func (r *Resolver) Observe(calls []Call, results [][]protocol.Result) (wasted bool) {
	var overran []*job
	finished := len(r.dealt)
	for i, call := range calls {
		done := len(results[i])
		r.tails[call.Part] = tail{call.Items[:done], results[i]}
		if done == len(call.Items) {
			continue
		}
		begun, last := r.firstItems(call.Part, done+1)
		finished = min(finished, last)
		if r.abandoned.Has(call.Part) {
			continue
		}
		r.accounts.chargeTimeout(call.Part, begun)
		if done == 0 && !slices.Contains(overran, begun[0]) {
			overran = append(overran, begun[0])
		}
	}
	if finished < len(r.dealt) {
		r.dealt = r.dealt[:finished]
		r.shorten(finished)
	}

	front := r.queue[r.settled].rank
	r.settle()
	r.passes++
	if r.settled < r.end {
		r.accounts.chargePass(r.queue[r.settled])
	}
	r.giveUp(overran)
	again := r.deferDebtors(front)
	hadTurn := len(overran) > 0 || r.settled > 0 && r.queue[r.settled-1].rank > retried
	return again && hadTurn
}

// firstItems returns the jobs behind an application's first n items of this pass,
// and the place of the last in the window.
func (r *Resolver) firstItems(part format.Part, n int) (jobs []*job, last int) {
	for i := 0; len(jobs) < n; i++ {
		if r.dealt[i].Has(part) {
			jobs = append(jobs, r.queue[r.settled+i])
			last = i
		}
	}
	return jobs, last
}

// settle corrects the window's guesses from the tails, and settles those at its
// front that were right.
func (r *Resolver) settle() {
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
		j := r.queue[first+i]
		corrected, sure := correct(holdings.begin(j.Bundle), j.guess, seen)
		if sure && r.settled == first+i && sameEntry(j.guess.Entry, corrected.Entry) {
			r.settled++
			copy(r.holdings.amounts, holdings.amounts)
			r.accounts.credit(j)
		}
		j.guess = corrected
	}
	for _, dealt := range r.dealt[:r.settled-first] {
		for part, t := range r.tails {
			if dealt.Has(format.Part(part)) {
				r.tails[part] = tail{t.items[1:], t.results[1:]}
			}
		}
	}
}

// giveUp drops the jobs that overran, and those of applications that were abandoned.
func (r *Resolver) giveUp(overran []*job) {
	if len(overran) == 0 && r.abandoned == 0 {
		return
	}
	for _, j := range overran {
		r.overruns = append(r.overruns, j.Position)
	}
	left := slices.DeleteFunc(r.queue[r.settled:], func(j *job) bool {
		return j.Apps&r.abandoned != 0 || slices.Contains(overran, j)
	})
	r.queue = r.queue[:r.settled+len(left)]
	r.abandoned = 0
	r.closeWindow()
}

// deferDebtors sends the bundles of those who owe too much to the back. It reports
// whether that was where the pass had found them.
func (r *Resolver) deferDebtors(front rank) (again bool) {
	deferral, ok := r.accounts.collect()
	if !ok {
		return false
	}
	left := r.queue[r.settled:]
	for _, j := range left {
		j.rank = deferral.rank(j)
	}
	slices.SortStableFunc(left, func(a, b *job) int { return int(a.rank - b.rank) })
	r.closeWindow()
	return deferral.repeats(front)
}

// closeWindow has the next pass open a new window, since the queue has changed.
func (r *Resolver) closeWindow() {
	r.end = r.settled
	r.passes = 0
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

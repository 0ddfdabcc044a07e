// Package schedule decides how a height's time is shared among bundles: which of them a
// proposer runs, and which a node turns away so that they never wait. It is pure. Its
// user makes the calls, reads the clock and draws the lots.
//
// No result depends on it, since a voter accepts any true transcript. docs/design/scheduling.md
// explains it on one page.
package schedule

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// The size of a window is the [bundle.Bundle.Cost] of its bundles. A pass costs a round trip
// plus its legs, and a round trip is worth about 50 legs, so a window below the least saves
// nothing and one above the most gains nothing.
const (
	leastWindow = 8 * 2 * 2
	firstWindow = 512 * 3 * 3
	mostWindow  = 4096 * 3 * 3 // with at most 2.25 MiB of calls
)

const (
	// A lap is the most passes of a turn. Ordinary bundles need one for each leg, and
	// lapSlack more to settle, with the effects of their aborts.
	leastLap = 8
	lapSlack = 3
	// leastYield is the bundles that a pass must settle to be worth its time. Ordinary
	// traffic through one pool settles 45 or more, and a chain at most one.
	leastYield = 8
	// horizon is how many bundles that stand back a line looks past.
	horizon = 8192
	// maxBundles ends the passes, and so bounds a transcript.
	maxBundles = 20_000
)

// A rank says how far back a bundle stands. No line runs one while any has a lower. Within a
// height a bundle's rank never falls.
type rank int

const (
	usual       rank = iota
	ofSlowApp        // it touches an application whose calls have taken [Limits.Call]
	ofSlowPayer      // its payer has held up a turn
	overrun          // it is a retry
	done             // it has settled, or cannot run at this height
)

// A job is a bundle that some line has reached.
type job struct {
	bundle.Attempt
	least rank
}

// A Scheduler runs the passes of one height, in turns.
//
// Each application has two lines of the bundles that touch it. One has the lightest payers
// first, so that a flood holds up no one else, and the other the oldest bundles, so that
// heavy ones run too. A turn is one window of a line's bundles, for one lap of passes, and goes
// to whichever has used the least time.
//
// What a bundle will cost cannot be read from it, since any one may turn on the one before.
// So lines are charged the time that they take, and whoever proves slow stands back.
type Scheduler struct {
	limits   Limits
	ordering *order.Ordering
	resolver *bundle.Resolver
	jobs     map[*bundle.Bundle]*job
	lines    []*line
	common   *line // it has the first turn, and more for as long as there is time for all
	retries  *line
	turn     turn

	rehearsed map[format.ID]*bundle.Attempt

	waiting         int // at the start
	elapsed, wasted time.Duration
	confirming      time.Duration // how long the settled bundles will hold up the chain after the passes
	size            int           // of a window, where its line allows
	unitTime        time.Duration // for each unit of that, in the last turn that was not wasted
	owed            bundle.Set    // the applications that have had neither a whole turn nor a bundle settled
	ready           bundle.Set    // those that can run legs
	servedOldest    bool          // a line with the oldest first has had a turn
	slowApps        bundle.Set
	sieved          bundle.Set    // the applications that have a sieve
	sieveSize       int           // of their next window
	spareTime       time.Duration // that the spare ones have used
	callTime        [format.MaxApps]time.Duration
	slowPayers      map[format.Address]bool
	overruns        []*job
	overranAgain    bundle.Set // the applications that did not finish a call of the retries
}

// A turn is one window of one line.
type turn struct {
	line     *line // nil between turns
	window   []*bundle.Attempt
	sifted   bool // the window is what a wasted turn left of its own
	longest  int  // the most legs of any bundle
	passes   int
	took     time.Duration
	paceLeft time.Duration // at its start
	lastPass time.Duration
	calling  []time.Duration // its passes that made a call
}

// variable returns how much of the turn's time a larger window would multiply. That is taken
// to be all, unless its passes were nearly equally long, as they are when each call is slow.
func (t *turn) variable() time.Duration {
	if len(t.calling) < 2 {
		return t.took
	}
	if beyond := t.took - time.Duration(len(t.calling))*slices.Min(t.calling); beyond < t.took/4 {
		return beyond
	}
	return t.took
}

// New returns the scheduler for the bundles of an ordering that touch only ready applications.
func New(o *order.Ordering, ready bundle.Set, below Below, limits Limits) *Scheduler {
	if below.isBusy() {
		limits.Pace = limits.SurgePace
	} else {
		limits.LeastPace = limits.Pace
	}
	s := &Scheduler{
		limits: limits, ordering: o, resolver: bundle.NewResolver(o.Holdings), size: below.window(), owed: ready, ready: ready, waiting: o.Waiting.Len(),
		jobs: make(map[*bundle.Bundle]*job, min(o.Waiting.Len(), mostWindow/8)), slowPayers: map[format.Address]bool{},
		common:  &line{source: newSource(o.Waiting.Pages(), ready, ready, newest), most: mostWindow},
		retries: &line{most: mostWindow},
	}
	for _, b := range below.overruns(&o.Waiting) {
		j := s.job(b)
		j.least = overrun
		s.overruns = append(s.overruns, j)
		if isDue(b.Position, o.Height) {
			s.retries.drawn = append(s.retries.drawn, j)
		}
	}
	// In a tie the earlier line goes first, so the order moves on with each height.
	apps := slices.DeleteFunc(slices.Collect(ready.All()), func(part format.Part) bool { return o.Waiting.Touching(part) == 0 })
	s.lines = []*line{s.common}
	for i := range apps {
		app := bundle.Set(0).With(apps[(int(o.Height)+i)%len(apps)])
		for _, by := range []precedence{lightest, oldest} {
			s.lines = append(s.lines, &line{app: app, source: newSource(o.Waiting.Pages(), app, ready, by), most: mostWindow})
		}
	}
	s.lines = append(s.lines, s.retries)
	return s
}

func (s *Scheduler) job(b *bundle.Bundle) *job {
	j := s.jobs[b]
	if j == nil {
		j = &job{Attempt: bundle.Attempt{Bundle: b}}
		if rehearsed := s.rehearsed[b.Tx.ID]; rehearsed != nil {
			j.TakeGuess(rehearsed)
		}
		s.jobs[b] = j
	}
	return j
}

func (s *Scheduler) rank(j *job) rank {
	switch {
	case j.Settled() || !j.Apps.Within(s.ready) || j.IsLate(max(s.ordering.Time, s.limits.Now)):
		return done
	case j.least != usual:
		return j.least
	case len(s.slowPayers) > 0 && s.slowPayers[j.Payer()]:
		return ofSlowPayer
	case j.Apps&s.slowApps != 0:
		return ofSlowApp
	}
	return usual
}

// A Pass is calls that may run in parallel.
type Pass struct {
	Calls []bundle.Call
	// Budget is the application's to keep. Timeout is for one that cannot.
	Budget, Timeout time.Duration
}

// A Reply is what came of one call.
type Reply struct {
	Results []protocol.Result // of its first items
	Failed  bool
	Took    time.Duration
}

// Next returns the next pass, or false once the height has had them all. Its replies must
// go to [Scheduler.Observe] before the next.
func (s *Scheduler) Next() (Pass, bool) {
	left := s.limits.Most - s.elapsed
	if left <= 0 || s.turn.line == nil && !s.beginTurn() {
		return Pass{}, false
	}
	budget := s.limits.Call
	if s.turn.line == s.retries {
		budget = min(s.limits.Retry, left)
	}
	return Pass{Calls: s.resolver.Pass(), Budget: budget, Timeout: min(budget+s.limits.Grace, left+s.limits.Call)}, true
}

// beginTurn reports whether any line has bundles and the time to run them.
func (s *Scheduler) beginTurn() bool {
	for len(s.Transcript()) < min(s.waiting, maxBundles) {
		next := s.nextLine()
		if next == nil {
			break
		}
		size := min(s.size, next.most, s.affordable())
		if next.sieve {
			size = s.sieveSize
		}
		window := s.window(next, next.rank, size, s.limits.Quotas)
		if len(window) == 0 {
			next.rank++
			continue
		}
		if size > firstWindow {
			groupByLegs(window)
		}
		// An application's oldest bundle leads one turn whatever its payer has done. It may have
		// been changing only because it stood behind others, and must not starve for that.
		if first := next.drawn[0]; next.isOldestFirst() && next.used == 0 && s.rank(first) > next.rank && first.Apps&(s.slowApps|s.limits.Quotas.apps) == 0 {
			window = slices.Insert(window, 0, &first.Attempt)
		}
		for _, a := range window {
			s.limits.Quotas.take(a.Bundle) // whether or not it settles
		}
		s.servedOldest = s.servedOldest || next.isOldestFirst()
		s.common.closed = true // unless its turn goes well
		s.open(turn{line: next, window: window})
		return true
	}
	return false
}

// nextLine returns the line that has the next turn, or nil. The two orders share the time
// equally, even in a height of only a few turns, and so do the lines of each.
func (s *Scheduler) nextLine() (next *line) {
	if s.common.rank == usual && s.mayGo(s.common) {
		return s.common
	}
	used := map[bool]time.Duration{} // by whether the oldest go first
	for _, l := range s.lines {
		used[l.isOldestFirst()] += l.used
	}
	precedes := func(a, b *line) bool {
		byOrder := cmp.Compare(used[a.isOldestFirst()], used[b.isOldestFirst()])
		return cmp.Or(cmp.Compare(a.rank, b.rank), byOrder, cmp.Compare(a.used, b.used)) < 0
	}
	for _, l := range s.lines {
		if s.mayGo(l) && (next == nil || precedes(l, next)) {
			next = l
		}
	}
	return next
}

func (s *Scheduler) paceLeft() time.Duration {
	return max(s.limits.Pace-s.confirming, s.limits.LeastPace) - s.elapsed
}

// affordable returns the size of a window that would end with the pace, at the speed of the
// last turn that was not wasted.
func (s *Scheduler) affordable() int {
	if s.unitTime == 0 {
		return mostWindow
	}
	return max(int(s.paceLeft()/s.unitTime), firstWindow/2)
}

// groupByLegs puts the bundles with equally many legs together, since those settle in the same
// pass. The first stays first, so that a window which is cut short still serves it.
func groupByLegs(window []*bundle.Attempt) {
	var groups [format.MaxLegs][]*bundle.Attempt
	for _, a := range window {
		group := (len(a.Parts) - len(window[0].Parts) + format.MaxLegs) % format.MaxLegs
		groups[group] = append(groups[group], a)
	}
	for _, group := range groups {
		window = window[copy(window, group):]
	}
}

func (s *Scheduler) open(t turn) {
	for _, a := range t.window {
		t.longest = max(t.longest, len(a.Parts))
	}
	t.paceLeft = s.paceLeft()
	s.turn = t
	s.resolver.Open(t.window...)
}

func (s *Scheduler) mayGo(l *line) bool {
	switch {
	case l.sieve:
		return s.maySift(l)
	case l.closed || l.rank == done || l.wasted && s.wasted >= s.limits.Waste:
		return false
	case l.app&s.sieved != 0 && l.rank >= ofSlowPayer && s.wasted >= s.limits.Waste:
		return l.isOldestFirst() && !s.servedOldest // It has only links left.
	case s.paceLeft() > 0:
		return !s.awaitsSieve(l)
	case l == s.retries:
		return l.used == 0
	}
	return l.app&s.owed != 0 || l.isOldestFirst() && !s.servedOldest
}

// window returns the first bundles of a line that stand no further back than a rank: as
// many as make up a size, and at least one if it has any within the quotas.
func (s *Scheduler) window(l *line, most rank, size int, quotas Quotas) (window []*bundle.Attempt) {
	kept, i := 0, 0
	for ; kept-len(window) < horizon && (i < len(l.drawn) || s.draw(l)); i++ {
		j := l.drawn[i]
		rank := s.rank(j)
		if rank == done || rank == overrun && l != s.retries || rank == ofSlowPayer && l.sieve {
			continue
		}
		if rank <= most && s.fits(l, j.Bundle, &quotas) {
			if size -= j.Cost; size < 0 && len(window) > 0 {
				break
			}
			window = append(window, &j.Attempt)
		}
		l.drawn[kept] = j
		kept++
	}
	l.drawn = slices.Delete(l.drawn, kept, i)
	return window
}

// draw moves a line's next bundle from its source, and reports whether there was one.
func (s *Scheduler) draw(l *line) bool {
	if l.source == nil || !l.app.Within(s.ready) {
		return false
	}
	b := l.source.next()
	if b != nil {
		l.drawn = append(l.drawn, s.job(b))
	}
	return b != nil
}

// Observe takes the replies to a pass, and the time since the first pass began.
func (s *Scheduler) Observe(pass Pass, replies []Reply, elapsed time.Duration) {
	t, took, wereSlow := &s.turn, elapsed-s.elapsed, s.slowApps
	s.elapsed = elapsed
	t.passes++
	t.took += took
	if len(replies) > 0 {
		t.calling = append(t.calling, took)
	}
	t.line.used += max(took, 1) // so that lines take turns even by a coarse clock
	if t.line.isSpare() {
		s.spareTime += took
	}

	var failed bundle.Set
	results := make([][]protocol.Result, len(replies))
	for i, reply := range replies {
		part := pass.Calls[i].Part
		results[i] = reply.Results
		s.callTime[part] += reply.Took
		if reply.Failed {
			failed = failed.With(part)
		}
		if t.line == s.retries && len(reply.Results) < len(pass.Calls[i].Items) {
			s.overranAgain = s.overranAgain.With(part)
		}
	}
	s.ready &^= failed
	window, settledBefore := s.resolver.Window(), len(s.Transcript())
	for _, a := range s.resolver.Observe(pass.Calls, results) {
		// A failed call is the application's fault, and no bundle's.
		if j := s.jobs[a.Bundle]; a.Apps&failed == 0 {
			if j.least != overrun {
				s.overruns = append(s.overruns, j)
			}
			j.least = done
		}
	}
	for _, a := range window[:len(s.Transcript())-settledBefore] {
		s.confirming += time.Duration(len(a.Parts)) * legWork
		for part := range a.Apps.All() {
			s.callTime[part] -= bundleWork
		}
	}
	for _, call := range pass.Calls {
		if s.callTime[call.Part] >= s.limits.Call {
			s.slowApps = s.slowApps.With(call.Part)
		}
	}

	switch open := s.resolver.Window(); {
	case failed != 0:
		s.turn = turn{}
	case len(open) == 0 || t.passes == max(leastLap, t.longest+lapSlack):
		s.endTurn()
	case s.slowApps != wereSlow && s.hasUsualBundles():
		s.turn = turn{} // It does not count as a whole one.
	case time.Duration(t.longest-t.passes-1)*min(took, t.lastPass) > s.limits.Most-elapsed:
		// The window's last pass would not begin in time, and then it would settle nothing.
		// It takes two slow passes to tell, since on a busy machine any call may wait for a core.
		s.resolver.Open(open[:(len(open)+1)/2]...)
	}
	t.lastPass = took
}

func (s *Scheduler) hasUsualBundles() bool {
	return slices.ContainsFunc(s.lines, func(l *line) bool {
		return l.rank == usual && s.mayGo(l) && len(s.window(l, usual, 0, s.limits.Quotas)) > 0
	})
}

// endTurn sizes the next windows by what this one settled, and judges whether that was
// worth its passes.
func (s *Scheduler) endTurn() {
	t, l := s.turn, s.turn.line
	s.turn = turn{}
	s.owed &^= l.app
	settled, size := 0, 0
	for ; settled < len(t.window) && t.window[settled].Settled(); settled++ {
		size += t.window[settled].Cost
		s.owed &^= t.window[settled].Apps
	}
	spent := t.paceLeft - s.paceLeft()
	finished := settled == len(t.window)
	wasted := !finished && settled < leastYield*t.passes
	if !t.sifted && !l.sieve && !wasted {
		s.unitTime = (spent - t.took + t.variable()) / time.Duration(size)
	}
	switch {
	case t.sifted, l.sieve:
	case finished:
		s.size = min(2*s.size, mostWindow)
		l.most = min(2*l.most, mostWindow)
	default:
		l.most = max(size, min(l.most, s.size)/4, leastWindow)
		s.size = min(s.size, max(size, firstWindow))
	}
	if !t.sifted && (l.sieve || wasted && s.sieved == 0) {
		s.sieveSize = s.sieveWindow(t)
	}
	l.wasted = wasted || t.sifted
	if l == s.common && finished && !t.sifted {
		// With time for all there is nothing to share, and its windows are fuller than the lines'.
		rest := s.waiting - len(s.Transcript())
		l.closed = s.waiting > maxBundles || spent*time.Duration(rest)/time.Duration(settled) > s.paceLeft()
	}
	if !wasted {
		return
	}
	s.wasted += t.took
	s.openSieves(t.window[settled].Apps)
	if l.isSpare() {
		s.lightestOf(l.app).wasted = true
	}
	// The guesses of the others are right by now, so one more lap finishes them cheaply.
	if others := s.sift(t.window[settled]); len(others) > 0 && !t.sifted {
		s.open(turn{line: l, window: others, sifted: true})
	}
}

// sift has those who held up a window stand back: the payer of its first unsettled bundle, and
// those of all whose guesses were still changing. It returns the window's other bundles.
func (s *Scheduler) sift(first *bundle.Attempt) (others []*bundle.Attempt) {
	s.slowPayers[first.Payer()] = true
	for _, a := range s.resolver.Window() {
		if a.Changed() {
			s.slowPayers[a.Payer()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.resolver.Window()), func(a *bundle.Attempt) bool { return s.slowPayers[a.Payer()] })
}

// Transcript returns the entries of the bundles that have settled.
func (s *Scheduler) Transcript() format.Transcript { return s.resolver.Transcript() }

// Unsettled returns how many items an application has run beyond those of the transcript.
func (s *Scheduler) Unsettled(part format.Part) int { return s.resolver.Unsettled(part) }

// Overruns returns the manifest's list of them. If there are too many it keeps those that
// were listed first, so that they get their retries.
//
// A bundle whose retry was held up by other applications leaves the list. It may have been
// named falsely, and would wait behind the same bundles whenever it is due.
func (s *Scheduler) Overruns() (positions []format.Position) {
	for _, j := range s.overruns {
		heldUp := s.overranAgain != 0 && j.Apps&s.overranAgain == 0 && slices.Contains(s.retries.drawn, j)
		if !j.Settled() && !heldUp && len(positions) < format.MaxOverruns {
			positions = append(positions, j.Position)
		}
	}
	return positions
}

// Full reports, after the last pass, whether bundles are left only for lack of time. Those
// that waste it do not count: turning them away at the door would turn away others too. So in an
// application with a sieve only that counts, and only if it could not try the whole newest cut.
func (s *Scheduler) Full() bool {
	return len(s.Transcript()) < s.waiting && slices.ContainsFunc(s.lines, func(l *line) bool {
		counts := l.sieve && !l.isSpare() || l != s.retries && l.app&s.sieved == 0 && !l.closed && !l.wasted
		return counts && len(s.window(l, ofSlowApp, 0, Quotas{})) > 0
	})
}

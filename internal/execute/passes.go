package execute

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/bundle"
)

// Work earns the passes more time, or the bundles that a height can settle would be a
// fixed number, however long the height and however many arrive during it. The rates are
// about twice what ordinary bundles cost a slow machine, and far below what a chain does.
const (
	earnedByOrdered = 8 * time.Microsecond   // each transaction of the cut
	earnedBySettled = 400 * time.Microsecond // each bundle that the passes settle
)

// maxBundles ends the passes once they have settled so many. It does not bound those in
// line, or that many of a chain would hide all behind them from the resolver.
const maxBundles = 20_000

// An allowance is the time that passes may take. They end within usual + extra + call,
// and what they earn.
type allowance struct {
	usual time.Duration // no window is opened after this
	spare time.Duration // nor after this, once only those who waste passes are left
	extra time.Duration // for finishing a window, and for calls that stall or hang
	call  time.Duration // the budget of each call

	ordered    int           // the transactions of the cut
	mostEarned time.Duration // what work can add to the usual time
}

// earned returns what is added to the usual time once so many bundles have settled.
func (a allowance) earned(settled int) time.Duration {
	return min(time.Duration(a.ordered)*earnedByOrdered+time.Duration(settled)*earnedBySettled, a.mostEarned)
}

// proposerAllowance leaves a height its pace whatever chains of bundles wait, and
// lets it run over only for passes that settle many, or for slow applications.
//
// The legs must run once more in the time that is left, which may take as long as finding
// them did. So the passes get half of it, and earn no more than two thirds.
func proposerAllowance(interval, patience time.Duration, ordered int, left time.Duration) allowance {
	half := max(left/2, 0)
	a := allowance{spare: interval / 4, call: min(grace, half/3), ordered: ordered}
	a.usual = min(passTime(interval), (half-a.call)*2/3)
	a.extra = min(patience, half-a.call-a.usual)
	a.mostEarned = max(left*2/3-a.usual-a.extra-a.call, 0)
	return a
}

func passTime(interval time.Duration) time.Duration {
	return min(max(interval/2, 150*time.Millisecond), 400*time.Millisecond)
}

// passes is the shell around a [bundle.Resolver]: it makes the calls.
type passes struct {
	resolver *bundle.Resolver
	height   format.Height
	time     int64
	trace    bool
	branches []*replica.Branch   // by application; nil for one that takes no part
	results  [][]protocol.Result // by application: of its last call
	count    int
}

func newPasses(height format.Height, time int64, resolver *bundle.Resolver, from []*replica.Branch) *passes {
	p := &passes{
		resolver: resolver, height: height, time: time,
		branches: make([]*replica.Branch, len(from)), results: make([][]protocol.Result, len(from)),
	}
	for part, b := range from {
		if b != nil {
			p.branches[part] = b.Fork()
		}
	}
	return p
}

// resolve runs passes until the resolver is done or the allowance is spent. What has
// settled by then stands, whichever calls have failed or run out of time.
func (p *passes) resolve(ctx context.Context, allowed allowance) {
	r, start := p.resolver, time.Now()
	usual := func() time.Duration { return allowed.usual + allowed.earned(r.Settled()) }
	left := func() time.Duration { return usual() + allowed.extra - time.Since(start) }
	var (
		spent  time.Duration // of the usual time
		before time.Duration // what the pass before took
	)
	for !r.Done() && r.Settled() < maxBundles && (spent < usual() || r.InLap()) && left() > 0 && ctx.Err() == nil {
		retrying := r.Retrying()
		budget := allowed.call
		if retrying {
			budget = allowed.usual
		}
		began := time.Now()
		wasted, stalled := p.pass(ctx, budget, min(budget+allowed.extra, left()+allowed.call))
		took := time.Since(began)
		if wasted && time.Since(start) >= allowed.spare {
			return
		}
		// An application that stalls must not use up the time of the others' bundles.
		if !stalled || retrying {
			spent += took
		}
		// One slow pass says little: on a busy machine any call may wait for a core.
		if pace := min(took, before); pace > 0 {
			r.Fit(int(left() / pace))
		}
		before = took
	}
}

// pass runs one pass. It returns what [bundle.Resolver.Observe] does, and whether
// some call finished nothing.
func (p *passes) pass(ctx context.Context, budget, timeout time.Duration) (wasted, stalled bool) {
	// The budget is the application's to keep. The timeout is for one that cannot.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	calls := p.resolver.Pass()
	results, errs := make([][]protocol.Result, len(calls)), make([]error, len(calls))
	var wg sync.WaitGroup
	for i, call := range calls {
		wg.Go(func() { results[i], errs[i] = p.call(ctx, call, budget) })
	}
	wg.Wait()
	p.count++
	for i, err := range errs {
		if err != nil {
			p.resolver.Abandon(calls[i].Part)
		}
		stalled = stalled || len(results[i]) == 0
	}
	return p.resolver.Observe(calls, results), stalled
}

func (p *passes) call(ctx context.Context, call bundle.Call, budget time.Duration) ([]protocol.Result, error) {
	results, err := p.branches[call.Part].Execute(ctx, protocol.ExecuteRequest{
		Rewind: call.Rewind, Height: p.height, Time: p.time, Items: call.Items, Budget: budget, Trace: p.trace,
	})
	if err != nil {
		return nil, err
	}
	p.results[call.Part] = results
	return results, nil
}

// release lets go of the branches' versions.
func (p *passes) release() {
	for _, b := range p.branches {
		if b != nil {
			b.Release()
		}
	}
}

// overruns remembers the bundles that took a whole call's budget, and when. It is a hint
// and decides no result. The zero value is ready.
type overruns struct {
	mu    sync.Mutex
	known map[format.Position]overrun
}

// An overrun is the first and the last height at which a bundle overran.
type overrun struct{ first, last format.Height }

// period numbers the times that begin 1, 2, 4, 8 and so on heights after the first overrun.
func (o overrun) period(height format.Height) int {
	return bits.Len64(uint64(max(height, o.first) - o.first))
}

// note adds bundles that overran at height, and forgets those that must have expired.
func (o *overruns) note(height, window format.Height, bundles ...format.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.known == nil {
		o.known = map[format.Position]overrun{}
	}
	maps.DeleteFunc(o.known, func(_ format.Position, old overrun) bool { return old.first+window < height })
	for _, at := range bundles {
		switch old, known := o.known[at]; {
		case known:
			o.known[at] = overrun{first: old.first, last: max(old.last, height)}
		case at.Ordered <= height: // A hint ahead of its bundle would start it off deep in the back-off.
			o.known[at] = overrun{first: height, last: height}
		}
	}
}

// sort takes the bundles that have overrun out of a list, and returns apart those
// of them that are due for another try: each has one in each period. One that was
// only unlucky runs as soon as there is time, and a costly one wastes few proposers' time.
func (o *overruns) sort(height format.Height, bundles []*bundle.Bundle) (usual, retries []*bundle.Bundle) {
	o.mu.Lock()
	defer o.mu.Unlock()
	tried := func(b *bundle.Bundle) int {
		old := o.known[b.Position]
		return old.period(old.last)
	}
	for _, b := range bundles {
		switch old, overran := o.known[b.Position]; {
		case !overran:
			usual = append(usual, b)
		case old.period(height) > tried(b):
			retries = append(retries, b)
		}
	}
	// One that has overrun only once is the likeliest to be innocent.
	slices.SortStableFunc(retries, func(a, b *bundle.Bundle) int { return tried(a) - tried(b) })
	return usual, retries
}

package execute

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/bundle"
	"tidewater.example/megablock/internal/protocol"
)

// leastPasses is how many passes run whatever the deadline: enough to settle the
// longest bundle, so that a slow machine still makes progress.
const leastPasses = format.MaxLegs + 2

// A branch is a line of versions outside the session's tree, which nobody commits.
type branch struct {
	session *session
	version protocol.Version
	owned   bool // the version is the branch's own, and not the one it grew from

	results []protocol.Result // of the last call
}

// passes is the shell around a [bundle.Resolver]: it makes the calls.
type passes struct {
	resolver *bundle.Resolver
	height   format.Height
	time     int64
	trace    bool
	branches []branch // by application
	count    int
}

func newPasses(height format.Height, time int64, holdings bundle.Holdings, from []branch) *passes {
	return &passes{resolver: bundle.NewResolver(holdings), height: height, time: time, branches: slices.Clone(from)}
}

// resolve settles bundles after those settled before, until the deadline. If a
// call fails or runs out of its budget, it stops and returns the applications at
// fault, with the bundles that they were running if they could say.
func (p *passes) resolve(
	ctx context.Context, bundles []*bundle.Bundle, deadline time.Time, budget func(items int) time.Duration,
) (stalled bundle.Set, culprits []format.Position) {
	p.resolver.Add(bundles...)
	for n := 0; !p.resolver.Done() && (n < leastPasses || time.Now().Before(deadline)); n++ {
		calls := p.resolver.Pass()
		results, errs := make([][]protocol.Result, len(calls)), make([]error, len(calls))
		var wg sync.WaitGroup
		for i, call := range calls {
			wg.Go(func() { results[i], errs[i] = p.call(ctx, call, budget(len(call.Items))) })
		}
		wg.Wait()
		p.count++

		for i, call := range calls {
			if len(results[i]) < len(call.Items) {
				if stalled = stalled.With(call.Part); errs[i] == nil {
					culprits = append(culprits, p.resolver.Bundle(call.Part, len(results[i])).Position)
				}
			}
		}
		if stalled != 0 {
			break
		}
		p.resolver.Observe(calls, results)
	}
	return stalled, culprits
}

func (p *passes) call(ctx context.Context, call bundle.Call, budget time.Duration) ([]protocol.Result, error) {
	// The budget is the application's to keep. The timeout is for one that cannot.
	ctx, cancel := context.WithTimeout(ctx, budget+grace)
	defer cancel()
	b := &p.branches[call.Part]
	request := protocol.ExecuteRequest{
		Parent: b.version, Rewind: call.Rewind, Height: p.height, Time: p.time, Items: call.Items, Budget: budget, Trace: p.trace,
	}
	if b.owned {
		request.Release = []protocol.Version{b.version}
	}
	response, err := b.session.execute(ctx, request)
	if err != nil {
		return nil, err
	}
	b.version, b.owned, b.results = response.Version, true, response.Results
	return response.Results, nil
}

// release lets go of the branches' versions.
func (p *passes) release() {
	for _, b := range p.branches {
		if b.owned {
			b.session.app.mu.Lock()
			b.session.release = append(b.session.release, b.version)
			b.session.app.mu.Unlock()
		}
	}
}

// overruns remembers the bundles that stalled a proposer, and when. It is a hint
// and decides no result. The zero value is ready.
type overruns struct {
	mu    sync.Mutex
	since map[format.Position]format.Height
}

// note adds bundles that overran at height, and forgets those that must have expired.
func (o *overruns) note(height, window format.Height, bundles ...format.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.since == nil {
		o.since = map[format.Position]format.Height{}
	}
	maps.DeleteFunc(o.since, func(_ format.Position, since format.Height) bool { return since+window < height })
	for _, at := range bundles {
		// A hint ahead of its bundle would start it off deep in the back-off.
		if _, known := o.since[at]; !known && at.Ordered <= height {
			o.since[at] = height
		}
	}
}

// sort takes the bundles that have overrun out of a list, and returns apart those
// of them that are due for another try: 1, 2, 4, 8 and so on heights later. One
// that was only unlucky runs at once, and a costly one wastes few proposers' time.
func (o *overruns) sort(height format.Height, bundles []*bundle.Bundle) (usual, suspects []*bundle.Bundle) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range bundles {
		switch since, overran := o.since[b.Position]; {
		case !overran:
			usual = append(usual, b)
		case bits.OnesCount64(uint64(height-since)) == 1:
			suspects = append(suspects, b)
		}
	}
	// The newest is the likeliest to be innocent.
	slices.Reverse(suspects)
	return usual, suspects
}

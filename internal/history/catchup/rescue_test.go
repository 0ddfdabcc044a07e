package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// A scriptedNetwork answers each request after as long as its script says.
type scriptedNetwork struct {
	crowdMember
	script func(q request) (takes time.Duration, payload []byte)
}

func (scriptedNetwork) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (n scriptedNetwork) Call(ctx context.Context, _ mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	takes, payload := n.script(must.Get(parseRequest(message)))
	if !wait.Sleep(ctx, takes) {
		return nil, ctx.Err()
	}
	return page{oldest: 1, payload: payload}.encode(), nil
}

// Requests are spread, and peer 1 is asked first. Any other answers at once.
func TestOnlyAPeerThatIsOvertakenWithoutCauseIsPassedOver(t *testing.T) {
	const slow, soon = minPatience + 100*time.Millisecond, minPatience - 100*time.Millisecond
	for name, c := range map[string]struct {
		owed, takes time.Duration
		bytes       int
		calls       int64
		rest        time.Duration
	}{
		"it is slow":                    {takes: slow, bytes: 1, calls: 2, rest: slowRest},
		"it is slow for a page too":     {takes: slow + pageTime, bytes: pageBytes, calls: 2, rest: slowRest},
		"it is slow beyond our debt":    {owed: pageTime, takes: pageTime + slow, bytes: 1, calls: 2, rest: slowRest},
		"its reply is large":            {takes: soon, bytes: pageBytes, calls: 1, rest: pageTime},
		"it is just in time":            {takes: soon, bytes: 1, calls: 1, rest: soon},
		"it has waited for our debt":    {owed: pageTime, takes: pageTime + soon, bytes: 1, calls: 1, rest: pageTime + soon},
		"no debt excuses it for longer": {owed: 4 * pageTime, takes: 2*pageTime + slow, bytes: 1, calls: 2, rest: slowRest},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int64
			p := peersOn(t, scriptedNetwork{script: func(request) (time.Duration, []byte) {
				if calls.Add(1) > 1 {
					return time.Millisecond, []byte{0}
				}
				return c.takes, make([]byte, c.bytes)
			}})
			p.spread()
			for peer := range p.standings {
				p.standings[peer].ready = time.Now().Add(c.owed)
			}
			must.Get(askWhole(t.Context(), p, request{kind: kindCertificate, height: 1}, pageBytes, func([]byte) (any, error) { return nil, nil }))
			if rest := p.standings[1].delay(false); (rest-c.rest).Abs() > 10*time.Microsecond || calls.Load() != c.calls { // a page has a header
				t.Errorf("%s: after %d calls it is expected to take %v, not %v", name, calls.Load(), rest, c.rest)
			}
		})
	}
}

// A stallingNetwork has peers that never answer, and the others are far away.
type stallingNetwork struct {
	scriptedNetwork
	stallers mesh.Peer // from peer 1 up to this one
}

func (n stallingNetwork) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	if to <= n.stallers {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.scriptedNetwork.Call(ctx, to, topic, message)
}

// The only honest peer is far away, and its last reply had to wait behind many. The others hold two thirds of the requests.
func TestADistantPeerThatWasOnceSlowTakesOverManyRequestsInARoundTrip(t *testing.T) {
	const trip, requests, limit = time.Second, 64, 12 * time.Second
	synctest.Test(t, func(t *testing.T) {
		script := func(request) (time.Duration, []byte) { return trip, []byte{0} }
		network := stallingNetwork{scriptedNetwork{script: script}, validators - 2}
		g := historytest.Genesis(validators, 1, window)
		p := newPeers(Config{Genesis: g, Network: network, Blame: blame.New(g, nil, nil)}, newMetrics(nil, nil))
		p.linger = lingerWithin(t)
		p.standings[validators-1].slowest.note(10 * trip)
		var asking sync.WaitGroup
		began := time.Now()
		for range requests {
			asking.Go(func() {
				must.Get(askWhole(t.Context(), p, request{kind: kindMegablock, height: 1}, pageBytes, func([]byte) (any, error) { return nil, nil }))
			})
		}
		if asking.Wait(); time.Since(began) > limit {
			t.Errorf("it took %v", time.Since(began))
		}
		t.Log(time.Since(began))
	})
}

// The first request for height 1 is held. Peers are idle between their replies, and none must
// be asked for that height again while there is another to ask for. After that, one must be.
func TestAnIdlePeerIsAskedForANewHeightBeforeACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heights = 400
		g, tip := historytest.Genesis(validators, 2, 480), newEngine()
		chain, certificates := historytest.NewChain(g), [][]byte{nil}
		for range heights {
			certificates = append(certificates, chain.Next(nil).Certificate)
		}
		tip.newest = heights
		var mu sync.Mutex
		asked := map[format.Height]bool{}
		config := Config{Genesis: g, Engine: tip, Network: scriptedNetwork{script: func(q request) (time.Duration, []byte) {
			mu.Lock()
			defer mu.Unlock()
			takes := 200 * time.Millisecond
			switch {
			case q.height == 1 && !asked[1]:
				takes = time.Hour
			case q.height == 1 && len(asked) < heights-maxOpen: // The last may have begun, and have yet to ask.
				t.Errorf("a copy is asked for after %d heights of %d", len(asked), heights)
			}
			asked[q.height] = true
			return takes, codec.AppendBytes(nil, certificates[q.height])
		}}}
		config.History, config.Log = catchuptest.OpenInMemory(t, g)
		s, began := New(config), time.Now()
		defer s.replay.close()
		s.replay.mean = 0
		if must.Get(s.Replay(t.Context(), 1)); time.Since(began) > 5*time.Second {
			t.Errorf("the height came after %v", time.Since(began))
		}
	})
}

package catchup

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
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
		script := func(q request) (time.Duration, []byte) {
			return []time.Duration{1: trip, 2: 10 * trip}[q.height], []byte{0}
		}
		network := stallingNetwork{scriptedNetwork{script: script}, validators - 2}
		g := historytest.Genesis(validators, 1, window)
		p := newPeers(Config{Genesis: g, Network: network, Blame: blame.New(g, nil, nil)}, newMetrics(nil, nil))
		p.linger = lingerWithin(t)
		must.Get(askWhole(t.Context(), p, request{kind: kindMegablock, height: 2}, pageBytes, func([]byte) (any, error) { return nil, nil }))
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

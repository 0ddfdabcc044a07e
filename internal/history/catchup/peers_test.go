package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

const soleSigner, quickDecliner = 2, 1

// farAway is a network in which only the sole signer has any history. A call takes a second, and
// each peer takes as many at once as in the mesh. One peer declines at once, and so always looks idle.
type farAway struct {
	crowdMember
	signer *server
	calls  [validators]chan struct{}
}

func (f *farAway) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (f *farAway) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	if to == quickDecliner {
		return page{verdict: notYet}.encode(), nil
	}
	select {
	case f.calls[to] <- struct{}{}:
		defer func() { <-f.calls[to] }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !wait.Sleep(ctx, time.Second) {
		return nil, ctx.Err()
	}
	if to != soleSigner {
		return page{verdict: notYet}.encode(), nil
	}
	return f.signer.answer(ctx, f.self, request)
}

// The chain decides 10 heights a second, and the signer can answer 16 calls in that time.
func TestANodeGainsOnASoleSignerOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const missed, near, interval, limit = 80, 16, 100 * time.Millisecond, time.Minute
		g := historytest.Genesis(validators, 2, 480)
		g.Validators[soleSigner].Power = 3 * g.TotalPower()
		chain, tip := historytest.NewChain(g), newEngine()
		store, log := openInMemory(t, g)
		began := time.Now()
		grow := func() {
			var newest []byte
			for chain.Height() < missed+format.Height(time.Since(began)/interval) {
				h := chain.Next(chain.Traffic(20))
				h.Certificate = certificatetest.Sign(g, h.Manifest, h.HeaderTime, soleSigner)
				h.Log(t, log)
				h.Write(t, store)
				newest = h.Certificate
			}
			if newest != nil { // An engine that is behind jumps to the tip.
				tip.Learn(must.Get(certificate.Parse(newest)))
			}
		}
		network := &farAway{signer: newServer(Config{History: store}, newMetrics(nil, nil))}
		for i := range network.calls {
			network.calls[i] = make(chan struct{}, mesh.MaxCalls)
		}
		config := Config{Genesis: g, Network: network, Engine: tip}
		config.History, config.Log = openInMemory(t, g)
		s := New(config)
		defer s.replay.close()

		grow()
		for height := format.Height(1); height+near < tip.Newest(); height++ {
			must.Get(s.Replay(t.Context(), height))
			s.Passed(height)
			if grow(); time.Since(began) > limit {
				t.Fatalf("after %v the node is %d heights behind", limit, tip.Newest()-height)
			}
		}
		t.Log("back after", time.Since(began))
	})
}

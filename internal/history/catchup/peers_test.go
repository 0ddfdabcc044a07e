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

const quickDecliner, soleSigner, bystander = 1, 2, 3

// farAway is a network in which only some peers have any history, and each takes as many
// calls at once as in the mesh. One peer declines at once, and so always looks idle.
type farAway struct {
	crowdMember
	callTime [validators]time.Duration
	serial   bool // the signer takes one call at a time, as if it were short of its serving rate
	holds    func(mesh.Peer) bool
	history  *server
	calls    [validators]chan struct{}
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
	if !wait.Sleep(ctx, f.callTime[to]) {
		return nil, ctx.Err()
	}
	if !f.holds(to) {
		return page{verdict: notYet}.encode(), nil
	}
	return f.history.answer(ctx, f.self, request)
}

// The chain decides 10 heights a second, and the signer can answer 16 calls in that time.
func TestANodeGainsOnASoleSignerOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gainOnASoleSigner(t, time.Minute, &farAway{
			callTime: [...]time.Duration{soleSigner: time.Second, bystander: time.Second},
			holds:    func(peer mesh.Peer) bool { return peer == soleSigner },
		})
	})
}

// Here the signer can answer only 8 a second. A validator that signs nothing comes to have the heights too,
// but only once the node has grown used to long waits.
func TestOthersAreAskedWhenTheSignersHaveNoCallFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caughtUp := time.Now().Add(25 * time.Second)
		gainOnASoleSigner(t, 2*time.Minute, &farAway{
			callTime: [...]time.Duration{soleSigner: time.Second / 8, bystander: 200 * time.Millisecond},
			serial:   true,
			holds:    func(peer mesh.Peer) bool { return peer == soleSigner || time.Now().After(caughtUp) },
		})
	})
}

func gainOnASoleSigner(t *testing.T, limit time.Duration, network *farAway) {
	const missed, near, interval = 80, 16, 100 * time.Millisecond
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
	network.history = newServer(Config{History: store}, newMetrics(nil, nil))
	for i := range network.calls {
		network.calls[i] = make(chan struct{}, mesh.MaxCalls)
	}
	if network.serial {
		network.calls[soleSigner] = make(chan struct{}, 1)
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
}

package catchup

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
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

// The node is as far from its only helpful peer as the promise of progress allows. It can come no nearer than a
// round trip's heights, which are more than the calls that the mesh allows in the other classes.
func TestANodeFollowsItsOnlyPeerFromARoundTripOfThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &farAway{
			callTime: [...]time.Duration{soleSigner: 3 * time.Second, bystander: 0},
			holds:    func(peer mesh.Peer) bool { return peer == soleSigner },
		}
		for i := range network.calls {
			network.calls[i] = make(chan struct{}, topicPages.Class.Calls())
		}
		c := chase{
			genesis: historytest.Genesis(validators, 2, 480), signers: []int{soleSigner},
			missed: 300, near: 64, txs: 2, limit: time.Minute,
		}
		c.genesis.Validators[soleSigner].Power = 3 * c.genesis.TotalPower()
		c.run(t, network, func(history *server, _ *peers) { network.history = history })
	})
}

func gainOnASoleSigner(t *testing.T, limit time.Duration, network *farAway) {
	g := historytest.Genesis(validators, 2, 480)
	g.Validators[soleSigner].Power = 3 * g.TotalPower()
	for i := range network.calls {
		network.calls[i] = make(chan struct{}, mesh.MaxCalls)
	}
	if network.serial {
		network.calls[soleSigner] = make(chan struct{}, 1)
	}
	c := chase{genesis: g, signers: []int{soleSigner}, missed: 80, txs: 20, limit: limit}
	c.run(t, network, func(history *server, _ *peers) { network.history = history })
}

// A chase is a node's replay of a chain that goes on at 10 heights a second.
type chase struct {
	genesis *genesis.Genesis
	signers []int
	missed  format.Height
	near    format.Height // how far behind it may stay; 16 if zero
	txs     int           // in each height
	limit   time.Duration // by when the node must be near the tip
}

// run first gives connect a server of the whole chain, and what the node knows of its peers.
func (c chase) run(t *testing.T, network mesh.Network, connect func(history *server, asker *peers)) {
	const interval = 100 * time.Millisecond
	g, near := c.genesis, cmp.Or(c.near, 16)
	chain, tip := historytest.NewChain(g), newEngine()
	store, log := openInMemory(t, g)
	began := time.Now()
	grow := func() {
		var newest []byte
		for chain.Height() < c.missed+format.Height(time.Since(began)/interval) {
			h := chain.Next(chain.Traffic(c.txs))
			h.Certificate = certificatetest.Sign(g, h.Manifest, h.HeaderTime, c.signers...)
			h.Log(t, log)
			h.Write(t, store)
			newest = h.Certificate
		}
		if newest != nil { // An engine that is behind jumps to the tip.
			tip.Learn(must.Get(certificate.Parse(newest)))
		}
	}
	config := Config{Genesis: g, Network: network, Engine: tip}
	config.History, config.Log = openInMemory(t, g)
	s := New(config)
	defer s.replay.close()
	connect(newServer(Config{History: store}, newMetrics(nil, nil)), s.peers)

	grow()
	for height := format.Height(1); height+near < tip.Newest(); height++ {
		must.Get(s.Replay(t.Context(), height))
		s.Passed(height)
		if grow(); time.Since(began) > c.limit {
			t.Fatalf("after %v the node is %d heights behind", c.limit, tip.Newest()-height)
		}
	}
	t.Log("back after", time.Since(began))
}

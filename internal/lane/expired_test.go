package lane

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// A ring is validators whose messages arrive at once, and who take turns to propose.
type ring struct {
	t        *testing.T
	nodes    []*wiredNode
	height   format.Height
	proposer atomic.Int64
	ordered  map[format.ID]format.Height
}

// answering is a wired node's network that also carries reminders and fetches.
type answering struct{ *wiredNode }

func (a answering) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if topic == TopicReminder {
		return a.all[to].lanes.answerReminder(ctx, a.self, request)
	}
	wants := must.Get(parseWants(request))
	return a.all[to].lanes.collect(wants).encode(wants), nil
}

func inRing(t *testing.T, validators int, test func(*ring)) {
	synctest.Test(t, func(t *testing.T) {
		r := &ring{t: t, nodes: make([]*wiredNode, validators), ordered: map[format.ID]format.Height{}}
		for i := range r.nodes {
			n := &wiredNode{self: mesh.Peer(i), all: r.nodes, handlers: map[mesh.Topic]func(mesh.Peer, []byte){}}
			log := must.Get(batchlog.Open("batches", batchlog.Options{FS: vfs.NewMem()}))
			t.Cleanup(func() { _ = log.Close() })
			n.lanes = New(Config{
				Genesis: testGenesis(validators, 125*time.Millisecond), Network: answering{n}, Log: log, Capacity: 1000,
				Upcoming: func(peer mesh.Peer, turns int) bool {
					return (int(peer)+validators-int(r.proposer.Load()))%validators <= turns
				},
			})
			r.nodes[i] = n
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, n := range r.nodes {
			defer n.lanes.end()
			running.Go(func() { _ = n.lanes.send(ctx) })
			running.Go(func() { _ = n.lanes.verify(ctx) })
			running.Go(func() { _ = n.lanes.chores(ctx) })
			running.Go(func() { n.lanes.runHoldings(ctx) })
			running.Go(func() { n.lanes.runReminders(ctx) })
		}
		time.Sleep(resendPeriod)
		test(r)
	})
}

// txs returns transactions of at least a weight in all.
func (r *ring) txs(weight int, expiry format.Height) (txs []*format.Tx) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for weighAll(txs) < weight {
		draft := format.Draft{Genesis: r.nodes[0].lanes.genesisHash, Salt: salt.Add(1), Expiry: expiry, Legs: []format.Leg{{App: "a", Call: make([]byte, min(weight, 16<<10))}}}
		txs = append(txs, must.Get(draft.Sign(key)))
	}
	return txs
}

// decide makes a cut, lets things happen while that is voted on, and orders it.
func (r *ring) decide(meanwhile func()) {
	r.height++
	proposer := int(r.height) % len(r.nodes)
	r.proposer.Store(int64(proposer))
	cut := r.nodes[proposer].lanes.Cut(0, 0, nil)
	meanwhile()
	time.Sleep(r.nodes[0].lanes.genesis.BlockInterval.Duration)
	var batches []*format.Batch
	for _, n := range r.nodes {
		batches = must.Get(n.lanes.Batches(r.t.Context(), cut, mesh.Peer(proposer)))
	}
	for _, n := range r.nodes {
		n.lanes.Ordered(r.height, batches)
	}
	synctest.Wait()
	for _, b := range batches {
		for _, tx := range b.Txs {
			r.ordered[tx.ID] = r.height
		}
	}
}

// Its peers see that such a lane has room, so they would go on handing off to it, and wait in vain.
func TestExpiredBatchesThatACutHasTakenDoNotCountAgainstHandOffs(t *testing.T) {
	inRing(t, 8, func(r *ring) {
		l := r.nodes[0].lanes
		r.nodes[1].lanes.Submit(r.t.Context(), r.txs(1, 1<<40)) // Expired batches give way only to live ones.
		r.decide(func() { l.receiveHandOff(3, encodeTxs(r.txs(l.limits.share, r.height))) })
		r.decide(func() {})
		honest := r.txs(1, 1<<40)
		r.decide(func() { l.receiveHandOff(2, encodeTxs(honest)) })
		if r.decide(func() {}); r.ordered[honest[0].ID] == 0 {
			r.t.Error("an empty lane has dropped a hand-off")
		}
	})
}

// Seven validators make no hand-offs. The owner's own cut would take the transaction, so that must be far off.
func TestAFloodOfExpiredTransactionsDelaysNoOtherThatIsAdmitted(t *testing.T) {
	inRing(t, 7, func(r *ring) {
		const follower, soon = 7, 3
		l := r.nodes[0].lanes
		r.nodes[1].lanes.Submit(r.t.Context(), r.txs(1, 1<<40)) // Expired batches give way only to live ones.
		flood := func() {
			must.Get(l.answerSubmit(r.t.Context(), follower, encodeTxs(r.txs(l.limits.most/2, r.height-1))))
			time.Sleep(2 * l.limits.period)
		}
		for r.height < 2*7 {
			r.decide(flood)
		}
		honest := r.txs(1, 1<<40)
		r.decide(func() {
			flood()
			if err := l.Submit(r.t.Context(), honest)[0]; err != nil {
				r.t.Fatal(err)
			}
		})
		admitted := r.height
		for r.ordered[honest[0].ID] == 0 {
			if r.decide(flood); r.height > admitted+3*l.limits.patience {
				r.t.Fatal("the transaction is not ordered")
			}
		}
		if waited := r.height - admitted; waited > soon {
			t.Errorf("it has waited for %d heights", waited)
		}
	})
}

func TestAFloodOfExpiredTransactionsHasOnlyShortLivedOnesRefusedAndOnlyForAWhile(t *testing.T) {
	inRing(t, 7, func(r *ring) {
		l := r.nodes[0].lanes
		admits := func(life format.Height) bool { return l.Submit(r.t.Context(), r.txs(1, r.height+life))[0] == nil }
		r.nodes[1].lanes.Submit(r.t.Context(), r.txs(1, 1<<40)) // Expired batches give way only to live ones.
		for range 4 {
			r.decide(func() {})
			l.Submit(r.t.Context(), r.txs(l.limits.most, r.height))
			time.Sleep(2 * l.limits.period)
		}
		r.decide(func() {})
		l.Submit(r.t.Context(), r.txs(l.limits.most, r.height))
		forgotten := 2 * l.limits.patience
		if short, long := admits(forgotten-1), admits(forgotten); short || !long {
			r.t.Errorf("during the flood it admits a short-lived transaction: %v, and a long-lived one: %v", short, long)
		}
		for range forgotten + 1 {
			r.decide(func() {})
		}
		if !admits(1) {
			r.t.Error("it refuses a short-lived transaction after its peers have forgotten the flood")
		}
	})
}

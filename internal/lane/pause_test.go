package lane

import (
	"context"
	"errors"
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

const laggard, laneOwner, onlooker = 0, 1, 2

// A wiredNode is one of three validators whose messages arrive at once.
type wiredNode struct {
	mesh.Network // nil
	lanes        *Lanes
	self         mesh.Peer
	all          []*wiredNode
	handlers     map[mesh.Topic]func(mesh.Peer, []byte)
	newest       atomic.Uint64
	silent       atomic.Bool
	received     atomic.Int64 // batches and transcripts
}

func (n *wiredNode) Self() mesh.Peer                                                          { return n.self }
func (*wiredNode) Up(mesh.Peer) bool                                                          { return true }
func (*wiredNode) Connections(mesh.Peer, mesh.Class) uint64                                   { return 1 }
func (*wiredNode) BroadcastSoon(mesh.Topic, []byte)                                           {}
func (*wiredNode) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (n *wiredNode) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	n.handlers[topic] = handler
}

func (n *wiredNode) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	if to == n.self || n.silent.Load() {
		return
	}
	if topic == TopicBatch || topic == TopicTranscript {
		n.all[to].received.Add(1)
	}
	topic.Rides = topic == TopicHints
	n.all[to].handlers[topic](n.self, message)
}

func (n *wiredNode) Broadcast(topic mesh.Topic, message []byte) {
	for to := range n.all {
		n.Send(mesh.Peer(to), topic, message)
	}
}

// makeBatch has the node send a batch of its lane, and returns the digest.
func (n *wiredNode) makeBatch(t *testing.T) format.Hash {
	if err := errors.Join(n.lanes.Submit(t.Context(), newTxsFor(n.lanes.genesisHash, 1))...); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * choresPeriod)
	own := n.lanes.ownUnordered()
	return own[len(own)-1].Digest
}

// trailBy puts the node so many times the patience behind, and gives it time to notice.
func (n *wiredNode) trailBy(patiences format.Height) format.Height {
	newest := n.lanes.height() + patiences*n.lanes.limits.patience
	n.newest.Store(uint64(newest))
	time.Sleep(3 * choresPeriod)
	return newest
}

func onWire(t *testing.T, test func(t *testing.T, nodes []*wiredNode)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := make([]*wiredNode, 3)
		for i := range nodes {
			n := &wiredNode{self: mesh.Peer(i), all: nodes, handlers: map[mesh.Topic]func(mesh.Peer, []byte){}}
			log := must.Get(batchlog.Open("batches", batchlog.Options{FS: vfs.NewMem()}))
			t.Cleanup(func() { _ = log.Close() })
			n.lanes = New(Config{
				Genesis: testGenesis(len(nodes), time.Second), Network: n, Log: log,
				Newest: func() format.Height { return format.Height(n.newest.Load()) },
			})
			nodes[i] = n
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, n := range nodes {
			defer n.lanes.end()
			running.Go(func() { _ = n.lanes.chores(ctx) })
			running.Go(func() { _ = n.lanes.send(ctx) })
		}
		time.Sleep(resendPeriod)
		test(t, nodes)
	})
}

// Whatever it is sent and then forgets, it must fetch again, and so would gain only on a link with over twice the chain's bytes.
func TestANodeThatIsFarBehindNeedsNoBatchTwice(t *testing.T) {
	for _, patiences := range []format.Height{1, 8, 9, 16, 20, 1000} {
		onWire(t, func(t *testing.T, nodes []*wiredNode) {
			n := nodes[laggard]
			behind := n.trailBy(patiences)
			n.lanes.mu.Lock()
			n.lanes.pool.newest = behind // as when it seeks a group to verify
			n.lanes.mu.Unlock()
			time.Sleep(2 * pauseLife)
			digest := nodes[laneOwner].makeBatch(t)
			if n.lanes.Ordered(behind, nil); n.received.Load() > 0 && n.lanes.Held(digest) == nil {
				t.Errorf("from %d heights behind, it is sent a batch that is gone before the height that orders it", behind)
			}
			if nodes[onlooker].lanes.Held(digest) == nil {
				t.Error("a validator that is current is not sent the batch")
			}
		})
	}
}

func TestAPauseEndsWithTheBatchesThatAreStillUnordered(t *testing.T) {
	for name, end := range map[string]func(*wiredNode){
		"it has caught up": func(n *wiredNode) { n.trailBy(0) },
		"the end is lost": func(n *wiredNode) {
			n.silent.Store(true)
			n.trailBy(0)
			time.Sleep(pauseLife)
		},
	} {
		onWire(t, func(t *testing.T, nodes []*wiredNode) {
			n, owner := nodes[laggard], nodes[laneOwner]
			n.trailBy(20)
			during := owner.makeBatch(t)
			if owner.lanes.Publish([]byte("transcript")); n.received.Load() > 0 {
				t.Errorf("%s: there was no pause", name)
			}
			end(n)
			if n.lanes.Held(during) == nil || n.lanes.Held(owner.makeBatch(t)) == nil {
				t.Errorf("%s, and it lacks a batch", name)
			}
		})
	}
}

// A busy lane fills its room within seconds. Near the tip that room is soon free again.
func TestAFullLaneIsPausedOnlyByANodeThatIsBehind(t *testing.T) {
	p, _ := testPool(4)
	p.lanes[1].weight = 3*p.limits.most + format.MaxTxBytes
	near, far := p.height+p.limits.patience, p.height+3*p.limits.patience
	if p.wantsPause(1, near) || !p.wantsPause(1, far) || p.wantsPause(2, far) {
		t.Errorf("the full lane near the tip: %t, and further off: %t; another: %t", p.wantsPause(1, near), p.wantsPause(1, far), p.wantsPause(2, far))
	}
}

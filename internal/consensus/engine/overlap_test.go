package engine

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// A slowLink is the disguise of an honest node, all of whose messages and replies leave so much later.
type slowLink time.Duration

func (slowLink) WrapChain(chain Chain) Chain { return chain }

func (l slowLink) WrapNetwork(network mesh.Network) mesh.Network {
	return &slowNetwork{Network: network, delay: time.Duration(l)}
}

type slowNetwork struct {
	mesh.Network
	delay time.Duration
	sent  atomic.Int64 // each message takes a nanosecond more, which keeps their order
}

func (n *slowNetwork) later(send func()) { time.AfterFunc(n.delay+time.Duration(n.sent.Add(1)), send) }

func (n *slowNetwork) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	n.later(func() { n.Network.Send(to, topic, message) })
}

func (n *slowNetwork) Broadcast(topic mesh.Topic, message []byte) {
	n.later(func() { n.Network.Broadcast(topic, message) })
}

func (n *slowNetwork) BroadcastSoon(topic mesh.Topic, message []byte) { n.Broadcast(topic, message) }

func (n *slowNetwork) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if !wait.Sleep(ctx, n.delay) {
		return nil, ctx.Err()
	}
	return n.Network.Call(ctx, to, topic, request)
}

func (n *slowNetwork) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		defer wait.Sleep(ctx, n.delay)
		return answer(ctx, from, request)
	})
}

// slowestReceipt submits singles of main to validator 1 during a span, and returns the longest that one takes to settle.
func (w *town) slowestReceipt(span time.Duration) (slowest time.Duration) {
	n := w.nodes[1]
	var (
		ids     []format.ID
		sent    []time.Time
		ordered int
	)
	for end := time.Now().Add(span); slowest < time.Minute; time.Sleep(20 * time.Millisecond) {
		if time.Now().Before(end) {
			tx := w.sign(n.Height()+400, work("main", 0))
			ids, sent = append(ids, tx.ID), append(sent, time.Now())
			go n.lanes.Submit(w.t.Context(), []*format.Tx{tx})
		}
		for ordered < len(ids) && !n.Orderable(ids[ordered]) {
			ordered++
		}
		done := ordered - n.Status().Applications[0].Singles
		if done == len(sent) {
			break
		}
		slowest = max(slowest, time.Since(sent[done]))
	}
	return slowest
}

// These are the faults and the limit of workloads/overlap.json: one validator is down, one has a slow link,
// and one copy of side stalls. See journal/bugs/consensus/overlap.md.
func TestAStalledCopyDelaysNoBystanderWhileTheQuorumNeedsASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	const delay, stall, limit = 200 * time.Millisecond, 3 * time.Second, 1500 * time.Millisecond
	for name, c := range map[string]struct {
		down  bool
		delay time.Duration
	}{
		"all three faults":         {true, delay},
		"control: nobody is down":  {false, delay},
		"control: no link is slow": {true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fail := t.Errorf
			if c.down && c.delay > 0 {
				fail = knownbug.Expect(t, "a copy that stalls on a needed validator fails a round, which slow links make long").Errorf
			}
			inTown(t, 4, func(t *testing.T, w *town) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var until atomic.Int64
				w.nodes[2].apps[1] = stallingCopy{w.nodes[2].apps[1], &until}
				for i, d := range []disguise{nil, nil, slowLink(c.delay), nil} {
					w.start(i, d)
				}
				go w.trickle(ctx, []format.Leg{work("side", 0)})
				if time.Sleep(3 * time.Second); c.down {
					w.stop(3)
				}
				w.awaitHeights("before the stall") // The timeouts have adapted by then.

				time.AfterFunc(time.Second, func() { until.Store(time.Now().Add(stall).UnixNano()) })
				slowest := w.slowestReceipt(2*time.Second + stall)
				if t.Logf("the slowest receipt took %v", slowest); slowest > limit {
					fail("a receipt of main took %v", slowest)
				}
			})
		})
	}
}

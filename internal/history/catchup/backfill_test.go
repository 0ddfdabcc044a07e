package catchup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/rules/order"
)

// startKeepingAll returns a network whose validator 0 has no bound on its retention,
// nor has any node that is restarted. It has no lanes, since a backfill uses none.
func startKeepingAll(t *testing.T) *network {
	n := newNetwork(t, historytest.Genesis(validators, 3, window))
	n.noLanes = true
	for i := 1; i < len(n.nodes); i++ {
		n.open(i, vfs.NewMem(), Config{})
	}
	n.retention = history.Retention{}
	n.restart(0, vfs.NewMem(), Config{})
	return n
}

// growUnevenly adds 50 heights. In the middle one application is stuck for more than a window.
func (n *network) growUnevenly() {
	n.grow(20, 8)
	n.grow(window+5, 8, 2)
	n.grow(15, 8)
}

// jump takes a node to the tip by a snapshot.
func (n *network) jump(o *node) {
	n.t.Helper()
	n.check(o.restore(n.ctx))
}

// awaitBackfill waits until a node says that it has all it can get. No answer meanwhile may be wrong.
func (n *network) awaitBackfill(o *node) {
	n.t.Helper()
	meshtest.Await(n.t, "the backfill to end", func() bool {
		n.expectNoneUnknown(o)
		return o.Status().Backfill == 0
	})
}

// expectKept checks that a node serves the heights from one to another as they were decided.
func (n *network) expectKept(o *node, from, to format.Height) {
	n.t.Helper()
	for _, h := range n.heights[from-1 : to] {
		height := h.Manifest.Height
		n.expectReceipts(o, h)
		must.Get(order.Restore(n.genesis, h.Manifest, o.history))
		must.Get(o.history.Megablock(n.ctx, height, true))
		if !bytes.Equal(must.Get(o.history.Record(height)).Encode(), h.Record.Encode()) {
			n.t.Fatalf("another record of height %d", height)
		}
	}
}

func (n *network) expectReceipts(o *node, h *historytest.Height) {
	n.t.Helper()
	for _, results := range append([]format.Results{h.NodeResults}, h.Results...) {
		for _, segment := range results {
			for _, result := range segment.List {
				fate := must.Get(o.history.Lookup(result.ID))
				if fate.State != history.Final {
					n.t.Fatalf("a transaction of height %d is %v, and history starts at %d", h.Manifest.Height, fate.State, o.history.Oldest())
				}
				n.check(fate.Receipt(true).Verify(h.Manifest))
			}
		}
	}
}

func TestReplacingEveryDiskInTurnLosesNoReceipt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startKeepingAll(t)
	n.growUnevenly()
	for i := range validators {
		n.grow(2, 8, 1)
		if i > 0 {
			n.follow(n.nodes[0])
		}
		o := n.restart(i, vfs.NewMem(), Config{})
		n.jump(o)
		n.awaitBackfill(o)
	}
	for _, o := range n.nodes[:validators] {
		n.expectKept(o, 1, n.chain.Height())
	}
}

func TestBackfillPastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	test := func(t *testing.T, m manner) {
		n := startKeepingAll(t)
		n.growUnevenly()
		n.nodes[1].face.behave(m)
		o := n.nodes[0]
		n.jump(o)
		n.awaitBackfill(o)
		n.expectKept(o, 1, n.chain.Height())
	}
	againstEachMisbehaviour(t, test)
	t.Run("forges the part of a record that nothing certifies", func(t *testing.T) {
		test(t, func(_ context.Context, q request, honest func(request) page) page {
			reply := honest(q)
			if record, err := order.ParseRecord(reply.payload); q.kind == kindRecord && err == nil {
				record.Settled = [][]format.Height{{1, 2, 3}}
				reply.payload = record.Encode()
			}
			return reply
		})
	})
}

func TestBackfillEndsWherePeersHavePrunedAndGoesOnWhenOneWithMoreComesBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startKeepingAll(t)
	n.growUnevenly()
	n.growUnevenly()
	n.prune(1, 2)
	n.nodes[3].face.behave(misbehaviours["is never ready"])
	o := n.nodes[0]
	n.jump(o)
	n.awaitBackfill(o)
	if got, want := o.history.Oldest(), n.nodes[1].history.Oldest(); got != want {
		t.Fatalf("history starts at %d, and the peers' at %d", got, want)
	}
	n.expectKept(o, o.history.Oldest(), n.chain.Height())

	n.nodes[3].face.manner.Store(nil)
	meshtest.Await(t, "the rest of history", func() bool { return o.history.Oldest() == 1 })
	n.expectKept(o, 1, n.chain.Height())
}

func TestAnOldDiskKeepsItsHistoryAndFetchesOnlyTheGap(t *testing.T) {
	t.Parallel()
	n := startKeepingAll(t)
	o := n.nodes[0]
	n.grow(20, 8)
	n.grow(3, 8, 2)
	n.follow(o)
	// The second application never runs the last height on the old disk.
	n.grow(1, 8, 2)
	old := n.heights[23]
	old.Log(t, o.log)
	old.Write(t, o.history, 1)
	n.growUnevenly()

	var askedOfOld atomic.Int64
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.height < old.Manifest.Height {
				askedOfOld.Add(1)
			}
			return honest(q)
		})
	}
	n.jump(o)
	n.expectReceipts(o, n.heights[0])
	n.awaitBackfill(o)
	n.expectKept(o, 1, n.chain.Height())
	if askedOfOld.Load() > 0 || o.history.Oldest() != 1 {
		t.Errorf("%d requests for heights that it had, and history starts at %d", askedOfOld.Load(), o.history.Oldest())
	}
}

func TestPowerLossAtEveryWriteOfABackfill(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Not in parallel: under the race detector, other tests slow it severalfold.
	var (
		random = rand.New(rand.NewPCG(1, 2))
		armed  atomic.Bool
		losses []*vfs.MemFS
	)
	disk := historytest.WatchedDisk(func(memory *vfs.MemFS) {
		if armed.Load() {
			losses = append(losses, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(losses) % 3), RNG: random}))
		}
	})
	n := startKeepingAll(t)
	n.grow(3, 8)
	n.grow(window+2, 8, 2)
	n.grow(2, 8)
	o := n.restart(0, disk, Config{})
	o.progress.begin(0, "an application", time.Now()) // holds the backfill until its first write is watched
	n.jump(o)
	armed.Store(true)
	o.progress.end(0)
	meshtest.Await(t, "the backfill to end", func() bool {
		n.check(o.history.Sync())
		return o.history.Oldest() == 1
	})
	o.stop()

	oldest := map[format.Height]bool{}
	for _, loss := range losses {
		o := n.open(0, loss, Config{}) // It has no peers yet, and stays as the loss left it.
		oldest[o.history.Oldest()] = true
		n.expectNoneUnknown(o)
		n.expectKept(o, o.history.Oldest(), n.chain.Height())
		n.cluster.Start()
		n.awaitBackfill(o)
		n.expectKept(o, 1, n.chain.Height())
	}
	if len(oldest) < 2 {
		t.Errorf("power losses left history starting at %v", oldest)
	}
}

func TestABackfillKeepsToItsRateAndWaitsForTheTip(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const bytesPerSecond = 2 << 20
	n := startKeepingAll(t)
	n.grow(12, 1000)
	o := n.restart(0, vfs.NewMem(), Config{BackfillRate: bytesPerSecond})
	o.progress.begin(0, "an application", time.Now())
	n.jump(o)
	time.Sleep(3 * backfillPause)
	if left := o.Status().Backfill; left != 12 {
		t.Errorf("while an application is being restored, %d heights are left", left)
	}

	began := time.Now()
	o.progress.end(0)
	meshtest.Await(t, "the backfill to end", func() bool { return o.Status().Backfill == 0 })
	// All but the last height's bytes have been waited for.
	fetched := must.Get(o.history.Volume(1))
	if took := time.Since(began); float64(fetched) > pacedBurst+bytesPerSecond*took.Seconds() {
		t.Errorf("%d bytes in %v", fetched, took)
	}
}

// Such a node falls ever further behind, and stops only once its applications have replayed what the backfill brings.
func TestABackfillGoesOnAtOrPastTheHaltHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, halt := range []format.Height{5, 12} {
		n := startKeepingAll(t)
		n.grow(12, 8)
		disk := vfs.NewMem()
		o := n.restart(0, disk, Config{})
		o.progress.begin(0, "an application", time.Now().Add(time.Hour)) // holds the backfill
		n.jump(o)
		n.grow(2*feed.LiveLag, 8)
		o = n.restart(0, disk, Config{HaltHeight: halt})
		meshtest.Await(t, "the backfill to end", func() bool { return o.Status().Backfill == 0 })
		n.expectKept(o, 1, 12)
	}
}

func TestPaceBoundsBytesAndRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, reply, seconds = 8 << 20, 3 << 20, 100
		p := newPace(limit)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var (
			callers        sync.WaitGroup
			inside, served atomic.Int64
		)
		for range 4 * pacedRequests {
			callers.Go(func() {
				for {
					leave, err := p.enter(ctx)
					if err != nil {
						return
					}
					if inside.Add(1) > pacedRequests {
						t.Error("too many requests are in progress")
					}
					time.Sleep(80 * time.Millisecond)
					p.charge(reply)
					served.Add(reply)
					inside.Add(-1)
					leave()
				}
			})
		}
		callers.Wait()
		if got := served.Load(); got > limit*seconds+2*pacedRequests*reply || got < limit*seconds*9/10 {
			t.Errorf("%d MiB in %d s", got>>20, seconds)
		}
	})
}

func TestDamagedDataIsFetchedAgainIfAnyPeerHasIt(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(100, 8)
	n.nodes[1].face.behave(misbehaviours["flips the last bit"])
	o := n.nodes[0]
	for _, h := range n.heights {
		h.Write(t, o.history) // and its log has nothing
	}
	n.prune(1, 2, 3)

	if _, err := o.history.Megablock(n.ctx, 40, true); !errors.As(err, new(*order.DamagedError)) {
		t.Fatalf("a height without its data: %v", err)
	}
	n.check(o.Mend(n.ctx, 40))
	must.Get(o.history.Megablock(n.ctx, 40, true))
	if err := o.Mend(n.ctx, 1); !errors.Is(err, errGone) {
		t.Errorf("a height that the peers have pruned: %v", err)
	}
}

// A tightDisk says how much room it has left.
type tightDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

// An application is down on an emptied disk, so it may need every height, and the peers have them all.
func TestABackfillBeyondTheRetentionLeavesTheNodeRoom(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startKeepingAll(t)
	n.grow(200, 2)
	n.retention = history.Retention{Age: time.Second}
	disk := tightDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.free.Store(3 << 29)
	o := n.restart(0, disk, Config{})
	o.history.Retain(0)
	n.jump(o)
	meshtest.Await(t, "the backfill to stop", func() bool { return o.Status().Detail != "" || o.Status().Backfill == 0 })
	time.Sleep(2 * backfillPause)
	if status := o.Status(); o.history.Base() == 0 || status.Backfill == 0 || !strings.Contains(status.Detail, "no room") {
		t.Fatalf("history starts at %d, and the status is %+v", o.history.Oldest(), status)
	}
	disk.free.Store(1 << 40)
	n.awaitBackfill(o)
	n.expectKept(o, 1, n.chain.Height())
}

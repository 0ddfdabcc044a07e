package catchup

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/rules/order"
)

// outrun grows a chain whose start every peer has pruned. At its tip one
// application has been stuck for more than a window.
func (n *network) outrun() {
	n.grow(90, 8)
	n.grow(window+3, 8, 2)
	n.prune(1, 2, 3)
}

func TestRestorePastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	againstEachMisbehaviour(t, func(t *testing.T, m manner) {
		n := start(t, Config{Snapshots: true})
		n.nodes[1].face.behave(m)
		n.outrun()
		o := n.nodes[0]
		if snapshots := n.follow(o); snapshots != 1 {
			t.Fatalf("%d snapshots", snapshots)
		}
		n.expectNoneUnknown(o)

		// The work that waited settles, and every later height can be started from.
		waiting := n.heights[90].Record.Placement.Segments[2][0]
		for range window + 1 {
			n.grow(1, 8)
			n.follow(o)
			must.Get(o.history.Megablock(n.ctx, n.chain.Height(), true))
			must.Get(order.Restore(n.genesis, n.heights[n.chain.Height()-1].Manifest, o.history))
		}
		if fate := must.Get(o.history.Lookup(waiting)); fate.State != history.Final {
			t.Errorf("a transaction that waited across the snapshot is %v", fate.State)
		}
	})
}

func TestEveryByteOfARecordThatMattersIsChecked(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(window+2, 8, 2)
	h := n.heights[window+1]
	honest := h.Record.Encode()
	for i := range honest {
		forged := append([]byte(nil), honest...)
		forged[i] ^= 1
		record, err := order.ParseRecord(forged)
		if err != nil {
			continue
		}
		if _, err := record.Verify(n.genesis, h.Manifest); err != nil {
			continue
		}
		if record.Settled = h.Record.Settled; string(record.Encode()) != string(honest) {
			t.Errorf("byte %d of %d is not checked", i, len(honest))
		}
	}
}

func TestAnOldTransactionIsStillInTheWindowAfterASnapshot(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(3, 8)
	o := n.nodes[0]
	n.follow(o)
	n.outrun()
	n.follow(o)

	last := n.chain.Height()
	state, old := must.Get(order.Restore(n.genesis, n.heights[last-1].Manifest, o.history)), n.heights[last-3].Batches
	ordering := state.Order(0, old)
	if got, want := len(ordering.Queues[0]), len(state.Backlog().Queues[0]); got != want || !state.Has(old[0].Txs[0].ID) {
		t.Error("a batch that had applied before the snapshot was queued again")
	}
	meshtest.Await(t, "the receipt of a transaction that had applied before the snapshot", func() bool {
		fate := must.Get(o.history.Lookup(old[0].Txs[0].ID))
		if fate.State != history.Pruned && fate.State != history.Final {
			t.Fatalf("a transaction that had applied before the snapshot is %v", fate.State)
		}
		return fate.State == history.Final
	})
}

func TestASnapshotIsTakenWhenMostPeersSayThatReplayIsLong(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	exaggerate := func(_ context.Context, q request, honest func(request) page) page {
		if q.kind == kindHave {
			return page{payload: codec.AppendUint(nil, 1<<40)}
		}
		return honest(q)
	}
	for _, c := range []struct {
		name            string
		peers           []int
		allowed, unable bool
		witnessed       bool // its engine saw every height decided, and so may be the last to have them
		want            int
	}{
		{"one peer", []int{1}, true, false, false, 0},
		{"all peers", []int{1, 2, 3}, true, false, false, 1},
		{"switched off", []int{1, 2, 3}, false, false, false, 0},
		{"an application cannot import", []int{1, 2, 3}, true, true, false, 0},
		{"its engine holds the certificates", []int{1, 2, 3}, true, false, true, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := start(t, Config{})
			n.grow(3*window, 8)
			for _, i := range c.peers {
				n.nodes[i].face.behave(exaggerate)
			}
			config := Config{Snapshots: c.allowed}
			if c.unable {
				config.Applications = []protocol.Application{unable{}}
			}
			o := n.restart(0, vfs.NewMem(), config)
			for _, h := range n.heights {
				if c.witnessed {
					o.engine.Learn(must.Get(certificate.Parse(h.Certificate)))
				}
			}
			if got := n.follow(o); got != c.want {
				t.Errorf("%d snapshots, want %d", got, c.want)
			}
		})
	}
}

// On a slow link the chain moves on while a snapshot comes. If that much were reason for another, the node would never arrive.
func TestASnapshotIsNotFollowedByOneThatGainsNothing(t *testing.T) {
	t.Parallel()
	const lost = 2 * window // heights for each snapshot
	n := start(t, Config{})
	n.grow(4*lost, 8)
	o := n.open(0, vfs.NewMem(), Config{Snapshots: true})
	n.cluster.Start()
	learn := func(height format.Height) {
		o.engine.Learn(must.Get(certificate.Parse(n.heights[min(height, 4*lost)-1].Certificate)))
	}
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.kind == kindRecord && q.height%lost == 0 {
				learn(q.height + lost)
			}
			return honest(q)
		})
	}
	learn(lost)
	n.check(o.restore(n.ctx))
	if o.surveyDue(lost + 1) {
		t.Error("it considers a second snapshot, which would leave it as far behind as the first")
	}
	if learn(4 * lost); !o.surveyDue(lost + 1) {
		t.Error("it considers no snapshot though it is now three times as far behind")
	}
}

// The peers would prune the snapshot while it comes, and the heights after it before they are replayed.
func TestASnapshotThatOutlastsThePeersRetentionArrives(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.outrun()
	o, top := n.nodes[0], n.chain.Height()
	o.face.holding.Store(true)
	var holds [validators]atomic.Uint64
	pruned := make(chan struct{})
	for i := 1; i < validators; i++ {
		n.nodes[i].face.behave(func(ctx context.Context, q request, honest func(request) page) page {
			if q.pleas.hold > 0 {
				defer holds[i].Store(uint64(q.pleas.hold - 1))
			} else {
				select {
				case <-pruned:
				case <-ctx.Done():
				}
			}
			return honest(q)
		})
	}
	awaitHolds := func(height format.Height) {
		for i := 1; i < validators; i++ {
			meshtest.Await(t, "a request for a hold", func() bool { return holds[i].Load() == uint64(height) })
		}
	}
	restored := make(chan error, 1)
	go func() { restored <- o.restore(n.ctx) }()
	awaitHolds(top)
	n.outrun()
	close(pruned)
	n.check(<-restored)

	n.outrun()
	if snapshots := n.follow(o); snapshots != 0 {
		t.Errorf("it took %d more snapshots", snapshots)
	}
	awaitHolds(0)
	if n.prune(1); n.nodes[1].history.Base() <= top {
		t.Error("a peer holds the heights of a node that has caught up")
	}
}

// A replay yields to a survey that is due. Were that never to end, no archive would be asked.
func TestANodeThatCannotImportGoesOnAskingForAPrunedHeight(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.outrun()
	o := n.restart(0, vfs.NewMem(), Config{Snapshots: true, Applications: []protocol.Application{unable{}}})
	must.Get(o.Recover(n.ctx, 1, errGone))
	o.nextSurvey = time.Time{}
	must.Get(o.Recover(n.ctx, 1, errFarBehind))
	if o.nextSurvey.IsZero() {
		t.Error("the survey is still due")
	}
}

func TestAnApplicationThatIsDownOrCannotImportDelaysASnapshotOnlyForAWhile(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.outrun()
	o := n.restart(0, vfs.NewMem(), Config{})
	g := *n.genesis
	g.Applications = slices.Clone(g.Applications)
	g.Applications[0].SinglesOnly = true
	for _, c := range []struct {
		app    protocol.Application
		waited time.Duration
		want   bool
	}{
		{down{}, -time.Hour, false},
		{down{}, 2 * replayPatience, true},
		{unable{}, -time.Hour, false},
		{unable{}, 2 * replayPatience, true},
	} {
		s := &Source{config: o.config, prunedAt: time.Now().Add(-c.waited)}
		s.config.Genesis, s.config.Snapshots, s.config.Applications = &g, true, []protocol.Application{c.app}
		if got := s.wantSnapshot(n.ctx, 1, true); got != c.want {
			t.Errorf("with %T after %v, a snapshot is wanted: %t", c.app, c.waited, got)
		}
	}
}

func TestAnApplicationThatFallsSilentIsTakenAtItsLastWord(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	for _, singlesOnly := range []bool{true, false} {
		g := *n.genesis
		g.Applications = slices.Clone(g.Applications)
		g.Applications[0].SinglesOnly = singlesOnly
		s := &Source{config: n.nodes[0].config, prunedAt: time.Now().Add(time.Hour), nextSurvey: time.Now().Add(time.Hour)}
		s.config.Genesis, s.config.Snapshots = &g, true
		for _, app := range []protocol.Application{unable{}, down{}} {
			s.config.Applications = []protocol.Application{app}
			if s.wantSnapshot(n.ctx, 1, true) || s.canImport(n.ctx) {
				t.Errorf("a snapshot is wanted for an application that said it cannot import one, and is now %T (singles only: %t)", app, singlesOnly)
			}
		}
	}
}

type down struct{ protocol.Application }

func (down) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{}, context.DeadlineExceeded
}

type unable struct{ protocol.Application }

func (unable) Info(context.Context) (protocol.Info, error) { return protocol.Info{}, nil }

func TestPowerLossAtEveryWriteOfARestore(t *testing.T) {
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
	n := start(t, Config{})
	n.grow(5, 8)
	o := n.restart(0, disk, Config{Snapshots: true})
	n.follow(o)
	n.check(o.history.Sync())
	n.outrun()
	armed.Store(true)
	n.follow(o)
	o.stop()

	seen := map[format.Height]int{}
	for _, loss := range losses {
		o := n.restart(0, loss, Config{Snapshots: true})
		last, _ := o.history.Last()
		seen[last]++
		must.Get(order.Restore(n.genesis, n.heights[last-1].Manifest, o.history))
		n.follow(o)
		n.expectNoneUnknown(o)
	}
	if len(seen) != 2 || seen[5] == 0 || seen[n.chain.Height()] == 0 {
		t.Errorf("power losses left history at %v, want the old height and the new", seen)
	}
}

// The application started too late to say that it cannot import, or has said so. Either way the node has not waited for it.
func TestAnApplicationThatCannotImportReplaysOnceAPeerHasWhatItsNodeSkipped(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startKeepingAll(t)
	n.grow(100, 4)
	n.prune(1, 2)
	n.nodes[3].face.behave(misbehaviours["is never ready"])
	o := n.restart(0, vfs.NewMem(), Config{Snapshots: true, Applications: []protocol.Application{unable{}}})
	o.pruned, o.prunedAt = 1, time.Now().Add(-2*replayPatience)
	if !must.Get(o.Recover(n.ctx, 1, errGone)) {
		t.Fatal("the node has taken no snapshot")
	}
	if _, err := o.RestoreApplication(n.ctx, 0, unable{}, 0); err == nil {
		t.Fatal("the application is to replay heights that no peer has supplied")
	}
	n.nodes[3].face.manner.Store(nil)
	n.awaitReplay(o, unable{})
}

// awaitReplay waits until an application at the genesis is left to replay, and checks that it can.
func (n *network) awaitReplay(o *node, app protocol.Application) {
	n.t.Helper()
	meshtest.Await(n.t, "the application to be left to replay", func() bool {
		restored, err := o.RestoreApplication(n.ctx, 0, app, 0)
		return !restored && err == nil
	})
	n.expectKept(o, 1, n.chain.Height())
}

// A height can change every row. The record here is no true one, so only its reading shows.
func TestARecordIsReadAlthoughItIsLongerThanACut(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(2*window, 8)
	o := n.open(0, vfs.NewMem(), Config{Snapshots: true})
	n.cluster.Start()
	long := make([]byte, format.MaxCutBytes+4*pageBytes)
	var read atomic.Bool
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.kind != kindRecord || q.height != 2*window || read.Load() {
				return honest(q)
			}
			read.Store(q.cursor+pageBytes >= len(long))
			return pageOf(long, q.cursor)
		})
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	o.engine.Learn(must.Get(certificate.Parse(n.heights[2*window-1].Certificate)))
	if err := o.restore(ctx); !read.Load() {
		t.Errorf("no peer was asked for its last page: %v", err)
	}
}

package catchup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestAnArchiveSkipsNothingThatAnAbsentValidatorMayHave(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true, Archive: true})
	n.grow(100, 4)
	n.prune(1, 2)
	o := n.nodes[0]
	n.cluster.Cut(0, 3)
	meshtest.Await(t, "the cut", func() bool { return !o.face.Up(3) })
	n.expectKeeperAwaited(o)
	n.cluster.Heal()
	meshtest.Await(t, "the first height", func() bool { return o.history.Oldest() == 1 })
}

// expectKeeperAwaited has an archive's history jump, and checks that its copies wait for validator 3 alone.
func (n *network) expectKeeperAwaited(o *node) {
	o.history.Retain(0) // as its copies would have it
	n.t.Helper()
	if n.follow(o) != 1 {
		n.t.Fatal("its history has not jumped")
	}
	meshtest.Await(n.t, "the others' inventories", func() bool { return slices.Equal(o.backfill.keepers(1), []mesh.Peer{3}) })
	ctx, cancel := context.WithTimeout(n.ctx, 4*backfillPause)
	defer cancel()
	if restored, err := o.RestoreApplication(ctx, 0, unimportable{t: n.t.(*testing.T)}, 0); restored || !errors.Is(err, context.DeadlineExceeded) {
		n.t.Fatalf("a copy does not wait: %v", err)
	}
}

func TestAnArchiveKeepsWhatItHadBelowAGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true, Archive: true})
	o := n.nodes[0]
	n.grow(10, 4)
	n.follow(o)
	n.grow(100, 4)
	n.prune(1, 2, 3)
	if n.follow(o) != 1 || o.history.Oldest() <= 11 {
		t.Fatalf("history starts at %d", o.history.Oldest())
	}
	must.Get(o.history.Megablock(n.ctx, 10, true))
}

// An ailing application has run height 1, and answers until it is down.
type ailing struct {
	protocol.Application
	down bool
}

func (a *ailing) Info(context.Context) (protocol.Info, error) {
	if a.down {
		return protocol.Info{}, errCrashed
	}
	return protocol.Info{Height: 1, Snapshots: true}, nil
}

// The peers have pruned the archive's next height, so only a snapshot can bring it back. The application owes it no results.
func TestAnArchiveComesBackWhileAnApplicationIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app, config := new(ailing), sourceOf(t, 1).config
		config.Archive, config.Applications = true, []protocol.Application{app}
		s := New(config)
		s.prunedAt = time.Now()
		time.Sleep(archivePatience + time.Second)
		if !s.wantSnapshot(t.Context(), 2, true) {
			t.Fatal("it takes no snapshot although the application runs")
		}
		app.down = true
		time.Sleep(time.Hour)
		if !s.wantSnapshot(t.Context(), 2, true) {
			t.Error("after an hour it still takes no snapshot")
		}
	})
}

// startArchiveWithGap returns a network in which validator 0 is an archive that holds heights 1 to 10 and their
// results below a gap. Unless they are sound, its log has lost their batches.
func startArchiveWithGap(t *testing.T, sound bool) (*network, *node) {
	n := newNetwork(t, historytest.Genesis(validators, 3, window))
	o := n.open(0, vfs.NewMem(), Config{Snapshots: true, Archive: true})
	for i := 1; i < validators; i++ {
		host := n.host("", true)
		n.chain.Roots[0] = must.Get(host.Info(n.ctx)).Root
		n.open(i, vfs.NewMem(), Config{Applications: []protocol.Application{host}})
	}
	n.cluster.Start()
	n.grow(10, 8)
	for _, h := range n.heights {
		if sound {
			h.Log(t, o.log)
		}
		h.Write(t, o.history)
	}
	n.grow(100, 8)
	n.prune(1, 2, 3)
	n.jump(o)
	return n, o
}

// passGap notes that some applications have been at the newest height.
func (n *network) passGap(o *node, parts ...format.Part) {
	for _, part := range parts {
		n.check(o.history.Skip(part, n.chain.Height()))
	}
}

// The application was down when the archive took its snapshot, and has been upgraded since.
func TestAnUpgradeSkipsNoHeightThatAnArchiveHasYetToRun(t *testing.T) {
	t.Parallel()
	n, o := startArchiveWithGap(t, true)
	app := upgraded{n.host("", false), 50}
	if restored, err := o.RestoreApplication(n.ctx, 0, app, 0); restored || err == nil {
		t.Fatalf("restored: %v, %v", restored, err)
	}
	if detail := o.Status().Detail; !strings.Contains(detail, "earlier program with halt_height = 49") {
		t.Errorf("the status says %q", detail)
	}
	n.passGap(o, 0) // So it has only lost its data.
	n.expectRestored(app)
}

func TestDamageBelowItsGapDoesNotStopAnArchiveThatLostAnApplicationsData(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, o := startArchiveWithGap(t, false)
	app := n.host("", false)
	n.passGap(o, 0, 1)
	if must.Get(o.RestoreApplication(n.ctx, 0, app, 0)) {
		t.Fatal("it took a snapshot before it knew of the damage")
	}
	n.check(o.Mend(n.ctx, 1))
	n.expectRestored(app)
	if restored, err := o.RestoreApplication(n.ctx, 2, unimportable{t: t}, 0); restored || err != nil {
		t.Errorf("an application that has never run the height is not left to run it: %v", err)
	}
	if detail := o.Status().Detail; !strings.Contains(detail, "has yet to run height 1") {
		t.Errorf("the status says %q", detail)
	}
}

func TestDamageBelowAGapThatNoApplicationHasPassedStopsAnArchive(t *testing.T) {
	t.Parallel()
	n, o := startArchiveWithGap(t, false)
	if o.Mend(n.ctx, 1) == nil {
		t.Error("it gives up a height that no application has run")
	}
}

// The third application has no snapshots, so it has stayed below the gap.
func TestDamageThatAnApplicationBelowTheGapHasRunDoesNotStopAnArchive(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, o := startArchiveWithGap(t, false)
	n.passGap(o, 0, 1)
	config := o.config
	config.Network, config.Applications = mute{o.face}, []protocol.Application{nil, nil, &plain{height: 5}}
	s := New(config)
	t.Cleanup(s.replay.close)
	n.check(s.Mend(n.ctx, 5))
	n.check(s.Mend(n.ctx, 6))
	if !s.runsBelowGap(2, protocol.Info{Height: 5}) {
		t.Error("it gives up a height that an application has never run")
	}
}

// The third application needs the damaged height, and may or may not be up when another meets it.
func TestWhetherDamageStopsAnArchiveDoesNotDependOnWhichApplicationStartsFirst(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, o := startArchiveWithGap(t, false)
	n.passGap(o, 0, 1)
	mend := func(third protocol.Application) error {
		config := o.config
		config.Network, config.Applications = mute{o.face}, []protocol.Application{nil, nil, third}
		s := New(config)
		t.Cleanup(s.replay.close)
		return s.Mend(n.ctx, 6)
	}
	n.check(mend(notUpYet{}))
	if err := mend(&plain{height: 5}); err != nil {
		t.Errorf("it goes on if that application is not up yet, and otherwise stops: %v", err)
	}
}

type notUpYet struct{ protocol.Application }

func (notUpYet) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{}, context.DeadlineExceeded
}

// A mute network lets a second source call through a node's mesh, and serves nothing for it.
type mute struct{ mesh.Network }

func (mute) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

// Another application has met the damage. This one has come back from a backup that lies above it.
func TestDamageBelowAnArchivesGapSkipsNoHeightOfAnApplicationThatIsBeyondIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, o := startArchiveWithGap(t, false)
	n.passGap(o, 0, 1, 2)
	n.check(o.Mend(n.ctx, 5))
	for height, want := range map[format.Height]bool{4: false, 5: true, 9: true} {
		if runs := o.runsBelowGap(0, protocol.Info{Height: height}); runs != want {
			t.Errorf("an application at height %d runs on below the gap: %v", height, runs)
		}
	}
}

// Nobody has pruned it. The validators have all lost it, and say "not yet".
func TestAValidatorGetsAHeightThatOnlyAFollowerHas(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, historytest.Genesis(validators, 1, window))
	o := n.open(0, vfs.NewMem(), Config{Followers: listOf(1)})
	for i := 1; i < validators; i++ {
		n.open(i, vfs.NewMem(), Config{})
	}
	holder := n.open(follower, vfs.NewMem(), Config{})
	n.cluster.Start()
	h := n.chain.Next(n.chain.Traffic(8))
	h.Log(t, holder.log)
	h.Write(t, holder.history)
	n.heights = append(n.heights, h)
	n.announce(o)
	if block, err := o.Replay(n.ctx, 1); err != nil || block.Manifest.Root != h.Manifest.Root {
		t.Errorf("it does not get the height: %v", err)
	}
}

// A plain application has no snapshots.
type plain struct {
	protocol.Application
	height format.Height
}

func (p *plain) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{Height: p.height, Durable: p.height}, nil
}

// To stay behind would not help that application, and would cost the archive every later receipt of the others.
func TestAnArchiveComesBackBesideAnApplicationWithoutSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app, config := new(plain), sourceOf(t, 1).config
		config.Archive, config.Applications = true, []protocol.Application{app}
		s := New(config)
		s.prunedAt = time.Now()
		time.Sleep(archivePatience + time.Second)
		if !s.wantSnapshot(t.Context(), 2, true) {
			t.Error("it never takes a snapshot")
		}
	})
}

package catchup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

// stateKeys make a state of several chunks.
const stateKeys = 4000

type filler struct{ bytes []byte }

var fillers = appkit.NewTable[uint64, filler]("filler")

// host opens the first application. Its state never changes, and is either the
// one that the chain certifies or an empty one.
func (n *network) host(dir string, certified bool) closable {
	app := appkit.App{Name: "app0", Run: func(*appkit.Leg) error { return nil }, Genesis: func(g *appkit.Genesis) error {
		for i := 0; certified && i < stateKeys; i++ {
			fillers.Set(g, uint64(i), filler{make([]byte, 1000)})
		}
		return nil
	}}
	host := must.Get(appkit.Open(app, appkit.Options{Genesis: n.genesis, Accounts: []format.Address{}, Dir: dir}))
	n.t.Cleanup(func() { _ = host.Close() })
	return n.wayBack(host, 2)
}

// startWithApplication returns a network in which validator 0 has restored its own
// state, and has yet to restore the first application.
func startWithApplication(t *testing.T) *network {
	n := newNetwork(t, historytest.Genesis(validators, 3, window))
	n.open(0, vfs.NewMem(), Config{Snapshots: true})
	for i := 1; i < validators; i++ {
		host := n.host("", true)
		n.chain.Roots[0] = must.Get(host.Info(n.ctx)).Root
		n.open(i, vfs.NewMem(), Config{Applications: []protocol.Application{host}})
	}
	n.cluster.Start()
	n.outrun()
	n.follow(n.nodes[0])
	return n
}

func (n *network) expectRestored(app protocol.Application) protocol.Info {
	n.t.Helper()
	restored, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0)
	info := must.Get(app.Info(n.ctx))
	if !restored || err != nil || info.Root != n.chain.Roots[0] || info.Height+1 < n.nodes[0].history.Oldest() {
		n.t.Fatalf("restored: %v, %v; the application is at %+v", restored, err, info)
	}
	return info
}

func TestAnApplicationIsRestoredPastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	againstEachMisbehaviour(t, func(t *testing.T, m manner) {
		n := startWithApplication(t)
		o, app := n.nodes[0], n.host("", false)
		for range 5 {
			n.grow(1, 8)
			h := n.heights[len(n.heights)-1]
			h.Log(t, o.log)
			h.Write(t, o.history, 0)
		}
		n.nodes[1].face.behave(m)
		info := n.expectRestored(app)

		// The receipts of the heights that it jumped over come from peers.
		for height := o.history.Oldest(); height <= info.Height; height++ {
			meshtest.Await(t, "results to be filled in", func() bool {
				fate := must.Get(o.history.Lookup(n.heights[height-1].Results[0][0].List[0].ID))
				if fate.State != history.Pending && fate.State != history.Final {
					t.Fatalf("a transaction of height %d is %v, and history starts at %d", height, fate.State, o.history.Oldest())
				}
				return fate.State == history.Final
			})
		}
		if restored, err := o.RestoreApplication(n.ctx, 0, app, info.Height); restored || err != nil {
			t.Errorf("an application that history can bring up: restored %v, %v", restored, err)
		}
	})
}

func TestHistoryStartsAfterResultsThatNoPeerHas(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{})
	n.grow(100, 8)
	n.prune(1, 2, 3)
	o := n.nodes[0]
	for _, h := range n.heights {
		h.Log(t, o.log)
		h.Write(t, o.history, 1)
	}
	n.check(o.history.Skip(1, 100))
	meshtest.Await(t, "the gap to be dealt with", func() bool { return len(must.Get(o.history.Missing(1, 1))) == 0 })
	if oldest := o.history.Oldest(); oldest == 1 || oldest > n.nodes[1].history.Oldest() {
		t.Errorf("history starts at %d, and a peer's at %d", oldest, n.nodes[1].history.Oldest())
	}
	for height := o.history.Oldest(); height <= 100; height++ {
		must.Get(o.history.Megablock(n.ctx, height, true))
	}
}

var errCrashed = errors.New("crashed")

// A mortal application dies after it has imported some chunks.
type mortal struct {
	protocol.Application
	left atomic.Int64
}

func (m *mortal) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	if chunk != nil {
		if m.left.Add(-1) < 0 {
			return protocol.ImportProgress{}, errCrashed
		}
	}
	return m.Application.Import(ctx, height, root, chunk)
}

func TestAnImportResumesAfterACrashAtEveryChunk(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	chunks := must.Get(n.nodes[1].config.Applications[0].Export(n.ctx, n.chain.Height(), 0, 0)).Count
	if chunks < 3 {
		t.Fatalf("only %d chunks", chunks)
	}
	dir := t.TempDir()
	for crashes := 0; ; crashes++ {
		host := n.host(dir, false)
		app := &mortal{Application: host}
		app.left.Store(1)
		if crashes == chunks-1 {
			n.expectRestored(app)
			return
		}
		if _, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0); !errors.Is(err, errCrashed) {
			t.Fatalf("after %d crashes: %v", crashes, err)
		}
		n.check(host.Close())
		n.grow(5, 8) // a newer height to be tempted by
	}
}

func TestAnImportStartsAnewWhenPeersHaveMovedOn(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	stale := n.chain.Height()
	n.check(n.nodes[0].history.Skip(0, stale))
	n.grow(128, 0) // twice the heights that an application keeps
	if info := n.expectRestored(n.host("", false)); info.Height <= stale {
		t.Errorf("restored at height %d", info.Height)
	}
}

func TestALiarCannotKeepUpAnImportThatNoHonestPeerServes(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	n.nodes[1].face.behave(misbehaviours["flips the last bit"])
	for _, o := range n.nodes[2:validators] {
		o.face.behave(misbehaviours["claims to have pruned"])
	}
	ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
	defer cancel()
	i := importer{source: n.nodes[0].Source, app: n.host("", false), height: n.chain.Height(), root: n.chain.Roots[0]}
	must.Get(i.app.Import(ctx, i.height, i.root, nil))
	if _, err := i.chunk(ctx, ctx, 0); !errors.Is(err, errGone) {
		t.Errorf("after %d requests to the liar: %v", n.nodes[1].face.asked[kindChunk].Load(), err)
	}
}

func TestAPeerThatAsksForEveryHeightCannotSpoilAnImport(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	const exporter, hostile = 1, 2
	export := func(to int, height format.Height) error {
		_, err := n.nodes[to].peers.call(n.ctx, exporter, request{kind: kindChunk, height: height})
		return err
	}
	begun := n.chain.Height()
	n.check(export(0, begun))
	for range 8 {
		n.grow(16, 0) // in all, twice the heights that an application keeps
		n.check(export(hostile, n.chain.Height()))
	}
	n.check(export(0, begun))
}

// A later program lacks the rules of the heights below some height.
type later struct {
	protocol.Application
	info protocol.Info
}

func (l later) Info(context.Context) (protocol.Info, error) { return l.info, nil }

func TestAProgramThatLacksRulesAndCannotImportIsReported(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(5, 8)
	o := n.nodes[0]
	n.follow(o)
	for want, info := range map[string]protocol.Info{
		"cannot import a snapshot: run its earlier program with halt_height = 3": {RulesFrom: 4},
		"come that far: run its earlier program with halt_height = 8":            {RulesFrom: 9, Snapshots: true},
	} {
		if _, err := o.RestoreApplication(n.ctx, 0, later{info: info}, 0); err == nil || !strings.Contains(o.Status().Detail, want) {
			t.Errorf("%v; status %+v, want %q", err, o.Status(), want)
		}
	}
}

// While the backlog is not settled, a snapshot would only take the copy beyond the reach of its earlier program.
func TestAProgramThatRefusesItsBacklogAndCannotImportIsReported(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(5, 8)
	o := n.nodes[0]
	n.follow(o)
	pending, settled := protocol.Refusal{Ordered: 2}, protocol.Refusal{Ordered: 2, SettledBy: 5}
	for want, info := range map[string]protocol.Info{
		"not settled: run its earlier program with halt_height = 3": {Height: 3, RulesFrom: 4, Refusal: pending, Snapshots: true},
		"snapshot: run its earlier program with halt_height = 3":    {Height: 3, RulesFrom: 4, Refusal: settled},
		"snapshot: move its data away, run its earlier program":     {Height: 4, RulesFrom: 4, Refusal: settled},
	} {
		_, err := o.RestoreApplication(n.ctx, 0, later{info: info}, info.Height)
		if detail := o.Status().Detail; err == nil || !strings.Contains(detail, want) || !strings.Contains(detail, "ordered at height 2") {
			t.Errorf("%v; status %q, want %q", err, detail, want)
		}
	}
}

// Nothing is fetched for a program that lacks the rules, so its operator must not be told to wait.
// A program that has them all has no earlier one.
func TestAHaltHeightIsNamedExactlyIfTheProgramLacksRules(t *testing.T) {
	t.Parallel()
	n := startKeepingAll(t)
	n.grow(12, 8)
	o := n.nodes[0]
	o.progress.begin(1, "an application", time.Now().Add(time.Hour)) // holds the backfill
	n.jump(o)
	expect := func(info protocol.Info, want string) {
		t.Helper()
		if _, err := o.RestoreApplication(n.ctx, 0, later{info: info}, info.Height); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("at height %d: %v, want %q", info.Height, err, want)
		}
	}
	expect(protocol.Info{RulesFrom: 4}, "run its earlier program with halt_height = 3")

	n.grow(3, 8)
	n.follow(o)
	o.lost.Store(14)
	expect(protocol.Info{Height: 13, Durable: 13}, "history starts at 15")
}

func TestAnApplicationThatCannotBeRestoredIsReported(t *testing.T) {
	t.Parallel()
	n := startWithApplication(t)
	o := n.nodes[0]
	if _, err := o.RestoreApplication(n.ctx, 0, unable{}, 0); err == nil || !strings.Contains(o.Status().Detail, "app0") {
		t.Errorf("%v; status %+v", err, o.Status())
	}
}

// Every validator has every height, and has lost the application's state.
func TestAnApplicationIsRestoredFromAFollower(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]manner{"all say so": nil, "one stalls": misbehaviours["stalls"]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, historytest.Genesis(validators, 3, window))
			n.noLanes = true
			state := n.host("", true)
			n.chain.Roots[0] = must.Get(state.Info(n.ctx)).Root
			o := n.open(0, vfs.NewMem(), Config{Snapshots: true, Followers: listOf(1)})
			for i := 1; i < validators; i++ {
				n.open(i, vfs.NewMem(), Config{})
			}
			n.open(follower, vfs.NewMem(), Config{Applications: []protocol.Application{state}})
			n.cluster.Start()
			n.grow(3*window, 8)
			must.Get(state.Commit(n.ctx, must.Get(state.Info(n.ctx)).Version, n.chain.Height()))
			o.progress.begin(1, "an application", time.Now().Add(time.Hour)) // holds the backfill
			n.jump(o)
			if m != nil {
				n.nodes[1].face.behave(m)
			}
			n.expectRestored(n.host("", false))
		})
	}
}

// A replaced application is at the genesis until a copy of its files has come.
type replaced struct {
	protocol.Application
	copied func() bool
}

func (r replaced) Info(ctx context.Context) (protocol.Info, error) {
	info, err := r.Application.Info(ctx)
	if r.copied() {
		info.Height = 100
	}
	return info, err
}

func TestAnImportEndsWhenTheApplicationComesBackWithAnotherState(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startWithApplication(t)
	var sought atomic.Bool
	for _, o := range n.nodes[1:validators] {
		o.face.behave(misbehaviours["is never ready"])
	}
	app := replaced{n.host("", false), func() bool { return sought.Swap(true) }}
	// The test's own deadline comes before the search for a chunk would end by itself.
	if _, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0); !errors.Is(err, errReplaced) {
		t.Errorf("the import ended with %v", err)
	}
}

// The node has pruned, and its peers have not.
func TestAnApplicationThatGetsNoSnapshotReplaysWhatItsNodeHasPruned(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, snapshots := range map[string]bool{"it may not import": false, "no peer exports": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startKeepingAll(t)
			n.retention = history.Retention{Age: time.Second}
			o := n.restart(0, vfs.NewMem(), Config{Snapshots: snapshots})
			n.growUnevenly()
			n.growUnevenly()
			for _, h := range n.heights {
				h.Log(t, o.log)
				h.Write(t, o.history)
			}
			if n.prune(0); o.history.Base() == 0 {
				t.Fatal("nothing is pruned")
			}
			for _, peer := range n.nodes[1:validators] {
				peer.face.behave(func(_ context.Context, q request, honest func(request) page) page {
					if q.kind.isExport() {
						return page{verdict: gone}
					}
					return honest(q)
				})
			}
			o.history.Retain(0)
			n.awaitReplay(o, n.host("", false))
		})
	}
}

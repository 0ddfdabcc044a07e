package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/blame"
)

// leftAt is the last height that validator 0 of [startLeaping] has run.
const leftAt = 5

// startLeaping returns a network whose first application writes and deletes keys at every height. Validator 0 has
// jumped to the tip, and its copy is returned. Unless that is sound, it has run another height in the place of its last.
// The first of its peers have the given manners from its jump on.
func startLeaping(t *testing.T, sound bool, manners ...manner) (*network, *appkit.Host) {
	n, app := startLeftBehind(t, sound, 0, manners...)
	n.jump(n.nodes[0])
	return n, app
}

// startLeftBehind is startLeaping before the jump. Each byte of history stands for scale.
func startLeftBehind(t *testing.T, sound bool, scale int, manners ...manner) (*network, *appkit.Host) {
	return startAmongSlowPeers(t, sound, scale, 0, manners...)
}

// startAmongSlowPeers is startLeftBehind where the first so many peers are [Config.Slow].
func startAmongSlowPeers(t *testing.T, sound bool, scale, slow int, manners ...manner) (*network, *appkit.Host) {
	n := newNetwork(t, historytest.Genesis(validators, 3, window))
	app := appkit.App{Name: "app0", Run: func(leg *appkit.Leg) error {
		height := uint64(leg.Height)
		for key := range uint64(50) {
			fillers.Set(leg, 10*height+key, filler{[]byte{byte(height)}})
		}
		fillers.Delete(leg, 10*height-7)
		return nil
	}}
	var hosts [validators]*appkit.Host
	for i := range hosts {
		hosts[i] = must.Get(appkit.Open(app, appkit.Options{Genesis: n.genesis, Accounts: []format.Address{}, Dir: t.TempDir()}))
		t.Cleanup(func() { _ = hosts[i].Close() })
		n.open(i, vfs.NewMem(), Config{Snapshots: true, Scale: scale, Slow: func() bool { return i <= slow }, Applications: []protocol.Application{hosts[i]}})
	}
	n.cluster.Start()
	single := []protocol.Item{{Legs: []protocol.Leg{{Call: format.EncodeCall("fill")}}, Single: true}}
	for height := format.Height(1); height <= 4*window; height++ {
		for i, host := range hosts {
			request := protocol.ExecuteRequest{Parent: must.Get(host.Info(n.ctx)).Version, Height: height, Items: single, Seal: true}
			if i == 0 && height > leftAt {
				continue
			} else if i == 0 && height == leftAt && !sound {
				request.Height = 1000
			}
			response := must.Get(host.Execute(n.ctx, request))
			must.Get(host.Commit(n.ctx, response.Version, height))
			n.chain.Roots[0] = response.Root
		}
		if n.grow(1, 0); height == leftAt {
			n.follow(n.nodes[0])
		}
	}
	if n.heights[0].Manifest.Apps[0].Root == n.chain.Roots[0] {
		t.Fatal("the state does not change")
	}
	n.nodes[0].progress.begin(1, "another application", time.Now().Add(time.Hour)) // holds the backfill
	n.nodes[0].found = n.chain.Height()                                            // so that it follows by a replay
	for i, m := range manners {
		n.nodes[1+i].face.behave(m)
	}
	return n, hosts[0]
}

// expectAtTip restores validator 0's copy, and returns how many ranges it has taken whole.
func (n *network) expectAtTip(app protocol.Application) (whole int64) {
	n.t.Helper()
	counted := &counting{Application: app}
	restored, err := n.nodes[0].RestoreApplication(n.ctx, 0, counted, leftAt)
	if info := must.Get(app.Info(n.ctx)); !restored || err != nil || info.Root != n.heights[info.Height-1].Manifest.Apps[0].Root || info.Height < n.nodes[0].history.Base() {
		n.t.Fatalf("restored: %v, %v; the application is at %+v", restored, err, info)
	}
	return counted.whole.Load()
}

type counting struct {
	protocol.Application
	whole atomic.Int64
}

func (c *counting) ImportRange(ctx context.Context, w ranges.Want, root format.Hash, data []byte) (bool, error) {
	if w.Since == 0 {
		c.whole.Add(1)
	}
	return c.Application.ImportRange(ctx, w, root, data)
}

// forgeWrites makes a peer add a write of its own to those of one range.
func forgeWrites(_ context.Context, q request, honest func(request) page) page {
	reply := honest(q)
	if q.kind == kindRange && q.since > 0 && q.within.Prefix[0]>>5 == 3 && reply.verdict == served {
		reply.payload = codec.AppendBytes(codec.AppendBytes(reply.payload, []byte("mine")), []byte{1})
	}
	return reply
}

func TestAnApplicationLeapsPastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	test := func(t *testing.T, m manner) {
		n, app := startLeaping(t, true, m)
		n.expectAtTip(app)
		for _, honest := range n.genesis.Validators[2:] {
			if n.nodes[0].charges.has(honest.Name, blame.Forgery) {
				t.Errorf("%s is blamed", honest.Name)
			}
		}
	}
	againstEachMisbehaviour(t, test)
}

func TestALeapTakesNoRangeWholeAndKeepsTheCopysPast(t *testing.T) {
	t.Parallel()
	n, app := startLeaping(t, true, forgeWrites)
	if whole := n.expectAtTip(app); whole > 0 || must.Get(app.Info(n.ctx)).Oldest > leftAt {
		t.Errorf("it has taken %d ranges whole, and is at %+v", whole, must.Get(app.Info(n.ctx)))
	}
}

func TestSlowPeersDeclineToMergeUntilALeapInsists(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, slow := range []int{1, validators - 1} {
		var declined atomic.Int32
		count := func(_ context.Context, q request, honest func(request) page) page {
			reply := honest(q)
			if q.polite && reply.verdict == served {
				t.Errorf("a slow peer has served %x unbidden", q.within.Prefix[0])
			} else if q.polite {
				declined.Add(1)
			}
			return reply
		}
		n, app := startAmongSlowPeers(t, true, 0, slow, slices.Repeat([]manner{count}, slow)...)
		n.jump(n.nodes[0])
		if whole := n.expectAtTip(app); whole > 0 || declined.Load() == 0 {
			t.Errorf("%d slow peers have declined %d ranges, and it has taken %d ranges whole", slow, declined.Load(), whole)
		}
	}
}

func TestRangesComeWholeOnceThePeersLogsHavePassedTheCopy(t *testing.T) {
	t.Parallel()
	short := func(_ context.Context, q request, honest func(request) page) page {
		if q.kind == kindRange && q.since > 0 && q.height > q.since+window {
			return page{verdict: gone}
		}
		return honest(q)
	}
	n, app := startLeaping(t, true, short, short, short)
	if whole := n.expectAtTip(app); whole != 8 {
		t.Errorf("it has taken %d ranges whole", whole)
	}
}

func TestARangeComesWholeIfEveryPeerForgesItsWrites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, app := startLeaping(t, true, forgeWrites, forgeWrites, forgeWrites)
	if whole := n.expectAtTip(app); whole == 0 || !n.nodes[0].charges.has(n.genesis.Validators[1].Name, blame.Forgery) {
		t.Errorf("it has taken %d ranges whole, or has not blamed the first forger", whole)
	}
}

func TestACopyWithAWrongStateBlamesNoPeerAndTakesItsRangesWhole(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, app := startLeaping(t, false)
	if n.expectAtTip(app) == 0 || must.Get(app.Info(n.ctx)).Oldest <= leftAt || n.nodes[0].charges.has(n.genesis.Validators[1].Name, blame.Forgery) {
		t.Error("it has taken no range whole, has kept its wrong past, or has blamed an honest peer")
	}
}

// Its node is at the tip, and could replay every height for it.
func TestACopyThatTrailsItsNodeLeapsUnlessThatSavesLittleOrFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		scale   int
		manners []manner
		leaps   bool
	}{
		"far behind":        {scale: trailBytes, leaps: true},
		"past a forger":     {scale: trailBytes, manners: []manner{forgeWrites}, leaps: true},
		"a little behind":   {scale: 1},
		"among all forgers": {scale: trailBytes, manners: []manner{forgeWrites, forgeWrites, forgeWrites}},
	} {
		t.Run(name, func(t *testing.T) {
			n, app := startLeftBehind(t, true, c.scale, c.manners...)
			o, want := n.nodes[0], format.Height(leftAt)
			if n.follow(o); c.leaps {
				want = 4*window - importLag
			}
			leapt, err := o.RestoreApplication(n.ctx, 0, app, leftAt)
			if info := must.Get(app.Info(n.ctx)); leapt != c.leaps || err != nil || info.Height != want || info.Root != n.heights[want-1].Manifest.Apps[0].Root {
				t.Fatalf("leapt: %v, %v; the application is at %+v", leapt, err, info)
			}
			if unmade := must.Get(o.history.Unmade(0, leftAt, want)); len(unmade) > 0 {
				t.Errorf("it has skipped the results of %v", unmade)
			}
			if !c.leaps && o.trailTarget(0, must.Get(app.Info(n.ctx))) != 0 {
				t.Error("it would try at once")
			}
		})
	}
}

// A power loss has taken the copy's last heights, which its node still has.
func TestACopyThatTrailsAReturningNodeLeapsOnlyOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, app := startLeftBehind(t, true, trailBytes)
	o := n.nodes[0]
	for _, h := range n.heights[leftAt : 3*leftAt] {
		h.Log(t, o.log)
		h.Write(t, o.history)
	}
	began, jumped := time.Now(), make(chan time.Duration, 1)
	go func() {
		for !o.waiting[0].Load() && time.Since(began) < surveyEvery/4 {
			time.Sleep(time.Millisecond)
		}
		if err := o.restore(n.ctx); err != nil {
			t.Error(err)
		}
		jumped <- time.Since(began)
	}()
	leapt, err := o.RestoreApplication(n.ctx, 0, app, leftAt)
	// On a machine that is very slow, the copy may rightly have given up waiting.
	if info := must.Get(app.Info(n.ctx)); <-jumped < surveyEvery && (!leapt || err != nil || info.Height != n.chain.Height()) {
		t.Errorf("leapt: %v, %v; the application is at %+v", leapt, err, info)
	}
}

// A leap ends some heights below the node's. If those counted, then with large heights each leap would be the reason for the next.
func TestACopyLeapsOnlyIfWhatItWouldSkipIsWorthIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, app := startLeftBehind(t, true, 0)
	o, info := n.nodes[0], must.Get(app.Info(n.ctx))
	n.follow(o)
	const target = 4*window - importLag
	skipped := must.Get(o.history.Volume(leftAt)) - must.Get(o.history.Volume(target))
	for scale, want := range map[int64]format.Height{trailBytes / skipped: 0, trailBytes/skipped + 1: target} {
		if o.config.Scale = int(scale); o.trailTarget(0, info) != want {
			t.Errorf("to skip %d bytes it would leap to height %d, want %d", scale*skipped, o.trailTarget(0, info), want)
		}
	}
}

func TestACopyWhoseApplicationWasDownEverywhereDoesNotSeekToLeap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, app := startLeftBehind(t, true, trailBytes)
	n.grow(5*window, 0)
	if n.follow(n.nodes[0]); n.nodes[0].trailTarget(0, must.Get(app.Info(n.ctx))) != 0 {
		t.Error("it seeks a state that nobody may have")
	}
}

func TestANodeSkipsAShortReplayOnlyIfItsApplicationsLeap(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(4*window, 0)
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(context.Context, request, func(request) page) page {
			return page{payload: inventory{volume: 2 * replayBytesPerSec}.encode()}
		})
	}
	for app, want := range map[protocol.Application]bool{n.host("", false).(*chunked).Host: true, stumbler{}: false} {
		o := n.restart(0, vfs.NewMem(), Config{Snapshots: true, Applications: []protocol.Application{app}})
		if got := o.wantSnapshot(n.ctx, 1, false); got != want {
			t.Errorf("beside %T it wants a snapshot: %t", app, got)
		}
	}
}

// Its first links are to neighbours that were killed with it, and have a height more.
func TestANodeSoonAsksAgainWhetherToJump(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(4*window, 0)
	var volume atomic.Int64
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(context.Context, request, func(request) page) page {
			return page{payload: inventory{volume: int(volume.Load())}.encode()}
		})
	}
	o := n.restart(0, vfs.NewMem(), Config{Snapshots: true, Applications: []protocol.Application{n.host("", false).(*chunked).Host}})
	volume.Store(1000)
	began := time.Now()
	if o.wantSnapshot(n.ctx, 1, false) {
		t.Fatal("it jumps over next to nothing")
	}
	if pause := time.Until(o.nextSurvey); pause > feed.PollEvery+time.Since(began) {
		t.Errorf("it asks again after %v", pause)
	}
	volume.Store(2 * replayBytesPerSec)
	o.nextSurvey = time.Time{}
	if began = time.Now(); o.wantSnapshot(n.ctx, 1, false) && o.nextSurvey.Sub(began) < surveyEvery {
		t.Error("it would soon jump again")
	}
}

// Its heights have taken a second each, where the interval is 50 ms.
func TestANodeJudgesItsLagByTheTimeThatHeightsHaveTaken(t *testing.T) {
	t.Parallel()
	g := historytest.Genesis(validators, 3, 1200)
	g.BlockInterval.Duration = 50 * time.Millisecond
	n := newNetwork(t, g)
	o := n.open(0, vfs.NewMem(), Config{Snapshots: true, Applications: []protocol.Application{stumbler{}}})
	first := n.chain.Next(nil)
	first.Write(t, o.history)
	for lag := 1; lag <= 10; lag++ {
		o.engine.Learn(must.Get(certificate.Parse(n.chain.Next(nil).Certificate)))
		if near := o.nearLag(); near != feed.LiveLag {
			t.Fatalf("%d s behind, it takes %d heights for near", lag, near)
		}
	}
	if !o.surveyDue(1) {
		t.Error("10 s behind, it does not ask whether to jump")
	}
}

// Its engine follows the chain, and so holds every certificate.
func TestANodeThatIsSlowerThanTheChainJumps(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		decidedAtFirst format.Height
		scale, jumps   int
	}{
		"far behind":                {leftAt + 1, trailBytes, 1},
		"by little work":            {leftAt + 1, 1, 0},
		"since all have lost power": {4 * window, trailBytes, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := startLeftBehind(t, true, c.scale)
			o := n.nodes[0]
			for _, h := range n.heights {
				o.engine.Learn(must.Get(certificate.Parse(h.Certificate)))
			}
			o.found = c.decidedAtFirst
			for o.replay.reach(leftAt+2, o.Newest()); !o.replay.awaitsExecutor(leftAt+2) && n.ctx.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			if jumps := n.follow(o); jumps != c.jumps {
				t.Errorf("it has jumped %d times, want %d", jumps, c.jumps)
			}
		})
	}
}

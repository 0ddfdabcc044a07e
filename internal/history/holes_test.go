package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// expectWayBack follows an application from a height to the last, as its driver would, and
// sees that it misses no work. It returns how many heights the application stepped over.
func (f *fixture) expectWayBack(chain []*historytest.Height, part format.Part, height format.Height) (stepped format.Height) {
	f.t.Helper()
	for root := historytest.NewChain(f.genesis).Roots[part]; height < format.Height(len(chain)); {
		if height > 0 {
			root = chain[height-1].Manifest.Apps[part].Root
		}
		if beyond := f.StepOver(part, height, root); beyond > 0 {
			if slices.ContainsFunc(chain[height:beyond], func(h *historytest.Height) bool { return !h.Manifest.Apps[part].IsEmpty() }) {
				f.t.Fatalf("application %d steps over its work, from height %d to %d", part, height, beyond)
			}
			must.Get(f.Record(beyond))
			stepped, height = stepped+beyond-height, beyond
			continue
		}
		if base := f.ReplayBase(part, height); base > height {
			f.t.Fatalf("application %d is at height %d, and can replay only from %d: %+v", part, height, base, f.held().layout)
		}
		height++
		var transcript format.Transcript
		if encoded := must.Get(f.Transcript(height)); encoded != nil {
			transcript = must.Get(format.ParseTranscript(encoded))
		}
		_, _, err := order.Recall(f.genesis, f, height, transcript)
		f.check(err)
	}
	return stepped
}

// expectData sees that the logs have the batches of every height whose summary lists them. A
// backfill does not fetch those again, and a reader takes their lack for damage.
func (f *fixture) expectData() {
	f.t.Helper()
	last, _ := f.Last()
	f.forget(last)
	for height := range last {
		if _, err := f.Batches(height + 1); errors.As(err, new(*order.DamagedError)) {
			f.t.Fatal(err)
		}
	}
}

// Applications go down and come back, on this node or on all, among prunings, restarts and backfills.
func TestHolesCostNoApplicationItsWayBackAndMakeNoAnswerWrong(t *testing.T) {
	slowtest.SkipIfShort(t)
	const apps = 2
	phases := rapid.IntRange(2, 5)
	if raceDetector {
		phases = rapid.Just(1) // The rest is left to a plain run, which is ten times as fast.
	}
	rapid.Check(t, func(r *rapid.T) {
		g, disk, retention := historytest.Genesis(2, apps, 4), vfs.NewMem(), Retention{Age: time.Second}
		f := openWithFiles(t, g, disk, retention, 4<<10)
		defer func() { f.close() }()
		m := &model{chain: historytest.NewChain(g), ordered: map[format.ID]format.Height{}, settled: map[format.ID]format.Height{}}
		m.chain.Moving = true
		durable, known := make([]format.Height, apps), make([]format.Height, apps)
		some := rapid.SampledFrom([][]format.Part{{1}, {0, 1}, {0}, {}})
		for range phases.Draw(r, "phases") {
			slow, away := some.Draw(r, "slow"), some.Draw(r, "away")
			for i := range rapid.SampledFrom([]int{150, 80, 3}).Draw(r, "heights") {
				if i < 3 || i%37 == 0 {
					f.add(m.grow(r, slow))
				} else {
					m.heights = append(m.heights, f.add(m.chain.Next(nil, slow...)))
					m.noteSettled()
				}
				for part := range format.Part(apps) {
					if !slices.Contains(away, part) {
						durable[part], known[part] = m.chain.Height(), m.chain.Height()
					}
				}
			}
			f.Retain(known...)
			f.check(f.Prune())
			switch rapid.IntRange(0, 4).Draw(r, "then") {
			case 1: // After a restart the node does not know where an absent application is.
				f.close()
				f = openWithFiles(t, g, disk, retention, 4<<10)
				clear(known)
			case 2: // An application has lost its data, and a peer has all.
				f.Retain(0)
				f.check(f.Reopen(0))
				for f.backfill(m.heights, 40) {
				}
				f.expectWayBack(m.heights, 0, 0)
			case 3: // The same, but a snapshot of it comes first.
				f.Retain(0)
				f.check(f.Reopen(0))
				f.backfill(m.heights, format.Height(rapid.IntRange(1, 200).Draw(r, "step")))
			default:
				if gap := must.Get(f.Gap()); gap.Left > 0 && !gap.ResultsOnly && !f.short {
					t.Fatalf("it would fetch again what it has pruned: %+v of %+v", gap, f.held().layout)
				}
			}
			f.expectData()
			m.compare(f)
			for part := range format.Part(apps) {
				f.expectWayBack(m.heights, part, durable[part])
			}
		}
	})
}

// The application has run heights that it has not saved. A little work for it then trickles in, so
// that some lies in every file of the log. The node restarts twice, and is not told where the application is.
func TestADiskStaysWithinBoundsThroughAnOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	const retention, txs, saved, down = 12 << 20, 200, 20, format.Part(1)
	for _, name := range []string{"it is down", "it hangs"} {
		t.Run(name, func(t *testing.T) {
			g, disk := historytest.Genesis(4, 2, window), vfs.NewMem()
			chain, f := historytest.NewChain(g), open(t, g, disk, Retention{Bytes: retention})
			var (
				heights []*historytest.Height
				waiting []format.ID
			)
			for chain.Height() < saved+5 {
				heights = append(heights, f.add(chain.Next(chain.Traffic(txs))))
			}
			durable, most, least := format.Height(saved), int64(0), format.Height(1<<30)
			for chain.Height() < 1500 {
				traffic := make([]*format.Tx, txs)
				for i := range traffic {
					traffic[i] = chain.Tx(chain.Height()+window, 0)
				}
				if chain.Height()%60 == 0 {
					traffic[0] = chain.Tx(chain.Height()+window, down)
					waiting = append(waiting, traffic[0].ID)
				}
				heights = append(heights, f.add(chain.Next(traffic, down)))
				if chain.Height()%600 == 0 {
					f.close()
					f, durable = open(t, g, disk, Retention{Bytes: retention}), 0
				}
				if name == "it hangs" {
					durable = chain.Height()
				}
				if f.Retain(chain.Height(), durable); chain.Height()%20 == 0 {
					f.check(f.db.pebble.Flush())
					f.check(f.Prune())
					f.db.pebble.TestOnlyWaitForCleaning()
					if chain.Height() > 500 {
						most, least = max(most, f.Size()), min(least, chain.Height()-f.Base())
					}
					if f.overdue > 0 {
						t.Fatalf("at height %d, %d are overdue", chain.Height(), f.overdue)
					}
				}
			}
			t.Logf("at most %d MiB, and at least %d heights; all take %d MiB", most>>20, least, f.held().tip.volume>>20)
			if most > 2*retention {
				t.Errorf("history has taken %d MiB", most>>20)
			}
			if gap := must.Get(f.Gap()); gap.Left > 0 {
				t.Errorf("it would fetch again what it has pruned: %+v", gap)
			}
			f.expectData()
			for _, id := range waiting {
				f.expect(id, Pending)
			}
			must.Get(order.Restore(g, heights[len(heights)-1].Manifest, f))

			heights = append(heights, f.add(chain.Next(nil)))
			for _, id := range waiting {
				f.expect(id, Final)
			}
			if name == "it is down" {
				f.expectWayBack(heights, down, saved)
				if f.StepOver(down, saved+5, format.Hash{0xff}) != 0 {
					t.Error("an application with a wrong state steps over the hole")
				}
			}
		})
	}
}

func TestAPowerLossAmidTheCuttingOfAHoleCostsNoWayBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	const saved, down = 20, format.Part(1)
	g, disk, retention := historytest.Genesis(4, 2, window), newFragileDisk(), Retention{Age: time.Second}
	chain, f := historytest.NewChain(g), openWithFiles(t, g, disk, retention, 16<<10)
	var (
		heights []*historytest.Height
		waiting []format.ID
	)
	for chain.Height() < saved+5 {
		heights = append(heights, f.add(chain.Next(chain.Traffic(6))))
	}
	for chain.Height() < 200 {
		txs := []*format.Tx{chain.Tx(chain.Height()+window, 0)}
		if chain.Height()%25 == 0 {
			txs = append(txs, chain.Tx(chain.Height()+window, down))
			waiting = append(waiting, txs[1].ID)
		}
		heights = append(heights, f.add(chain.Next(txs, down)))
	}
	f.Retain(chain.Height(), saved)
	f.check(f.Sync())
	disk.arm(true)
	f.check(f.Prune())
	f.close()
	if !f.hollow(100) {
		t.Fatalf("there is no hole in %+v", f.layout)
	}

	for i, loss := range disk.losses {
		if raceDetector && i%61 != 0 { // Each takes over a second then, and a plain run tries them all.
			continue
		}
		f := open(t, g, loss.disk, retention)
		for range 2 { // as it was left, and once the work is finished
			f.expectData()
			f.expectWayBack(heights, down, saved)
			for _, id := range waiting {
				f.expect(id, Pending)
			}
			f.checkRecovered(heights, chain.Height())
			f.Retain(chain.Height(), 0)
			f.check(f.Prune())
		}
		if _, err := f.Record(100); err == nil {
			t.Fatal("the next run has left the hole's heights on the disk")
		}
		f.close()
	}
}

// No manifest has its root, so there is none to compare its own with.
func TestAnApplicationThatHasNeverAnsweredStepsOverAHole(t *testing.T) {
	g := historytest.Genesis(4, 2, window)
	g.Applications[1].SinglesOnly = true
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	chain.Roots[1] = format.Hash{}
	for chain.Height() < 200 {
		f.add(chain.Next(nil))
	}
	f.Retain(chain.Height(), 0)
	f.check(f.Prune())
	if beyond := f.StepOver(1, 0, format.Hash{2}); beyond == 0 || beyond != f.Base() {
		t.Errorf("it steps to height %d, and history starts above %d", beyond, f.Base())
	}
}

// Were it called pruned, nothing would fetch it again.
func TestADamagedTranscriptBelowAHoleIsCalledDamaged(t *testing.T) {
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	chain.Next([]*format.Tx{chain.Tx(window, 0, 1)}).Write(t, f.Store) // and the log has nothing
	for chain.Height() < 200 {
		f.add(chain.Next(nil))
	}
	f.Retain(0)
	f.check(f.Prune())
	if _, err := f.Transcript(1); f.Base() == 0 || !errors.As(err, new(*order.DamagedError)) {
		t.Errorf("with a base of %d: %v", f.Base(), err)
	}
}

// The other validators' copies go on, so every height has work that this node's has yet to run.
func TestHistoryStaysBoundedWhileOnlyItsOwnCopyIsDown(t *testing.T) {
	bug := knownbug.Expect(t, "history grows without bound on a node whose copy of an application is behind the chain")
	const covered, durable = 100, 10
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: covered * time.Second})
	for chain.Height() < 5*covered {
		f.add(chain.Next(chain.Traffic(4)))
	}
	f.Retain(chain.Height(), durable)
	f.check(f.Prune())
	if f.overdue == 0 && chain.Height()-f.Base() > 2*covered {
		t.Error("nothing says that the disk is filling")
	}
	if held := chain.Height() - f.Base(); held > 2*covered {
		bug.Errorf("the retention covers %d heights, and %d are on the disk", covered, held)
	}
}

// The node cuts a hole, is then away for longer than its peers' retention, and comes back by a snapshot. Every
// node may fare so in turn, and then none has the gap. But it must not pass a gap in which the application has run.
func TestAnApplicationStepsOverTheGapOfANodeThatWasAwayDuringItsOutage(t *testing.T) {
	const saved, down = 20, format.Part(1)
	for name, c := range map[string]struct{ singlesOnly, chartered, waits, runs, cuts, bridges bool }{
		"its root is the same":                 {cuts: true, bridges: true},
		"its root has changed":                 {runs: true, cuts: true},
		"singles only, and the same one waits": {singlesOnly: true, waits: true, cuts: true, bridges: true},
		"singles only, and one has run":        {singlesOnly: true, waits: true, runs: true, cuts: true},
		"singles only, and none waits":         {singlesOnly: true},
		"under a charter, and none waits":      {singlesOnly: true, chartered: true, cuts: true, bridges: true},
		"under a charter, and one has run":     {singlesOnly: true, chartered: true, runs: true, cuts: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := historytest.Genesis(4, 2, window)
			g.Applications[down].SinglesOnly = c.singlesOnly
			chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
			var heights []*historytest.Height
			next := func(part format.Part, slow ...format.Part) *historytest.Height {
				heights = append(heights, chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, part)}, slow...))
				return heights[len(heights)-1]
			}
			prune := func(until format.Height) {
				for chain.Height() < until {
					f.add(next(0, down))
				}
				f.Retain(until, saved)
				f.check(f.Prune())
			}
			if c.chartered {
				heights = append(heights, chain.Next(chain.Adoption()))
				f.add(heights[0])
			}
			for chain.Height() < saved+5 {
				f.add(next(down, down))
			}
			f.add(next(0))
			if c.waits {
				f.add(next(down, down))
			}
			if prune(200); f.hollow(100) != c.cuts {
				t.Fatalf("its layout is %+v", f.layout)
			}

			if c.runs {
				if c.chartered {
					next(down)
				}
				if next(0); !c.singlesOnly { // The root of the other kind need not show it.
					chain.Roots[down] = format.Hash{2}
				}
				next(down, down)
			}
			for chain.Height() < 400 {
				next(0, down)
			}
			f.check(f.Install(f.stage(heights)))
			prune(600)
			if must.Get(f.Bridge(down, saved)) || f.hollow(500) != c.bridges || (f.ReplayBase(down, saved) <= saved) != c.bridges {
				t.Fatalf("after the snapshot its layout is %+v", f.layout)
			}
			if c.bridges {
				f.expectWayBack(heights, down, saved)
			}
		})
	}
}

func TestHistoryStaysBoundedWhileAnUnusedABCIApplicationIsDown(t *testing.T) {
	const covered, durable, down = 100, 10, format.Part(1)
	g := historytest.Genesis(4, 2, window)
	g.Applications[down].SinglesOnly = true
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: covered * time.Second})
	held := func(txs ...*format.Tx) format.Height {
		f.add(chain.Next(txs, down))
		f.Retain(chain.Height(), durable)
		f.check(f.Prune())
		return chain.Height() - f.Base()
	}
	for f.add(chain.Next(chain.Adoption())); chain.Height() < 5*covered; {
		f.add(chain.Next(nil))
	}
	unused := held()
	if used := held(chain.Tx(chain.Height()+window, down)); used > 2*covered {
		t.Errorf("a transaction waits for it, and %d heights are on the disk", used)
	}
	if unused > 2*covered {
		t.Errorf("the retention covers %d heights, and %d are on the disk", covered, unused)
	}
}

// The application comes back after a hole was cut, runs a height, and dies again before it has saved anything. Then the
// node is away, and comes back by a snapshot. Every node may fare so in turn, so the hole must stay passable.
func TestABridgeLeavesTheStepOverAnEarlierHole(t *testing.T) {
	const saved, down = 20, format.Part(1)
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	chain.Moving = true
	var heights []*historytest.Height
	next := func(part format.Part) *historytest.Height {
		heights = append(heights, chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, part)}))
		return heights[len(heights)-1]
	}
	prune := func(until format.Height) {
		for chain.Height() < until {
			f.add(next(0))
		}
		f.Retain(until, saved)
		f.check(f.Prune())
	}
	for chain.Height() < saved+5 {
		f.add(next(down))
	}
	if prune(200); !f.hollow(100) {
		t.Fatalf("there is no hole in %+v", f.layout)
	}
	f.add(next(down))
	for prune(210); chain.Height() < 400; {
		next(0)
	}
	f.check(f.Install(f.stage(heights)))
	prune(600)
	must.Get(f.Bridge(down, saved))
	for f.backfill(heights, 40) {
		if f.Base() < 100 {
			t.Fatal("it asks for the hole, which no peer has")
		}
	}
	f.expectWayBack(heights, down, saved)
}

// A process that is out of descriptors for a moment cannot read a batch that is sound.
func TestASweepDeletesNoBatchThatItHasFailedToRead(t *testing.T) {
	const saved, down = 20, format.Part(1)
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, "/batches/") {
			return syscall.EMFILE
		}
		return nil
	}))
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, disk, Retention{Age: time.Second}, 4<<10)
	var heights []*historytest.Height
	for chain.Height() < saved+5 {
		heights = append(heights, f.add(chain.Next(chain.Traffic(6))))
	}
	prune := func(until format.Height, fail bool) {
		for chain.Height() < until {
			heights = append(heights, f.add(chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, 0)}, down)))
		}
		f.Retain(until, saved)
		failing.Store(fail)
		err := f.Prune()
		failing.Store(false)
		f.check(err)
		f.expectData()
		f.expectWayBack(heights, down, saved)
	}
	prune(200, true)
	prune(400, false)
	if _, err := f.logs.spared.Get(heights[saved].Batches[0].Digest); err != nil {
		t.Errorf("the next sweep has not made up for it: %v", err)
	}
}

// The node is also away at times, and comes back by a snapshot. Its peers may fill such a gap, but
// they have pruned what it has pruned itself. Applications save late, and may be away meanwhile.
func TestHolesAndSnapshotsTogetherCostNoApplicationItsWayBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	const apps = 3
	phases, lengths := rapid.IntRange(3, 7), []int{140, 75, 6}
	if raceDetector {
		phases, lengths = rapid.Just(2), []int{6} // The rest is left to a plain run, which is ten times as fast.
	}
	rapid.Check(t, func(r *rapid.T) {
		g, disk, retention := historytest.Genesis(2, apps, 4), vfs.NewMem(), Retention{Age: time.Second}
		f := openWithFiles(t, g, disk, retention, 4<<10)
		defer func() { f.close() }()
		m := &model{chain: historytest.NewChain(g), ordered: map[format.ID]format.Height{}, settled: map[format.ID]format.Height{}}
		m.chain.Moving = true
		durable, known := make([]format.Height, apps), make([]format.Height, apps)
		some := rapid.SampledFrom([][]format.Part{{1}, {0, 1}, {0, 1, 2}, {0}, {1, 2}, {}})
		pruned := map[format.Height]bool{}
		prune := func() {
			before := f.held()
			f.Retain(known...)
			f.check(f.Prune())
			for height := range before.last {
				pruned[height+1] = before.whole(height+1) && !f.Keeps(height+1) || pruned[height+1]
			}
		}
		for phase := range phases.Draw(r, "phases") {
			slow, away := some.Draw(r, "slow"), some.Draw(r, "away")
			missed := phase > 0 && rapid.IntRange(0, 2).Draw(r, "missed") == 0
			for i := range rapid.SampledFrom(lengths).Draw(r, "heights") {
				if i < 2 {
					m.grow(r, slow)
				} else {
					m.heights = append(m.heights, m.chain.Next(nil, slow...))
					m.noteSettled()
				}
				if missed {
					continue
				}
				f.add(m.heights[len(m.heights)-1])
				for part := range format.Part(apps) {
					if !slices.Contains(away, part) {
						durable[part], known[part] = m.chain.Height(), m.chain.Height()
					}
				}
			}
			if missed {
				f.check(f.Install(f.stage(m.heights)))
			}
			prune()
			switch rapid.IntRange(0, 3).Draw(r, "then") {
			case 1:
				f.close()
				f = openWithFiles(t, g, disk, retention, 4<<10)
				clear(known)
				prune()
			case 2:
				f.backfill(m.heights, format.Height(rapid.IntRange(1, 200).Draw(r, "step")))
			case 3:
				part := format.Part(rapid.IntRange(0, apps-1).Draw(r, "part"))
				must.Get(f.Bridge(part, durable[part]))
			}
			f.expectData()
			m.compare(f)
		}
		f.Retain(durable...)
		for part := range format.Part(apps) {
			f.check(f.Reopen(durable[part]))
			for at := durable[part]; f.ReplayBase(part, at) > at && (f.held().reach(part) > at || f.StepOver(part, at, m.root(part, at)) == 0); {
				if top := f.Base(); pruned[top] && !must.Get(f.Gap()).ResultsOnly || !f.backfill(m.heights, 1) {
					r.Fatalf("application %d is at height %d, and needs height %d: %+v", part, durable[part], top, f.held().layout)
				}
			}
			f.expectWayBack(m.heights, part, durable[part])
		}
	})
}

// root returns an application's root at a height.
func (m *model) root(part format.Part, height format.Height) format.Hash {
	if height == 0 {
		return historytest.NewChain(m.chain.Genesis).Roots[part]
	}
	return m.heights[height-1].Manifest.Apps[part].Root
}

// A hole begins above the heights that the application has run and not saved, so the first is cut that much later.
func TestNoAlarmIsRaisedJustBeforeTheFirstHoleIsCut(t *testing.T) {
	const saved, down = 20, format.Part(1)
	g := historytest.Genesis(4, 2, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	for chain.Height() < saved+5 {
		f.add(chain.Next(chain.Traffic(2)))
	}
	for f.holeTop == 0 {
		f.add(chain.Next(nil, down))
		f.Retain(chain.Height(), saved)
		if f.check(f.Prune()); f.overdue > 0 {
			t.Fatalf("at height %d, %d are overdue", chain.Height(), f.overdue)
		}
	}
}

// After a restart in an outage a whole retention may be copied, and a node gives up a clean stop after half a minute.
func TestAStopDoesNotWaitForASweep(t *testing.T) {
	const saved, down = 100, format.Part(1)
	g, disk, retention := historytest.Genesis(4, 2, window), vfs.NewMem(), Retention{Age: time.Second}
	chain, f := historytest.NewChain(g), openWithFiles(t, g, disk, retention, 4<<10)
	var heights []*historytest.Height
	for chain.Height() < saved {
		heights = append(heights, f.add(chain.Next(chain.Traffic(6))))
	}
	for chain.Height() < 300 {
		heights = append(heights, f.add(chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, 0)}, down)))
	}
	copied := func() bool {
		_, err := f.logs.spared.Get(heights[saved-1].Batches[0].Digest)
		return err == nil
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	f.check(f.Run(stopped))
	f.Retain(chain.Height(), 0)
	if f.check(f.Prune()); !f.hollow(saved+1) || copied() {
		t.Errorf("a store that is stopping has copied all that lies below the hole of %+v", f.layout)
	}
	f.close()

	f = openWithFiles(t, g, disk, retention, 4<<10)
	f.Retain(chain.Height(), 0)
	if f.check(f.Prune()); !copied() {
		t.Error("the next run has not finished the sweep")
	}
	f.expectData()
	f.expectWayBack(heights, down, 0)
}

// A hole moves no floor. A reader that took it for damage, or for a fault of the store, would end the node.
func TestAHoleThatIsCutAmidAReadIsNoFault(t *testing.T) {
	const down = format.Part(1)
	// outage returns a store that has a gap, and is due to cut a hole above it.
	outage := func(t *testing.T, disk vfs.FS) *fixture {
		g, retention := historytest.Genesis(4, 2, window), Retention{Bytes: 1}
		chain, f := historytest.NewChain(g), open(t, g, disk, retention)
		var heights []*historytest.Height
		for chain.Height() < 300 {
			heights = append(heights, chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, 0)}, down))
			switch height := chain.Height(); {
			case height == 100:
				f.check(f.Install(f.stage(heights)))
			case height <= 25 || height > 100:
				f.add(heights[height-1])
			}
			// A restart ends a file of the batch log. So does filling it, but in the background, at any later time.
			if chain.Height() == 200 {
				f.close()
				f = open(t, g, disk, retention)
			}
		}
		f.Retain(chain.Height(), 0)
		f.forget(chain.Height())
		return f
	}
	cut := func(f *fixture) {
		if f.check(f.Prune()); !f.hollow(150) {
			f.t.Fatalf("there is no hole in %+v", f.layout)
		}
	}

	t.Run("of the gap", func(t *testing.T) {
		f := outage(t, vfs.NewMem())
		f.summaries.loading[101] = func() (*summary, error) {
			delete(f.summaries.loading, 101)
			cut(f)
			return f.summary(101)
		}
		if _, err := f.Gap(); err != nil || !f.hollow(150) {
			t.Errorf("with the layout %+v: %v", f.layout, err)
		}
	})
	t.Run("of batches", func(t *testing.T) {
		var reading atomic.Pointer[fixture]
		f := outage(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, "/batches/") {
				if f := reading.Swap(nil); f != nil {
					cut(f)
				}
			}
			return nil
		})))
		reading.Store(f)
		_, err := f.Batches(150)
		wantPruned(t, err, f.Oldest())
	})
}

package lane

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
)

func TestOnlyBatchesThatNobodyWaitsForAreVerifiedInSpareTime(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		synctest.Wait()
		var groups atomic.Int32
		s.inSpareTime = func(compute func()) {
			groups.Add(1)
			compute()
		}
		_, cut := s.withheld(1, 1)
		s.vote(t, cut, time.Second)
		if groups.Load() != 0 {
			t.Error("a vote waited for spare time")
		}
		unhurried, _ := s.withheld(2, 1)
		s.receiveBatch(2, unhurried[0].Bytes)
		time.Sleep(time.Second)
		if groups.Load() != 1 {
			t.Errorf("%d groups were verified in spare time, want 1", groups.Load())
		}
	})
}

// A cut names only what is verified, so whoever kept the cores busy could otherwise stop every lane.
func TestABacklogThatSpareTimeDoesNotClearIsVerifiedAtOnce(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		synctest.Wait()
		var groups atomic.Int32
		s.inSpareTime = func(compute func()) {
			groups.Add(1)
			time.Sleep(spread)
			compute()
		}
		chain := newChain(2, 6, newTxsFor(s.genesisHash, groupTxs))
		for _, b := range chain {
			s.receiveBatch(2, b.Bytes)
		}
		time.Sleep(2 * spread)
		if verified := len(s.Coming(nil)); verified < len(chain) || groups.Load() != 1 {
			t.Errorf("%d batches are verified, and %d groups waited for spare time", verified, groups.Load())
		}
		time.Sleep(time.Second)
	})
}

// A check that has begun keeps its worker, whoever comes to wait for one.
func TestALaneCannotKeepAWorkerInSpareTime(t *testing.T) {
	// On full cores, spare time is this much slower, and takes this long to begin.
	const slowdown, wakeUp = 14, time.Millisecond
	for name, batches := range map[string]func(*stage) []*format.Batch{
		"a full batch": func(s *stage) []*format.Batch { return s.fullBatches(1) },
		"tiny batches that spoil their group": func(s *stage) (batches []*format.Batch) {
			for txs := range slices.Chunk(s.junk(groupTxs-1), 1) {
				batches = append(batches, newChain(2, 1, txs)...)
			}
			return batches
		},
	} {
		t.Run(name, func(t *testing.T) {
			onMeteredStage(t, func(t *testing.T, s *stage, m *meter) {
				s.inSpareTime = func(compute func()) {
					time.Sleep(wakeUp + (slowdown-1)*m.last)
					compute()
				}
				for _, b := range batches(s) {
					s.receiveBatch(2, b.Bytes)
				}
				time.Sleep(2 * s.limits.linger)
				s.vote(t, s.arrives(), budget)
			})
		})
	}
}

func TestGroupsGrowWithTheRate(t *testing.T) {
	for _, c := range []struct{ perMillisecond, scale, want int }{
		{10, 1, 410}, {128, 1, laneGroupTxs}, {10, busyGroups, 410}, {128, busyGroups, busyGroups * laneGroupTxs},
	} {
		p, _ := testPool(4)
		p.groupScale = c.scale
		txs := newTxs(c.perMillisecond)
		var group []*held
		for at := int64(0); len(group) == 0; at++ {
			now := time.UnixMilli(at)
			p.schedule(p.extend(newChain(int(at%4), 1, txs)[0], now), now)
			group, _ = p.nextGroup(now)
		}
		if got := len(group) * len(txs); got != c.want {
			t.Errorf("%+v: a group has %d", c, got)
		}
	}
}

// A third of the lanes is restricted, and a worker never gets to the end of their batches.
func TestRestrictedLanesNeitherShrinkTheOthersGroupsNorMakeANodeSeemStarved(t *testing.T) {
	p, roster := testPool(100)
	txs, groups := newTxs(15), 0
	for ms, open := 0, 0; ms < 960 || open > 0; ms++ { // to the end of a group
		now := epoch.Add(time.Duration(ms) * time.Millisecond)
		for _, lane := range []int{ms % 33, 33 + ms%67} {
			p.lanes[lane].restricted = lane < 33
			p.schedule(p.extend(newChain(lane, 1, txs)[0], now), now)
		}
		group, _ := p.nextGroup(now)
		if len(group) > 0 && group[0].Lane >= 33 {
			groups++
		}
		for _, h := range group {
			p.judge(h, true)
		}
		open, _ = p.sortBacklog()
	}
	if most := int(time.Second / p.limits.linger); groups > most || groups < most/2 {
		t.Errorf("the others were verified in %d groups", groups)
	}
	p.schedule(p.extend(newChain(50, 1, txs)[0], epoch), epoch)
	if p.noteStarvation(roster, epoch.Add(2*time.Second)); !p.starvedUntil.IsZero() {
		t.Error("it takes itself for starved")
	}
}

func TestAStarvedNodeChecksWhatHasPiledUpInLargerGroups(t *testing.T) {
	txs := newTxs(128)
	for _, c := range []struct {
		starved, pinned bool
		want            int
	}{{false, false, laneGroupTxs}, {false, true, groupTxs}, {true, false, starvedGroupTxs}, {true, true, starvedGroupTxs}} {
		p, _ := testPool(4)
		if c.starved {
			p.starvedUntil = epoch.Add(time.Second)
		}
		for _, b := range newChain(1, 3*starvedGroupTxs/len(txs), txs) {
			if p.schedule(p.extend(b, epoch), epoch); c.pinned {
				p.pin(b, source{})
			}
		}
		if group, _ := p.nextGroup(epoch); len(group)*len(txs) != c.want {
			t.Errorf("%+v: a group has %d", c, len(group)*len(txs))
		}
	}
}

func TestGroupsAreLargerOnlyWhileTheCoresAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used time.Duration
		l := New(Config{Genesis: testGenesis(4, time.Second), Network: new(stage), ProcessorTime: func() time.Duration { return used }})
		for _, c := range []struct{ percent, want int }{{30, 1}, {80, busyGroups}, {30, 1}} {
			for range 10 * time.Second / samplePeriod {
				time.Sleep(samplePeriod)
				used += samplePeriod * time.Duration(cores*c.percent) / 100
				l.measure()
			}
			if l.pool.groupScale != c.want {
				t.Errorf("at %d%% of its cores, groups are %d times the usual", c.percent, l.pool.groupScale)
			}
		}
	})
}

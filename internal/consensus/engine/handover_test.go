package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/engine/rotation"
)

// The former validators stop as soon as their last height is decided.
func TestAHandoverCostsNoRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	const start = genesis.Notice + 2
	former, successors := []int{0, 1, 2, 3}, []int{4, 5, 6}
	inArena(t, 0, []int64{10, 10, 10, 10, 1, 1, 1}, func(t *testing.T, a *arena) {
		for _, s := range a.seats {
			s.book = genesis.NewBook(a.genesis)
			reweigh(s.book, start, []int64{0, 0, 0, 0, 1, 1, 1})
		}
		a.start(slices.Concat(former, successors)...)
		heir := a.seats[successors[0]]
		if !a.within(time.Hour, func() bool { return heir.Newest() >= start-1 }) {
			t.Fatal("the first era has not ended")
		}
		a.stop(former...)
		for height := format.Height(start); height < start+3*rotation.TermHeights; height++ {
			if !a.within(3*a.genesis.BlockInterval.Duration/2, func() bool { return heir.Newest() >= height }) {
				t.Fatalf("the roster starts at height %d, and %d is late", start, height)
			}
			if wasted := wastedTurns(heir.Engine, must.Get(heir.Certificate(height))); wasted != 0 {
				t.Errorf("the roster starts at height %d, and %d is decided after %d wasted turns", start, height, wasted)
			}
		}
	})
}

// Beside a quarter that is merely absent, each of these reboots would halt the chain.
func TestADeadValidatorThatIsRemovedCostsNobodyAWait(t *testing.T) {
	const dead, start = 3, genesis.Notice + 2
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		for _, s := range a.seats {
			s.book = genesis.NewBook(a.genesis)
			next := s.book.Newest().Clone()
			next.Format, next.Previous, next.Start = genesis.Format, s.book.HashOf(s.book.Newest()), start
			next.Roster[dead] = genesis.Validator{Name: next.Roster[dead].Name}
			must.Do(s.book.Add(next))
		}
		s, interval := a.seats[0], a.genesis.BlockInterval.Duration
		a.start(0, 1, 2, dead)
		must.Get(s.Await(t.Context(), 5))
		if a.stop(dead); s.Status().Warnings == nil {
			t.Error("before the removal, it does not warn against a reboot")
		}
		if !a.decidesWithin(time.Minute, start, 0, 1, 2) {
			t.Fatal("the removal has not begun")
		}
		for range genesis.Notice {
			if tip := s.Newest(); !a.within(interval*3/2, func() bool { return s.Newest() > tip }) {
				t.Fatalf("height %d is late", tip+1)
			}
			if c := must.Get(s.Certificate(s.Newest())); wastedTurns(s.Engine, c) > 0 {
				t.Errorf("height %d is decided after a wasted turn, in round %d", c.Height, c.Round)
			}
		}
		if warnings := s.Status().Warnings; warnings != nil {
			t.Errorf("it still warns: %s", warnings)
		}
		for _, rebooted := range [][]int{{1}, {0, 1, 2}} {
			if a.reboot(rebooted...); !a.advancesWithin(2 * time.Second) {
				t.Fatalf("after a reboot of %v the chain waits: %s", rebooted, a.seats[1].Status().Reason)
			}
		}
	})
}

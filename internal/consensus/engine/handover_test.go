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
			if round := must.Get(heir.Certificate(height)).Round; round != 0 {
				t.Errorf("the roster starts at height %d, and %d is decided in round %d", start, height, round)
			}
		}
	})
}

package genesis_test

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestTheBookCountsTimeByEachHeightsInterval(t *testing.T) {
	g := &genesis.Genesis{BlockInterval: genesis.Duration{Duration: 125 * time.Millisecond}, Window: 480}
	book, shorter := genesis.NewBook(g), g.Charter()
	shorter.Previous, shorter.Start, shorter.Format, shorter.BlockInterval.Duration = g.Hash(), 101, genesis.Format4, genesis.MinBlockInterval
	must.Do(book.Add(shorter))
	for _, c := range []struct {
		above, to format.Height
		want      time.Duration
	}{{0, 100, 12_500}, {100, 120, 1000}, {92, 120, 2000}, {7, 7, 0}, {120, 92, 0}} {
		if got := book.Span(c.above, c.to); got != c.want*time.Millisecond {
			t.Errorf("from %d to %d takes %v", c.above, c.to, got)
		}
	}
	book.Reach(99)
	before := book.MaxLag()
	if book.Reach(100); before != 16 || book.MaxLag() != 40 {
		t.Errorf("two seconds are %d heights, and then %d", before, book.MaxLag())
	}
	if got := book.Heights(6); got != 15 {
		t.Errorf("750 ms are %d heights", got)
	}
	if least, most := g.IntervalBounds(); least != genesis.MinBlockInterval || most != time.Second {
		t.Errorf("the council may set %v to %v", least, most)
	}
}

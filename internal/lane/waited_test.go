package lane

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
)

func TestACutLeavesOutOnlyWhatItHadRoomFor(t *testing.T) {
	const room = 1000
	for name, c := range map[string]struct {
		change func(lane *laneState)
		taken  []byte
		want   int64 // the second at which the batch arrived, or zero for none
	}{
		"all is taken":             {taken: []byte{1, 2, 3}},
		"nothing is":               {want: 1},
		"a trickle":                {taken: []byte{1}, want: 2},
		"all but the oldest":       {taken: []byte{2, 3}, want: 1},
		"the lane has its share":   {func(lane *laneState) { lane.unordered[0].weight = room + 1 }, []byte{1}, 0},
		"newer ones are no excuse": {func(lane *laneState) { lane.unordered[1].weight = room + 1 }, []byte{2}, 1},
		"the oldest is invalid":    {func(lane *laneState) { lane.unordered[0].status = invalid }, nil, 2},
		"no quorum has the oldest": {func(lane *laneState) { lane.unordered[0].cleared = false }, nil, 2},
		"the oldest has expired":   {func(lane *laneState) { lane.unordered[0].expiry = 0 }, nil, 2},
		"the lane is restricted":   {func(lane *laneState) { lane.restricted = true }, nil, 0},
	} {
		p := pool{limits: limits{step: 2 * 4 * room}, lanes: make([]laneState, 2)}
		for i := range byte(3) {
			h := &held{Batch: &format.Batch{Digest: format.Hash{i + 1}}, weight: 10, expiry: 1, cleared: true, arrived: time.Unix(int64(i+1), 0)}
			p.lanes[1].unordered = append(p.lanes[1].unordered, h)
		}
		if c.change != nil {
			c.change(&p.lanes[1])
		}
		taken := map[format.Hash]bool{}
		for _, i := range c.taken {
			taken[format.Hash{i}] = true
		}
		since, _ := p.leftOut(taken)
		if got := max(since.Unix(), 0); got != c.want {
			t.Errorf("%s: batch %d is left out, and not %d", name, got, c.want)
		}
	}
}

package client

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
)

func TestAWalkOverABacklogHoldsNoShardForLong(t *testing.T) {
	const flights = 250 * shardCount
	c := new(Client)
	for i := range c.shards {
		c.shards[i].init(time.Now())
	}
	for i := range flights {
		c.shards[i%shardCount].add(&flight{id: format.ID{byte(i / shardCount)}})
	}
	var held *shard
	visits, streak := 0, 0
	c.everyFlight(func(g *guard, _ *flight) {
		if g.shard != held {
			held, streak = g.shard, 0
		}
		if visits, streak = visits+1, streak+1; streak > 32 {
			t.Fatalf("one shard is held for %d flights in a row", streak)
		}
	})
	if visits != flights {
		t.Errorf("%d visits to %d flights", visits, flights)
	}
}

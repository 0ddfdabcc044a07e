package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
)

// shardCount spreads the flights over enough locks that the goroutines of a
// hundred streams rarely meet.
const shardCount = 64

// A shard holds the flights whose IDs fall to it, and their alarms.
type shard struct {
	mu      sync.Mutex
	flights map[format.ID]*flight // heads of chains of twins
	alarms  alarms
}

func (s *shard) init(now time.Time) {
	s.flights = map[format.ID]*flight{}
	s.alarms = alarms{epoch: now, buckets: map[int64][]alarm{}}
}

func (s *shard) add(f *flight) {
	f.twin = s.flights[f.id]
	s.flights[f.id] = f
}

// remove ends a flight. It leaves f.twin alone, so that a walk can go on.
func (s *shard) remove(f *flight) {
	switch head := s.flights[f.id]; {
	case head != f:
		for head.twin != f {
			head = head.twin
		}
		head.twin = f.twin
	case f.twin != nil:
		s.flights[f.id] = f.twin
	default:
		delete(s.flights, f.id)
	}
	// An alarm keeps the flight in memory for a while, but not all this.
	f.over, f.Submission = true, Submission{}
}

// A guard is one holding of a shard's lock. What may take long or call back
// into the client is put off until it ends.
type guard struct {
	*Client
	shard      *shard
	now        time.Time
	endings    []ending
	successors []*flight
}

type ending struct {
	done    func(*Receipt, error)
	receipt *Receipt
	err     error
}

func (c *Client) begin(id format.ID) guard {
	return c.beginAt(&c.shards[id[len(id)-1]%shardCount])
}

func (c *Client) beginAt(s *shard) guard {
	s.mu.Lock()
	return guard{Client: c, shard: s, now: time.Now()}
}

func (g *guard) end() {
	g.shard.mu.Unlock()
	for _, e := range g.endings {
		e.done(e.receipt, e.err)
	}
	for _, f := range g.successors {
		go g.launch(f) // A signer may be slow, and this goroutine serves other flights.
	}
}

// inTurns visits each shard's items under its lock, a few at a time and shard after shard.
//
// In a stall there are thousands for each shard. Whoever starts or settles transactions soon comes to the
// shard that is held, so long holdings would leave them a few steps for each, and the backlog would feed itself.
func inTurns[T any](c *Client, items *[shardCount][]T, visit func(*guard, T)) {
	const turn = 16
	for from, more := 0, true; more; from += turn {
		more = false
		for i, all := range items {
			if from >= len(all) {
				continue
			}
			g := c.beginAt(&c.shards[i])
			for _, item := range all[from:min(from+turn, len(all))] {
				visit(&g, item)
			}
			g.end()
			more = true
		}
	}
}

// everyFlight visits all flights that began before the call.
func (c *Client) everyFlight(visit func(*guard, *flight)) {
	var heads [shardCount][]*flight
	for i := range c.shards {
		g := c.beginAt(&c.shards[i])
		heads[i] = slices.AppendSeq(make([]*flight, 0, len(g.shard.flights)), maps.Values(g.shard.flights))
		g.end()
	}
	inTurns(c, &heads, func(g *guard, f *flight) {
		for ; f != nil; f = f.twin {
			if !f.over {
				visit(g, f)
			}
		}
	})
}

// keepTime reviews attempts and sends probes, until the client is closed.
func (c *Client) keepTime() {
	ticker := time.NewTicker(grain)
	defer ticker.Stop()
	var due [shardCount][]alarm
	for {
		select {
		case <-c.life.Done():
			return
		case <-ticker.C:
		}
		for i := range c.shards {
			clear(due[i])
			g := c.beginAt(&c.shards[i])
			due[i] = g.shard.alarms.due(g.now, due[i][:0])
			g.end()
		}
		inTurns(c, &due, func(g *guard, a alarm) {
			if !a.flight.over && a.flight.serial == a.serial {
				g.review(a.flight)
			}
		})
		c.sendProbes()
	}
}

package client

import (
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

// A turn is one holding of a shard's lock. What may take long or call back
// into the client is put off until it ends.
type turn struct {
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

func (c *Client) begin(id format.ID) turn {
	return c.beginAt(&c.shards[id[len(id)-1]%shardCount])
}

func (c *Client) beginAt(s *shard) turn {
	s.mu.Lock()
	return turn{Client: c, shard: s, now: time.Now()}
}

func (t *turn) end() {
	t.shard.mu.Unlock()
	for _, e := range t.endings {
		e.done(e.receipt, e.err)
	}
	for _, f := range t.successors {
		t.launch(f)
	}
}

// everyFlight visits all flights, a shard at a time.
func (c *Client) everyFlight(visit func(*turn, *flight)) {
	for i := range c.shards {
		t := c.beginAt(&c.shards[i])
		for _, f := range t.shard.flights {
			for ; f != nil; f = f.twin {
				visit(&t, f)
			}
		}
		t.end()
	}
}

// ringAlarms reviews attempts until the client is closed.
func (c *Client) ringAlarms() {
	ticker := time.NewTicker(alarmGrain)
	defer ticker.Stop()
	var due []alarm
	for {
		select {
		case <-c.life.Done():
			return
		case <-ticker.C:
		}
		for i := range c.shards {
			t := c.beginAt(&c.shards[i])
			due = t.shard.alarms.due(t.now, due[:0])
			for _, a := range due {
				if !a.flight.over && a.flight.serial == a.serial {
					t.review(a.flight)
				}
			}
			t.end()
			clear(due)
		}
	}
}

package engine

import (
	"sync"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// A pipe is one direction of a node's link. It carries one message after another.
// The zero value takes no time.
type pipe struct {
	mu             sync.Mutex
	bytesPerSecond int
	free           time.Time
	carried        int // bytes
}

// carry returns when a message that comes at a moment has passed.
func (p *pipe) carry(at time.Time, bytes int) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.carried += bytes
	if p.bytesPerSecond == 0 {
		return at
	}
	p.free = later(p.free, at).Add(time.Duration(bytes+1) * time.Second / time.Duration(p.bytesPerSecond))
	return p.free
}

// tally returns the bytes carried since the last call.
func (p *pipe) tally() (bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes, p.carried = p.carried, 0
	return bytes
}

// transmit returns how long the links of two whole nodes take for a message, beside the
// distance. Votes have connections of their own, and are small enough to pass.
func (a *arena) transmit(from, to mesh.Peer, topic mesh.Topic, bytes int) time.Duration {
	if topic.Class == mesh.Votes {
		return 0
	}
	return time.Until(a.seats[to].downlink.carry(a.seats[from].uplink.carry(time.Now(), bytes), bytes))
}

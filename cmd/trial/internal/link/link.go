// Package link stands in for a wide-area network on one machine. A [Relay]
// forwards TCP connections, and a [Path] delays, throttles or cuts what flows
// through them in one direction.
//
// A relay sees a byte stream and not packets, so it shows trouble as TCP shows
// it to a program: a lost packet is a stall, and a cut is silence, after which
// the connections that both ends have kept carry on where they were.
package link

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	packetBytes = 1460
	// A loss among the last few packets of a write draws too few
	// acknowledgements for a fast retransmission, and waits for the timer.
	tailPackets = 3
	minTimeout  = 200 * time.Millisecond // Linux's least retransmission timeout
	maxTimeout  = 2 * time.Minute        // and its greatest
)

// Conditions are what a path does to its traffic. The zero value does nothing.
type Conditions struct {
	Delay     time.Duration
	Loss      float64       // share of packets
	RoundTrip time.Duration // what it costs to send a lost packet again
	Mbit      float64       // shared by all the path's connections; 0 is no cap
	Cut       bool
}

// A Path is one direction of any number of connections. It is safe for
// concurrent use, and its zero value is a perfect link.
type Path struct {
	touched atomic.Uint64

	mu         sync.Mutex
	conditions Conditions
	mended     chan struct{} // non-nil during a cut, and closed at its end
	busyUntil  time.Time     // when the capped link will have sent all it was given
}

// Set changes the conditions, also for connections that are open.
func (p *Path) Set(c Conditions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.Cut = c.Cut || c.Loss >= 1
	if c.Cut && p.mended == nil {
		p.mended = make(chan struct{})
	}
	if !c.Cut && p.mended != nil {
		close(p.mended)
		p.mended = nil
	}
	if c.Mbit != p.conditions.Mbit {
		p.busyUntil = time.Time{}
	}
	p.conditions = c
}

// Writes returns how many writes have entered the path.
func (p *Path) Writes() uint64 { return p.touched.Load() }

// A Route is some paths in a row. They may be shared with other routes.
type Route []*Path

// cut returns a channel that is closed when the first cut on the route is
// mended, or nil if there is none.
func (r Route) cut() <-chan struct{} {
	for _, p := range r {
		if _, mended := p.state(); mended != nil {
			return mended
		}
	}
	return nil
}

func (r Route) capped() bool {
	return slices.ContainsFunc(r, func(p *Path) bool {
		conditions, _ := p.state()
		return conditions.Mbit > 0
	})
}

func (p *Path) state() (Conditions, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conditions, p.mended
}

// admit returns when the last of so many bytes, offered now, leaves the sender
// and when it arrives.
func (r Route) admit(bytes int, now time.Time) (leaves, arrives time.Time) {
	var sending, travel time.Duration
	for _, p := range r {
		s, t := p.admit(bytes, now)
		sending, travel = max(sending, s), travel+t
	}
	return now.Add(sending), now.Add(sending + travel)
}

func (p *Path) admit(bytes int, now time.Time) (sending, travel time.Duration) {
	p.touched.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.conditions
	if c.Mbit > 0 {
		if p.busyUntil.Before(now) {
			p.busyUntil = now
		}
		p.busyUntil = p.busyUntil.Add(time.Duration(float64(bytes) * 8e3 / c.Mbit))
		sending = p.busyUntil.Sub(now)
	}
	return sending, c.Delay + c.stall(bytes, rand.Float64)
}

// stall draws how long retransmissions hold up one write.
func (c Conditions) stall(bytes int, draw func() float64) time.Duration {
	if c.Loss == 0 || c.Cut {
		return 0
	}
	anyLost := func(packets int) bool { return draw() >= math.Pow(1-c.Loss, float64(packets)) }
	packets := (bytes + packetBytes - 1) / packetBytes
	timeout := minTimeout + c.RoundTrip
	var stall time.Duration
	switch {
	case anyLost(min(packets, tailPackets)):
		stall, timeout = timeout, 2*timeout
	case anyLost(max(0, packets-tailPackets)):
		stall = c.RoundTrip
	default:
		return 0
	}
	for ; timeout < maxTimeout && anyLost(1); timeout *= 2 {
		stall += timeout
	}
	return stall
}

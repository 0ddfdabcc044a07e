package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	probeGrain   = 50 * time.Millisecond
	probeTimeout = 2 * time.Second

	// A silent endpoint is probed at once, and then after an eighth of its silence,
	// within these bounds. That stops when the client has been idle for avoidFor.
	leastRecall = 250 * time.Millisecond
	mostRecall  = 2 * time.Second
	// The others are probed at most every leastSurvey. They are probed less often if
	// that would take more probes than there were requests, down to every mostSurvey.
	leastSurvey = time.Second
	mostSurvey  = time.Minute

	// unknownTrip stands for the round trip to an endpoint that has answered no probe.
	unknownTrip = 250 * time.Millisecond
	// unreadyHandicap ranks a node whose applications are not all well behind any that is.
	unreadyHandicap = time.Second
)

// A probeRecord is what probes have shown of one endpoint.
type probeRecord struct {
	running   bool
	began     time.Time // the latest probe
	ranked    int       // the roster's count at that time
	notBefore time.Time // a probe that left earlier cannot take the endpoint back
	answered  time.Time // when the latest probe left that found it admitting

	// trips are the last two round trips. The shorter counts, so that one hiccup
	// does not send the traffic far away.
	trips    [2]time.Duration
	handicap time.Duration
}

func (p *probeRecord) trip() time.Duration {
	if p.answered.IsZero() {
		return unknownTrip
	}
	return min(p.trips[0], p.trips[1])
}

func (p *probeRecord) latency() time.Duration { return p.trip() + p.handicap }

// trip returns the round trip to an endpoint.
func (r *roster) trip(endpoint int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members[endpoint].probes.trip()
}

// startProbes returns the endpoints that are due a probe. Each must be reported to probed.
func (r *roster) startProbes(now time.Time) (due []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for endpoint := range r.members {
		if m := &r.members[endpoint]; r.dueProbe(m, now) {
			m.probes.running = true
			m.probes.began = now
			m.probes.ranked = r.ranked
			due = append(due, endpoint)
		}
	}
	return due
}

func (r *roster) dueProbe(m *member, now time.Time) bool {
	p := &m.probes
	since, requests := now.Sub(p.began), r.ranked-p.ranked
	switch {
	case p.running || now.Before(p.notBefore) || now.Sub(r.chosenAt) > avoidFor:
		return false
	case m.silent:
		return since >= min(max(now.Sub(m.silentSince)/8, leastRecall), mostRecall)
	}
	return since >= leastSurvey && requests >= len(r.members) || since >= mostSurvey && requests > 0
}

// A finding is the result of a probe: a node's own word, which nothing proves.
type finding struct {
	admitting bool // false too if there was no answer
	trip      time.Duration
	// handicap is about how much later than a sound node it would have a result.
	handicap time.Duration
}

// probed ends an endpoint's probe.
func (r *roster) probed(endpoint int, f finding, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.members[endpoint]
	p := &m.probes
	p.running = false
	if !f.admitting {
		r.silence(m, now)
		return
	}
	if p.began.Before(p.notBefore) {
		return
	}
	if m.silent || p.answered.IsZero() {
		p.trips[0] = f.trip // its link may be another than it was
	}
	p.trips = [2]time.Duration{f.trip, p.trips[0]}
	p.handicap = f.handicap
	p.answered = p.began
	m.silent = false
	m.avoidUntil = time.Time{}
	r.stale = true
}

// assess reads the status of a node that was asked when the client had seen a height.
// One height may have been on its way to it.
func assess(status *apiv1.GetStatusResponse, trip time.Duration, seen format.Height, blockInterval time.Duration) finding {
	f := finding{admitting: status.GetAdmitting(), trip: trip}
	if height := format.Height(status.GetHeight()); height < seen {
		f.handicap = time.Duration(seen-height-1) * blockInterval
	}
	if !status.GetReady() {
		f.handicap += unreadyHandicap
	}
	return f
}

// Probes returns how many probes the client has sent. A probe asks a node for its
// status, and carries no request.
func (c *Client) Probes() uint64 { return c.probes.Load() }

// keepProbing sends the probes that the roster asks for, until the client is closed.
func (c *Client) keepProbing() {
	for wait.Sleep(c.life, probeGrain) {
		for _, endpoint := range c.roster.startProbes(time.Now()) {
			c.spawn(func() { c.probe(c.links[endpoint]) })
		}
	}
}

func (c *Client) probe(l *link) {
	ctx, cancel := context.WithTimeout(c.life, probeTimeout)
	defer cancel()
	c.probes.Add(1)
	seen, began := c.Height(), time.Now()
	var f finding
	if status, err := l.service.GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{})); err == nil {
		f = assess(status.Msg, time.Since(began), seen, c.genesis.BlockInterval.Duration)
	}
	c.roster.probed(l.index, f, time.Now())
}

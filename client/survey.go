package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxSamples is how many transactions a node may be asked about in one probe.
	maxSamples = 64
	// freshHeights is how often the client asks for the newest height, unless an eighth
	// of the window is less.
	freshHeights = 8
	// In calm, a survey asks one in farShare of the far endpoints, in turn, if there are over fewEndpoints.
	farShare, fewEndpoints = 8, 16
	// The calm ends once one part in suspicion of the power lacks a sample. Of the endpoints that are asked in calm,
	// about three times as much lack a transaction that is lost.
	suspicion = 12
)

// A survey probes endpoints at once, by asking for its status. It also asks each
// about one transaction from every endpoint in use: does it hold that in a lane?
//
// If most of the power does not, the transaction is lost. Liars cannot bring that about,
// even with a sixth of the power that is slow on their side. Nor can they hide it,
// unless the transaction has reached a sixth of the power beside themselves.
type survey struct {
	samples []sample
	lacking []testimony // for each sample; the router's lock guards it
}

// A sample is a transaction that an endpoint admitted long enough ago for all to have it.
type sample struct {
	endpoint int
	id       format.ID
	crowded  bool // the client was in a crowd
}

// nominate makes a transaction its endpoint's sample for the next survey.
func (r *router) nominate(endpoint int, id format.ID, crowded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members[endpoint].sample = sample{endpoint, id, crowded}
}

// startProbes returns the endpoints that are due a probe, and what to ask them. Each
// must be reported to probed.
//
// Surveys take no more probes than there were requests, unless those are very rare. An
// endpoint that is down is probed between them too. An idle client probes nobody.
// A busy one asks most far endpoints only while there is trouble, and completes its last survey as soon as there is.
func (r *router) startProbes(now time.Time) (due []int, s *survey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s = new(survey)
	if now.Sub(r.chosenAt) > avoidFor {
		return nil, s
	}
	since, requests := now.Sub(r.surveyedAt), r.routed-r.surveyed
	surveys := since >= spread && requests >= len(r.members) || since >= idleAfter && requests > 0
	all := len(r.members) <= fewEndpoints || since >= 2*spread || now.Sub(r.troubledAt) < memory
	if surveys {
		r.surveys++
		r.surveyedAt = now
		r.surveyed = r.routed
		s = r.newSurvey()
		if r.partial = s; all {
			r.partial = nil
		}
	}
	completes := !surveys && r.partial != nil && r.troubledAt.After(r.surveyedAt)
	if completes {
		s, r.partial = r.partial, nil
	}
	for endpoint := range r.members {
		m := &r.members[endpoint]
		recall := !m.downSince.IsZero() && now.Sub(m.probedAt) >= max(spread, reviewAfter(now.Sub(m.downSince)))
		asked := surveys && (all || (endpoint+r.surveys)%farShare == 0 || r.isNear(endpoint)) || completes && m.probedAt.Before(r.surveyedAt)
		if (asked || recall) && !m.probing && !now.Before(m.notBefore) {
			m.probing = true
			m.probedAt = now
			due = append(due, endpoint)
		}
	}
	return due, s
}

func (r *router) isNear(endpoint int) bool {
	return slices.ContainsFunc(r.near[singles], func(c candidate) bool { return c.endpoint == endpoint })
}

func (r *router) newSurvey() *survey {
	s := new(survey)
	for _, endpoint := range r.rand.Perm(len(r.members)) {
		m := &r.members[endpoint]
		if m.sample != (sample{}) && len(s.samples) < maxSamples {
			s.samples = append(s.samples, m.sample)
		}
		m.sample = sample{}
	}
	s.lacking = make([]testimony, len(s.samples))
	return s
}

// probed ends the probe of an endpoint, which was sent when the client had seen a height.
// The status is nil if there was no answer. It is the node's own word, which nothing proves.
func (r *router) probed(endpoint int, s *survey, status *apiv1.GetStatusResponse, seen format.Height, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.members[endpoint]
	m.probing = false
	r.stale = true
	if !status.GetAdmitting() {
		m.downSince = cmp.Or(m.downSince, now)
		return
	}
	if m.probedAt.Before(m.notBefore) {
		return
	}
	trip := now.Sub(m.probedAt)
	m.trips = [2]time.Duration{trip, m.trips[0]}
	// One height may have been on its way to it.
	m.unwell = !status.GetReady() || status.GetBusy() || seen > 1 && format.Height(status.GetHeight()) < seen-1
	m.downSince = time.Time{}
	m.avoidUntil = time.Time{}
	for _, place := range status.GetMissing()[:min(len(status.GetMissing()), len(s.samples))] {
		if int(place) >= len(s.samples) {
			continue
		}
		if s.lacking[place].add(r, endpoint); s.lacking[place].power > r.total()/suspicion {
			r.troubledAt = now
		}
		if s.lacking[place].power > r.total()/2 {
			r.lose(s.samples[place], now)
		}
	}
}

// lose notes that most of the power lacks a sample. In a crowd, that may only wait in its endpoint's queue. But queues
// show in every survey for as long as an overload lasts. So there it counts only in the first second after a long time without.
func (r *router) lose(s sample, now time.Time) {
	if now.Sub(r.lackedAt) > recordMemory {
		r.lackingSince = now
	}
	r.lackedAt = now
	m := &r.members[s.endpoint]
	if s.crowded {
		if now.Sub(r.lackingSince) >= guessAfter {
			return
		}
		m.withheldAt = now
	}
	m.lostAt = now
	m.penalty[singles] = maxPenalty
	m.penalty[bundles] = maxPenalty
}

// Probes returns how many probes the client has sent. A probe asks a node for its
// status, and carries no request.
func (c *Client) Probes() uint64 { return c.probes.Load() }

// sendProbes sends those that are due.
func (c *Client) sendProbes() {
	due, s := c.router.startProbes(time.Now())
	request := new(apiv1.GetStatusRequest)
	for i := range s.samples {
		request.Samples = append(request.Samples, s.samples[i].id[:])
	}
	seen := c.Height()
	for _, endpoint := range due {
		c.probes.Add(1)
		c.inBackground(func(ctx context.Context) {
			var status *apiv1.GetStatusResponse
			if response, err := c.links()[endpoint].service.GetStatus(ctx, connect.NewRequest(request)); err == nil {
				status = response.Msg
			}
			c.router.probed(endpoint, s, status, seen, time.Now())
		})
	}
}

// keepFresh asks the endpoints in turn, near or far, for their newest certificate, once
// the client has a height or has sent a transaction, whose lapse it can judge only by a height.
// Every read must be at least that new, so no endpoint can keep the client in the past for
// longer than it takes to come to an honest one.
func (c *Client) keepFresh() {
	period := func() time.Duration {
		return c.interval() * time.Duration(min(c.verifier.book.Heights(freshHeights), max(c.genesis.Window/8, 1)))
	}
	var order []int
	for i := 0; wait.Sleep(c.life, period()); i++ {
		links := c.links()
		if len(order) != len(links) {
			order = c.chance.Perm(len(links)) // since faulty validators may be neighbours in the genesis
		}
		if l := links[order[i%len(order)]]; c.Height() > 0 || c.submitted.Load() {
			c.inBackground(func(ctx context.Context) { c.refresh(ctx, l) })
		}
	}
}

// refresh asks an endpoint for its newest certificate. If that fails, the next may not.
// A certificate does not show that a validator has moved, so it also looks for a new charter.
func (c *Client) refresh(ctx context.Context, l *link) {
	if _, err := c.newReading(ReadOptions{}).roots(ctx, l); err != nil || len(c.seating.config.Endpoints) > 0 {
		return
	}
	if _, err := c.knownTerms(ctx, l, c.newReading(ReadOptions{})); errors.Is(err, errLinkMissing) {
		_, _ = c.getLinks(ctx, l, 0)
		c.followRoster()
	}
}

// inBackground makes a call of the client's own.
func (c *Client) inBackground(call func(context.Context)) {
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.life, defaultAfter)
		defer cancel()
		call(ctx)
	})
}

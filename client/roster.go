package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// avoidFor is how long an endpoint is passed over after it failed, lied or
// stayed silent.
const avoidFor = 10 * time.Second

// retryDraws is among how many endpoints a retry chooses. With a third of them
// swallowing requests, one retry in 81 goes to such a one, and not one in 3. More
// draws would heap the retries after a stall on a few endpoints.
const retryDraws = 4

// none stands where an endpoint's index is wanted and there is no such
// endpoint.
const none = -1

// A roster knows which endpoints are worth asking, and how much their word
// weighs. It is safe for concurrent use, and never reads the clock.
type roster struct {
	members    []member
	everyone   []int
	totalPower int64
	// epoch anchors the members' times to the monotonic clock.
	epoch time.Time
	// strandedAt is when a request last found every endpoint avoided.
	strandedAt atomic.Int64
}

type member struct {
	// validator is the index in the genesis, or none for a node without power.
	validator  int
	power      int64
	avoidUntil atomic.Int64
	failedAt   atomic.Int64 // when an attempt last brought no answer
}

// soundSince leaves out the time for which the member was avoided, since it had no
// chance to disappoint then.
func (m *member) soundSince() int64 { return max(m.failedAt.Load(), m.avoidUntil.Load()) }

func (r *roster) avoid(endpoint int, now time.Time) {
	r.members[endpoint].avoidUntil.Store(int64(now.Sub(r.epoch) + avoidFor))
}

// disappoint notes an attempt without an answer. That proves no fault, since the
// network may be slow or full, and so only affects where retries go.
func (r *roster) disappoint(endpoint int, now time.Time) {
	r.members[endpoint].failedAt.Store(int64(now.Sub(r.epoch)))
}

func (r *roster) avoided(endpoint int, now time.Time) bool {
	return int64(now.Sub(r.epoch)) < r.members[endpoint].avoidUntil.Load()
}

// recallable reports whether an endpoint is still avoided for a failure that, with
// the others', left a request nowhere to go. All failing at once says little about each.
func (r *roster) recallable(endpoint int, now time.Time) bool {
	return r.avoided(endpoint, now) && r.members[endpoint].avoidUntil.Load()-int64(avoidFor) <= r.strandedAt.Load()
}

func (r *roster) recall(endpoint int, now time.Time) {
	r.members[endpoint].avoidUntil.Store(int64(now.Sub(r.epoch)))
}

// choose picks the endpoint for a request's next attempt, or none if all are
// avoided. The first attempt, which has no previous one, prefers entry. Later
// ones prefer an endpoint that has not testified, then any but the previous.
func (r *roster) choose(entry []int, previous int, heard *testimony, now time.Time) int {
	var endpoint int
	if previous == none {
		endpoint = r.draw(entry, now, nil)
	} else if endpoint = r.drawBest(now, func(e int) bool { return e == previous || heard.includes(e) }); endpoint == none {
		endpoint = r.draw(r.everyone, now, func(e int) bool { return e == previous })
	}
	if endpoint == none {
		endpoint = r.draw(r.everyone, now, nil)
	}
	if endpoint == none {
		r.strandedAt.Store(int64(now.Sub(r.epoch)))
	}
	return endpoint
}

// drawBest returns the one of a few draws that has gone longest without disappointing.
func (r *roster) drawBest(now time.Time, skip func(int) bool) int {
	best := r.draw(r.everyone, now, skip)
	for i := 1; i < retryDraws && best != none; i++ {
		if e := r.draw(r.everyone, now, skip); e != none && r.members[e].soundSince() < r.members[best].soundSince() {
			best = e
		}
	}
	return best
}

// draw picks evenly among the candidates that are neither avoided nor skipped.
func (r *roster) draw(candidates []int, now time.Time, skip func(int) bool) int {
	if len(candidates) == 0 {
		return none
	}
	usable := func(endpoint int) bool {
		return !r.avoided(endpoint, now) && (skip == nil || !skip(endpoint))
	}
	if endpoint := candidates[rand.IntN(len(candidates))]; usable(endpoint) {
		return endpoint
	}
	// Walking on from the failed draw would heap the load of a run of dead
	// validators on the first live one after it, so sample the whole list.
	chosen, seen := none, 0
	for _, endpoint := range candidates {
		if usable(endpoint) {
			if seen++; rand.IntN(seen) == 0 {
				chosen = endpoint
			}
		}
	}
	return chosen
}

// A testimony collects the endpoints that made the same unprovable claim, such
// as "this transaction was never ordered". The zero value is empty.
type testimony struct {
	witnesses []int
	power     int64
}

func (t *testimony) includes(endpoint int) bool {
	return slices.Contains(t.witnesses, endpoint)
}

// add records an endpoint's word. A validator with two endpoints weighs once.
func (t *testimony) add(r *roster, endpoint int) {
	if t.includes(endpoint) {
		return
	}
	witness := &r.members[endpoint]
	counted := slices.ContainsFunc(t.witnesses, func(other int) bool {
		return r.members[other].validator == witness.validator
	})
	if !counted {
		t.power += witness.power
	}
	t.witnesses = append(t.witnesses, endpoint)
}

// convincing reports whether the witnesses hold more than a third of the
// power, so that at least one of them is honest.
func (t *testimony) convincing(r *roster) bool {
	return t.power > r.totalPower/3
}

// unanimous reports whether there is nobody left to ask.
func (t *testimony) unanimous(r *roster) bool {
	return len(t.witnesses) == len(r.members)
}

package client

import (
	"testing"
	"time"
)

// A third of the endpoints admit everything and order nothing, which no reply proves.
func TestRetriesLeanAwayFromEndpointsThatSwallow(t *testing.T) {
	const endpoints, swallowing, retries = 99, 33, 10_000
	r := roster{members: make([]member, endpoints), epoch: time.Unix(0, 0)}
	for endpoint := range endpoints {
		r.everyone = append(r.everyone, endpoint)
		r.disappoint(endpoint, time.Unix(1, 0)) // as after a stall
	}
	now := time.Unix(5, 0)
	for endpoint := range swallowing {
		r.disappoint(endpoint, now)
	}
	var first, again int
	for range retries {
		if r.choose(nil, none, new(testimony), now) < swallowing {
			first++
		}
		if r.choose(nil, 0, new(testimony), now) < swallowing {
			again++
		}
	}
	if first < retries/4 || again > retries/40 {
		t.Errorf("of %d each, they got %d first attempts and %d retries; want a third and an 81st", retries, first, again)
	}
}

// While an endpoint is avoided it cannot disappoint, and the others, in a slow network, do.
func TestAvoidanceEarnsNoTrust(t *testing.T) {
	const endpoints, paused, retries = 99, 33, 10_000
	r := roster{members: make([]member, endpoints), epoch: time.Unix(0, 0)}
	silent := time.Unix(1, 0)
	for endpoint := range endpoints {
		r.everyone = append(r.everyone, endpoint)
		if endpoint < paused {
			r.disappoint(endpoint, silent)
			r.avoid(endpoint, silent)
		} else {
			r.disappoint(endpoint, silent.Add(avoidFor/2))
		}
	}
	again := 0
	for range retries {
		if r.choose(nil, 0, new(testimony), silent.Add(avoidFor)) < paused {
			again++
		}
	}
	if again > retries/40 {
		t.Errorf("they got %d of %d retries, want an 81st", again, retries)
	}
}

// A liar says that it is ready too, so its word helps it only when there is nobody else.
func TestOnlyFailuresThatStrandARequestCanBeRecalled(t *testing.T) {
	r := roster{members: make([]member, 2), everyone: []int{0, 1}, epoch: time.Unix(0, 0)}
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	r.avoid(0, at(1))
	if r.choose(nil, none, new(testimony), at(2)); r.recallable(0, at(2)) {
		t.Error("an endpoint can be recalled while another serves")
	}
	r.avoid(1, at(3))
	if r.choose(nil, none, new(testimony), at(3)) != none || !r.recallable(0, at(4)) || !r.recallable(1, at(4)) {
		t.Error("a request is stranded, and not all can be recalled")
	}
	r.recall(0, at(4))
	if r.choose(nil, none, new(testimony), at(4)) != 0 || !r.recallable(1, at(4)) {
		t.Error("the first to be recalled must serve, and the other must still be asked")
	}
	if r.avoid(0, at(5)); r.recallable(0, at(5)) {
		t.Error("an endpoint that failed again can be recalled")
	}
}

package client

import (
	"math"
	"slices"
	"time"
)

// A penalty is soon forgiven, since it may send requests far away. But an endpoint that delivers by fits, or whose
// machine keeps stalling, would win its share back between the fits and fail it again. Where other endpoints
// are as near, it costs nothing to remember for longer. So near endpoints are also compared by their records.
const (
	// A record fades by a factor of e in recordMemory, and counts up to mostLate. So the worst is forgiven in under a minute.
	recordMemory = 20 * time.Second
	mostLate     = 64
	// A record is bad if it exceeds fewLate, and badFactor times the worst record of the best third of the near endpoints.
	// So a stall that is held against all of them moves no traffic, and none gets over three times its share.
	fewLate, badFactor = 4, 4
	// badPenalty is what a bad record costs among the near endpoints: a 256th of its share.
	badPenalty = maxPenalty
)

// A record is how often an endpoint has been late with submissions.
type record struct {
	late float64
	bad  bool
	// failingAt is when it was last late while it answered no probe, or had a bad record. The others that it had by then are not worth waiting for.
	failingAt time.Time
}

func (r record) penalty(k kind) float64 {
	if r.bad && k != reads {
		return badPenalty
	}
	return 0
}

// wasLate notes a submission that an endpoint has been charged with, since it did not admit it or bring its receipt in time.
func (r *router) wasLate(endpoint int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.members[endpoint]
	m.record.late, r.troubledAt = min(m.record.late+1, mostLate), now
	// Copies would only add to an overload. But a node then answers its probes, and is no worse than the others.
	if m.silent(now) || m.record.bad {
		m.record.failingAt = now
	}
}

// compareRecords lets the records fade, and takes weight from the near endpoints whose records are bad. It makes no other near.
func (r *router) compareRecords(elapsed time.Duration) {
	near := make([]float64, 0, len(r.near[singles]))
	for _, c := range r.near[singles] {
		near = append(near, r.members[c.endpoint].record.late)
	}
	if len(near) == 0 {
		return
	}
	slices.Sort(near)
	most, kept := fewLate+badFactor*near[(len(near)-1)/3], math.Exp(-elapsed.Seconds()/recordMemory.Seconds())
	for e := range r.members {
		record := &r.members[e].record
		record.bad, record.late = record.late > most, record.late*kept
	}
	for k := range kinds {
		for i, c := range r.near[k] {
			r.near[k][i].weight = min(c.weight, math.Exp2(-r.members[c.endpoint].record.penalty(k)))
		}
	}
}

package engine

import (
	"math/bits"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/engine/rotation"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

const (
	// leftOutFor is for how long work may have waited when its proposer's last proposal arrived, if the next
	// leaves it out. It covers checking a batch's signatures, and to that come two round trips for holdings to clear it.
	leftOutFor = 200 * time.Millisecond
	// longestTenure is after how long a proposer gets no further height, however well it does.
	longestTenure = 4 * time.Second
)

// A review is what a voter has seen of the current proposer. It is pure.
type review struct {
	post     rotation.Post
	proposed time.Time // when the last proposal arrived
	late     uint8     // a bit for each of its last four heights
}

// A showing is how one proposal went.
type showing struct {
	post     rotation.Post
	proposed time.Time
	late     bool
	leftOut  time.Time // see [Chain.LeftOut]
	trip     time.Duration
}

// note takes each proposal in turn, and returns why its proposer should not have the next height, or "".
func (r *review) note(s showing) (complaint string) {
	if r.late = r.late << 1 & 0b1111; s.post != r.post {
		r.late = 0
	}
	if s.late {
		r.late |= 1
	}
	// An honest proposer cuts after the proposal below. Counting from there, slow votes frame nobody.
	below := r.proposed
	r.post, r.proposed = s.post, s.proposed
	switch {
	case bits.OnesCount8(r.late) >= 2:
		return "late"
	case !s.leftOut.IsZero() && below.Sub(s.leftOut) > leftOutFor+4*s.trip:
		return "left_out"
	}
	return ""
}

// reviewProposer comes after each prevote.
func (s *session) reviewProposer() {
	turn := s.turn
	p, passed := s.inbox.proposal(turn)
	if p == nil || passed {
		return
	}
	place, waits := s.inbox.placeOf(turn), s.pacer.budget
	// If every disk stutters, the next proposer will do no better.
	took := time.Since(later(s.pacer.opened, s.paced(s.flights[0], calmInterval))) - s.store.saving.expected()
	// While a third is away the others are no quorum, so a proposer must see its lateness as they do.
	if p.author == s.voter.self {
		took += waits.Trip
	}
	seen := showing{s.proposers.post(place), p.arrived, took > waits.Prompt, s.chain.LeftOut(turn.Height), waits.Trip}
	if s.inbox.failedBefore(turn) > 0 {
		seen.leftOut = time.Time{} // A successor's first cut is small.
	}
	if complaint := s.review.note(seen); complaint != "" {
		s.complain(place, complaint)
	}
}

// reviewBuild comes after each new proposal of this validator. Voters would put up with slow builds for seconds, since
// the heights in flight hide much of each. So a proposer that has taken over twice as long as the two before it hands on at once.
// The word of the last would not do: it is the deputy, and would claim that its builds take no time.
func (s *session) reviewBuild(b *draft) {
	place, took := s.inbox.placeOf(b.turn), b.ended.Load().Sub(b.began)
	if s.builders[1] != nobody && took > 2*max(s.rollCall.ageOf(s.builders[0]), s.rollCall.ageOf(s.builders[1]))+leastLag && s.proposers.post(place).Place <= 1 {
		s.complain(place, "late")
	}
}

// complain passes the holder of a place at the coming heights of its term. As ever, that counts only if over three fifths do so,
// or the proposer itself. A pass that crosses a proposal can split round 0, so only one that is late anyway loses heights in flight.
func (e *Engine) complain(place wire.Turn, reason string) {
	first, last := place.Height+contract.Depth+1, place.Height+contract.Depth+1
	if reason == "late" {
		first = place.Height + 1
	}
	for height := first; height <= last && e.proposers.stays(place, height) && e.roster().order.Len() > 1; height++ {
		if height == first {
			e.metrics.complaints.WithLabelValues(reason).Inc()
		}
		e.voter.sendPass(wire.Pass{Height: height, Proposer: e.proposers.expected(place)})
	}
}

// A tenure is for how long one post has had every turn. It is pure. The roll call keeps it, and not
// the review, since a proposer can keep its blocks from a validator but not its turns.
type tenure struct {
	post  rotation.Post
	since time.Time
	ended wire.Turn // the last for which it was over
}

// ends is told of the current turn and its post, and reports once for each turn that the post has had enough.
func (t *tenure) ends(turn wire.Turn, post rotation.Post, now time.Time) bool {
	if post != t.post {
		*t = tenure{post: post, since: now}
	}
	if now.Sub(t.since) <= longestTenure || turn == t.ended {
		return false
	}
	t.ended = turn
	return true
}

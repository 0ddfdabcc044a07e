package lane

import (
	"slices"
	"time"
)

// A poll is what a validator that is about to propose has heard from the others of one batch.
//
// A proposer cuts at its own tips, which costs no trip, and is wrong only if a lane's owner
// withholds. So it takes each lane on trust, as far as [reports.trust] allows. Of any
// other batch it first asks everyone whether they hold it. Whoever does not fetches it at
// once, outside any round. The batch is cleared for cuts when a quorum holds it, and those
// of the lane's complainers that are needed do too, or have had a round trip more to fetch it.
//
// The honest validators are a quorum, so liars delay an honest lane by two round trips at most,
// and by one while all honest validators vote. And whatever an owner does, each honest voter has
// been told of a batch, and over a third of the power can serve it, before an honest proposer names it.
type poll struct {
	began     time.Time
	answers   []answer      // by validator
	answered  int64         // the power that has answered
	holding   int64         // the power that holds the batch
	roundTrip time.Duration // until a quorum had answered
	deadline  time.Time     // for the complainers; zero until a quorum holds the batch
}

// An answer is what one validator has said of a batch.
type answer struct {
	awaited bool // it has been asked, and has yet to reply
	given   bool // it has replied before
	holds   bool
}

// hear notes whether a validator holds a batch.
func (rs *reports) hear(h *held, from int, holds bool, now time.Time) {
	p := h.poll
	if p == nil {
		return // it has been cleared
	}
	a, power := &p.answers[from], rs.roster.Power(from)
	answeredBefore := p.answered
	if !a.given {
		p.answered += power
	}
	if holds && !a.holds {
		p.holding += power
	}
	*a = answer{given: true, holds: holds || a.holds}
	if answeredBefore < rs.quorum && p.answered >= rs.quorum {
		// A longer time is an outage, and says nothing of the next round trip.
		p.roundTrip = min(now.Sub(p.began), maxHedge)
	}
	if p.deadline.IsZero() && p.holding >= rs.quorum {
		p.deadline = now.Add(p.roundTrip)
	}
}

// giveUp notes that a validator has not replied, so that it may be asked again.
func (h *held) giveUp(on int) {
	if h.poll != nil {
		h.poll.answers[on].awaited = false
	}
}

// clear ends a batch's poll if it has succeeded, and reports whether the batch is cleared.
func (rs *reports) clear(h *held, complainers []int, now time.Time) bool {
	if p := h.poll; p != nil && !p.deadline.IsZero() {
		awaited := slices.DeleteFunc(slices.Clone(complainers), func(validator int) bool {
			return p.answers[validator].holds || rs.isDeaf(validator, now)
		})
		if !now.Before(p.deadline) || !rs.needs(awaited) {
			h.poll, h.cleared = nil, true
		}
	}
	return h.cleared
}

// trust returns the weight of a lane's batches that one cut may take without a poll. The window
// bounds what an owner can make voters fetch by surprise. A lane that is in doubt has none.
//
// The faulty can pass for voters and then abstain, so that a round waits for complainers who seemed
// not to be needed. So those share the window, unless they are deaf and a poll would not help them.
func (rs *reports) trust(window int, complainers []int, now time.Time) int {
	if rs.needs(complainers) {
		return 0
	}
	shares := 1
	for _, validator := range complainers {
		if !rs.isDeaf(validator, now) {
			shares++
		}
	}
	return window / shares
}

// isDeaf reports whether a validator has long left this node's polls without any reply.
func (rs *reports) isDeaf(validator int, now time.Time) bool {
	since := rs.owing[validator]
	return !since.IsZero() && now.Sub(since) >= maxHedge
}

// ask notes that a poll goes to a validator, and release that one has ended, with or without a reply.
func (rs *reports) ask(validator int, now time.Time) {
	if rs.owing[validator].IsZero() {
		rs.owing[validator] = now
	}
}

func (rs *reports) release(validator int) { rs.owing[validator] = time.Time{} }

// polled returns the batches to ask about, and begins the polls that are new. Of each lane they
// are the oldest window of those that need one, so that no lane can crowd out another.
//
// A trusted batch that is overdue is polled too. That delays nothing, and
// finds out a withholder before its batches have piled up behind a failed round.
func (p *pool) polled(rs *reports, now time.Time) (batches []*held) {
	for lane, complainers := range rs.complainers(now) {
		trust := rs.trust(p.limits.windowWeight, complainers, now)
		weight, count := p.limits.windowWeight, p.limits.windowBatches
		spent := p.spent(lane)
		for i, h := range p.lanes[lane].unordered {
			if weight <= 0 || count == 0 {
				break
			}
			if h.status != valid || rs.clear(h, complainers, now) {
				continue
			}
			trust -= h.weight
			if i < spent || trust >= 0 && !p.isOverdue(h, now) {
				continue
			}
			if h.poll == nil {
				h.poll = &poll{began: now, answers: make([]answer, len(p.lanes))}
				rs.hear(h, rs.self, true, now)
			}
			batches, weight, count = append(batches, h), weight-h.weight, count-1
		}
	}
	return batches
}

// isOverdue reports whether a batch should have been ordered by now. One that a cut has named has longer,
// but not for ever: a faulty proposer can name it, and complaints can come just before each honest cut.
func (p *pool) isOverdue(h *held, now time.Time) bool {
	if h.named {
		return now.Sub(h.arrived) >= 2*p.limits.overdue
	}
	return now.Sub(h.arrived) >= p.limits.overdue
}

// questions returns those polled batches about which a validator should be asked now.
func questions(polled []*held, validator int) (batches []*held) {
	for _, h := range polled {
		if a := &h.poll.answers[validator]; !a.holds && !a.awaited && len(batches) < maxPolled {
			a.awaited = true
			batches = append(batches, h)
		}
	}
	return batches
}

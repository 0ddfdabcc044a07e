package lane

import (
	"slices"
	"time"
)

// A poll is what a validator that is about to propose has heard from the others of one batch.
//
// A proposer cuts at its own tips, which costs no trip, and is wrong only if a lane's owner
// withholds. So it takes each lane on trust, as far as [reports.risk] allows. Of any
// other batch it first asks everyone whether they hold it. Whoever does not fetches it at
// once, outside any round. The batch is cleared for cuts when a quorum holds it, and either
// the lane's complainers do too, or they have had a round trip more to fetch it.
//
// The honest validators are a quorum, so liars delay an honest lane by two round trips at
// most. And whatever an owner does, each honest voter has been told of a batch, and over a
// third of the power can serve it, a round trip before an honest proposer names it.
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
	a, power := &p.answers[from], rs.genesis.Validators[from].Power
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
		lacks := func(validator int) bool { return !p.answers[validator].holds }
		if !now.Before(p.deadline) || !slices.ContainsFunc(complainers, lacks) {
			h.poll, h.cleared = nil, true
		}
	}
	return h.cleared
}

// risk returns how much of a window a batch uses up if it is cut before it is cleared. One cut takes
// one window of each lane in this way, which bounds what an owner can make voters fetch by surprise.
//
// A batch that a needed voter may lack never fits. Any other counts once more for each complainer
// that may lack it. The faulty can pass for voters and then abstain, so that a round does wait for
// the complainers. All of those together then fetch less than a window of the lane.
func (rs *reports) risk(h *held, complainers []int, limits limits) int {
	if p := h.poll; p != nil && p.holding >= rs.quorum {
		complainers = slices.DeleteFunc(slices.Clone(complainers), func(validator int) bool { return p.answers[validator].holds })
	}
	if rs.needs(complainers) {
		return limits.windowWeight + 1
	}
	return h.weight * (1 + len(complainers))
}

// polled returns the batches to ask about, and begins the polls that are new. Of each lane they
// are the oldest window of those that need one, so that no lane can crowd out another.
//
// A trusted batch that no cut has named for a while is polled too. That delays nothing, and
// finds out a withholder before its batches have piled up behind a failed round.
func (p *pool) polled(rs *reports, now time.Time) (batches []*held) {
	for lane, complainers := range rs.complainers(now) {
		trust := p.limits.windowWeight
		weight, count := p.limits.windowWeight, p.limits.windowBatches
		spent := p.spent(lane)
		for i, h := range p.lanes[lane].unordered {
			if weight <= 0 || count == 0 {
				break
			}
			if h.status != valid || rs.clear(h, complainers, now) {
				continue
			}
			trust -= rs.risk(h, complainers, p.limits)
			if i < spent || trust >= 0 && (h.named || now.Sub(h.arrived) < p.limits.overdue) {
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

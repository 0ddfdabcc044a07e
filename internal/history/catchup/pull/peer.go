package pull

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// leastWindow is what any peer may have open: a few small calls, or one large.
	leastWindow = 8 * callBytes
	// prompt is how much longer than the nearest peer's round trip a reply may take, and leave time to run its height and vote.
	// It is also the shortest time over which deliveries are counted.
	prompt = 100 * time.Millisecond
	// shareBytes is what a peer serves us in that time, beside 33 others that use up their shares of its rate.
	shareBytes = 300_000
	// The quickest of so many replies is taken to have waited for nothing.
	sampled = 8
	// rest is how long a peer that has failed to serve is asked only after the others.
	rest = 2 * time.Second
	// memory is how long a late reply counts as lateCalls open ones, how long repeated blame outlasts its term, and how long a short round trip is believed.
	memory    = 30 * time.Second
	lateCalls = 4
)

// A Candidate is a peer in reach, with what the node knows of it. That only says whom to ask first.
type Candidate struct {
	Peer       mesh.Peer
	Distrusted bool
	Oldest     format.Height // that it can replay, by its own word
	Newest     format.Height // that it has shown itself to hold
	Answers    bool          // it has just answered a question that did not go through the scheduler
}

// Doubt ranks peers for a question about a height that goes to only a few. The lowest is the likeliest to hold it.
func (c Candidate) Doubt(height format.Height) int {
	doubt := 2 * int((&peer{Candidate: c}).tier(&Piece{Height: height}))
	if c.Newest < height {
		doubt++
	}
	return doubt
}

// A tier says how unlikely a peer is to serve a piece.
type tier uint8

const (
	sound tier = iota
	resting
	pruned
	distrusted
)

type peer struct {
	Candidate
	calls         []*Call // oldest first
	open          int     // their bytes
	delivered     int     // bytes, ever
	wasDistrusted bool
	terms         int // of blame, each soon after the last
	replies       int
	recent        []delivery
	window        int           // twice their bytes
	quickest      time.Duration // of its replies of late, or zero before its first delivery
	quickestAt    time.Time
	runnerUp      time.Duration // the quickest since then, which takes its place after [memory]
	paidAt        time.Time     // when the least share of its serving rate will have paid for its replies
	lateAt        time.Time     // when one last ended that was not prompt
	blamedAt      time.Time
	servedAt      time.Time
	failedAt      time.Time     // when the last did, unless it was served
	serving       format.Height // that of the last, plus one, if it was served

	// These last for one step.
	trip          time.Duration // its own round trip if that is known, and otherwise the shortest of all
	debt          int           // in units of [shareBytes]
	resting, late bool
	behind        bool // its oldest call is not prompt
	stuck         bool // or has even outlasted [longPatience]
	suspect       bool // it was lately blamed, or still holds an overdue piece that another has served
}

type delivery struct {
	at    time.Time
	bytes int
}

func (p *peer) refresh(now time.Time, nearest time.Duration) {
	if p.trip = p.quickest; p.replies < sampled {
		p.trip = nearest
	}
	for len(p.recent) > 0 && now.Sub(p.recent[0].at) >= max(p.trip, prompt) {
		p.window, p.recent = p.window-2*p.recent[0].bytes, p.recent[1:]
	}
	p.resting, p.late = p.failedAt.Add(rest).After(now), p.lateAt.Add(memory).After(now)
	p.debt = int(max(p.paidAt.Sub(now), 0) / prompt)
	p.stuck = len(p.calls) > 0 && now.Sub(p.calls[0].sent) >= longPatience
	p.behind = len(p.calls) > 0 && now.After(p.calls[0].due)
	if p.Distrusted {
		if p.blamedAt = now; !p.wasDistrusted {
			p.terms++
		}
	} else if p.blamedAt.Add(2 * memory).Before(now) {
		p.terms = 0
	}
	p.wasDistrusted = p.Distrusted
	// One interruption gets honest peers blamed too, and must not leave the node to the faulty.
	p.suspect = p.terms > 1 && p.blamedAt.Add(memory).After(now) || len(p.calls) > 0 && p.calls[0].Piece.winner != nil && now.Sub(p.calls[0].sent) >= patience+p.trip
}

func (p *peer) hasRoom() bool {
	return p.open < max(leastWindow, p.window) && len(p.calls) < mesh.MaxSyncCalls || len(p.calls) == 1 && p.calls[0].Piece.Bulk && p.serving > 0 && !p.behind
}

// hasOvertaken reports whether no holder of a piece can be waiting for our own link, which connections share about equally.
func (p *peer) hasOvertaken(piece *Piece) bool {
	return !slices.ContainsFunc(piece.open, func(c *Call) bool {
		return p.delivered-c.marks[p.Peer] < c.holder.delivered-c.marks[c.Peer]+max(lead*piece.most, leastLead)
	})
}

func (p *peer) tier(piece *Piece) tier {
	switch keepsOlder := 0 < p.serving && p.serving <= p.Oldest; {
	case p.Distrusted:
		return distrusted
	case p.Oldest > piece.Height && !keepsOlder:
		return pruned
	case p.resting:
		return resting
	}
	return sound
}

// load counts a peer's open calls, and more for what speaks against it.
func (p *peer) load(piece *Piece) int {
	load := len(p.calls) + p.open/shareBytes + p.debt
	if p.quickest > prompt { // One that is untried may be nearer.
		load += 2
	}
	if p.behind {
		load += mesh.MaxSyncCalls
	}
	if p.late {
		load += lateCalls
	}
	if p.serving == 0 && !p.Answers { // Each new peer costs a connection, and may be silent.
		load++
	}
	if len(piece.open) > 0 && p.servedAt.Before(piece.open[0].sent) { // It may have fallen silent together with the holder.
		load += 2 * lateCalls
	}
	if p.suspect || p.serving == 0 && (p.Newest < piece.Height || len(piece.open) > 0) {
		load += 2 * mesh.MaxSyncCalls
	}
	return load
}

func (p *peer) before(other *peer, piece *Piece) bool {
	return cmp.Or(cmp.Compare(p.tier(piece), other.tier(piece)), p.load(piece)-other.load(piece), p.lateAt.Compare(other.lateAt)) < 0
}

func (p *peer) begin(c *Call) {
	p.calls, p.open = append(p.calls, c), p.open+c.bytes
}

func (p *peer) end(now time.Time, c *Call, outcome Outcome, bytes int) {
	p.calls, p.open = without(p.calls, c), p.open-c.bytes
	if outcome != Served {
		p.failedAt, p.serving = now, 0
		return
	}
	p.failedAt, p.servedAt, p.serving = time.Time{}, now, c.Piece.Height+1
	p.replies++
	took := max(now.Sub(c.sent), 1)
	if p.runnerUp = min(took, cmp.Or(p.runnerUp, took)); took <= p.quickest || p.quickestAt.Add(memory).Before(now) {
		p.quickest, p.quickestAt, p.runnerUp = p.runnerUp, now, 0
	}
	p.delivered, p.paidAt = p.delivered+bytes, c.sent.Add(max(p.paidAt.Sub(c.sent), 0)+time.Duration(bytes)*prompt/shareBytes)
	// Of a slow reply, only a part came within the last round trip.
	lately := int(float64(bytes+callBytes) * min(1, max(p.trip, prompt).Seconds()/took.Seconds()))
	p.window, p.recent = p.window+2*lately, append(p.recent, delivery{now, lately})
}

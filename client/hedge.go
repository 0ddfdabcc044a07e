package client

import (
	"math"
	"math/bits"
	"sync"
	"time"

	"tidewater.example/megablock/format"
)

// A hedge is an attempt that is made early, while the one before may yet succeed.
// This file decides when one is worth making, and never reads the clock.

const (
	// defaultAfter is when an attempt is given up for good, as opposed to hedged.
	defaultAfter = 3 * time.Second
	defaultTries = 20
	// maxHedgedTries keeps most of a request's tries for a long outage.
	maxHedgedTries = 8

	// A node holds admissions back for 100 ms, so that they share a message. A
	// submission is unheard after admitWithin and two round trips, and a read after
	// answerWithin and two round trips.
	admitWithin  = 250 * time.Millisecond
	answerWithin = 100 * time.Millisecond
	// An attempt is overtaken once a transaction that was sent this much later has
	// settled. Less is normal: batches leave every 50 ms, and cross a region.
	overtakeBy = 100 * time.Millisecond
	// Nodes bring the receipts of one height within leastGrace of each other, or within
	// a quarter of the time that they took, which is longer after a stall.
	leastGrace = 80 * time.Millisecond
	// With nothing to compare it with, an attempt is suspect after this and guessBlocks
	// block intervals, which is about three times what it should take.
	guessAfter  = 500 * time.Millisecond
	guessBlocks = 4
	// leastPause doubles with each try that ends in a refusal.
	leastPause = 25 * time.Millisecond
	// maxDoublings bounds how often a wait doubles.
	maxDoublings = 6
	// leastReview is the shortest time between two looks at one attempt.
	leastReview = 40 * time.Millisecond
)

// A prospect is all that is known of a submission's latest attempt.
type prospect struct {
	age   time.Duration
	trip  time.Duration // to its endpoint and back
	tries int
	// dropped means that the endpoint has said that it will bring no receipt.
	admitted, dropped bool
	overtakenFor      time.Duration // zero if it is not overtaken
	heights           format.Height // verified since it was sent
	blockInterval     time.Duration
}

// A verdict says what is the matter with an attempt.
type verdict int

const (
	onTime verdict = iota
	// These call for a hedge, if the budget allows.
	dropped
	unheard
	overtaken
	slow // but so may the whole network be
	// timedOut calls for the next attempt, whatever the budget.
	timedOut
)

// judge returns the verdict on an attempt. An admitted one times out only while heights
// commit, so that a network without a quorum is not sent everything again and again.
func (p prospect) judge() verdict {
	held := p.admitted && !p.dropped
	switch {
	case p.age >= defaultAfter && (!held || p.heights >= format.Height(max(1, defaultAfter/p.blockInterval))):
		return timedOut
	case p.dropped && p.age >= pauseAfter(p.tries):
		return dropped
	case p.dropped:
		return onTime
	case !p.admitted && p.age >= admitWithin+2*p.trip:
		return unheard
	case p.overtakenFor >= p.trip+max(leastGrace, (p.age-p.overtakenFor)/4):
		return overtaken
	case p.age >= time.Duration(p.tries)*(guessAfter+guessBlocks*p.blockInterval)+p.trip:
		return slow
	}
	return onTime
}

// pauseAfter returns how long a request rests after so many tries have been refused.
func pauseAfter(tries int) time.Duration { return min(leastPause<<min(tries, 8), defaultAfter) }

// reviewAfter returns when to look again at a request of some age. The looks thin out,
// since in a stall there are hundreds of thousands to look at.
func reviewAfter(age time.Duration) time.Duration { return min(max(age/8, leastReview), defaultAfter) }

// readPatience returns how long a read's attempt goes unhedged. It doubles with each try.
func readPatience(trip time.Duration, tries int) time.Duration {
	return (answerWithin + 2*trip) << min(tries-1, maxHedgedTries)
}

// A budget earns a share of a hedge with each request. What it does not spend fades,
// so it never holds more than the earnings of budgetMemory.
type budget struct {
	share float64
	saved float64
	at    time.Time
}

const (
	budgetMemory = 4 * time.Second
	// budgetFloor is what a budget holds without any traffic, so that a client with
	// few requests can hedge them all.
	budgetFloor = 8
	// A third of the endpoints failing at once strands a third of half a second's
	// traffic, and the only near one failing strands all of it. evidenceShare saves up
	// for 1.2 s. Guesses are mostly wrong when there are many, so they get far less.
	evidenceShare = 0.3
	guessShare    = 0.02
)

func (b *budget) fade(now time.Time) {
	if elapsed := now.Sub(b.at); elapsed >= alarmGrain {
		b.saved *= math.Exp(-elapsed.Seconds() / budgetMemory.Seconds())
		b.at = now
	}
}

func (b *budget) earn(now time.Time) {
	b.fade(now)
	b.saved += b.share
}

func (b *budget) spend(now time.Time) bool {
	b.fade(now)
	if b.saved+budgetFloor < 1 {
		return false
	}
	b.saved--
	return true
}

// A footprint has a bit for each thing that a transaction may have to wait for: each of
// its applications, and for a bundle the other bundles.
type footprint uint64

const bundleBit = 63

func footprintOf(parts ...format.Part) (f footprint) {
	for _, part := range parts {
		f |= 1 << (uint(part) % bundleBit)
	}
	if len(parts) > 1 {
		f |= 1 << bundleBit
	}
	return f
}

// A hedger holds what all requests share: the budgets, and how far the network has
// got. It is safe for concurrent use.
//
// A transaction that is late beside later ones is probably lost, as in TCP's RACK. One
// that is late with all others of its application is merely waiting.
type hedger struct {
	mu       sync.Mutex
	evidence [duties]budget
	guesses  budget
	// settled is, for each bit of a footprint, when the latest transaction was sent
	// that has settled.
	settled [bundleBit + 1]time.Time
}

func newHedger() *hedger {
	return &hedger{evidence: [duties]budget{{share: evidenceShare}, {share: evidenceShare}}, guesses: budget{share: guessShare}}
}

// begin counts a request.
func (h *hedger) begin(d duty, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.evidence[d].earn(now)
	if d == submitting {
		h.guesses.earn(now)
	}
}

// allow reports whether a request that has had so many tries may be hedged, and if so
// charges for it.
func (h *hedger) allow(d duty, why verdict, tries int, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case tries >= maxHedgedTries:
		return false
	case why == slow:
		return h.guesses.spend(now)
	}
	return h.evidence[d].spend(now)
}

func (h *hedger) settle(f footprint, sent time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ; f != 0; f &= f - 1 {
		if latest := &h.settled[bits.TrailingZeros64(uint64(f))]; sent.After(*latest) {
			*latest = sent
		}
	}
}

// overtaken reports whether all that an attempt may wait for has served later ones.
func (h *hedger) overtaken(f footprint, sent time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for rest := f; rest != 0; rest &= rest - 1 {
		if h.settled[bits.TrailingZeros64(uint64(rest))].Sub(sent) < overtakeBy {
			return false
		}
	}
	return f != 0
}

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

// A prospect is all that is known of a submission's latest attempt.
type prospect struct {
	age   time.Duration
	trip  time.Duration // to its endpoint and back
	tries int
	// dropped means that the endpoint has said that it will bring no receipt.
	admitted, dropped bool
	backlog           bool          // it said that the network has no room for the application
	retryAfter        time.Duration // and for how long
	sampled           bool          // it has been nominated for a survey
	lost              bool          // a survey has since found that its lane does not deliver
	failing           bool          // the endpoint has since fallen silent, or been late with many others
	overtakenFor      time.Duration // zero if it is not overtaken
	heights           format.Height // verified since it was sent
	blockInterval     time.Duration
	flowing           bool // other submissions have lately settled
	crowded           bool // all others like it are kept waiting too: see crowd.go
}

// A verdict says what is the matter with an attempt.
type verdict int

const (
	onTime verdict = iota
	// These call for a hedge, if there is one to spare.
	dropped
	late     // by its endpoint's fault
	stranded // on an endpoint that is failing
	slow     // but so may the whole network be
	// turnedAway calls for the next attempt, if the [backoff] allows it.
	turnedAway
	// timedOut calls for the next attempt in any case.
	timedOut
)

// judge returns the verdict on an attempt. An admitted one times out only while heights
// commit, so that a network without a quorum is not sent everything again and again. Nor does it while
// others settle: it is then in a backlog, which copies would feed, or it is overtaken and gets a hedge.
//
// In a crowd, one that has no answer yet mostly waits behind the client's own, and lanes overtake each other by seconds.
func (p prospect) judge() verdict {
	held := (p.admitted || p.crowded) && !p.dropped
	queued := held && p.flowing && p.tries < maxHedgedTries && p.age < idleAfter
	switch {
	case p.dropped && p.age < max(pauseAfter(p.tries), min(p.retryAfter, doubled(spread, p.tries))):
		return onTime // one node may lie about the wait, so it is believed a step at a time
	case p.dropped && p.backlog:
		return turnedAway
	case p.age >= defaultAfter && !queued && (!held || p.heights >= format.Height(max(1, defaultAfter/p.blockInterval))):
		return timedOut
	case p.dropped:
		return dropped
	case p.crowded && !p.failing && p.overtakenFor < defaultAfter:
		return onTime
	case p.lost,
		!p.admitted && p.age >= spread+2*p.trip,
		// One height later is no fault, since a liar can have any lane wait for a quorum to hold it. A receipt
		// takes over two heights, which tells their length on a busy network.
		p.overtakenFor >= p.trip+max(slack/2+p.blockInterval, (p.age-p.overtakenFor)/2):
		return late
	case p.failing:
		return stranded
	case p.age >= time.Duration(p.tries)*max(guessAfter, 4*p.blockInterval)+p.trip:
		return slow
	}
	return onTime
}

// nextReview returns when to look at the attempt again. A crowd has so many that the looks would keep the client from its receipts.
func (p prospect) nextReview() time.Duration {
	switch {
	case p.crowded && !p.dropped && p.sampled && p.age < guessAfter:
		return spread // when the survey may have answered
	case p.crowded && !p.dropped:
		return min(max(p.age, spread), guessAfter)
	}
	return reviewAfter(p.age)
}

const (
	// hedgeShare is what each request earns. A third of the endpoints failing at once
	// strands a third of half a second's traffic, and the only near one failing strands
	// all of it. This saves up for 1.2 s.
	hedgeShare = 0.3
	// freeHedges is what a bucket holds without any traffic, so that a client with
	// few requests can hedge them all.
	freeHedges = 8
	// maxHedgedTries keeps most of a request's tries for a long outage.
	maxHedgedTries = 8
)

// A bucket holds the hedges that requests have earned. What is not spent fades, so it
// never holds more than the earnings of one [memory].
type bucket struct {
	saved float64
	at    time.Time
}

// add changes the savings, unless that would overdraw them.
func (b *bucket) add(hedges float64, now time.Time) bool {
	if elapsed := now.Sub(b.at); elapsed >= grain {
		b.saved *= math.Exp(-elapsed.Seconds() / memory.Seconds())
		b.at = now
	}
	if b.saved+hedges < -freeHedges {
		return false
	}
	b.saved += hedges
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

func (f footprint) kind() kind {
	if f>>bundleBit != 0 {
		return bundles
	}
	return singles
}

// A hedger holds what all requests share: the buckets, and how far the network has
// got. It is safe for concurrent use.
//
// A transaction that is late beside later ones is probably lost, as in TCP's RACK. One
// that is late with all others of its application is merely waiting.
type hedger struct {
	mu     sync.Mutex
	earned [kinds]bucket
	// guesses earns nothing, since guesses are mostly wrong when there are many.
	guesses bucket
	// settled is, for each bit of a footprint, when the latest transaction was sent
	// that has settled.
	settled [bundleBit + 1]time.Time
	// flowed is when any has last settled.
	flowed time.Time
}

// begin counts a request.
func (h *hedger) begin(k kind, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.earned[k].add(hedgeShare, now)
}

// allow reports whether a request that has had so many tries may be hedged, and if so
// charges for it.
func (h *hedger) allow(k kind, why verdict, tries int, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	b := &h.earned[k]
	if why == slow {
		b = &h.guesses
	}
	return tries < maxHedgedTries && b.add(-1, now)
}

func (h *hedger) settle(f footprint, sent, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flowed = now
	for ; f != 0; f &= f - 1 {
		if latest := &h.settled[bits.TrailingZeros64(uint64(f))]; sent.After(*latest) {
			*latest = sent
		}
	}
}

// isSlow reports whether, for anything that a transaction may wait for, none has settled that was sent as lately as it should have been.
func (h *hedger) isSlow(f footprint, blockInterval time.Duration, now time.Time) bool {
	return !h.overtaken(f, now.Add(-promptWithin(blockInterval)))
}

// usualHeight is what heights take under load or beside a fault, however short their interval.
const usualHeight = 125 * time.Millisecond

func promptWithin(blockInterval time.Duration) time.Duration {
	return spread + 2*max(blockInterval, usualHeight) + 2*slack
}

func (h *hedger) isFlowing(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Sub(h.flowed) < defaultAfter
}

// overtaken reports whether all that an attempt may wait for has served later ones.
func (h *hedger) overtaken(f footprint, sent time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for rest := f; rest != 0; rest &= rest - 1 {
		if h.settled[bits.TrailingZeros64(uint64(rest))].Sub(sent) < slack {
			return false
		}
	}
	return f != 0
}

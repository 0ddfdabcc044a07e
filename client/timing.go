package client

import "time"

// Every wait of the client's own choosing is one of these, or derives from them.
const (
	// grain is how often the client looks at the clock for its submissions.
	grain = 20 * time.Millisecond
	// nearMargin is the difference between two round trips that does not matter.
	nearMargin = 25 * time.Millisecond
	// slack is how much later than another a sound node may be, apart from its distance.
	slack = 100 * time.Millisecond
	// spread is how long a transaction takes to be admitted and to reach every validator,
	// apart from the way there and back. A node holds admissions back for 100 ms, batches
	// leave every 50 ms, and they may cross a region twice.
	spread = 250 * time.Millisecond
	// guessAfter is about three times as long as a receipt should take.
	guessAfter = time.Second
	// defaultAfter is when an attempt is given up for good, as opposed to hedged.
	defaultAfter = 3 * time.Second
	// memory is how long the client takes to forget a unit of penalty, or unspent hedges.
	memory = 4 * time.Second
	// avoidFor is how long an endpoint that failed gets no request at all, unless it
	// answers a probe first. One that lied is not probed for as long.
	avoidFor = 10 * time.Second
	// idleAfter is how long an unused connection, or an old survey, is kept.
	idleAfter = time.Minute

	// maxDoublings bounds how often a wait doubles.
	maxDoublings = 6
)

// doubled returns a wait that has doubled with each try after the first.
func doubled(wait time.Duration, tries int) time.Duration {
	return wait << min(max(tries-1, 0), maxDoublings)
}

// pauseAfter returns how long a request rests after so many tries have been refused.
func pauseAfter(tries int) time.Duration { return doubled(2*grain, tries) }

// reviewAfter returns when to look again at something of some age. The looks thin out,
// since in a stall there are hundreds of thousands of submissions to look at.
func reviewAfter(age time.Duration) time.Duration { return min(max(age/8, 2*grain), defaultAfter) }

// readPatience returns how long a read's attempt goes unhedged. It doubles only from the third on, since with
// a third of the nodes late, one read in 500 draws three of them in a row.
func readPatience(trip time.Duration, tries int) time.Duration {
	return doubled(slack, tries-1) + 2*trip
}

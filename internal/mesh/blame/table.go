// Package blame is a node's one memory of which validators have lately misbehaved.
// The engine, the lanes and catch-up all write to it and all read it, so a peer
// that is caught in one place is distrusted in the others.
//
// [table] says what each offence costs, and for how long. Three rules bind it:
//  1. A node blames only for what it saw itself. Blame is never sent, saved or
//     agreed on, and it decides no result.
//  2. Blame cannot stop a height. A validator is asked last or less often, and its lane
//     is ordered later or more slowly. It loses turns only if a quorum has caught it.
//  3. An offence that a slow link or a faulty third can pin on an honest
//     validator costs it a few trips at most.
//
// table.go is pure, and record.go adds a lock, the clock and the log.
package blame

import "time"

// An Offence is something that a node saw a validator do.
type Offence uint8

// The offences.
const (
	// Forgery is an answer that is malformed, or fails its check against a hash or a
	// signature. The node that asked sees it.
	Forgery Offence = iota
	// Equivocation is two signed statements for one position. Whoever gets both sees it.
	Equivocation
	// InvalidBatch is a batch with a bad transaction, which came from its lane's
	// owner, or a hand-off with one. Each receiver sees it.
	InvalidBatch
	// UnprovenClaim is a vote that implies a certificate or a polka which the voter
	// does not show when asked. The node that asked sees it.
	UnprovenClaim
	// Silence is a request that timed out, or that a later one to another peer
	// overtook. The node that asked sees it.
	Silence
	// LostHandOff is transactions that were handed to a validator and not ordered in
	// time. The validator that handed them off sees it.
	LostHandOff

	offences = iota
)

// A Cost is a set of precautions against a validator.
type Cost uint8

// The costs.
const (
	// AskedLast puts it behind the other peers that could serve a request.
	AskedLast Cost = 1 << iota
	// AskedSeldom makes the engine leave [Pause] between two questions to it.
	AskedSeldom
	// NoHandOffs keeps other validators' transactions out of its lane.
	NoHandOffs
	// Restricted has its batches verified apart, keeps them from using up other lanes'
	// credit, and gives them a small part of each cut.
	Restricted
	// NotAwaited makes the engine pass its turns to propose, and wait for none of its votes.
	NotAwaited
)

// Has reports whether c includes another cost.
func (c Cost) Has(other Cost) bool { return c&other == other }

const (
	// Pause is how long the engine leaves alone a validator that is [AskedSeldom].
	Pause = 2 * time.Second
	// laneTerm is the term of the costs that a validator's own clients feel.
	laneTerm = 5 * time.Second
	// peerTerm is the term of those that only send requests elsewhere.
	peerTerm = 10 * time.Second
)

// table has a row for each offence. A term runs from the latest offence of its kind.
var table = [offences]struct {
	name string
	// faulty says that no slow link and no other validator can bring it about.
	faulty bool
	cost   Cost
	term   time.Duration
}{
	Forgery:       {"forgery", true, AskedLast | AskedSeldom | NoHandOffs | NotAwaited, peerTerm},
	Equivocation:  {"equivocation", true, AskedLast | NoHandOffs | NotAwaited, peerTerm},
	InvalidBatch:  {"invalid batch", true, AskedLast | NoHandOffs | Restricted | NotAwaited, laneTerm},
	UnprovenClaim: {"unproven claim", false, AskedSeldom, Pause},
	Silence:       {"silence", false, AskedLast | NoHandOffs, peerTerm},
	// Trying a taker again puts transactions at risk of a delay of seconds.
	LostHandOff: {"lost hand-off", false, NoHandOffs, 3 * peerTerm},
}

func (o Offence) String() string { return table[o].name }

// A sheet says for each offence when one validator's term ends.
type sheet [offences]time.Time

// charge starts an offence's term afresh, and reports whether the last one had ended.
func (s *sheet) charge(o Offence, now time.Time) (first bool) {
	first = s.left(o, now) == 0
	s[o] = now.Add(table[o].term)
	return first
}

// left returns how much of an offence's term is still to run.
func (s *sheet) left(o Offence, now time.Time) time.Duration { return max(s[o].Sub(now), 0) }

func (s *sheet) cost(now time.Time) (cost Cost) {
	for o, row := range table {
		if now.Before(s[o]) {
			cost |= row.cost
		}
	}
	return cost
}

// Package rotation says who proposes in each round. It is pure.
//
// Every turn has an owner, in proportion to power. An owner whose round fails is benched for
// a term, and substitutes take its turns. The manifest carries the bench, so all validators
// agree on it, and one certificate fixes the proposers of the next two heights:
//
//	height h    a manifest built in round r records that the rounds before r have failed
//	height h+1  its proposers were fixed at h-1, and the manifest of h repeats who is benched
//	height h+2  the proposers that failed at h are benched
//
// Whatever the faulty do, and whichever rounds they can make fail:
//
//  1. Only the proposer of a failed round is benched. A height adds [BenchRounds] at most.
//  2. No term is longer than 64 of the validator's turns, and it cannot grow while it is served.
//  3. At most a third of the power is benched, and nobody else loses a first round that it
//     owns. So more than a third of the heights open with an honest owner, however the bench
//     changes, and while it stays the same more than half open with an honest proposer.
//  4. From round [BenchRounds] on the bench is ignored, so it cannot keep a height from ending.
//
// CometBFT's own order depends on priorities that no certificate covers, and that a node
// which jumps would have to take on trust. Its safety does not depend on the order.
package rotation

import (
	"cmp"
	"math/bits"
	"slices"

	"tidewater.example/megablock/format"
)

const (
	// BenchRounds is how many rounds of a height heed the bench, and count if they fail.
	// When more fail, the cause is seldom their proposers.
	BenchRounds = 2
	// delay is how many heights after a failure its term begins.
	delay = 2
	// memoryTurns is for how many of its turns after a term a validator's strikes are kept.
	memoryTurns = 16
	// maxTurnHeights bounds what counts as one turn, for a validator of very little power.
	maxTurnHeights = 1024
)

// termTurns is how many of its turns a validator loses for each strike, from the first.
var termTurns = [...]format.Height{4, 16, 64}

// The strides of the order, in 2⁻⁶⁴ths of a circle.
const (
	heightStride     = 0x61c8864680b583eb // 2 − φ = 0.382
	roundStride      = 0x6a09e667f3bcc909 // √2 − 1 = 0.414
	substituteStride = 0xbb67ae8584caa73b // √3 − 1 = 0.732
)

// An Order is the turns of one set of validators, numbered as in the genesis.
//
// Its methods take the manifest of a height below, which is nil at the genesis. That
// manifest's bench must have come from [Order.Next], as that of a decided one has.
type Order struct {
	powers []int64
	total  int64
}

// New takes each validator's power, which must be positive.
func New(powers []int64) Order {
	o := Order{powers: powers}
	for _, power := range powers {
		o.total += power
	}
	return o
}

// Owner returns whose turn it is while nobody is benched.
//
// The validators lie around a circle, each on an arc as long as its power, and every
// height and round steps around it. Irrational strides give each validator its share
// of turns over any stretch of heights. Both are longer than a third of the circle,
// so neighbours in the genesis that fail together never own two turns in a row.
func (o Order) Owner(height format.Height, round int) int {
	return o.pick(uint64(height)*heightStride+uint64(round)*roundStride, nil)
}

// Proposer returns who proposes in a round of a height at which some validators are benched.
//
// A substitute is picked on a circle of the others, with a stride that bears no relation to
// the owners'. Whoever has just failed as a substitute is passed over too.
func (o Order) Proposer(benched []int, height format.Height, round int) int {
	owner := o.Owner(height, round)
	if round >= BenchRounds || len(benched) == 0 {
		return owner
	}
	passed := benched
	if round > 0 && len(benched)+1 < len(o.powers) {
		passed = append(slices.Clone(benched), o.Proposer(benched, height, round-1))
	}
	if !slices.Contains(passed, owner) {
		return owner
	}
	return o.pick(uint64(height)*substituteStride+uint64(round)*roundStride, passed)
}

// pick returns the validator at an angle of a circle from which some are left out.
func (o Order) pick(angle uint64, without []int) int {
	arcs, length := slices.Clone(o.powers), o.total
	for _, validator := range without {
		length -= arcs[validator]
		arcs[validator] = 0
	}
	point, _ := bits.Mul64(angle, uint64(length))
	for validator, arc := range arcs {
		if point < uint64(arc) {
			return validator
		}
		point -= uint64(arc)
	}
	panic("rotation: every validator is benched")
}

// Benched returns who is benched at a height, which is one or two above a manifest's.
func (o Order) Benched(below *format.Manifest, height format.Height) []int {
	switch {
	case below == nil:
		return nil
	case height == below.Height+1:
		return below.Bench.Benched
	}
	return o.serving(below.Bench.Failures, height)
}

// serving returns the validators whose terms cover a height, as far as there is room.
//
// Those with the fewest strikes are let off first, and among them those that failed longest
// ago. So accidents do not free one that fails at every turn, and one that is let off and
// goes on failing soon has the first claim.
func (o Order) serving(failures []format.Failure, height format.Height) (benched []int) {
	failures = slices.Clone(failures)
	slices.SortStableFunc(failures, func(a, b format.Failure) int {
		return cmp.Or(cmp.Compare(b.Strikes, a.Strikes), cmp.Compare(b.Height, a.Height))
	})
	room := o.total / 3
	for _, f := range failures {
		if height < o.Release(f) && o.powers[f.Validator] <= room {
			room -= o.powers[f.Validator]
			benched = append(benched, f.Validator)
		}
	}
	slices.Sort(benched)
	return benched
}

// Release returns the first height after the term for a failure.
func (o Order) Release(f format.Failure) format.Height {
	return f.Height + delay + termTurns[f.Strikes-1]*o.turnHeights(f.Validator)
}

// turnHeights returns how many heights there are to one turn of a validator.
func (o Order) turnHeights(validator int) format.Height {
	power := o.powers[validator]
	return format.Height(min((o.total+power-1)/power, maxTurnHeights))
}

// Next returns the bench of a manifest that is built in some round, directly above another.
func (o Order) Next(below *format.Manifest, round int) format.Bench {
	height := format.Height(1)
	var failures []format.Failure
	if below != nil {
		height = below.Height + 1
		failures = slices.Clone(below.Bench.Failures)
	}
	failures = slices.DeleteFunc(failures, func(f format.Failure) bool {
		return height >= o.Release(f)+memoryTurns*o.turnHeights(f.Validator)
	})
	benched := o.Benched(below, height)
	for failed := range min(round, BenchRounds) {
		failures = strike(failures, o.Proposer(benched, height, failed), height)
	}
	return format.Bench{Round: round, Benched: o.Benched(below, height+1), Failures: failures}
}

// strike records a failure, unless the term for the validator's last one has yet to begin.
func strike(failures []format.Failure, validator int, height format.Height) []format.Failure {
	i, known := slices.BinarySearchFunc(failures, validator, func(f format.Failure, validator int) int {
		return cmp.Compare(f.Validator, validator)
	})
	if !known {
		return slices.Insert(failures, i, format.Failure{Validator: validator, Height: height, Strikes: 1})
	}
	if f := &failures[i]; height >= f.Height+delay {
		f.Height = height
		f.Strikes = min(f.Strikes+1, len(termTurns))
	}
	return failures
}

package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/megablock/genesis"
)

const (
	// probePeriod spaces out the probes of one link.
	probePeriod = time.Second
	// Among many validators, a link that has taken under probeWeight since is probed only every quietProbePeriod.
	probeWeight, quietProbePeriod = 128 << 10, 8 * time.Second
	// lateProbe is longer than any round trip at which a node stays current, so distance alone makes no probe late.
	lateProbe = 5 * time.Second
	// leastCarriedPart is the part of a lane's most credit that any link is taken to carry.
	leastCarriedPart = 1024
	// gaugeMemory is how long a link's bound is kept while less than half of it is used.
	gaugeMemory = 30 * time.Second
)

// A gauge measures how much of our lane the link to one validator carries. Like the pool it is pure.
//
// A probe is a call that queues behind our batches, so its reply says that they have arrived. A link has
// no bound until a probe is late. It then takes nothing until a reply comes, and from there on only so
// much as it has been seen to carry in a few seconds. That bound grows while the replies are in time.
//
// A mark is a place in all that this node has admitted, by weight.
type gauge struct {
	passed int       // the mark of the last probe that has ended
	owing  time.Time // since when it has been probed and has not replied

	bound int // on the weight beyond passed
	until time.Time
}

// ask notes that a probe leaves.
func (g *gauge) ask(now time.Time) {
	if g.owing.IsZero() {
		g.owing = now
	}
}

// end notes how the probe of a mark has ended, by which time this node had admitted up to another.
func (g *gauge) end(mark, admitted int, replied bool, took time.Duration, least int, now time.Time) {
	weight := mark - g.passed
	carried := int(float64(weight) * (lateProbe / 2).Seconds() / max(took, probePeriod).Seconds())
	switch {
	case took >= lateProbe:
		g.bound, g.until = max(carried, least), now.Add(gaugeMemory)
	case replied && now.Before(g.until):
		if admitted-g.passed >= g.bound/2 {
			g.bound, g.until = g.bound+weight/2, now.Add(gaugeMemory)
		}
		g.bound = max(g.bound, carried)
	}
	if g.passed = mark; replied {
		g.owing = time.Time{}
	}
}

// reach returns the mark up to which the link has room.
func (g *gauge) reach(now time.Time) int {
	switch {
	case !g.owing.IsZero() && now.Sub(g.owing) >= lateProbe:
		return 0
	case now.Before(g.until):
		return g.passed + g.bound
	default:
		return math.MaxInt
	}
}

// quorumReach returns the mark up to which the links to a quorum have room. The honest validators
// are one, so the others cannot lower it. Nor can proposers, since no gauge looks at cuts.
func quorumReach(roster genesis.Roster, gauges []gauge, now time.Time) int {
	type link struct {
		reach int
		power int64
	}
	var bounded []link
	for i := range gauges {
		if reach := gauges[i].reach(now); reach < math.MaxInt {
			bounded = append(bounded, link{reach, roster.Power(i)})
		}
	}
	if len(bounded) == 0 {
		return math.MaxInt
	}
	slices.SortFunc(bounded, func(a, b link) int { return cmp.Compare(a.reach, b.reach) })
	spare := roster.Total() - roster.Quorum()
	for _, l := range bounded {
		if spare -= l.power; spare < 0 {
			return l.reach
		}
	}
	return math.MaxInt
}

package lane

import (
	"cmp"
	"math"
	"slices"

	"tidewater.example/megablock/genesis"
)

// usualOf is how many decided cuts the usual one is the median of.
const usualOf = 15

// fullPercent allows for proposers whose bounds differ a little.
const fullPercent = 80

// sizes are the weights of the last decided cuts, from which the bounds of the next follow.
type sizes struct {
	weights [usualOf]int
	next    int
	full    int // how many in a row have been about as heavy as they might
}

// isSaturated reports whether cuts have been full for longer than the backlog of a failed round keeps them so.
func (s *sizes) isSaturated() bool { return s.full > usualOf/2 }

// noteCut takes the weight that a height has ordered.
func (p *pool) noteCut(weight int) {
	if p.sizes.full++; weight < p.cutWeight(0, 0)*fullPercent/100 {
		p.sizes.full = 0
	}
	p.sizes.note(weight)
}

func (s *sizes) note(weight int) {
	s.weights[s.next] = weight
	s.next = (s.next + 1) % usualOf
}

// usual returns the median, which neither a backlog nor a failed round moves at once.
func (s *sizes) usual() int {
	weights := s.weights
	slices.Sort(weights[:])
	return weights[usualOf/2]
}

// cutWeight returns the weight at which the cut of a round ends, after so many have failed at its height.
//
// Voters must allow a proposer the time for its cut, and a silent one costs all of that. So a successor's first
// cut is a usual one, whatever has piled up. Later ones take a backlog in steps, which is as quick since builds
// overlap the votes, and gives the oldest their receipts first. The steps grow only if that goes on.
//
// From the third round on each takes half as much as the one before, in case the cut is the cause.
func (p *pool) cutWeight(round, failed int) int {
	weight := max(p.limits.step, 2*p.sizes.usual())
	if failed > 0 {
		weight = max(p.sizes.usual(), p.limits.cut/leastCutPart)
	}
	return min(weight, p.limits.cut>>min(max(round-1, 0), 4))
}

// evenWeight returns the weight at which a cut ends if a few lanes offer far more than the rest. Their owners
// may ignore the shares, and would make every height slow. So each lane counts for no more than twice what some
// honest one offers, and gets more only while the height stays short. If no honest one need offer any, there is no bound.
func (p *pool) evenWeight(offers [][][]*held, roster genesis.Roster) int {
	weights, lanes := make([]int, len(offers)), make([]int, len(offers))
	for lane, chains := range offers {
		lanes[lane] = lane
		for _, chain := range chains {
			weights[lane] += weighHeld(chain)
		}
	}
	slices.SortFunc(lanes, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	honest, power := 0, int64(0)
	for _, lane := range lanes {
		if honest, power = weights[lane], power+roster.Power(lane); power >= roster.Blocking() {
			break
		}
	}
	if honest == 0 || p.speed == 0 {
		return math.MaxInt
	}
	even := 0
	for _, weight := range weights {
		even += min(weight, 2*max(honest, p.owedFront()))
	}
	return max(even, int(shortPart*float64(p.speed)*p.pace.Seconds()))
}

// shortPart is the part of its time that a height may work at this node's speed, and not make the next one longer.
const shortPart = 0.5

// leastCutPart is the part of the largest cut that a successor may always take.
const leastCutPart = 16

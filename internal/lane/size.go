package lane

import "slices"

// usualOf is how many decided cuts the usual one is the median of.
const usualOf = 15

// sizes are the weights of the last decided cuts, from which the bounds of the next follow.
type sizes struct {
	weights [usualOf]int
	next    int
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

// leastCutPart is the part of the largest cut that a successor may always take.
const leastCutPart = 16

package workload

import (
	"math"
	"slices"
)

const (
	// firstPower is validator 0's voting power under a skew, large enough that
	// rounding the others' does not show.
	firstPower = 1_000_000
	// tolerance keeps decimal fractions such as 0.29 × 100 from landing just short.
	tolerance = 1e-9
)

// A Set picks validators in one of four ways: neighbours in the genesis, starting at
// From, with UpTo or AtLeast a share of the voting power; those of one Region; or
// a Scattered draw of up to a share of the power. A nil Set is all of them.
// Or else it picks a share of the Followers.
type Set struct {
	From      *float64 `json:"from"`
	UpTo      *float64 `json:"upto"`
	AtLeast   *float64 `json:"atleast"`
	Region    *int     `json:"region"`
	Scattered *float64 `json:"scattered"`
	Followers *float64 `json:"followers"`
}

// Powers returns each validator's voting power.
func (w *Workload) Powers() []int64 {
	if w.ExactPowers != nil {
		return w.ExactPowers
	}
	powers := make([]int64, w.Validators)
	for i := range powers {
		powers[i] = 1
		if w.PowerZipf > 0 {
			powers[i] = max(1, int64(math.Round(firstPower*math.Pow(float64(i+1), -w.PowerZipf))))
		}
	}
	return powers
}

// Members returns the validators of a set in the named phase, in ascending order. The
// set is whole unless it is empty, or has less than the share that it asks for at least.
func (w *Workload) Members(s *Set, phase string) (members []int, whole bool) {
	switch {
	case s == nil:
		return w.neighbours(Set{From: new(0.0), UpTo: new(1.0)})
	case s.Region != nil:
		for i := *s.Region; i < w.Validators; i += w.Network.Regions {
			members = append(members, i)
		}
	case s.OfFollowers():
		members = w.followers(*s.Followers, phase)
	case s.Scattered != nil:
		members = w.scattered(*s.Scattered, phase)
	default:
		return w.neighbours(*s)
	}
	return members, len(members) > 0
}

// shares returns each validator's share of the voting power.
func (w *Workload) shares() []float64 {
	powers := w.Powers()
	var total int64
	for _, power := range powers {
		total += power
	}
	shares := make([]float64, len(powers))
	for i, power := range powers {
		shares[i] = float64(power) / float64(total)
	}
	return shares
}

func (w *Workload) neighbours(s Set) (members []int, whole bool) {
	shares := w.shares()
	var taken float64
	reached := func() bool { return taken >= *s.AtLeast-tolerance }
	first := min(int(*s.From*float64(len(shares))+tolerance), len(shares)-1)
	for i := first; i < len(shares); i++ {
		if i > first && s.UpTo != nil && taken+shares[i] > *s.UpTo+tolerance {
			break
		}
		if i > first && s.AtLeast != nil && reached() {
			break
		}
		members = append(members, i)
		taken += shares[i]
	}
	return members, s.AtLeast == nil || reached()
}

// scattered goes through the validators in an order of the phase's own, and takes
// each one with which the set stays within limit.
func (w *Workload) scattered(limit float64, phase string) (members []int) {
	shares := w.shares()
	var taken float64
	for _, i := range w.Rand("scattered", phase).Perm(len(shares)) {
		if taken+shares[i] <= limit+tolerance {
			members = append(members, i)
			taken += shares[i]
		}
	}
	slices.Sort(members)
	return members
}

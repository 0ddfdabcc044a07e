package workload

import "math"

const (
	// firstPower is validator 0's voting power under a skew, large enough that
	// rounding the others' does not show.
	firstPower = 1_000_000
	// tolerance keeps decimal fractions such as 0.29 × 100 from landing just short.
	tolerance = 1e-9
)

// A Set picks validators by their share of the voting power. A nil Set is all
// of them.
type Set struct {
	From    float64  `json:"from" must:"exist"`
	UpTo    *float64 `json:"upto"`
	AtLeast *float64 `json:"atleast"`
}

// Powers returns each validator's voting power.
func (w *Workload) Powers() []int64 {
	powers := make([]int64, w.Validators)
	for i := range powers {
		powers[i] = 1
		if w.PowerZipf > 0 {
			powers[i] = max(1, int64(math.Round(firstPower*math.Pow(float64(i+1), -w.PowerZipf))))
		}
	}
	return powers
}

// Members returns the validators of a set in ascending order, and whether the
// set is whole: one that asks for at least some share may run out of validators.
func (w *Workload) Members(s *Set) (members []int, whole bool) {
	powers := w.Powers()
	if s == nil {
		s = &Set{UpTo: new(1.0)}
	}
	var total, taken int64
	for _, power := range powers {
		total += power
	}
	reached := func() bool { return float64(taken)/float64(total) >= *s.AtLeast-tolerance }
	first := min(int(s.From*float64(len(powers))+tolerance), len(powers)-1)
	for i := first; i < len(powers); i++ {
		if i > first && s.UpTo != nil && float64(taken+powers[i])/float64(total) > *s.UpTo+tolerance {
			break
		}
		if i > first && s.AtLeast != nil && reached() {
			break
		}
		members = append(members, i)
		taken += powers[i]
	}
	return members, s.AtLeast == nil || reached()
}

// Package power answers questions about the voting power of some validators, which are given by slot. It is pure.
package power

import (
	"cmp"
	"slices"

	"tidewater.example/megablock/genesis"
)

// SharedBy returns the highest number that validators with so much of the power have reached.
func SharedBy(r genesis.Roster, power int64, number func(validator int) int64) int64 {
	order := make([]int, len(r))
	for validator := range order {
		order[validator] = validator
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(number(b), number(a)) })
	return number(order[slices.IndexFunc(order, func(validator int) bool { power -= r.Power(validator); return power <= 0 })])
}

// SharedRound returns the latest round that a blocking share of the power is in, or beyond. Some of that share is honest.
func SharedRound(r genesis.Roster, round func(validator int) int) int {
	return int(SharedBy(r, r.Blocking(), func(validator int) int64 { return int64(round(validator)) }))
}

// HidesNoQuorum reports whether those who have not been heard are no quorum, even together with half of
// all the power, which may be lying or rolled back. That takes about five sixths.
func HidesNoQuorum(r genesis.Roster, heard func(validator int) bool) bool {
	total, unit := r.Total(), int64(0)
	for _, v := range r { // Every share is a multiple of their greatest common divisor.
		for power := v.Power; power > 0; {
			unit, power = power, unit%power
		}
	}
	return total-r.Sum(heard)+total/2/unit*unit < r.Quorum()
}

// NamesBut returns the names of the validators that have power in some rosters and do not meet a condition, or nil.
func NamesBut(condition func(validator int) bool, rosters ...genesis.Roster) (names []string) {
	for _, r := range rosters {
		for validator, about := range r {
			if about.Power > 0 && !condition(validator) && !slices.Contains(names, about.Name) {
				names = append(names, about.Name)
			}
		}
	}
	return names
}

package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/internal/base/steps"
)

// A Step says when the validators without a fault had finished one step of a height, in ms after its proposer began to build.
// Each time is the median over a phase's heights, and counts only the validators that took the step.
type Step struct {
	Name       string `json:"name"`
	Taken      Number `json:"taken"` // the share of those validators that took it; one that is late casts no vote
	Half       Number `json:"half_ms"`
	TwoThirds  Number `json:"two_thirds_ms"`
	NineTenths Number `json:"nine_tenths_ms"`
	Last       Number `json:"last_ms"`
}

func (s Step) String() string { return fmt.Sprintf("%.0f/%.0f/%.0f", s.Half, s.NineTenths, s.Last) }

// A Straggler is a validator without a fault, and the share of a phase's heights that it was among the last tenth to apply.
type Straggler struct {
	Name  string `json:"name"`
	Share Number `json:"share"`
}

// A finish is when one validator ended a step, in ms after the build began.
type finish struct {
	validator int
	ms        float64
}

// steps compares the validators' times for the heights that were proposed in a phase.
func (r *run) steps(p int) (table []Step, stragglers []Straggler) {
	heights, sound := r.finishes(p)
	if len(heights) == 0 {
		return nil, nil
	}
	for step := steps.Proposed; step < steps.Count; step++ {
		var taken float64
		for _, height := range heights {
			taken += float64(len(height[step]))
		}
		at := func(numerator, denominator int) Number {
			var times []float64
			for _, height := range heights {
				if order := height[step]; len(order) > 0 {
					times = append(times, order[(len(order)*numerator-1)/denominator].ms)
				}
			}
			return median(times)
		}
		table = append(table, Step{step.String(), ratio(taken, float64(sound*len(heights))), at(1, 2), at(2, 3), at(9, 10), at(1, 1)})
	}
	late := map[int]float64{}
	for _, height := range heights {
		order := height[steps.Applied]
		for _, f := range order[len(order)*9/10:] {
			late[f.validator]++
		}
	}
	for _, validator := range slices.Sorted(maps.Keys(late)) {
		stragglers = append(stragglers, Straggler{r.NodeName(validator), ratio(late[validator], float64(len(heights)))})
	}
	slices.SortStableFunc(stragglers, func(a, b Straggler) int { return cmp.Compare(b.Share, a.Share) })
	return table, stragglers
}

// finishes returns, for each height that was proposed in a phase and for each step, the validators without a fault in
// the order in which they finished it. It also returns how many have no fault.
func (r *run) finishes(p int) (heights map[uint64]*[steps.Count][]finish, sound int) {
	proposals := map[uint64]steps.Times{} // the last of each height
	for _, v := range r.rec.Validators {
		for _, t := range v.Steps {
			if t.At[steps.Building] != 0 && t.At[steps.Proposed] > proposals[t.Height].At[steps.Proposed] {
				proposals[t.Height] = t
			}
		}
	}
	heights = map[uint64]*[steps.Count][]finish{}
	for _, v := range r.rec.Validators {
		if r.spans[p].isStruck(v.Strikes) {
			continue
		}
		sound++
		for _, t := range v.Steps {
			proposal, known := proposals[t.Height]
			if !known || !r.spans[p].holds(time.UnixMicro(proposal.At[steps.Proposed]).Sub(r.rec.Run.Start)) {
				continue
			}
			if heights[t.Height] == nil {
				heights[t.Height] = new([steps.Count][]finish)
			}
			for step, at := range t.At {
				if at != 0 {
					heights[t.Height][step] = append(heights[t.Height][step], finish{v.Index, float64(at-proposal.At[steps.Building]) / 1e3})
				}
			}
		}
	}
	for _, height := range heights {
		for _, order := range height {
			slices.SortFunc(order, func(a, b finish) int { return cmp.Compare(a.ms, b.ms) })
		}
	}
	return heights, sound
}

// isStruck reports whether a validator was the victim of a fault in the middle of a span. Faults end a little after their phases do.
func (s span) isStruck(strikes []record.Strike) bool {
	return slices.ContainsFunc(strikes, func(strike record.Strike) bool {
		return strike.Victim && span{strike.Began, strike.Ended}.holds((s.from+s.to)/2)
	})
}

package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

// A validator keeps up while it is at most rejoinLag heights behind the newest, or,
// where heights are shorter than that allows for, as many as the chain makes in rejoinTime.
const (
	rejoinLag  = 2
	rejoinTime = 250 * time.Millisecond
)

// checks applies the workload's limits to one phase.
func (r *run) checks(p int) []Check {
	var results []Check
	for _, c := range r.Pass {
		if !c.Selects(r.Phases[p].Name) {
			continue
		}
		for _, result := range slices.Concat(r.requestLimits(p, c), r.validatorLimits(p, c), r.ratioLimit(p, c), r.followerLimits(p, c)) {
			result.Phase, result.Selection = r.Phases[p].Name, describe(c)
			result.Advisory = r.planned[p] >= r.advisoryFrom
			results = append(results, result)
		}
	}
	return results
}

func atMost(limit string, bound, measured float64) Check {
	return Check{Limit: limit, Bound: Number(bound), Measured: Number(measured), OK: measured <= bound}
}

func atLeast(limit string, bound, measured float64) Check {
	return Check{Limit: limit, Bound: Number(bound), Measured: Number(measured), OK: measured >= bound}
}

func (r *run) requestLimits(p int, c workload.Check) (results []Check) {
	selects := func(class record.Class) bool { return r.selects(c, class) }
	cells := r.requests(p, c.Skip.Duration())
	t := tally(cells, selects)
	attempts := float64(ratio(float64(t.Attempts), float64(t.Sent)))
	if c.Only == workload.OnlyAnswered {
		t.Sent, t.Refused = t.Answered, 0
	}
	if t.Sent == 0 {
		return nil
	}
	if c.P99 != nil {
		results = append(results, atMost("p99_ms", float64(*c.P99), t.Quantile(0.99)))
	}
	if c.WorstP99 != nil {
		results = append(results, atMost("worst_p99_ms", float64(*c.WorstP99), worstP99(cells, selects, c.Only == workload.OnlyAnswered)))
	}
	if c.Max != nil {
		results = append(results, atMost("max_ms", float64(*c.Max), t.Quantile(1)))
	}
	if c.MinAnswered != nil {
		results = append(results, atLeast("min_answered", *c.MinAnswered, float64(t.Answered)/float64(t.Sent)))
	}
	if c.MaxSilent != nil {
		results = append(results, atMost("max_silent", *c.MaxSilent, float64(t.Sent-t.Answered-t.Refused)/float64(t.Sent)))
	}
	if c.MaxAttempts != nil {
		results = append(results, atMost("max_attempts", *c.MaxAttempts, attempts))
	}
	for _, code := range slices.Sorted(maps.Keys(c.MaxCodes)) {
		results = append(results, atMost("max_codes "+code, c.MaxCodes[code], float64(t.Codes[code])/float64(max(t.Answered, 1))))
	}
	window := span{r.spans[p].from + c.Skip.Duration(), r.spans[p].to}
	if c.MinGoodput != nil {
		results = append(results, atLeast("min_goodput", *c.MinGoodput, float64(perSecond(arrivals(r.cells, selects, window), window))/r.Rate))
	}
	if c.MaxGap != nil {
		gap := longestGap(arrivals(r.cells, selects, window), window)
		results = append(results, atMost("max_gap_ms", float64(*c.MaxGap), float64(gap.Milliseconds())))
	}
	if c.NoReceipts {
		// A slot that straddles the fault's beginning holds requests from before it.
		wholly := func(class record.Class) bool { return selects(class) && class.Slot >= window.from }
		results = append(results, atMost("no_receipts", 0, early(arrivals(cells, wholly, window), window)))
	}
	return results
}

// ratioLimit takes a check's phases together, and counts for the last of them.
func (r *run) ratioLimit(p int, c workload.Check) []Check {
	if c.P99Ratio == nil || slices.ContainsFunc(r.Phases[p+1:], func(later workload.Phase) bool { return c.Selects(later.Name) }) {
		return nil
	}
	var selected, baseline record.Tally
	for p, phase := range r.Phases {
		t := tally(r.requests(p, c.Skip.Duration()), func(class record.Class) bool { return r.selects(c, class) })
		if phase.Name == c.Baseline {
			baseline = t
		} else if c.Selects(phase.Name) {
			selected.Merge(t)
		}
	}
	measured := math.Inf(1)
	if baseline.Sent = baseline.Answered; baseline.Sent > 0 { // An infinite p99 there would pass anything.
		measured = selected.Quantile(0.99) / baseline.Quantile(0.99)
	}
	return []Check{atMost("p99_ratio", *c.P99Ratio, measured)}
}

// validatorLimits are about no request, so they hold in a phase without any.
func (r *run) validatorLimits(p int, c workload.Check) (results []Check) {
	if c.Rejoin != nil {
		check := atMost("rejoin_s", float64(*c.Rejoin), r.rejoined(p))
		check.OK = check.OK || float64(check.Measured) <= float64(c.Skip)
		results = append(results, check)
	}
	if c.MaxMemoryGiB != nil {
		peak := r.peakMemory(span{r.spans[p].from + c.Skip.Duration(), r.spans[p].to})
		results = append(results, atMost("max_memory_gib", *c.MaxMemoryGiB, peak/1024))
	}
	return results
}

func (r *run) selects(c workload.Check, class record.Class) bool {
	switch {
	case len(c.Streams) > 0 && !slices.Contains(c.Streams, r.streams[class.Stream]):
		return false
	case c.Apps != 0 && c.Apps&class.Apps == 0:
		return false
	case c.Only == workload.OnlyBundles:
		return class.Bundle
	case c.Only == workload.OnlyExposed:
		return r.exposed(class)
	case c.Only == workload.OnlyBystanders:
		return !r.exposed(class)
	}
	return true
}

func describe(c workload.Check) string {
	parts := slices.Clone(c.Streams)
	if c.Apps != 0 {
		parts = append(parts, c.Apps.String())
	}
	if c.Only != "" {
		parts = append(parts, string(c.Only))
	}
	if c.Skip > 0 {
		parts = append(parts, fmt.Sprintf("after %v s", c.Skip))
	}
	return strings.Join(parts, ", ")
}

func tally(cells []record.Cell, selects func(record.Class) bool) (t record.Tally) {
	for i := range cells {
		if selects(cells[i].Class) {
			t.Merge(cells[i].Tally)
		}
	}
	return t
}

// worstP99 returns the highest p99 of the selected requests of any ten seconds, counted in whole
// seconds from the first cell. In a long phase a plain p99 would hide a short collapse.
func worstP99(cells []record.Cell, selects func(record.Class) bool, onlyAnswered bool) (worst float64) {
	const stretch = 10
	if len(cells) == 0 {
		return 0
	}
	secondOf := func(c record.Cell) int { return int((c.Slot - cells[0].Slot) / time.Second) }
	seconds := make([]record.Tally, max(stretch, secondOf(cells[len(cells)-1])+1))
	for _, c := range cells {
		if selects(c.Class) {
			seconds[secondOf(c)].Merge(c.Tally)
		}
	}
	for ; len(seconds) >= stretch; seconds = seconds[1:] {
		var t record.Tally
		for _, second := range seconds[:stretch] {
			t.Merge(second)
		}
		if onlyAnswered {
			t.Sent = t.Answered
		}
		worst = max(worst, t.Quantile(0.99))
	}
	return worst
}

// arrivals returns, in order, the selected receipts that reach into a window.
func arrivals(cells []record.Cell, selects func(record.Class) bool, window span) (list []record.Arrivals) {
	for i := range cells {
		if cells[i].Slot >= window.to || !selects(cells[i].Class) {
			continue
		}
		for _, a := range cells[i].Arrivals {
			if a.Last() >= window.from && a.First() < window.to {
				list = append(list, a)
			}
		}
	}
	slices.SortFunc(list, func(a, b record.Arrivals) int { return cmp.Compare(a.FirstMillis, b.FirstMillis) })
	return list
}

// count counts receipts, and gives those that straddle an edge to the side of their middle.
func count(list []record.Arrivals, window span) (total float64) {
	for _, a := range list {
		if window.holds((a.First() + a.Last()) / 2) {
			total += float64(a.Count)
		}
	}
	return total
}

// early is like count, and never overlooks a receipt that is known to be inside.
func early(list []record.Arrivals, window span) float64 {
	return max(count(list, window), float64(min(1, len(list))))
}

func perSecond(list []record.Arrivals, window span) Number {
	return ratio(count(list, window), (window.to - window.from).Seconds())
}

func longestGap(list []record.Arrivals, window span) (longest time.Duration) {
	last := window.from
	for _, a := range list {
		longest, last = max(longest, a.First()-last), max(last, a.Last())
	}
	return max(longest, window.to-last)
}

func (r *run) keepsUp(s record.Sample) bool {
	lag := format.Height(rejoinLag)
	if interval := r.rec.Run.BlockInterval; interval > 0 && s.Tick > 0 {
		made := (r.newest[s.Tick] - r.newest[s.Tick-1]) / format.Height(record.SamplePeriod/rejoinTime)
		lag = max(lag, min(made, format.Height(rejoinTime/interval)))
	}
	return s.Serving && s.Voting && s.Height+lag >= r.newest[s.Tick]
}

// rejoined returns how many seconds into a phase began the stretch, lasting to
// its end, in which every validator without a fault kept up and voted.
func (r *run) rejoined(p int) float64 {
	// The next phase's faults begin by the clock, a little before its moved edge.
	phase := span{r.spans[p].from, min(r.spans[p].to, r.planned[p+1])}
	settled := phase.from
	for _, v := range r.rec.Validators {
		fit := true
		for _, s := range v.Samples {
			if !phase.holds(s.At()) {
				continue
			}
			wasFit := fit
			fit = r.keepsUp(s) || under(v, s.At(), func(record.Strike) bool { return true })
			if fit && !wasFit {
				settled = max(settled, s.At())
			}
		}
		if !fit {
			return math.Inf(1)
		}
	}
	return (settled - phase.from).Seconds()
}

// peakMemory returns the most MiB that any one validator had in a window.
func (r *run) peakMemory(window span) (peak float64) {
	for _, v := range r.rec.Validators {
		for _, s := range samplesIn(v, window) {
			peak = max(peak, float64(s.MemoryMiB))
		}
	}
	return peak
}

// samplesIn returns the samples whose periods ended in a window.
func samplesIn(v record.Validator, window span) []record.Sample {
	after := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(v.Samples, t+1, func(s record.Sample, t time.Duration) int { return cmp.Compare(s.At(), t) })
		return i
	}
	return v.Samples[after(min(window.from, window.to)):after(window.to)]
}

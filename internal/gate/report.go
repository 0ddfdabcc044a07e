//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// targetTime is the longest that the gate should take on 32 cores with a warm build cache.
const targetTime = 15 * time.Minute

// A record is a result and the job that gave it.
type record struct {
	result
	job *job
}

func (r record) String() string {
	if r.job.test != nil || r.pkg == "" {
		return r.job.name
	}
	return r.pkg + " " + r.name + " (" + r.job.name + ")"
}

func records(jobs []*job, outcomes map[*job]outcome) (all []record) {
	for _, j := range jobs {
		for _, r := range outcomes[j].results {
			all = append(all, record{r, j})
		}
	}
	return all
}

// leftOver returns the jobs of the tests that were taken for quick, but of which go test -short has skipped a part.
func leftOver(jobs []*job, outcomes map[*job]outcome) []*job {
	skipped := map[[2]string]bool{}
	for _, r := range records(jobs, outcomes) {
		if r.job.test == nil && r.skipped != "" {
			skipped[[2]string{r.pkg, r.name}] = true
		}
	}
	return withNeeds(jobs, func(j *job) bool {
		return j.stage == quickStage && skipped[[2]string{j.test.pkg.ImportPath, j.test.name}]
	})
}

// table has a line for each result, with tabs between its verdict, seconds, package, name and job.
func table(all []record) string {
	var text strings.Builder
	for _, r := range all {
		fmt.Fprintf(&text, "%s\t%.1f\t%s\t%s\t%s\n", r.verdict, r.seconds, r.pkg, r.name, r.job.name)
	}
	return text.String()
}

// summarize returns the end of a run's output, and whether the run has passed.
// A test counts once, however many runs it has had, and as skipped only if all of them skipped it.
func summarize(jobs []*job, outcomes map[*job]outcome, took time.Duration) (string, bool) {
	var text strings.Builder
	all := records(jobs, outcomes)
	text.WriteString("== The slowest tests\n")
	slowest := slices.SortedStableFunc(slices.Values(all), func(a, b record) int { return cmp.Compare(b.seconds, a.seconds) })
	for _, r := range slowest[:min(len(slowest), 15)] {
		if r.seconds >= 1 {
			fmt.Fprintf(&text, "%6.0f s  %s\n", r.seconds, r)
		}
	}

	verdicts := verdictsOf(all)
	counts := map[string]int{}
	text.WriteString("== Tests that every run skipped, in whole or in part\n")
	for _, id := range slices.Sorted(maps.Keys(verdicts)) {
		r := verdicts[id]
		if counts[r.verdict]++; r.skipped != "" && counts["skip"] <= 30 {
			fmt.Fprintf(&text, "%s: %s\n", r.name, r.skipped)
		}
	}

	fmt.Fprintf(&text, "== All stages, in %.0f s\n%s", took.Seconds(), timesBy(jobs, outcomes, func(j *job) string { return j.stage }))
	fmt.Fprintf(&text, "== All pools\n%s", timesBy(jobs, outcomes, func(j *job) string { return string(j.class) }))
	if took > targetTime {
		fmt.Fprintf(&text, "The gate should take at most %v on 32 cores with a warm build cache.\n", targetTime)
	}

	passed, notRun := true, 0
	for _, o := range outcomes {
		if passed = passed && !o.failed; o.failed && o.results == nil {
			notRun++
		}
	}
	for _, r := range all {
		if r.verdict == "fail" {
			fmt.Fprintf(&text, "FAILED %s%s\n", r, r.howToRepeat())
		}
	}
	if notRun > 0 {
		fmt.Fprintf(&text, "FAILED %d jobs did not run, because a build failed or the run was stopped\n", notRun)
	}
	fmt.Fprintf(&text, "%d passed, %d failed, %d skipped\n", counts["pass"], counts["fail"]+notRun, counts["skip"])
	return text.String(), passed
}

// verdictsOf returns one result for each test: a failure if it has one, and otherwise that of the run that did most.
func verdictsOf(all []record) map[string]result {
	rank := func(r result) int {
		if r.verdict == "pass" && r.skipped != "" {
			return 2
		}
		return map[string]int{"skip": 1, "pass": 3, "fail": 4}[r.verdict]
	}
	verdicts := map[string]result{}
	for _, r := range all {
		// Among equals a test's own job knows best, since go test -short only says that a test is slow.
		if id := r.pkg + " " + r.name; rank(r.result) > rank(verdicts[id]) || rank(r.result) == rank(verdicts[id]) && r.job.test != nil {
			verdicts[id] = r.result
		}
	}
	return verdicts
}

func (r record) howToRepeat() string {
	var words string
	switch {
	case r.job.stage == buildStage:
		return ""
	case r.job.stage == "release":
		words = r.job.stage
	case r.job.stage == "race":
		words = "race " + r.job.test.name
	case r.job.test != nil:
		words = r.job.test.name
	case r.pkg != "":
		words = r.name
	default:
		words = r.job.stage
	}
	return "\n    to repeat it: .ci/run " + words
}

// timesBy has a line for each group of jobs, which says when they ran and what they cost.
func timesBy(jobs []*job, outcomes map[*job]outcome, group func(*job) string) string {
	groups := map[string][]outcome{}
	for _, j := range jobs {
		if o := outcomes[j]; o.ended > 0 {
			groups[group(j)] = append(groups[group(j)], o)
		}
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		sum := outcome{began: groups[name][0].began}
		for _, o := range groups[name] {
			sum.began, sum.ended, sum.cpu = min(sum.began, o.began), max(sum.ended, o.ended), sum.cpu+o.cpu
		}
		fmt.Fprintf(&text, "%-10s %4d jobs from %4.0f s to %4.0f s, %5.0f s of CPU\n", name, len(groups[name]), sum.began.Seconds(), sum.ended.Seconds(), sum.cpu.Seconds())
	}
	return text.String()
}

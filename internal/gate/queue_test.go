//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// play ends the running jobs in the order of their starts, and returns what started at each turn.
func play(cores int, jobs ...*job) string {
	all := make([]int, cores)
	for i := range all {
		all[i] = i
	}
	q := newQueue(newPools(all, 1), jobs)
	var running []*job
	var turns []string
	for ; len(q.pending) > 0; running = running[1:] {
		var started []string
		for _, j := range q.admit() {
			running, started = append(running, j), append(started, fmt.Sprint(j.name, q.running[j]))
		}
		turns = append(turns, strings.Join(started, " "))
		q.finish(running[0])
	}
	return strings.Join(turns, " | ")
}

func TestTheQueue(t *testing.T) {
	link := &job{name: "link", class: compute, seconds: 1}
	for _, c := range []struct {
		name  string
		cores int
		jobs  []*job
		want  string
	}{
		{"the longest chain starts first", 1, []*job{
			{name: "short", class: compute, seconds: 5}, link, {name: "long", class: compute, seconds: 9, after: []*job{link}},
		}, "link[0] | long[0] | short[0]"},
		{"small jobs do not pass a large one, but other classes do", 4, []*job{
			{name: "a", class: clock}, {name: "large", class: clock, places: 99}, {name: "b", class: clock}, {name: "c", class: compute},
		}, "a[1 2 3] c[0 1 2 3] | large[1 2 3] |  | b[1 2 3]"},
		{"quiet jobs share no core", 4, []*job{
			{name: "a", class: quiet, places: 2}, {name: "b", class: quiet}, {name: "c", class: quiet, places: 3},
		}, "a[0 1] b[2] | c[0 1 3] | "},
	} {
		if got := play(c.cores, c.jobs...); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAFailedBuildFailsWhatNeedsItAndNothingElse(t *testing.T) {
	shell := func(script string) []string { return []string{"sh", "-c", script} }
	build := &job{name: "build", stage: buildStage, class: setUp, vital: true, args: shell("echo broken; exit 1")}
	jobs := []*job{
		build,
		{name: "needy", class: clock, after: []*job{build}, args: shell("true")},
		{name: "other", class: compute, env: []string{"A=1"}, args: shell(`[ "$A" = 1 ] && chrt -p $$ | grep SCHED_IDLE`)},
	}
	var out strings.Builder
	r, err := newRunner(t.TempDir(), &out)
	if err != nil {
		t.Fatal(err)
	}
	r.run(t.Context(), jobs)
	summary, passed := summarize(jobs, r.outcomes, 0)
	if passed || !strings.HasSuffix(summary, "\n1 passed, 2 failed, 0 skipped\n") || !slices.Contains(strings.Split(out.String(), "\n"), "broken") {
		t.Errorf("it has passed: %v, with\n%s%s", passed, &out, summary)
	}
}

//go:build linux

package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A cost is how long a job took, and how many cores it kept busy meanwhile.
type cost struct{ seconds, cores float64 }

// costs only order the queue and fill its pools, so a missing, stale or damaged entry can only cost time.
type costs map[string]cost

// unknownSeconds puts a new job early in the queue, where it does least harm if it turns out to be long.
const unknownSeconds = 120

// parseCosts reads lines of the form SECONDS CORES NAME, and ignores all others.
func parseCosts(text string) costs {
	all := costs{}
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); len(fields) > 2 {
			seconds, _ := strconv.ParseFloat(fields[0], 64)
			cores, _ := strconv.ParseFloat(fields[1], 64)
			if seconds > 0 && cores >= 0 {
				all[strings.Join(fields[2:], " ")] = cost{seconds, cores}
			}
		}
	}
	return all
}

// apply gives a job its expected time, and its places unless it has declared them.
func (all costs) apply(j *job) {
	c, known := all[j.name]
	if !known && !j.isSmall() {
		c.seconds = unknownSeconds
	}
	if j.seconds = c.seconds; j.places == 0 && j.class != setUp {
		j.places = int(math.Round(c.cores))
	}
}

// isSmall reports whether a job needs no entry as long as it takes only seconds.
func (j *job) isSmall() bool {
	return j.stage == buildStage || j.test != nil && !j.test.slow && j.class != quiet
}

// note records what a job has cost.
func (all costs) note(j *job, c cost) {
	if all[j.name] = c; j.isSmall() && c.seconds < 10 {
		delete(all, j.name)
	}
}

// text returns the entries of those jobs that still exist.
func (all costs) text(jobs []*job) string {
	kept := map[string]string{}
	for _, j := range jobs {
		if c, known := all[j.name]; known {
			kept[j.name] = fmt.Sprintf("%.0f %.1f %s\n", math.Ceil(c.seconds), c.cores, j.name)
		}
	}
	text := []string{"# Seconds, busy cores and name of each job. To refresh this, copy bin/gate/times after a run on a quiet machine.\n"}
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		text = append(text, kept[name])
	}
	return strings.Join(text, "")
}

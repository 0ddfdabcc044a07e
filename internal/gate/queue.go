//go:build linux

package main

import (
	"cmp"
	"slices"
)

// A class names the pool of cores in which a job runs. The package's comment describes those of tests.
type class string

const (
	setUp   class = "set-up" // what all tests wait for
	compute class = "compute"
	clock   class = "clock"
	disk    class = "disk"
	quiet   class = "quiet"
)

// A job is one process.
type job struct {
	name, stage string
	test        *test // if it runs just that one
	inGate      bool  // .ci/run without arguments runs it

	class   class
	places  int     // how much of its pool it takes, in cores
	seconds float64 // how long it is expected to take
	after   []*job  // these must have ended first
	vital   bool    // if it fails, the jobs that wait for it cannot run

	compiler *job // compiles these packages for it beforehand
	packages []string

	dir       string
	args, env []string
	expects   []*test // if there are any, the job prints the events of go test -json, and must give a verdict on each
}

// A pool is the cores that the jobs of a class share, and how many places are left there.
type pool struct {
	cores []int
	free  int
}

// newPools divides a machine. Networks come in bursts, so the clock's pool has fewer places than cores.
// Computing gives way to the other classes, and would stand still if they had every core.
func newPools(cores []int, diskTurns int) map[class]*pool {
	n := len(cores)
	watched := cores[n/4:]
	return map[class]*pool{
		setUp:   {cores, n},
		compute: {cores, n},
		clock:   {watched, max(1, n*5/8)},
		disk:    {watched, diskTurns},
		quiet:   {slices.Clone(cores), n},
	}
}

// A queue decides which job runs when and on which cores.
type queue struct {
	pools   map[class]*pool
	waiting []*job
	running map[*job][]int // with their cores
	pending map[*job]bool  // waiting or running
}

// newQueue takes jobs in an order in which each comes after those that it waits for.
// It starts first the job with the longest chain of work that begins with it.
func newQueue(pools map[class]*pool, jobs []*job) *queue {
	q := &queue{pools: pools, running: map[*job][]int{}, pending: map[*job]bool{}}
	chain := map[*job]float64{}
	for _, j := range slices.Backward(jobs) {
		q.pending[j] = true
		j.places = min(max(j.places, 1), pools[j.class].free)
		chain[j] += j.seconds
		for _, earlier := range j.after {
			chain[earlier] = max(chain[earlier], chain[j])
		}
	}
	q.waiting = slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(chain[b], chain[a]) })
	return q
}

// admit returns the jobs that may start now. If a job does not fit, no later one of its class
// passes it, since a stream of small jobs would otherwise keep a large one waiting to the end.
func (q *queue) admit() (started []*job) {
	full := map[class]bool{}
	q.waiting = slices.DeleteFunc(q.waiting, func(j *job) bool {
		if full[j.class] || slices.ContainsFunc(j.after, func(earlier *job) bool { return q.pending[earlier] }) {
			return false
		}
		p := q.pools[j.class]
		if j.places > p.free {
			full[j.class] = true
			return false
		}
		p.free -= j.places
		if q.running[j] = p.cores; j.class == quiet {
			q.running[j], p.cores = slices.Clone(p.cores[:j.places]), p.cores[j.places:]
		}
		started = append(started, j)
		return true
	})
	return started
}

// finish frees a job's places.
func (q *queue) finish(j *job) {
	p := q.pools[j.class]
	if p.free += j.places; j.class == quiet {
		p.cores = slices.Sorted(slices.Values(slices.Concat(p.cores, q.running[j])))
	}
	delete(q.running, j)
	delete(q.pending, j)
}

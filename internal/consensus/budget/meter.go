package budget

import (
	"slices"
	"time"
)

const (
	// window is how many heights the measures are taken from.
	window = 15
	// untried stands in for each of them that a node has yet to see.
	untried = 100 * time.Millisecond
)

// A Meter measures the network by the rounds that decided the last few heights. It takes
// medians, which faulty proposers can move only while they have most of those heights.
// The zero value is ready.
type Meter struct {
	trips, builds [window]time.Duration
	samples       int
	steps         [window]time.Duration // newest first
}

// Decided takes a deciding round: how long after its opening the proposal arrived, and how
// long after that the decision came, which is two trips.
//
// A height that had to wait for the waits to grow suggests that the measures are wrong. It counts
// once more for each such round, so that two of them can turn a median, and one cannot.
//
// Any other height suggests that they are long enough, and a faulty builder can drag it out as far as
// they allow. So once the window is full, it counts as half more than the measure at most, or as untried.
func (m *Meter) Decided(round int, proposal, votes time.Duration) {
	trip := votes / 2
	if lateness(round) == 0 && m.samples >= window {
		trip = min(trip, max(m.median(m.trips)*3/2, untried))
	}
	for range min(1+lateness(round), window/2) {
		m.trips[m.samples%window] = trip
		m.builds[m.samples%window] = proposal - trip
		m.samples++
	}
}

// Precommitted takes how long a height took to be decided, once it had both a polka and a decided parent.
func (m *Meter) Precommitted(step time.Duration) {
	copy(m.steps[1:], m.steps[:])
	m.steps[0] = step
}

// Step returns how long that takes on average, which is the least time between two heights. It is zero at first.
// No height counts for over twice the median, so one stall does not slow those after it.
func (m *Meter) Step() (mean time.Duration) {
	most := 2 * slices.Sorted(slices.Values(m.steps[:]))[window/2]
	for _, step := range m.steps {
		mean += min(step, most) / window
	}
	return mean
}

// Measures returns the measures for a megablock that this node expects to take some work to
// build. They are higher if proposals have lately taken longer, as they do on slow machines.
//
// That is believed only so far. A build includes its waits, and those grow with the measure,
// so one application that used all of its time would be given ever more.
func (m *Meter) Measures(expected time.Duration) Measures {
	measured := min(m.median(m.builds), 2*expected+untried)
	return Measures{Trip: m.median(m.trips), Work: max(expected, measured)}
}

// VotesDue returns how long after its own first vote a validator should have seen the height decided: half more
// than the quickest recent height took. It then asks for the votes that it lacks.
//
// The median would not do. A height whose votes are withheld lasts until they are asked for, and so would put off the next asks.
func (m *Meter) VotesDue() time.Duration { return max(3*m.sorted(m.trips)[0], 2*untried) }

func (m *Meter) median(samples [window]time.Duration) time.Duration {
	return m.sorted(samples)[window/2]
}

func (m *Meter) sorted(samples [window]time.Duration) [window]time.Duration {
	for i := m.samples; i < window; i++ {
		samples[i] = untried
	}
	slices.Sort(samples[:])
	return samples
}

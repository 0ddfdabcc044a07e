package record

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

const (
	// Grain is the finest slot of time by which requests and receipts are counted.
	Grain = 100 * time.Millisecond
	// Slots last at most a second until FineUntil into a phase, and Coarsest after it.
	FineUntil = 10 * time.Minute
	Coarsest  = 10 * time.Second
)

// A Class is all that a check can ask about a request. Which phase it belongs
// to and whether it was exposed follow from Slot once the run is over, when the
// real times of faults and spikes are known.
type Class struct {
	Slot   time.Duration // the start of the slot in which it was meant to be sent
	Stream int           // see [workload.Workload.StreamNames]
	Apps   workload.Apps
	Bundle bool
	Read   bool
}

// A Cell counts the requests of one class.
type Cell struct {
	Class
	Tally
	Arrivals []Arrivals // of final receipts, in order
}

// A Tally counts what became of some requests.
type Tally struct {
	Sent     uint64
	Attempts uint64 // every sending of them: first attempts, hedges and retries
	Answered uint64
	Refused  uint64            // got a refusal, and never an answer
	Sound    uint64            // answered transactions that were not built to fail
	Rejected uint64            // those of the sound ones that failed all the same
	Codes    map[string]uint64 // of the answers that are rejections
	Latency  Histogram
}

// Merge adds the counts of other.
func (t *Tally) Merge(other Tally) {
	t.Sent += other.Sent
	t.Attempts += other.Attempts
	t.Answered += other.Answered
	t.Refused += other.Refused
	t.Sound += other.Sound
	t.Rejected += other.Rejected
	for code, count := range other.Codes {
		t.Reject(code, count)
	}
	t.Latency.Merge(other.Latency)
}

// Reject counts answers that are rejections with a code.
func (t *Tally) Reject(code string, count uint64) {
	if t.Codes == nil {
		t.Codes = map[string]uint64{}
	}
	t.Codes[code] += count
}

// Quantile returns a quantile of latency in milliseconds, which is infinite
// for a request without an answer.
func (t *Tally) Quantile(q float64) float64 { return t.Latency.Quantile(q, t.Sent) }

// Arrivals are the receipts that came within one [Grain]. The first and last
// make every gap that is longer than a grain exact.
type Arrivals struct {
	FirstMillis, LastMillis uint32
	Count                   uint32
}

// First returns when the first receipt came.
func (a Arrivals) First() time.Duration { return time.Duration(a.FirstMillis) * time.Millisecond }

// Last returns when the last receipt came.
func (a Arrivals) Last() time.Duration { return time.Duration(a.LastMillis) * time.Millisecond }

// Answer counts the answer to a request that was meant to be sent at due.
func (c *Cell) Answer(due, now time.Duration) {
	c.Answered++
	c.Latency.Add(now - due)
	if !c.Read {
		millis := uint32(now / time.Millisecond)
		c.arrive(Arrivals{millis, millis, 1})
	}
}

func (c *Cell) arrive(a Arrivals) {
	i, found := slices.BinarySearchFunc(c.Arrivals, a, func(x, y Arrivals) int {
		return cmp.Compare(x.First()/Grain, y.First()/Grain)
	})
	if !found {
		c.Arrivals = slices.Insert(c.Arrivals, i, a)
		return
	}
	old := c.Arrivals[i]
	c.Arrivals[i] = Arrivals{min(old.FirstMillis, a.FirstMillis), max(old.LastMillis, a.LastMillis), old.Count + a.Count}
}

// Cells holds a cell for each class that has occurred.
type Cells map[Class]*Cell

// Of returns the cell of a class, and makes it if need be.
func (cs Cells) Of(class Class) *Cell {
	cell := cs[class]
	if cell == nil {
		cell = &Cell{Class: class}
		cs[class] = cell
	}
	return cell
}

// Merge adds the counts of other.
func (cs Cells) Merge(other Cells) {
	for class, from := range other {
		into := cs.Of(class)
		into.Merge(from.Tally)
		for _, arrivals := range from.Arrivals {
			into.arrive(arrivals)
		}
	}
}

// List returns the cells by slot.
func (cs Cells) List() []Cell {
	list := make([]Cell, 0, len(cs))
	for _, cell := range cs {
		list = append(list, *cell)
	}
	slices.SortFunc(list, func(a, b Cell) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Apps, b.Apps))
	})
	return list
}

// Slots cuts one phase into slots: fine wherever a check may draw a line, and
// coarser the further the phase goes, so that hours make a small record.
type Slots struct{ fineFor time.Duration }

// SlotsOf returns the slots of a phase.
func SlotsOf(w *workload.Workload, phase int) Slots {
	// How much later than planned a fault may make a phase begin.
	const drift = 10 * time.Second
	s := Slots{drift}
	for _, check := range w.Pass {
		if !check.Selects(w.Phases[phase].Name) {
			continue
		}
		s.fineFor = max(s.fineFor, check.Skip.Duration()+drift)
		if check.Only == workload.OnlyExposed || check.Only == workload.OnlyBystanders {
			s.fineFor = max(s.fineFor, w.Phases[phase].Seconds.Duration())
		}
	}
	return s
}

// Start returns the start of the slot that holds a time into the phase.
func (s Slots) Start(offset time.Duration) time.Duration {
	switch {
	case offset < s.fineFor:
		return offset.Truncate(Grain)
	case offset < FineUntil:
		return max(s.fineFor, offset.Truncate(time.Second))
	}
	return max(s.fineFor, offset.Truncate(Coarsest))
}

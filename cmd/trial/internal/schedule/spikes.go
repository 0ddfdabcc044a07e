package schedule

import (
	"iter"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

// An Entry is a position in a phase's list of spikes or faults.
type Entry struct{ Phase, Index int }

// Spikes yields, in order and without end, how far into its phase each spike
// of an entry starts on a validator, and in which application. Only local
// spikes differ between validators. An entry that chance would leave idle
// spikes once all the same.
func Spikes(w *workload.Workload, entry Entry, validator int) iter.Seq2[time.Duration, workload.App] {
	phase := w.Phases[entry.Phase]
	spike := phase.Spikes[entry.Index]
	drawers := w.Validators
	if spike.Kind != workload.SpikeLocal {
		validator, drawers = 0, 1
	}
	// A spike in the last moments might find no transaction left to strike.
	horizon := phase.Seconds.Duration() * 9 / 10
	idle := true
	for v := 0; v < drawers && idle; v++ {
		for at := range draw(w, entry, v) {
			idle = at >= horizon
			break
		}
	}
	return func(yield func(time.Duration, workload.App) bool) {
		r := w.Rand("forced spike", phase.Name, entry.Index)
		apps := slices.Collect(spike.Apps.All())
		if idle && r.IntN(drawers) == validator && !yield(horizon/3, apps[r.IntN(len(apps))]) {
			return
		}
		draw(w, entry, validator)(yield)
	}
}

func draw(w *workload.Workload, entry Entry, validator int) iter.Seq2[time.Duration, workload.App] {
	const horizon = 7 * 24 * time.Hour // longer than any phase; ends the search when per_s is tiny
	phase := w.Phases[entry.Phase]
	spike := phase.Spikes[entry.Index]
	return func(yield func(time.Duration, workload.App) bool) {
		r := w.Rand("spikes", phase.Name, entry.Index, validator)
		for second := time.Duration(0); second < horizon && spike.PerSecond > 0; second += time.Second {
			// Anywhere in its second, lest spikes fall in step with the blocks.
			at := second + time.Duration(r.Int64N(int64(time.Second)))
			for app := range spike.Apps.All() {
				if r.Float64() < spike.PerSecond && !yield(at, app) {
					return
				}
			}
		}
	}
}

// A Carrier is an account, numbered after the workload's own, whose
// transactions carry one entry's input or leg spikes into one application.
type Carrier struct {
	Entry
	App     workload.App
	Account int
}

// Carriers returns the workload's carriers.
func Carriers(w *workload.Workload) []Carrier {
	var carriers []Carrier
	for p, phase := range w.Phases {
		for i, spike := range phase.Spikes {
			if !spike.Kind.Carried() {
				continue
			}
			for app := range spike.Apps.All() {
				carriers = append(carriers, Carrier{Entry{p, i}, app, w.Accounts + len(carriers)})
			}
		}
	}
	return carriers
}

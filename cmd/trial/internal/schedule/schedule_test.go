package schedule

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

func TestAPhaseWaitsForItsHeights(t *testing.T) {
	w := &workload.Workload{Phases: []workload.Phase{{Seconds: 5}, {Seconds: 10, MinHeights: 20}, {Seconds: 5}}}
	for name, c := range map[string]struct {
		height func(second int) int
		end    time.Duration
	}{
		"fast":    {func(s int) int { return 10 * s }, 15 * time.Second},
		"slow":    {func(s int) int { return s }, 28 * time.Second},
		"stalled": {func(s int) int { return min(s, 8) }, 10*time.Second + maxStall},
	} {
		timeline := New(w, time.Now())
		for second := range 200 {
			timeline.Observe(uint64(c.height(second)), time.Duration(second)*time.Second)
		}
		want := []time.Duration{0, 5 * time.Second, c.end, c.end + 5*time.Second}
		if got := timeline.Edges(); !slices.Equal(got, want) {
			t.Errorf("%s: edges %v, want %v", name, got, want)
		}
	}
}

func TestArrivalsRampAndBurst(t *testing.T) {
	w := &workload.Workload{}
	arrivals := NewArrivals(w.Rand(), 1000, workload.Load{Start: 0, End: 10}, 10, &workload.Burst{Every: 500, Width: 100})
	var counts [12]float64
	for last := time.Duration(0); ; {
		at, _ := arrivals.Next()
		if at < last || at%(500*time.Millisecond) > 100*time.Millisecond {
			t.Fatalf("arrival at %v after %v", at, last)
		}
		if last = at; at >= 12*time.Second {
			break
		}
		counts[at/time.Second]++
	}
	for second, got := range counts {
		if want := 1000 * min(10, float64(second)+0.5); math.Abs(got-want) > 5*math.Sqrt(want) {
			t.Errorf("second %d: %v arrivals, want %v", second, got, want)
		}
	}
}

func TestEverySpikeEntryFires(t *testing.T) {
	for _, kind := range []workload.SpikeKind{workload.SpikeShared, workload.SpikeLocal} {
		spike := workload.Spike{Apps: workload.AllApps, Kind: kind, PerSecond: 1e-5}
		w := &workload.Workload{Validators: 4, Phases: []workload.Phase{{Seconds: 10, Spikes: []workload.Spike{spike}}}}
		fired := 0
		for validator := range w.Validators {
			for at := range Spikes(w, Entry{}, validator) {
				if at >= 10*time.Second {
					break
				}
				fired++
			}
		}
		if want := map[workload.SpikeKind]int{workload.SpikeShared: 4, workload.SpikeLocal: 1}[kind]; fired != want {
			t.Errorf("%s fired %d times, want %d", kind, fired, want)
		}
	}
}

package spare

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/internal/base/must"
)

func TestOnlyTheComputationHasALowPriority(t *testing.T) {
	const nicest = 19
	before := must.Get(threadNiceness())
	for range 3 * maxThreads {
		var during int
		Do(func() { during = must.Get(threadNiceness()) })
		if want := min(before+niceness, nicest); during != want {
			t.Fatalf("a computation ran with niceness %d, want %d", during, want)
		}
		if after := must.Get(threadNiceness()); after != before {
			t.Fatalf("the caller's niceness went from %d to %d", before, after)
		}
	}
}

func TestTheProcessorsFollowTheCores(t *testing.T) {
	var all, one unix.CPUSet
	must.Do(unix.SchedGetaffinity(unix.Getpid(), &all))
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	processorsOn := func(set *unix.CPUSet) int {
		must.Do(unix.SchedSetaffinity(unix.Getpid(), set))
		refits = rate.Sometimes{Interval: refits.Interval} // as if a second had passed
		Do(func() {})
		return runtime.GOMAXPROCS(0)
	}
	if before, starved, after := processorsOn(&all), processorsOn(&one), processorsOn(&all); starved != 2 || after != before {
		t.Errorf("it has had %d processors, %d on one core, and then %d", before, starved, after)
	}
}

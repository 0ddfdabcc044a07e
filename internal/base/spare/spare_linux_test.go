package spare

import (
	"testing"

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

package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestOneHeightThatAnArchiveLacksHoldsNoOthers(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a height that an archive lacks and no validator can read stops all pruning above it")
	const lacked, last = 5, 4 * minHeights
	g := historytest.Genesis(4, 1, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	f.followers = func() []string { return []string{"archive"} }
	for chain.Height() < last {
		f.add(chain.Next(nil))
	}
	f.Retain(last)
	f.check(f.SetDamaged(lacked, true))
	f.check(f.Claim(0, lacked, heights.Only(lacked).Plus(heights.From(last+1))...))
	if f.check(f.Prune()); f.Held().Count() > 3*minHeights {
		bug.Errorf("it holds %v", f.Held())
	}
}

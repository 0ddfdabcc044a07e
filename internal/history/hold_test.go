package history

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

func TestPeersHoldHeightsOnlyWithinBounds(t *testing.T) {
	t.Parallel()
	const last, doomed = minHeights + 40, 40
	holdLarge := func(bytes int64, free uint64) func(*fixture) {
		return func(f *fixture) {
			f.Hold(1, 25)
			f.Hold(2, 30)
			f.diskUsage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: free}, nil }
			large := *must.Get(f.summary(26))
			large.bytes += bytes
			f.summaries.forget(func(height format.Height) bool { return height == 26 })
			f.summaries.put(26, &large)
		}
	}
	for _, c := range []struct {
		name string
		ask  func(f *fixture)
		base format.Height
	}{
		{"a hold", func(f *fixture) { f.Hold(1, 25) }, 25},
		{"the lowest of several", func(f *fixture) { f.Hold(1, 30); f.Hold(2, 25); f.Hold(3, math.MaxInt) }, 25},
		{"a hold that has moved on", func(f *fixture) { f.Hold(1, 25); f.Hold(1, 30) }, 30},
		{"a hold that was ended", func(f *fixture) { f.Hold(1, 25); f.Hold(1, 0) }, doomed},
		{"a hold that was not renewed", func(f *fixture) {
			f.Hold(1, 25)
			f.holds.byPeer[1] = hold{25, f.holds.byPeer[1].until.Add(-holdLease - time.Second)}
		}, doomed},
		{"the oldest", func(f *fixture) { f.Hold(1, 1) }, 1},
		{"under a quarter of the free space", holdLarge(9<<30, 40<<30), 25},
		{"over a quarter, beside another", holdLarge(10<<30, 40<<30), 30},
		{"too late", func(f *fixture) { f.Hold(1, 25); f.check(f.Prune()); f.Hold(1, 1) }, 25},
		{"too many bytes", func(f *fixture) {
			f.Hold(1, 25)
			large := *must.Get(f.summary(26))
			large.bytes += maxHeldBytes
			f.summaries.forget(func(height format.Height) bool { return height == 26 })
			f.summaries.put(26, &large)
		}, doomed},
		{"a disk that is nearly full", func(f *fixture) {
			f.Hold(1, 25)
			f.diskUsage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: spareBytes - 1}, nil }
		}, doomed},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := historytest.Genesis(4, 3, window)
			g.BlockInterval.Duration = 30 * time.Second
			chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
			for chain.Height() < last {
				f.add(chain.Next(nil))
			}
			f.Retain(last)
			c.ask(f)
			if f.check(f.Prune()); f.Base() != c.base {
				t.Fatalf("history starts above %d, want %d", f.Base(), c.base)
			}
			must.Get(order.Restore(g, must.Get(f.Certificate(c.base)).Manifest, f))
		})
	}
}

func TestAHoldLastsWhileTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a slow snapshot loses its heights although the peer has room for them")
	const last, held = minHeights + 40, 25
	g := historytest.Genesis(4, 3, window)
	g.BlockInterval.Duration = 30 * time.Second
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	for chain.Height() < last {
		f.add(chain.Next(nil))
	}
	f.Retain(last)
	f.Hold(1, held)
	f.diskUsage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: 400 << 30}, nil }
	large := *must.Get(f.summary(held + 1))
	large.bytes += 100 << 30
	f.summaries.forget(func(height format.Height) bool { return height == held+1 })
	f.summaries.put(held+1, &large)
	if f.check(f.Prune()); f.Base() > held {
		bug.Errorf("with 400 GiB free, history starts above %d, and the peer needs it above %d", f.Base(), held)
	}
}

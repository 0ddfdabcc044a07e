package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// An earlier release noted no running time in a summary, and no holes in the layout. Were its
// history refused, a network that upgraded every node would have none left.
func TestTheHistoryOfAnEarlierReleaseOpens(t *testing.T) {
	g, disk, retention := historytest.Genesis(4, 2, window), vfs.NewMem(), Retention{Age: time.Second}
	chain, f := historytest.NewChain(g), open(t, g, disk, retention)
	var heights []*historytest.Height
	for chain.Height() < 100 {
		heights = append(heights, f.add(chain.Next(chain.Traffic(2))))
	}
	f.Retain(10)
	f.check(f.Prune())
	uints := func(values ...uint64) (b []byte) {
		for _, value := range values {
			b = codec.AppendUint(b, value)
		}
		return b
	}
	f.check(f.db.commit(func(b *pebble.Batch) {
		set(b, layoutKey, uints(0, uint64(f.floor), 0, 0, 1, 10, uint64(growing)))
		for height := f.floor; height <= chain.Height(); height++ {
			at := must.Get(f.summary(height))
			value := uints(uint64(at.time), uint64(at.oldest), uint64(at.bytes), uint64(at.volume), 0, uint64(len(at.batches)))
			for _, digest := range at.batches {
				value = append(value, digest[:]...)
			}
			set(b, key(height, kindSummary), value)
		}
	}))
	f.close()

	f = open(t, g, disk, retention)
	f.expectWayBack(heights, 0, 10)
	f.add(chain.Next([]*format.Tx{chain.Tx(chain.Height()+window, 0)}))
	f.Retain(chain.Height())
	if f.check(f.Prune()); f.Base() <= 10 {
		t.Error("it is not pruned any more")
	}
}

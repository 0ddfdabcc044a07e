package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

//gate:race never
func TestThePiecesOfRowsAndKeysCostNoHeights(t *testing.T) {
	const retention = 128 << 20
	for _, end := range []keyset.Minute{keyset.Rows, keyset.Rows - 1} {
		g := historytest.Genesis(4, 1, window)
		chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Bytes: retention})
		for height := format.Height(1); height <= 2*minHeights; height++ {
			f.add(chain.Next(chain.Traffic(1)))
			f.check(f.AddKeyPieces([]keyset.Piece{{End: end, Height: height, Bytes: make([]byte, retention/(2*minHeights))}}))
		}
		f.check(f.db.flush())
		f.Retain(chain.Height())
		if f.check(f.Prune()); f.Base() > 0 {
			t.Errorf("it has pruned %d small heights, and takes %d MiB", f.Base(), f.Size()>>20)
		}
		f.close()
	}
}

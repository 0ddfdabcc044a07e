package catchup

import (
	"context"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
)

func TestFullHeightsAfterSmallOnesAreNotAllHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const small, newest = 100, 200
		full := &order.Megablock{Batches: []*format.Batch{{Bytes: make([]byte, format.MaxCutBytes)}}}
		p := newPipeline(func(_ context.Context, height format.Height) (*order.Megablock, error) {
			if height <= small {
				return new(order.Megablock), nil
			}
			return full, nil
		})
		defer p.close()
		for height := format.Height(1); height <= newest; height++ {
			known := format.Height(small)
			if height > small {
				known = newest
			}
			<-p.reach(height, known).done()
			synctest.Wait()
			if held := len(p.tasks) * format.MaxCutBytes; height > small && held > aheadBytes+format.MaxCutBytes {
				t.Fatalf("%d MiB are held at height %d", held>>20, height)
			}
			p.forget(height)
		}
	})
}

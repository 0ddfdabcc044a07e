package order_test

import (
	"runtime"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// densest returns distinct transactions of so many empty legs, each from a payer of its own.
func densest(count, legs int, app string) (txs []*format.Tx) {
	for i := range count {
		draft := format.Draft{Expiry: 2, Legs: slices.Repeat([]format.Leg{{App: app}}, legs)}
		txs = append(txs, unsigned(draft, format.Address{1, byte(i), byte(i >> 8), byte(i >> 16)}))
	}
	return txs
}

// What a node holds of a replay, and for an application that lags, is bounded by this weight.
func TestBatchesTakeUnderTwoAndAHalfTimesTheirWeight(t *testing.T) {
	for legs := 1; legs <= format.MaxLegs; legs++ {
		encoded := format.NewBatch(0, 1, format.Hash{}, densest(4000, legs, "ab")).Bytes
		before := liveBytes()
		var batches []*format.Batch
		for range 4 {
			batches = append(batches, must.Get(format.ParseBatch(slices.Clone(encoded))))
		}
		if parsed, weight := int(liveBytes()-before), order.BatchesWeight(batches); parsed > weight*5/2 {
			t.Errorf("transactions of %d legs that weigh %d kB take %d kB", legs, weight/1000, parsed/1000)
		}
		runtime.KeepAlive(encoded)
	}
}

func TestWaitingBundlesTakeAboutThreeTimesTheirWeightAtMost(t *testing.T) {
	const bundles = 20_000
	for _, legs := range []int{2, format.MaxLegs} {
		before := liveBytes()
		c, txs := &chain{State: order.New(network)}, densest(bundles, legs, "a")
		weight := bundles * (len(txs[0].Bytes) + 256)
		c.commit(c.Order(0, batchesOf(txs...)), nil, make([]int, 3), nil)
		c.records = nil
		kept := int(liveBytes() - before)
		if waiting := c.Order(0, nil).Waiting.Len(); waiting != bundles || kept > weight*13/4 {
			t.Errorf("%d bundles of %d legs weigh %d kB, and take %d kB", waiting, legs, weight/1000, kept/1000)
		}
	}
}

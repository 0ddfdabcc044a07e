package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// The lookup has scanned the index before the hole is cut. It goes on once the sweep
// has deleted the key that says where its transaction was settled, but has yet to empty the caches.
func TestALookupThatASweepOvertakesCallsNoSettledTransactionPending(t *testing.T) {
	const down = format.Part(1)
	g := historytest.Genesis(2, 2, 4)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	grow := func(height format.Height) {
		for chain.Height() < height {
			f.add(chain.Next(nil, down))
		}
	}
	grow(10)
	waiting := chain.Tx(chain.Height()+2, down)
	f.add(chain.Next([]*format.Tx{waiting}, down))
	grow(50)
	settled := chain.Tx(chain.Height()+2, 0)
	f.add(chain.Next([]*format.Tx{settled}, down))
	grow(300)
	f.expect(settled.ID, Final)

	want := map[format.ID]State{settled.ID: Pruned, waiting.ID: Pending}
	leads, before := map[format.ID]lead{}, f.held()
	for id := range want {
		found, _, err := f.scan(&id)
		f.check(err)
		leads[id] = found[0]
	}
	height := leads[settled.ID].height
	record := must.Get(f.Record(height))
	f.Retain(chain.Height(), 5)
	f.check(f.Prune())
	if !f.held().hollow(height) {
		t.Fatalf("no hole was cut: %+v", f.held().layout)
	}
	must.Get(f.records.get(height, func() (*order.Record, error) { return record, nil }))

	for id, l := range leads {
		if fate, err := f.follow(l, id, before); err != nil || fate.State != want[id] {
			t.Errorf("the transaction of height %d is %v, not %v: %v", l.height, fate.State, want[id], err)
		}
	}
}

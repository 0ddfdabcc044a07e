package order_test

import (
	"maps"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// receipt orders a transaction that ends at once.
func (g *governed) receipt(tx *format.Tx) format.Receipt {
	batches := batchesOf(tx)
	return g.commit(g.Order(g.time, batches), batches, make([]int, 3), nil).Results.Receipt(g.Height(), format.NodePart, 0, 0)
}

func TestAReceiptShowsWhetherItUsedItsReference(t *testing.T) {
	format3Mends(t, "some rejections are missing from their reference's history", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		decides := func() bool {
			tx := g.referring(1, 7, leg("give", account(1), 5))
			return tx.Concerns(format.Subject{Account: account(1), Reference: 7}, g.receipt(tx))
		}
		first, duplicate := decides(), decides()
		return !first || duplicate
	})
}

func TestAReceiptShowsWhatItsRowCost(t *testing.T) {
	format3Mends(t, "no receipt shows that a row was bought", func() *governed { return priced(t, &genesis.Prices{Row: 9}) }, func(g *governed) bool {
		var charges []uint64
		for _, next := range []func() *format.Tx{
			func() *format.Tx { return g.referring(1, 1, leg("nothing")) },
			func() *format.Tx { return g.referring(1, 2, leg("lock", account(1))) },
			func() *format.Tx { return g.sign(keyOf(2), leg("lock", account(2)), leg("nothing")) },
			func() *format.Tx { return g.sign(keyOf(2), leg("lock", account(2))) },
		} {
			charges = append(charges, g.receipt(next()).Marks().RowCharge)
		}
		return !slices.Equal(charges, []uint64{9, 0, 0, 9})
	})
}

func TestTheChargeForARowOutlastsAWaitAndARestart(t *testing.T) {
	g := priced(t, &genesis.Prices{Row: 9})
	g.enact(leg("set", "format", 3))
	single := g.referring(1, 1, legA)
	g.order(single, g.referring(1, 2, legA), g.referring(2, 1, legA, legB))
	g.State = must.Get(order.Restore(g.genesis, g.last, &g.chain))

	prompt := g.referring(3, 1, legA)
	batches := batchesOf(prompt)
	o := g.Order(0, batches)
	transcript := format.Transcript{{Bundle: slices.Collect(o.Waiting.All())[0].Position, Outcome: format.Reject(0, format.CodeDuplicate, "an application's word")}}
	settled := g.commit(o, batches, []int{2, 0, 0}, transcript)
	if got := settled.Results[0].List[0].Marks; got != (format.Marks{RowCharge: 9, UsedReference: true}) {
		t.Errorf("the bundle has the marks %+v", got)
	}
	recalled, _, err := order.Recall(g.genesis, &g.chain, g.Height(), transcript)
	must.Do(err)
	for _, work := range [][]order.Work{settled.Work, recalled} {
		for i, tx := range []*format.Tx{single, prompt} {
			if got := work[0].Segments[i].RowCharges; !maps.Equal(got, order.RowCharges{tx.ID: 9}) {
				t.Errorf("segment %d has the charges %v", i, got)
			}
		}
	}
}

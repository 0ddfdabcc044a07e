package lane

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestABystanderWithAReferenceIsCopiedOutOfAFloodedLane(t *testing.T) {
	bug := knownbug.Expect(t, "a transaction with a reference waits behind its validator's flood")
	const flooder = 3
	flood := format.Draft{Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: "exchange"}}}
	copies := func(reference uint64) (n int) {
		payment := format.Draft{Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: "ledger"}}}
		payment.Reference = reference
		txs := append(slices.Repeat([]*format.Tx{must.Get(flood.Sign(rushPayer))}, 9), must.Get(payment.Sign(rushPayer)))
		for self := range flooder {
			p, roster := testPool(4)
			p.addValid(newChain(flooder, 6, txs)...)
			p.lastOrdered = p.lanes[flooder].unordered[0].arrived.Add(overdueAfter)
			n += len(p.rescue(self, roster, p.limits.share))
		}
		return n
	}
	if copies(0) == 0 {
		t.Fatal("not even a payment without a reference is copied")
	}
	if copies(1) == 0 {
		bug.Errorf("no validator has copied it")
	}
}

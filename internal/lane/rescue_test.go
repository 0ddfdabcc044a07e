package lane

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestOnlyBystandersOfAFloodAreCopiedAndEachByOneValidatorOnce(t *testing.T) {
	const flooder, batches = 3, 6
	calling := func(app string, reference uint64) *format.Tx {
		draft := format.Draft{Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: app}}}
		draft.Reference = reference
		return must.Get(draft.Sign(rushPayer))
	}
	flood, payment := slices.Repeat([]*format.Tx{calling("exchange", 0)}, 9), calling("ledger", 0)
	for name, c := range map[string]struct {
		txs    []*format.Tx
		change func(p *pool, self int)
		want   int
	}{
		"a flood":           {append(flood[:9:9], payment), func(*pool, int) {}, batches},
		"a mix":             {append(flood[:2:2], payment), func(*pool, int) {}, 0},
		"a reference":       {append(flood[:9:9], calling("ledger", 1)), func(*pool, int) {}, 0},
		"a lane that flows": {append(flood[:9:9], payment), func(p *pool, _ int) { p.lastOrdered = p.lastOrdered.Add(-time.Millisecond) }, 0},
		"unchecked batches": {append(flood[:9:9], payment), func(p *pool, _ int) {
			for _, h := range p.lanes[flooder].unordered {
				h.status = unchecked
			}
		}, 0},
		"a backlog in its own lane too": {append(flood[:9:9], payment), func(p *pool, self int) {
			p.extend(newChain(self, 1, flood)[0], p.lanes[flooder].unordered[0].arrived)
		}, 0},
	} {
		var copied []*format.Tx
		for self := range flooder {
			p, roster := testPool(4)
			p.addValid(newChain(flooder, batches, c.txs)...)
			p.lastOrdered = p.lanes[flooder].unordered[0].arrived.Add(overdueAfter)
			c.change(p, self)
			copied = slices.Concat(copied, p.rescue(self, roster, p.limits.share), p.rescue(self, roster, p.limits.share))
		}
		if len(copied) != c.want || slices.ContainsFunc(copied, func(tx *format.Tx) bool { return tx.ID != payment.ID }) {
			t.Errorf("with %s, %d are copied, want %d payments", name, len(copied), c.want)
		}
	}
}

func TestAFloodIsFoundByItsWeightAndItsPayers(t *testing.T) {
	const flooder, batches = 3, 6
	signed := func(app string, payer, bytes int) *format.Tx {
		seed := format.Sum([]byte{byte(payer), byte(payer >> 8)})
		draft := format.Draft{Salt: salt.Add(1), Expiry: 1 << 40, Legs: []format.Leg{{App: app, Call: make([]byte, bytes)}}}
		return must.Get(draft.Sign(ed25519.NewKeyFromSeed(seed[:])))
	}
	for name, c := range map[string]struct {
		tx   func(batch, i int) *format.Tx
		want int // of each batch of 40
	}{
		"a few large ones among many payments": {func(_, i int) *format.Tx {
			if i%20 == 7 {
				return signed("exchange", 0, 100_000)
			}
			return signed("ledger", i, 0)
		}, 38},
		"two payers beside a trader": {func(batch, i int) *format.Tx {
			if i == 5 {
				return signed("exchange", 100+batch, 0)
			}
			return signed("exchange", batch%2, 0)
		}, 1},
		"a crowd": {func(batch, i int) *format.Tx { return signed("exchange", 40*batch+i, 0) }, 0},
	} {
		var chain []*format.Batch
		for batch, prev := 0, (format.Hash{}); batch < batches; batch++ {
			txs := make([]*format.Tx, 40)
			for i := range txs {
				txs[i] = c.tx(batch, i)
			}
			chain = append(chain, format.NewBatch(flooder, uint64(batch+1), prev, txs))
			prev = chain[batch].Digest
		}
		copied := 0
		for self := range flooder {
			p, roster := testPool(4)
			p.addValid(chain...)
			p.lastOrdered = p.lanes[flooder].unordered[0].arrived.Add(overdueAfter)
			copied += len(p.rescue(self, roster, p.limits.share))
		}
		if copied != batches*c.want {
			t.Errorf("%s: %d are copied, want %d", name, copied, batches*c.want)
		}
	}
}

package lane

import (
	"slices"
	"testing"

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
		"a lane that flows": {append(flood[:9:9], payment), func(p *pool, _ int) { p.height-- }, 0},
		"unchecked batches": {append(flood[:9:9], payment), func(p *pool, _ int) {
			for _, h := range p.lanes[flooder].unordered {
				h.status = unchecked
			}
		}, 0},
		"a backlog in its own lane too": {append(flood[:9:9], payment), func(p *pool, self int) {
			p.extend(newChain(self, 1, flood)[0], epoch).height = 0
		}, 0},
	} {
		var copied []*format.Tx
		for self := range flooder {
			p, roster := testPool(4)
			p.addValid(newChain(flooder, batches, c.txs)...)
			p.height += overdueAfter
			c.change(p, self)
			copied = slices.Concat(copied, p.rescue(self, roster, p.limits.share), p.rescue(self, roster, p.limits.share))
		}
		if len(copied) != c.want || slices.ContainsFunc(copied, func(tx *format.Tx) bool { return tx.ID != payment.ID }) {
			t.Errorf("with %s, %d are copied, want %d payments", name, len(copied), c.want)
		}
	}
}

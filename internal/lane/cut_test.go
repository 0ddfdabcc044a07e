package lane

import (
	"testing"
	"time"
)

func TestACutTakesUncheckedBatchesOnlyWhileThatCostsLittle(t *testing.T) {
	const room = 3
	for name, c := range map[string]struct {
		change       func(*pool)
		failed, want int
	}{
		"all is well":          {func(*pool) {}, 0, 1 + room},
		"a round has failed":   {func(*pool) {}, 1, 1},
		"another lane forges":  {func(p *pool) { p.lanes[2].restricted = true }, 0, 1},
		"this node is starved": {func(p *pool) { p.starvedUntil = epoch.Add(time.Second) }, 0, 1},
	} {
		p, roster := testPool(4)
		chain := newChain(1, 10, newTxs(2))
		p.addValid(chain[0])
		for _, b := range chain[1:] {
			p.extend(b, epoch)
		}
		p.limits.windowWeight = uncheckedPart * room * weighBatch(chain[0])
		c.change(p)
		if got := len(p.named(p.cut(c.failed, c.failed, nil, roster, epoch))); got != c.want {
			t.Errorf("if %s, it takes %d batches, want %d", name, got, c.want)
		}
	}
}

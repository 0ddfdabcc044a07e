package execute_test

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/rules/order"
)

// Work takes no fake time, so this holds the waits against what a row has taken on starved machines.
func TestRoundsHaveTimeForTheFoundersRowsUntilTheyAreOpen(t *testing.T) {
	const founders, slowestRow = 30_000, 18 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(1)
		g.Format, g.Validators[0].NodeKey = genesis.Format4, format.AddressOf(keyFrom(100))
		g.Prices, g.Founders = &genesis.Prices{FounderRows: founders}, make([]format.Address, founders)
		for i := range g.Founders {
			binary.LittleEndian.PutUint64(g.Founders[i][:], uint64(i+1))
		}
		c := newCluster(t, g)
		waits := func(height format.Height) budget.Round {
			return budget.For(budget.Measures{Trip: linkDelay, Work: c.nodes[0].Work(height, 2, 2)}, 0)
		}
		c.submitAs(keyFrom(100), []format.Leg{order.AdoptLeg(format.AddressOf(keyFrom(200)), nil)})
		if w := waits(1); min(w.Build, w.Proposal, w.Results) < founders*slowestRow {
			t.Errorf("the rows may take %v, and the waits are %+v", founders*slowestRow, w)
		}
		for round := range 2 {
			if work := c.nodes[0].Work(1, round, round); work >= time.Millisecond {
				t.Errorf("round %d, which a launch may lose anyway, allows for %v of work", round, work)
			}
		}
		m, usual := c.propose(0), budget.For(budget.Measures{Trip: linkDelay}, 0)
		if c.votes(0, m); waits(2) != usual {
			t.Errorf("above the megablock that opens the rows, the waits are %+v, want %+v", waits(2), usual)
		}
		c.commit(m)
		if got := waits(2); got != usual {
			t.Errorf("once the rows are open, the waits are %+v, want %+v", got, usual)
		}
	})
}

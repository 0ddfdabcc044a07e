package links_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/unreleased"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

func TestACharterDoesNotRepeatTheOpeningBalances(t *testing.T) {
	bug := knownbug.Expect(t, "every amendment repeats the opening balances")
	if size := firstCharterSize(historytest.Genesis(1, 1, 10)); size > 1<<10 {
		bug.Errorf("under format 2 it has %d bytes", size)
	}
	unreleased.AllowFormat3(t)
	g := historytest.Genesis(1, 1, 10)
	g.Format = genesis.Format3
	if size := firstCharterSize(g); size > 1<<10 {
		t.Errorf("it has %d bytes", size)
	}
}

// firstCharterSize gives g a config of a mebibyte, and measures the first charter of its chain.
func firstCharterSize(g *genesis.Genesis) int {
	g.Applications[0].Config = []byte(`"` + strings.Repeat("a", 1<<20) + `"`)
	adopt := format.Draft{Genesis: g.Hash(), Expiry: 2, Legs: []format.Leg{order.AdoptLeg(format.Address{1}, nil)}}
	charter := historytest.NewChain(g).Next([]*format.Tx{must.Get(adopt.Sign(certificatetest.Key(0)))}).Record.Announced()
	return len(charter.Encode())
}

package links_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

func TestACharterDoesNotRepeatTheOpeningBalances(t *testing.T) {
	g := historytest.Genesis(1, 1, 10)
	g.Format, g.Applications[0].Config = genesis.Format3, []byte(`"`+strings.Repeat("a", 1<<20)+`"`)
	adopt := format.Draft{Genesis: g.Hash(), Expiry: 2, Legs: []format.Leg{order.AdoptLeg(format.Address{1}, nil)}}
	charter := historytest.NewChain(g).Next([]*format.Tx{must.Get(adopt.Sign(certificatetest.Key(0)))}).Record.Announced()
	if size := len(charter.Encode()); size > 1<<10 {
		t.Errorf("it has %d bytes", size)
	}
}

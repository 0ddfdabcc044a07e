package links_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

func TestACharterDoesNotRepeatTheOpeningBalances(t *testing.T) {
	bug := knownbug.Expect(t, "every charter holds each application's whole config")
	g := historytest.Genesis(1, 1, 10)
	g.Applications[0].Config = []byte(`"` + strings.Repeat("a", 1<<20) + `"`)
	adopt := format.Draft{Genesis: g.Hash(), Expiry: 2, Legs: []format.Leg{order.AdoptLeg(format.Address{1}, nil)}}
	charter := historytest.NewChain(g).Next([]*format.Tx{must.Get(adopt.Sign(certificatetest.Key(0)))}).Record.Announced()
	if size := len(charter.Encode()); size > 1<<20 {
		bug.Errorf("it has %d bytes", size)
	}
}

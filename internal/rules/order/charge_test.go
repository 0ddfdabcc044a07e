package order_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func defaultPrices() *genesis.Prices {
	return (&genesis.Genesis{Window: window, BlockInterval: genesis.Duration{Duration: genesis.DefaultBlockInterval}}).DefaultPrices()
}

func TestAStrangerStoresNothingForFreeOnceBytesHaveAPrice(t *testing.T) {
	g := named(t, 1)
	g.enact(leg("set", "byte_price", 1), leg("set", "node_price", 1))
	for _, tx := range []*format.Tx{g.sealed(account(7), legA), g.sign(keyOf(7), leg("give", account(8), 0))} {
		if outcome := g.Admit(tx); outcome.Code != format.CodeUnfunded {
			t.Errorf("%v from a sender without credit is %v", tx.Legs, outcome)
		}
	}
}

func TestNodeLegsAndRejectionsStayWithinThePublicQuota(t *testing.T) {
	for name, junk := range map[string]func(*governed) *format.Tx{
		"node legs":  func(g *governed) *format.Tx { return g.sign(keyOf(7), leg("give", account(8), 0)) },
		"wrong keys": func(g *governed) *format.Tx { return g.sealed(account(1), legA) },
	} {
		t.Run(name, func(t *testing.T) {
			const heights = 100
			prices := defaultPrices()
			prices.PublicRate = 150
			g, stored := priced(t, prices, account(1)), 0
			for range heights {
				if tx := junk(g); g.Admit(tx).Status != format.Applied {
					g.order()
				} else if stored += len(tx.Signed()) + int(prices.Leg); g.order(tx, tx)[0] == format.CodeUnfunded {
					t.Fatal("the door has admitted what nobody can pay for")
				}
			}
			if most := int(prices.PublicRate) * (heights + window); stored > most || stored < most/2 {
				t.Errorf("a stranger has had %d credit's worth stored, and the public had %d", stored, most)
			}
			g.wantCredit(account(1), prices.FounderCredit)
			g.wantCredit(format.Address{}, g.Charter().MaxRows/2*prices.Row)
		})
	}
}

func TestNoStrangerHoldsUpAFounderOrTheCouncilByUsingUpThePublicQuotas(t *testing.T) {
	g := priced(t, defaultPrices(), account(1))
	var flood []*format.Tx
	for i := range order.MaxRowLegs {
		flood = append(flood, g.sign(seeded(i), leg("lock", account(9))), g.sign(seeded(i), legA))
	}
	due := g.sign(nodeKey(0), legA)
	codes := g.order(append(flood, due, g.sign(keyOf(1), leg("lock", account(2))), g.vote(0, leg("set", "node_price", 1000)))...)
	if want := []string{format.CodeUnfunded, format.CodeUnfunded, "", ""}; !slices.Equal(codes[len(codes)-len(want):], want) {
		t.Errorf("the last codes are %q", codes[len(codes)-len(want):])
	}
	g.State = must.Get(order.Restore(g.genesis, g.last, g))
	if c := must.Get(genesis.ParseCharter(g.book.Newest().Encode())); c.NodePrice != 1000 {
		t.Errorf("the charter is %+v", c)
	}
}

func TestAFounderCanHaveThousandsOfTransactionsInFlight(t *testing.T) {
	g := priced(t, defaultPrices(), account(1))
	txs := make([]*format.Tx, 20_000)
	for i := range txs {
		if txs[i] = must.Get(g.draft(legA).Blank(account(1))); g.Admit(txs[i]).Status != format.Applied {
			t.Fatalf("number %d is turned away", i)
		}
	}
	var batches []*format.Batch
	for some := range slices.Chunk(txs, 1000) {
		batches = append(batches, batchesOf(some...)...)
	}
	if queued := len(g.Order(0, batches).Queues[0][0].Txs); queued != len(txs) {
		t.Errorf("%d are queued", queued)
	}
}

func TestAReplacedKeySpendsNoneOfItsAccountsCredit(t *testing.T) {
	prices := defaultPrices()
	prices.FounderRate = 0
	g := priced(t, prices, account(1))
	relock := g.sign(keyOf(1), leg("lock", account(2)))
	g.want("", relock)
	g.want(format.CodeUnauthorized, g.sign(keyOf(1), legA))
	g.wantCredit(account(1), prices.FounderCredit-uint64(len(relock.Signed()))-prices.Leg)
}

func TestAnAddedApplicationHasTheFirstPrices(t *testing.T) {
	g := priced(t, defaultPrices())
	g.pass(leg("install", "new", 1, "bundles", ""))
	if first, added := g.book.Newest().Applications[0], g.book.Newest().Applications[3]; added.LegPrice != first.LegPrice || added.PublicRate != first.PublicRate {
		t.Errorf("it has the terms %+v", added)
	}
}

// BenchmarkCharge orders 3,750 singles, of which one in 16 has one of 61,440 rows.
func BenchmarkCharge(b *testing.B) {
	for _, name := range []string{"free", "priced"} {
		b.Run(name, func(b *testing.B) {
			g := newGoverned(b, 1)
			g.genesis.Window, g.genesis.BlockInterval.Duration = 480, genesis.DefaultBlockInterval
			address := func(i int) format.Address { return format.Address(format.Sum(format.Uint(uint64(i)).Append(nil))) }
			if name == "priced" {
				for i := range int(g.genesis.MaxRows()) {
					g.genesis.Founders = append(g.genesis.Founders, address(16*i))
				}
				g.genesis.Prices = g.genesis.TestPrices()
				g.genesis.Prices.FounderRows = g.genesis.MaxRows()
			}
			g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
			g.want("", g.adoption(0))
			g.skip(genesis.FirstNotice)
			var txs []*format.Tx
			for i := range 3750 {
				txs = append(txs, must.Get(g.draft(legA).Blank(address(i*251))))
			}
			batches := batchesOf(txs...)
			b.ReportAllocs()
			for b.Loop() {
				must.Get(g.Order(0, batches).Settle([]int{1, 0, 0}, nil))
			}
		})
	}
}

func TestADryRunPaysThePriceFirst(t *testing.T) {
	g := priced(t, &genesis.Prices{Leg: 100, Growth: 1, FounderRows: 1, FounderCredit: 5000}, account(1))
	g.growth = 1
	growing := g.sign(keyOf(2), legA)
	g.growth = 0
	for want, tx := range map[string]*format.Tx{format.CodeNoCredit: g.sign(keyOf(1), leg("give", format.Address{}, 5000)), format.CodeUnfunded: growing} {
		if dry := g.View(tx).Try(0, tx); dry.Code != want {
			t.Errorf("the dry run is %v, want %s", dry, want)
		}
		g.want(want, tx)
	}
}

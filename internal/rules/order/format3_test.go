package order_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

func TestAnOldGenesisGetsFormat3OnlyByAMotion(t *testing.T) {
	g := adopted(t, 1)
	if first := g.Charter(); first.Format != 2 {
		t.Errorf("its first charter has format %d", first.Format)
	}
	g.enact(leg("set", "format", 3))
	g.want(format.CodeUnsupported, g.vote(0, leg("set", "format", 2)))
	g.want(format.CodeUnsupported, g.vote(0, leg("set", "format", genesis.NewestFormat+1)))
	c := must.Get(genesis.ParseCharter(g.Charter().Encode()))
	c.Format = genesis.NewestFormat + 1
	if must.Get(genesis.ParseCharter(c.Encode())).CheckForNode() == nil {
		t.Error("this release would follow a later one's format")
	}
}

// format3Mends stages a bug twice. It must still show under format 2, since old chains must replay.
func format3Mends(t *testing.T, what string, found func() *governed, shows func(*governed) bool) {
	if !shows(found()) {
		t.Errorf("under format 2 it no longer holds that %s", what)
	}
	g := found()
	if g.enact(leg("set", "format", 3)); shows(g) {
		t.Errorf("under format 3 %s", what)
	}
}

func TestTwoRotationsCannotChangeOnlyTheNodeKey(t *testing.T) {
	format3Mends(t, "a node key can change alone", func() *governed { return named(t, 1, 1) }, func(g *governed) bool {
		g.time = order.RotationPause.Milliseconds()
		old := g.Charter().Roster[0]
		g.order(g.sign(operatorKey(0), g.rotation("v0", 1, 2), g.rotation("v0", 50, 3)))
		now := g.book.Newest().Roster[0]
		if now == old {
			g.want("", g.sign(operatorKey(0), g.rotation("v0", 1, 2)))
		}
		return now.ConsensusKey == old.ConsensusKey && now.NodeKey != old.NodeKey
	})
}

func TestAKeyCannotUseUpItsAccountsReferences(t *testing.T) {
	format3Mends(t, "a key can use up its account's references", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		for _, first := range []uint64{0, 1} {
			for below := first; below <= 2*format.DefaultRanges; below += 2 {
				g.order(g.referring(1, 1<<63-below, legA), g.referring(1, math.MaxUint64-below, legA))
			}
		}
		next := g.Row(account(1)).Highest() + 1
		if next == 0 {
			row := g.Row(account(1))
			return len(row.Used) == 1 && row.Used[0].Gap == 0
		}
		g.want("", g.referring(1, next, leg("lock", account(2))))
		return false
	})
}

func TestANodeKeysFreeLegsKeepNobodyFromChangingKeys(t *testing.T) {
	found := func() *governed {
		return priced(t, &genesis.Prices{Byte: 1, Leg: 100, FounderRows: 1, FounderRate: 1000, FounderCredit: 1e6}, account(1))
	}
	format3Mends(t, "a node key's free legs use up everybody's ration", found, func(g *governed) bool {
		var cut []*format.Tx
		for range order.MaxRowLegs {
			cut = append(cut, g.sign(nodeKey(0), leg("give", format.AddressOf(nodeKey(0)), 0)))
		}
		return g.order(append(cut, g.sign(keyOf(1), leg("lock", account(2))))...)[len(cut)] != ""
	})
}

func TestFormat3BoundsTheDepthOfAConfig(t *testing.T) {
	g := adopted(t, 1)
	install := func(name string, depth int) format.Leg {
		return leg("install", name, 1, "bundles", strings.Repeat("[", depth)+strings.Repeat("]", depth))
	}
	if _, outcome := order.Preview(g.genesis, g.Charter(), []format.Leg{install("deep", 1000)}); outcome.Status != format.Applied {
		t.Errorf("under format 2 it is %v", outcome)
	}
	g.enact(leg("set", "format", 3))
	g.want(format.CodeBadCall, g.vote(0, install("deep", genesis.MaxConfigDepth+1)))
	g.want("", g.vote(0, install("deep", genesis.MaxConfigDepth)))
}

func TestAThiefOfTheNodeKeyCannotNameTheOperator(t *testing.T) {
	g, thief := newGoverned(t, 3, 1, 1), account(66)
	g.genesis.Format, g.genesis.Validators[0].Operator, g.genesis.Validators[1].Operator = genesis.Format3, account(1), account(2)
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.order(g.sign(nodeKey(0), order.AdoptLeg(thief, nil)), g.adoption(2))
	g.want(format.CodeExists, g.sign(nodeKey(1), order.AdoptLeg(thief, nil)))
	want := []genesis.Operator{{Key: account(1)}, {Key: account(2)}, {Key: format.AddressOf(operatorKey(2))}} // The genesis leaves the last open.
	if c := g.book.Newest(); c.Format != genesis.Format3 || !slices.Equal(c.Operators, want) {
		t.Errorf("the first charter has format %d, and the operators %v", c.Format, c.Operators)
	}
}

func TestANewNodeKeyCanPayForDueWork(t *testing.T) {
	found := func() *governed {
		g := newGoverned(t, 1)
		g.genesis.Prices, g.genesis.Validators[0].Name, g.genesis.Validators[0].ConsensusKey = &genesis.Prices{FounderRate: 1000}, "v0", account(50)
		g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
		g.want("", g.adoption(0))
		g.skip(genesis.FirstNotice - 1)
		return g
	}
	format3Mends(t, "a new node key has no quota", found, func(g *governed) bool {
		g.enact(g.rotation("v0", 1, 2), g.addition("v1", 3, 4, 5))
		rate := func(key format.Address) uint64 { return cmp.Or(g.Row(key), new(format.Row)).Rate }
		return rate(account(2)) != 1000 || rate(account(4)) != 1000 || rate(format.AddressOf(nodeKey(0))) != 0
	})
}

func TestOneSenderCannotUseUpAnIssuersHoldings(t *testing.T) {
	found := func() *governed {
		return priced(t, &genesis.Prices{Growth: 1, FounderRows: 1, FounderCredit: 1e9}, format.AddressOf(key))
	}
	format3Mends(t, "one sender can keep an application's further assets out of all others", found, func(g *governed) bool {
		g.enact(leg("application", "a", "rules", 1))
		var assets []string
		for i := range bundle.MaxBoughtHoldings {
			assets = append(assets, fmt.Sprint("a-", i))
		}
		must.Do(g.hand(legA, legB, assets[:bundle.MaxIssuedHoldings]...))
		shut := g.hand(legA, legB, assets[bundle.MaxIssuedHoldings:bundle.MaxFoundersHoldings]...) != nil
		if g.growth = bundle.HoldingGrowth/2 - 1; g.hand(legA, legB, "a-X") == nil {
			t.Error("a holding was had for less than its price")
		}
		g.growth++
		shut = g.hand(legA, legB, assets[bundle.MaxFoundersHoldings:]...) != nil || shut
		if g.hand(legA, legB, "a-X") == nil {
			t.Error("bought holdings have no bound")
		}
		must.Get(order.Restore(g.genesis, g.last, &g.chain))
		return shut
	})
}

func TestOnlyAFounderGetsAHoldingForNothingOnceOthersHaveUsedThemUp(t *testing.T) {
	for _, founder := range []format.Address{format.AddressOf(key), account(9)} {
		g := priced(t, &genesis.Prices{Growth: 1, FounderRows: 1, FounderCredit: 1e9}, founder)
		g.enact(leg("set", "format", 3))
		g.enact(leg("application", "a", "rules", 1))
		var assets []string
		for i := range bundle.MaxIssuedHoldings {
			assets = append(assets, fmt.Sprint("a-", i))
		}
		must.Do(g.hand(legA, legB, assets...))
		if isFounder, err := founder == format.AddressOf(key), g.hand(legA, legB, "a-X"); isFounder != (err == nil) {
			t.Errorf("the sender is a founder: %v; its holding ends with: %v", isFounder, err)
		}
	}
}

func TestBundlesPastTheirNotAfterEndAtOnce(t *testing.T) {
	format3Mends(t, "bundles that can never run keep their payer's room", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		late := g.fillRoom(order.MaxPayerBytes, 200)
		g.queued(g.timed(2, 1, 201, nil))
		if g.time = 200; g.order() != nil {
			t.Error("a bundle has ended at its not_after")
		}
		g.time++
		if codes := g.order(); g.Admit(g.sign(keyOf(1), legA, legA)).Status == format.Refused {
			return true
		} else if !slices.Equal(codes, slices.Repeat([]string{format.CodeExpired}, late)) {
			t.Errorf("%d bundles are late, and the codes are %q", late, codes)
		}
		g.State = must.Get(order.Restore(g.genesis, g.last, &g.chain))
		g.queued(g.referring(1, 1, legA, legA))
		return false
	})
}

func TestOneLegWithTimesEndsAtItsNotAfterAndIsInNoSegment(t *testing.T) {
	format3Mends(t, "one leg with times waits past its not_after", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		d := g.draft(legA)
		d.Reference, d.NotAfter, d.Expiry = 1, 200, g.Height()+window
		approved, _ := between(d, []byte{1}, 0).Draft()
		g.time = 200
		if codes := g.order(g.referring(2, 1, legA), must.Get(approved.Sign(keyOf(1))), g.referring(2, 2, legA)); codes != nil {
			t.Fatalf("ordering has ended them with %q", codes)
		}
		live := g.Backlog().Queues[0]
		g.State = must.Get(order.Restore(g.genesis, g.last, &g.chain))
		if restored := g.Backlog().Queues[0]; restored[len(restored)-1].Digest != live[len(live)-1].Digest {
			t.Error("a restored state has another segment")
		}
		g.time++
		if !slices.Equal(g.order(), []string{format.CodeExpired}) {
			return true
		}
		g.queued(g.referring(1, 1, legA))
		return false
	})
}

func TestNoGrantMakesARecordTooLongToFetch(t *testing.T) {
	format3Mends(t, "a record can be longer than its bound", func() *governed { return adopted(t, 1) }, func(g *governed) bool {
		const most = math.MaxUint64
		longest := format.MaxCutBytes
		for i := range int(g.Charter().MaxRows) - 2 { // beside the zero address and the operator
			a := format.Address{1, byte(i), byte(i >> 8)}
			if i%100 == 0 {
				g.State = must.Get(order.Restore(g.genesis, g.last, &g.chain))
			}
			g.order(g.vote(0, leg("grant", a, 0, 0, format.MaxRanges/2), leg("grant", a, 0, 0, format.MaxRanges)))
			g.pass(leg("grant", a, 1, 0, cmp.Or(g.Row(a), &format.Row{MaxRanges: format.DefaultRanges}).MaxRanges))
			row := *g.Row(a)
			row.Credit, row.Quota, row.Floor, row.Used = most, most, most, slices.Repeat([]format.Range{{Gap: most, Length: most}}, row.MaxRanges)
			longest += len(row.Append(nil))
		}
		if last := g.Row(format.Address{1, 255}); last.MaxRanges != format.MaxRanges {
			t.Errorf("the 256th row has %d ranges", last.MaxRanges)
		}
		return longest > order.MaxRecordBytes(g.genesis)
	})
}

func TestVotesDoNotOutlastAChangeOfCouncil(t *testing.T) {
	format3Mends(t, "replaced operators' votes pass a motion", func() *governed { return named(t, 1, 1, 1, 1) }, func(g *governed) bool {
		coup := leg("grant", account(9), 0, 1, 16)
		if g.pass(leg("set", "council", account(1))); g.Charter().Format >= genesis.Format3 {
			g.skip(genesis.Notice - 1)
			g.want("", g.sign(keyOf(1), leg("accept")))
		}
		g.want("", g.vote(0, coup))
		g.want("", g.vote(1, coup))
		g.skip(genesis.Notice)
		g.want("", g.sign(keyOf(1), leg("validator", "v0", "operator", account(2)), leg("validator", "v1", "operator", account(3)), leg("set", "council", format.Address{})))
		g.skip(genesis.Notice)
		g.want("", g.vote(2, coup))
		return g.Row(account(9)) != nil
	})
}

func TestAFullTableShutsOutNobodyWhoGoverns(t *testing.T) {
	g := newGoverned(t, 1)
	g.genesis.Prices, g.genesis.Validators[0].Name, g.genesis.Validators[0].ConsensusKey = &genesis.Prices{FounderRate: 1000}, "v0", account(50)
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.want("", g.adoption(0))
	g.skip(genesis.FirstNotice - 1)
	g.enact(leg("set", "max_rows", 1))
	prepared := func(key byte) *format.Tx { return g.referring(key, 1, leg("vote", int(g.Agenda().Number))) }
	g.want(format.CodeTableFull, prepared(200))
	g.enact(leg("set", "format", 3))
	g.want("", prepared(200))
	g.enact(g.rotation("v0", 1, 2), leg("set", "council", account(4)), leg("validator", "v0", "operator", account(3)))
	g.want("", prepared(3))
	g.want("", g.referring(4, 1, leg("accept")))
	if row := g.Row(account(2)); row == nil || row.Rate != 1000 {
		t.Errorf("the new node key has the row %+v", row)
	}
	g.want(format.CodeTableFull, g.referring(5, 1, legA))
	must.Get(order.Restore(g.genesis, g.last, &g.chain))
}

func TestAnOperatorCannotOverrideTheCouncilAtOneHeight(t *testing.T) {
	format3Mends(t, "an operator can replace the keys that the council has just given", func() *governed { return named(t, 1) }, func(g *governed) bool {
		g.time = order.RotationPause.Milliseconds()
		own := func(legs ...format.Leg) *format.Tx { return g.sign(operatorKey(0), legs...) }
		codes := g.order(own(g.rotation("v0", 5, 6), leg("move", "v0", "host:1", "")), g.vote(0, g.rotation("v0", 1, 2)), own(g.rotation("v0", 3, 4)))
		if codes[0] != "" || codes[1] != "" {
			t.Errorf("the codes are %q", codes)
		}
		return g.book.Newest().Roster[0].NodeKey != account(2)
	})
}

func TestAClosedTableShutsOutNoNominee(t *testing.T) {
	g := newGoverned(t, 1)
	g.genesis.Format, g.genesis.Window = genesis.Format3, 64
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.want("", g.adoption(0))
	g.skip(genesis.FirstNotice - 1)
	for i := range 300 {
		var grants []format.Leg
		for j := range format.MaxLegs - 1 {
			grants = append(grants, leg("grant", format.Address{1, byte(i), byte(i >> 8), byte(j)}, 0, 0, format.DefaultRanges))
		}
		g.pass(grants...)
	}
	g.enact(leg("set", "max_rows", 0))
	g.want(format.CodeTableFull, g.vote(0, leg("grant", account(2), 0, 0, format.DefaultRanges)))
	g.want("", g.vote(0, leg("set", "council", account(1))))
}

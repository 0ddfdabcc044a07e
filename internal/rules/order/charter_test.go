package order_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func nodeKey(slot int) ed25519.PrivateKey     { return keyOf(byte(100 + slot)) }
func operatorKey(slot int) ed25519.PrivateKey { return keyOf(byte(200 + slot)) }
func account(n byte) format.Address           { return format.AddressOf(keyOf(n)) }

// A governed is a chain with validators.
type governed struct {
	chain
	t       rapid.TB
	genesis *genesis.Genesis
	time    int64
	salt    uint64
	growth  uint64 // that each transaction buys
	release order.Release
}

func newGoverned(t rapid.TB, powers ...int64) *governed {
	g := *network
	for slot, power := range powers {
		g.Validators = append(g.Validators, genesis.Validator{Power: power, NodeKey: format.AddressOf(nodeKey(slot))})
	}
	return &governed{chain: chain{State: order.New(&g), book: genesis.NewBook(&g)}, t: t, genesis: &g}
}

// adopted returns a chain whose first charter is in force, with every operator.
func adopted(t rapid.TB, powers ...int64) *governed {
	g := newGoverned(t, powers...)
	var votes []*format.Tx
	for slot := range powers {
		votes = append(votes, g.adoption(slot))
	}
	g.order(votes...)
	g.skip(genesis.FirstNotice - 1)
	return g
}

func leg(method string, args ...any) format.Leg {
	var values format.Values
	for _, arg := range args {
		switch arg := arg.(type) {
		case int:
			values = append(values, format.Uint(uint64(arg)))
		case string:
			values = append(values, format.Text(arg))
		case format.Address:
			values = append(values, arg.Value())
		case format.Value:
			values = append(values, arg)
		}
	}
	return format.Leg{App: format.NodeApp, Call: format.EncodeCall(method, values...)}
}

func (g *governed) draft(legs ...format.Leg) format.Draft {
	g.salt++
	return format.Draft{Salt: g.salt, Expiry: g.Height() + 2, Legs: legs, Sections: format.Sections{Growth: g.growth}}
}

func (g *governed) sign(key ed25519.PrivateKey, legs ...format.Leg) *format.Tx {
	return must.Get(g.draft(legs...).Sign(key))
}

func (g *governed) adoption(slot int, programs ...order.Program) *format.Tx {
	return g.sign(nodeKey(slot), order.AdoptLeg(format.AddressOf(operatorKey(slot)), programs))
}

func (g *governed) vote(slot int, motion ...format.Leg) *format.Tx {
	return g.sign(operatorKey(slot), append([]format.Leg{leg("vote", int(g.Agenda().Number))}, motion...)...)
}

// order commits a height that runs nothing in any application, and returns the codes of the node's results.
func (g *governed) order(txs ...*format.Tx) (codes []string) {
	batches := batchesOf(txs...)
	for _, segment := range g.commit(g.OrderBy(g.release, g.time, batches), batches, make([]int, 3), nil).Results {
		for _, result := range segment.List {
			if !result.Outcome.Valid() {
				g.t.Fatalf("%v cannot be encoded", result.Outcome)
			}
			codes = append(codes, result.Outcome.Code)
		}
	}
	return codes
}

// want orders one transaction. The code of one that applies is empty.
func (g *governed) want(code string, tx *format.Tx) {
	g.t.Helper()
	if got := g.order(tx); !slices.Equal(got, []string{code}) {
		g.t.Fatalf("the codes are %q, want %q", got, code)
	}
}

// pass has operators vote until a motion has passed.
func (g *governed) pass(motion ...format.Leg) {
	g.t.Helper()
	for slot, number := 0, g.Agenda().Number; g.Agenda().Number == number; slot++ {
		g.want("", g.vote(slot, motion...))
	}
}

func (g *governed) skip(heights int) {
	for range heights {
		g.order()
	}
}

func (g *governed) wantCredit(a format.Address, want uint64) {
	g.t.Helper()
	if row := g.Row(a); row == nil || row.Credit != want {
		g.t.Fatalf("the row is %+v, want %d credit", row, want)
	}
}

func TestAdoptionTakesOverTwoThirdsOfThePowerForTheSameRules(t *testing.T) {
	g, newer := newGoverned(t, 3, 1, 1, 1), []order.Program{{Rules: 1, Schema: format.Hash{7}}, {}, {}}
	g.want(format.CodeUnauthorized, g.sign(keyOf(1), order.AdoptLeg(account(1), nil)))
	g.want(format.CodeBadCall, g.sign(nodeKey(0), order.AdoptLeg(format.Address{}, nil)))
	g.want(format.CodeBadCall, g.adoption(0, newer[:1]...))
	g.order(g.adoption(0, newer...), g.adoption(1, newer...), g.adoption(1, newer...), g.adoption(2))
	if g.book.Newest().Adopted() {
		t.Fatal("two thirds have adopted a charter")
	}
	g.want("", g.adoption(2, newer...))
	first := g.book.Newest()
	if first.Start != g.Height()+genesis.FirstNotice || first.Applications[0].Schema != newer[0].Schema || first.Operators[3].Key != (format.Address{}) {
		t.Fatalf("the first charter is %+v", first)
	}

	for _, late := range []struct {
		code string
		tx   *format.Tx
	}{
		{"", g.adoption(3)},
		{format.CodeExists, g.sign(nodeKey(0), order.AdoptLeg(account(1), nil))}, // a stolen node key
	} {
		o := g.Order(0, batchesOf(newTx(0, g.Height()+1, 0, "a")))
		if got := o.Queues[0][0].Rules; (got == 1) != (o.Height >= first.Start) || got != o.Rules(0) {
			t.Errorf("height %d has rules %d, and the charter starts at %d", o.Height, got, first.Start)
		}
		g.want(late.code, late.tx)
	}
	if second := g.book.Newest(); second.Start != first.Start+genesis.FirstNotice || second.Operators[3].Key != format.AddressOf(operatorKey(3)) {
		t.Errorf("after a late vote the newest charter is %+v", second)
	}
}

func TestWorkKeepsTheRulesOfTheHeightThatOrderedIt(t *testing.T) {
	g := newGoverned(t, 1)
	g.order(g.adoption(0, order.Program{Rules: 1}, order.Program{}, order.Program{}), newTx(0, 1, 0, "a"))
	g.skip(genesis.FirstNotice)
	g.order(newTx(0, g.Height()+1, 0, "a"))
	g.State = must.Get(order.Restore(g.genesis, g.last, g))
	batches := batchesOf(newTx(1, g.Height()+1, 0, "a"))
	live := g.commit(g.Order(0, batches), batches, []int{3, 0, 0}, nil).Work
	recalled, _, err := order.Recall(g.genesis, g, g.Height(), nil)
	must.Do(err)
	for _, w := range []order.Work{live[0], recalled[0]} {
		if got := fmt.Sprint(w.Segments[0].Rules, w.Segments[1].Rules, w.Segments[2].Rules, w.Rules); got != "0 1 1 1" {
			t.Errorf("the rules of the segments and the legs are %s", got)
		}
	}
	progress := must.Get(must.Get(g.Record(g.Height())).Progress(g.genesis))
	want := order.Progress{Contents: order.Contents(batches), Busy: []format.Height{g.Height(), 1, 1}, Saved: make([]format.Height, 3)}
	for _, batch := range slices.Concat(g.batches...) {
		want.Volume += uint64(len(batch.Bytes))
	}
	if want.PublicSpent = make([]uint64, 3); !reflect.DeepEqual(progress, want) {
		t.Errorf("the progress is %+v, want %+v", progress, want)
	}
}

// twoOfThree is a policy of the keys 1 to 3.
func twoOfThree() format.Policy {
	keys := []format.Address{account(1), account(2), account(3)}
	slices.SortFunc(keys, func(a, b format.Address) int { return slices.Compare(a[:], b[:]) })
	return format.Policy{Threshold: 2, Keys: keys}
}

// sealed returns a stranger's transaction, whose legs the keys 1 and 2 have sealed for an account.
func (g *governed) sealed(a format.Address, legs ...format.Leg) *format.Tx {
	d := g.draft(legs...)
	d.Parties, d.Actors = []format.Party{{Account: a, Policy: twoOfThree()}}, make([]uint8, len(legs))
	for _, n := range []byte{1, 2} {
		d.Seals = append(d.Seals, d.Seal(0, account(9), keyOf(n)))
	}
	return must.Get(d.Sign(keyOf(9)))
}

func TestNoFormRunsWithoutItsMeaning(t *testing.T) {
	for code, g := range map[string]*governed{format.CodeNotAdopted: newGoverned(t, 1), format.CodeUnsupported: adopted(t, 1)} {
		a, b := format.Leg{App: "a"}, format.Leg{App: "b"}
		for _, sections := range []format.Sections{{Growth: 1}} {
			d := g.draft(a, b)
			d.Sections = sections
			g.want(code, must.Get(d.Sign(key)))
		}
	}
	g := newGoverned(t, 1)
	g.want(format.CodeNotAdopted, g.referring(1, 1, legA, legB))
	g.want(format.CodeNotAdopted, g.sealed(twoOfThree().Lock(), legA))
	g.want(format.CodeNotAdopted, g.referring(100, 1, order.AdoptLeg(account(1), nil)))
	g.want("", g.adoption(0))
	g.skip(genesis.FirstNotice - 2)
	g.want(format.CodeNotAdopted, g.vote(0))
	g.want("", g.vote(0))
}

func TestTheOperatorsAreTheCouncil(t *testing.T) {
	g, grant := adopted(t, 1, 1, 1, 1), leg("grant", account(1), 0, 100, 16)
	g.want(format.CodeUnauthorized, g.sign(operatorKey(0), grant))
	g.want(format.CodeUnauthorized, g.sign(nodeKey(0), leg("vote", 1), grant))
	g.want(format.CodeBadCall, g.vote(0, leg("grant", account(1), 0, 100, 15)))
	g.want(format.CodeBadCall, g.vote(0, leg("vote", 1)))

	g.order(g.vote(0, grant), g.vote(0, grant), g.vote(1, grant), g.vote(2, leg("grant", account(1), 0, 101, 16)))
	g.order(g.vote(1), g.vote(2, grant)) // One withdraws, and another joins.
	g.time += order.VoteLife.Milliseconds() + 1
	g.order(g.vote(1, grant), g.vote(3, grant)) // The others have lapsed.
	if row := g.Row(account(1)); row != nil {
		t.Fatalf("without a quorum there is the row %+v", row)
	}
	if got := g.order(g.vote(0, grant), g.vote(2, grant)); !slices.Equal(got, []string{"", format.CodeStaleMotion}) {
		t.Errorf("the last vote that is needed, and one more, have the codes %q", got)
	}
	g.wantCredit(account(1), 100)
}

func TestOneValidatorAmongSeveralDecidesNothing(t *testing.T) {
	g := newGoverned(t, 100, 1)
	if g.order(g.adoption(0)); g.book.Newest().Adopted() {
		t.Error("it has adopted a charter")
	}
	g = adopted(t, 100, 1)
	if g.order(g.vote(0, leg("grant", account(1), 0, 1, 16))); g.Row(account(1)) != nil {
		t.Error("it has passed a motion")
	}
}

func TestACouncilOfTwoInThreeKeys(t *testing.T) {
	g, council := adopted(t, 1, 1), twoOfThree().Lock()
	raise := leg("application", "a", "rules", 1)
	g.pass(leg("set", "council", council))
	g.want(format.CodeBacklog, g.vote(0, raise))
	g.skip(genesis.Notice - 3)
	g.want(format.CodeUnauthorized, g.sealed(council, raise))

	g.want(format.CodeUnauthorized, g.vote(0, raise))
	g.want(format.CodeUnauthorized, g.sign(keyOf(1), raise))
	g.want(format.CodeUnauthorized, g.sealed(account(4), leg("open", account(5))))
	for _, unbuilt := range []format.Leg{
		leg("set", "cashier", "a"), leg("set", "max_rows", math.MaxInt), leg("set", "council", 1),
		leg("application", "a", "suspended", 1), leg("application", "a", "rules", 0), leg("application", "old", "rules", math.MaxInt),
	} {
		g.want(format.CodeUnsupported, g.sealed(council, leg("set", "row_price", 1), unbuilt))
	}
	g.order(g.sealed(council, raise), g.sealed(council, leg("set", "max_rows", 9)))
	if c := g.book.Newest(); len(g.book.Charters()) != 3 || c.Applications[0].Rules != 1 || c.MaxRows != 9 || c.RowPrice != 0 {
		t.Errorf("the newest of %d charters is %+v", len(g.book.Charters()), c)
	}
}

func TestRows(t *testing.T) {
	g := adopted(t, 1)
	g.pass(leg("set", "row_price", 10), leg("set", "max_rows", 4), leg("grant", account(1), 1, 30, 16))
	g.skip(genesis.Notice)
	g.want(format.CodeNoRow, g.sign(keyOf(2), leg("open", account(2))))
	g.want(format.CodeNoRow, g.sign(keyOf(1), leg("give", account(2), 1)))
	g.want(format.CodeNoCredit, g.sign(keyOf(1), leg("open", account(2)), leg("give", account(2), 25)))
	g.wantCredit(account(1), 30)

	// A window's quota pays 4 of the price.
	g.want("", g.sign(keyOf(1), leg("open", account(2)), leg("give", account(2), 9), leg("give", account(1), 15)))
	g.wantCredit(account(1), 15)
	g.wantCredit(account(2), 9)
	g.want(format.CodeExists, g.sign(keyOf(1), leg("open", account(2))))
	g.want(format.CodeNoCredit, g.sign(keyOf(2), leg("open", account(3))))
	g.want(format.CodeBadCall, g.vote(0, leg("grant", account(2), 0, format.Uint(math.MaxUint64), 16)))
	g.pass(leg("grant", account(3), 0, format.Uint(math.MaxUint64), 16))
	g.want(format.CodeBadCall, g.sign(keyOf(1), leg("give", account(3), 1)))
	g.want(format.CodeTableFull, g.sign(keyOf(1), leg("open", account(4))))
	g.wantCredit(account(1), 15)
}

func TestAFloodOfNodeLegsIsCutShortAndStopsNoMotion(t *testing.T) {
	g, grant := adopted(t, 1, 1, 1, 1), leg("grant", account(1), 0, 1, 16)
	g.pass(grant)
	var flood []*format.Tx
	futile := append(slices.Repeat([]format.Leg{leg("give", account(1), 1)}, format.MaxLegs-1), leg("give", account(1), 2))
	for range order.MaxRowLegs/format.MaxLegs + 1 {
		flood = append(flood, g.sign(keyOf(1), futile...), g.sign(keyOf(2), futile...), g.vote(3))
	}
	got := map[string]int{}
	for _, code := range g.order(append(flood, g.vote(0, grant), g.vote(1, grant), g.vote(2, grant))...) {
		got[code]++
	}
	each := len(flood) / 3
	want := map[string]int{format.CodeNoCredit: each - 1, format.CodeNoRow: each, format.CodeBacklog: 1 + each - order.MaxVoterLegs, "": order.MaxVoterLegs + 3}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the codes are %v, want %v", got, want)
	}
	g.wantCredit(account(1), 2)
}

// A restored state, one that is built early and one whose early builds were dropped must not differ from the live one.
func TestEveryWayToAStateGivesTheSameAffairs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := adopted(t, 1, 1)
		g.pass(leg("grant", account(0), 1, 100, 16))
		someone := rapid.ByteRange(0, 9)
		txs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *format.Tx {
			from, to := keyOf(someone.Draw(t, "from")), account(someone.Draw(t, "to"))
			switch kind := rapid.IntRange(0, 5).Draw(t, "kind"); kind {
			case 0, 1:
				return g.vote(kind, leg("set", "max_rows", 50))
			case 2, 3:
				return g.sign(from, leg("open", to))
			}
			return g.sign(from, leg("give", to, 7))
		}), 0, 5)
		earlier := []*order.State{order.New(g.genesis)}
		for range rapid.IntRange(1, 3*window).Draw(t, "heights") {
			next := batchesOf(txs.Draw(t, "next")...)
			root := func(s *order.State) format.SubBlock {
				return must.Get(s.Order(0, next).Settle(make([]int, 3), nil)).Node
			}
			var early format.SubBlock
			g.beforeAdvance = func(s *order.Settlement) { early = root(g.After(s)) }
			g.order(txs.Draw(t, "cut")...)
			from := earlier[rapid.IntRange(0, len(earlier)-1).Draw(t, "earlier")]
			restored, total := must.Get(order.RestoreFrom(from, g.genesis, g.last, since{g, from.Height()})), uint64(0)
			earlier = append(earlier, restored)
			for n := range byte(10) {
				row := g.Row(account(n))
				if !reflect.DeepEqual(row, restored.Row(account(n))) {
					t.Fatalf("the row %+v is restored as %+v", row, restored.Row(account(n)))
				} else if row != nil {
					total += row.Credit
				}
			}
			if live := root(g.State); early != live || root(restored) != live || total != 100 {
				t.Fatalf("the roots differ, or the credit, %d, has changed", total)
			}
		}
	})
}

func TestNoByteOfARecordsTailCanBeAltered(t *testing.T) {
	g := adopted(t, 1)
	g.pass(leg("grant", account(1), 1, 30, 16))
	granted, m := len(g.records)-1, g.last
	g.skip(1)
	encoded := g.records[granted]
	head := must.Get(order.ParseRecord(encoded)).Head()
	for at := bytes.Index(encoded, head); at < len(encoded); at++ {
		altered := slices.Clone(encoded)
		altered[at] ^= 1
		for _, forged := range [][]byte{altered, encoded[:at]} {
			if record, err := order.ParseRecord(forged); err == nil {
				if _, err := record.Verify(g.genesis, m); err == nil {
					t.Fatalf("a record passes that is altered or cut at byte %d of %d", at, len(encoded))
				}
			}
		}
	}
	encoded[len(encoded)-7]++ // the credit
	if _, err := order.Restore(g.genesis, g.last, g); err == nil {
		t.Error("a state is restored with an altered row")
	}
	encoded[len(encoded)-7]--
	g.book = genesis.NewBook(g.genesis)
	if _, err := order.Restore(g.genesis, g.last, g); err == nil {
		t.Error("a state is restored without its charter")
	}
}

// The record has every part of docs/reference/encoding.md's head that is built.
func TestRecordVector(t *testing.T) {
	g := newGoverned(t, 2, 2, 1)
	g.time = 1234
	g.order(g.adoption(0), g.adoption(1))
	g.skip(genesis.FirstNotice)
	g.pass(leg("set", "row_price", 1), leg("grant", account(1), 2, 30, 17))
	g.order(g.adoption(2), g.vote(1, leg("grant", account(2), 0, 0, 16)), g.sign(keyOf(1), leg("open", account(3))), newTx(0, g.Height()+1, 0, "a"))
	if got := hex.EncodeToString(g.records[len(g.records)-1]); got+"\n" != string(must.Get(os.ReadFile("testdata/record.txt"))) {
		t.Errorf("the encoding has changed to %s", got)
	}
}

func FuzzNodeLeg(f *testing.F) {
	for _, l := range []format.Leg{
		order.AdoptLeg(account(1), nil), leg("open", account(2)), leg("give", account(1), 1), leg("vote", 2),
		leg("grant", account(1), 1, 1, 16), leg("set", "max_rows", 1), leg("application", "a", "rules", 1),
	} {
		f.Add(l.Call)
	}
	g := adopted(f, 1)
	g.pass(leg("grant", account(1), 1, 30, 16))
	f.Fuzz(func(t *testing.T, call []byte) {
		l := format.Leg{App: format.NodeApp, Call: call[:min(len(call), 1<<16)]}
		for _, tx := range []*format.Tx{g.sign(keyOf(1), l, l), g.sign(nodeKey(0), l), g.vote(0, l)} {
			if outcome := g.Try(0, tx); !outcome.Valid() || g.Row(account(1)).Credit != 30 {
				t.Errorf("%v cannot be encoded, or a try has changed the state", outcome)
			}
		}
	})
}

// A height's own cost, and that of a restore, with the most rows that the usual window allows.
func BenchmarkFullTable(b *testing.B) {
	const window, rows = 480, 480 * genesis.RowsPerHeight
	g := newGoverned(b, 1)
	g.genesis.Window = window
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	g.order(g.adoption(0))
	g.skip(genesis.FirstNotice)
	g.pass(leg("grant", account(1), 0, math.MaxInt, 16))
	var opens, gives []*format.Tx
	for i, key := 0, keyOf(1); i < rows-2; i++ {
		to := format.Address(format.Sum(fmt.Append(nil, i)))
		if opens = append(opens, g.sign(key, leg("open", to))); len(opens) == order.MaxRowLegs {
			g.order(opens...)
			opens = nil
		}
		if i%61 == 0 {
			d := g.draft(leg("give", to, 1))
			d.Expiry += window + 40
			gives = append(gives, must.Get(d.Sign(key)))
		}
	}
	g.order(opens...)
	g.skip(window)
	for name, cut := range map[string][]*format.Batch{"empty height": nil, "1000 gives": batchesOf(gives[:1000]...)} {
		b.Run(name, func(b *testing.B) {
			var s *order.Settlement
			for b.Loop() {
				s = must.Get(g.Order(0, cut).Settle(make([]int, 3), nil))
			}
			b.ReportMetric(float64(len(s.Record(g.last, window).Encode())), "record-bytes")
		})
	}
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			must.Get(order.Restore(g.genesis, g.last, g))
		}
	})
}

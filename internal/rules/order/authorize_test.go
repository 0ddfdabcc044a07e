package order_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

var legA, legB = format.Leg{App: "a"}, format.Leg{App: "b"}

// queued orders a transaction that must be left to its applications.
func (g *governed) queued(tx *format.Tx) {
	g.t.Helper()
	if codes := g.order(tx); codes != nil {
		g.t.Fatalf("ordering has ended it with %q", codes)
	}
}

func (g *governed) referring(sender byte, reference uint64, legs ...format.Leg) *format.Tx {
	d := g.draft(legs...)
	d.Reference = reference
	return must.Get(d.Sign(keyOf(sender)))
}

// between has the keys seal a draft, each for the party with its own address, and 9 send it.
func between(d format.Draft, keys []byte, actors ...uint8) *format.Tx {
	for _, n := range keys {
		d.Parties = append(d.Parties, format.Party{Account: account(n), Policy: must.Get(format.NewPolicy(1, account(n)))})
	}
	d.Actors = actors
	for i, n := range keys {
		d.Seals = append(d.Seals, d.Seal(i, account(9), keyOf(n)))
	}
	return must.Get(d.Sign(keyOf(9)))
}

func TestReplacedKeysActNoMore(t *testing.T) {
	g := adopted(t, 1)
	g.want(format.CodeUnauthorized, g.sealed(account(7), legA))
	g.want(format.CodeBadCall, g.sign(keyOf(7), leg("lock", format.Address{})))
	got := g.order(g.sign(keyOf(7), leg("lock", twoOfThree().Lock())), g.sign(keyOf(7), leg("lock", account(8))))
	if !slices.Equal(got, []string{"", format.CodeUnauthorized}) {
		t.Fatalf("two changes of keys in one cut have the codes %q", got)
	}
	for _, legs := range [][]format.Leg{{legA}, {legA, legB}, {leg("lock", account(7))}} {
		g.want(format.CodeUnauthorized, g.sign(keyOf(7), legs...))
		g.want(format.CodeUnauthorized, between(g.draft(legs...), []byte{7}, make([]uint8, len(legs))...))
	}
	g.queued(g.sealed(account(7), legA))
	g.want("", g.sealed(account(7), leg("lock", account(7))))
	g.want(format.CodeUnauthorized, g.sealed(account(7), legA))
	g.queued(g.sign(keyOf(7), legA))

	// A sponsor spends its own account's credit, so it needs that account's keys too.
	g.want("", g.sign(keyOf(9), leg("lock", account(8))))
	g.want(format.CodeUnauthorized, between(g.draft(legA), []byte{7}, 0))
}

func TestEachLegRunsAsItsParty(t *testing.T) {
	g := adopted(t, 1)
	g.want(format.CodeUnsupported, between(g.draft(legA, legB, legA), []byte{1, 2}, 0, 1, 1))
	g.pass(leg("application", "a", "rules", 1))
	g.skip(genesis.Notice)
	o := g.Order(0, batchesOf(between(g.draft(legA, legB, legA), []byte{1, 2}, 0, 1, 1)))
	work := must.Get(o.Settle(make([]int, 3), succeed(slices.Collect(o.Waiting.All())...))).Work
	a, b := work[0].Legs.Items[0], work[1].Legs.Items[0]
	if a.Sender != account(1) || a.Legs[0].Sender != nil || *a.Legs[1].Sender != account(2) || b.Sender != account(2) {
		t.Errorf("the items are %+v and %+v", a, b)
	}
}

func TestAReferenceHasOneTurn(t *testing.T) {
	g := adopted(t, 1)
	if got := g.order(g.referring(1, 5, legA), g.referring(1, 5, legB), g.referring(2, 5, legA)); !slices.Equal(got, []string{format.CodeDuplicate}) {
		t.Fatalf("the codes are %q", got)
	}
	g.want(format.CodeNoRow, g.referring(1, 6, leg("give", account(3), 0)))
	g.want(format.CodeDuplicate, g.referring(1, 6, legA))

	// A bundle holds its number while it waits, and gives it back if it expires.
	g.queued(g.referring(1, 7, legA, legB))
	g.want(format.CodeDuplicate, g.referring(1, 7, legA))
	if got := g.order(); !slices.Equal(got, []string{format.CodeExpired}) {
		t.Fatalf("the codes are %q", got)
	}
	g.queued(g.referring(1, 7, legA))

	// So do node legs that are refused.
	g.pass(leg("set", "row_price", 0))
	d := g.draft(leg("vote", int(g.Agenda().Number)), leg("set", "row_price", 1))
	d.Reference = 1
	g.want(format.CodeBacklog, must.Get(d.Sign(operatorKey(0))))
	g.queued(g.referring(200, 1, legA))
}

func TestOneCutMayShuffleReferencesAndTheOldestAreForgotten(t *testing.T) {
	g := adopted(t, 1)
	var txs []*format.Tx
	for n := range uint64(200) {
		txs = append(txs, g.referring(1, 1+n*2%200+n/100, legA))
	}
	if codes := g.order(txs...); codes != nil || len(g.Row(account(1)).Used) != 1 {
		t.Fatalf("the codes are %q, and the row is %+v", codes, g.Row(account(1)))
	}
	for n := range uint64(format.DefaultRanges) {
		g.queued(g.referring(1, 1000+2*n, legA))
	}
	g.want(format.CodeStaleReference, g.referring(1, 200, legA))
	g.queued(g.referring(1, 201, legA))
	if restored := must.Get(order.Restore(g.genesis, g.last, &g.chain)); restored.Row(account(1)).Use(1000) != format.Used {
		t.Error("a restored state has lost a reference")
	}
}

func TestSealsWithTimesServeAnySenderOnceWithinThem(t *testing.T) {
	g := adopted(t, 1)
	d := g.draft(legA)
	d.Reference, d.NotBefore, d.NotAfter = 1, 100, 200
	approved, _ := between(d, []byte{1}, 0).Draft()
	send := func(time int64, sender byte) *format.Tx {
		g.time, approved.Salt, approved.Expiry = time, uint64(time), g.Height()+1
		tx := must.Get(approved.Sign(keyOf(sender)))
		if !tx.Verify() {
			t.Fatal("the seal no longer holds")
		}
		return tx
	}
	g.want(format.CodeUntimely, send(99, 4))
	g.queued(send(100, 5))
	g.want(format.CodeDuplicate, send(200, 6))
	g.want(format.CodeUntimely, send(201, 6))
}

func TestStrangersFillOnlyHalfTheTable(t *testing.T) {
	g := adopted(t, 1)
	g.pass(leg("set", "max_rows", 6), leg("grant", account(9), 0, 15, 16))
	g.skip(genesis.Notice)
	g.queued(g.referring(1, 1, legA))
	g.want(format.CodeTableFull, g.referring(2, 1, legA))
	g.pass(leg("set", "row_price", 10))
	g.skip(genesis.Notice)
	d := g.draft(legA)
	d.Reference = 1
	g.queued(between(d, []byte{2}, 0))
	g.wantCredit(account(9), 5)
	d.Expiry++
	g.want(format.CodeNoCredit, between(d, []byte{3}, 0))
}

func TestAStrangerCannotKeepAnAccountFromItsReferences(t *testing.T) {
	referBesideAStranger(founded(t, account(1)), t.Errorf)
}

func TestAStrangerCannotKeepANewcomerFromItsReferences(t *testing.T) {
	bug := knownbug.Expect(t, "anyone can use up the free rows, and then a newcomer needs a sponsor")
	referBesideAStranger(founded(t, account(2)), bug.Errorf)
}

func referBesideAStranger(g *governed, refused func(string, ...any)) {
	g.pass(leg("set", "max_rows", 10))
	g.skip(genesis.Notice)
	for key := range byte(10) {
		g.order(g.referring(10+key, 1, legA))
	}
	if codes := g.order(g.referring(1, 1, legA)); codes != nil {
		refused("the account is told %q", codes)
	}
}

// Escrow takes the zero address for "no arbiter", and money that is paid to it for lost.
func TestTheOperatorsCannotGiveTheZeroAddressKeys(t *testing.T) {
	g := adopted(t, 1)
	g.want(format.CodeUnauthorized, g.vote(0, leg("lock", twoOfThree().Lock())))
	g.want(format.CodeUnauthorized, g.sealed(format.Address{}, legA))
}

// Seals with times leave the sender open, and a duplicate is charged like any other.
func TestOneKeyOfSeveralCannotSpendTheirCreditOnOldSeals(t *testing.T) {
	g := named(t, 1)
	g.enact(leg("set", "byte_price", 1), leg("grant", account(1), 0, 10_000, 16))
	g.want("", g.sign(keyOf(1), leg("lock", twoOfThree().Lock())))
	d := g.draft(legA)
	d.Parties, d.Actors, d.Reference = []format.Party{{Account: account(1), Policy: twoOfThree()}}, []uint8{0}, 1
	send := func() *format.Tx {
		d.Seals = []format.Seal{d.Seal(0, account(1), keyOf(2)), d.Seal(0, account(1), keyOf(3))}
		return must.Get(d.Sign(keyOf(1)))
	}
	agreed := send()
	g.queued(agreed)
	d.NotAfter = 100
	g.want(format.CodeUnauthorized, send())
	g.wantCredit(account(1), uint64(10_000-len(agreed.Signed())))
}

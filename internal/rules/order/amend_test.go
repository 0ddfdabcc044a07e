package order_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// named returns a chain like [adopted], whose validators have names and both keys.
func named(t rapid.TB, powers ...int64) *governed {
	g := newGoverned(t, powers...)
	var votes []*format.Tx
	for slot := range powers {
		g.genesis.Validators[slot].Name, g.genesis.Validators[slot].ConsensusKey = fmt.Sprint("v", slot), account(byte(50+slot))
		votes = append(votes, g.adoption(slot))
	}
	g.State, g.book = order.New(g.genesis), genesis.NewBook(g.genesis)
	g.order(votes...)
	g.skip(genesis.FirstNotice - 1)
	return g
}

func (g *governed) enact(motion ...format.Leg) {
	g.pass(motion...)
	g.skip(genesis.Notice - 1)
}

func TestARosterThatCouldNotRunIsRejected(t *testing.T) {
	g := named(t, 1, 1)
	taken := g.genesis.Validators[0]
	for _, motion := range [][]format.Leg{
		{leg("remove", "v0"), leg("validator", "v1", "power", 0)},
		{leg("remove", "v0"), leg("validator", "v0", "power", 1)},
		{leg("remove", "v9")},
		{leg("validator", "v0", "power", genesis.MaxTotalPower)},
		{leg("add", "v1", account(1), account(2), account(3), "h:1", "")},
		{leg("remove", "v0"), leg("add", "v0", account(1), account(2), account(3), "h:1", "")},
		{leg("remove", "v0"), leg("add", "new", account(1), taken.NodeKey, account(3), "h:1", "")},
		{leg("add", "new", taken.ConsensusKey, account(2), account(3), "h:1", "")},
		{leg("add", "new", format.Address{1}, account(2), account(3), "h:1", "")}, // a key of small order
		{leg("add", "new", account(1), account(2), format.Address{}, "h:1", "")},
		{leg("add", "new", account(1), account(2), account(3), "", "")},
		{leg("rotate", "v0", taken.ConsensusKey, account(2))},
		{leg("rotate", "v0", account(1), taken.NodeKey)},
		{leg("rotate", "v0", format.Address{}, format.Address{})},
	} {
		g.want(format.CodeBadCall, g.vote(0, motion...))
	}
}

func TestVotesCountByTheRosterInForce(t *testing.T) {
	g, grant := named(t, 1, 1, 1, 1), leg("grant", account(1), 0, 5, 16)
	g.pass(leg("remove", "v0"), leg("validator", "v1", "power", 10), leg("validator", "v3", "operator", account(9)))
	start := g.book.Newest().Start
	if before, after := g.book.Era(start-1).Roster, g.book.Era(start).Roster; before.Total() != 4 || after.Total() != 12 || !after[0].IsVacant() {
		t.Fatalf("the rosters are %v and %v", before, after)
	}
	g.skip(genesis.Notice - 2)
	g.want("", g.vote(0, grant)) // Its last height.
	g.want(format.CodeUnauthorized, g.vote(0, grant))
	g.want(format.CodeUnauthorized, g.vote(3, grant))
	g.want(format.CodeUnauthorized, g.adoption(0))
	if g.want("", g.vote(1, grant)); g.Row(account(1)) != nil {
		t.Error("one validator has passed a motion, with the vote of one that has left")
	}
	g.want("", g.vote(2, grant))
	g.wantCredit(account(1), 5)
}

func TestAnOperatorThatIsBeingReplacedLeavesNoVoteBehind(t *testing.T) {
	g, grant := named(t, 1, 1, 1, 1), leg("grant", account(1), 0, 5, 16)
	replace := leg("validator", "v3", "operator", account(9))
	early := g.sign(operatorKey(3), leg("vote", 2), grant)
	if codes := g.order(g.vote(0, replace), g.vote(1, replace), g.vote(2, replace), early); codes[3] != format.CodeUnauthorized {
		t.Errorf("the codes are %q", codes)
	}
	g.order(g.vote(3, grant))
	g.skip(genesis.Notice)
	if g.order(g.vote(0, grant), g.vote(1, grant)); g.Row(account(1)) != nil {
		t.Error("half of the power has passed a motion, with the vote of a retired key")
	}
}

func TestAnOperatorChangesItsOwnValidatorOnceADay(t *testing.T) {
	g, rotate := named(t, 1, 1), leg("rotate", "v0", account(1), account(2))
	g.time = 10 * order.RotationPause.Milliseconds()
	g.want(format.CodeUnauthorized, g.sign(nodeKey(0), rotate))
	g.want(format.CodeUnauthorized, g.sign(operatorKey(1), rotate))
	g.want(format.CodeUnauthorized, g.sign(operatorKey(0), leg("validator", "v0", "power", 9)))
	g.want("", g.sign(operatorKey(0), rotate, leg("move", "v0", "h:1", "http://h")))
	g.want(format.CodeBacklog, g.sign(operatorKey(0), leg("move", "v0", "h:2", "")))
	g.skip(genesis.Notice)
	g.want(format.CodeUntimely, g.sign(operatorKey(0), leg("move", "v0", "h:2", "")))
	g.enact(leg("move", "v0", "h:3", ""))
	g.time += order.RotationPause.Milliseconds()
	g.want("", g.sign(operatorKey(0), leg("move", "v0", "h:4", "")))
	if v := g.book.Newest().Roster[0]; v.NodeKey != account(2) || v.Mesh != "h:4" || !reflect.DeepEqual(must.Get(genesis.ParseCharter(g.book.Newest().Encode())).Roster[0], v) {
		t.Errorf("the validator is %+v", v)
	}
}

func TestASuspensionEndsWaitingBundlesAndTurnsNewWorkAway(t *testing.T) {
	g := named(t, 1)
	g.pass(leg("application", "a", "state", "suspended"))
	g.skip(genesis.Notice - 2)
	at := func(salt uint64, apps ...string) *format.Tx { return newTx(salt, g.Height()+3, 0, apps...) }
	if codes := g.order(at(1, "a", "b"), at(2, "b", "b")); codes != nil {
		t.Fatalf("before the suspension: %q", codes)
	}
	if codes := g.order(at(3, "a"), at(4, "b"), at(5, "b", "a")); !slices.Equal(codes, slices.Repeat([]string{format.CodeSuspended}, 3)) {
		t.Errorf("the codes are %q", codes)
	}
	if left := g.Backlog(); left.Waiting.Len() != 1 || len(left.Queues[0]) != 0 || len(left.Queues[1]) != 1 {
		t.Errorf("%d bundles wait, and the queues are %v", left.Waiting.Len(), left.Queues)
	}
	g.enact(leg("application", "a", "state", "running"))
	if codes := g.order(at(6, "a")); codes != nil {
		t.Errorf("after it: %q", codes)
	}
}

// The model knows only the documents: a sender pays from its quota and then its credit, or else each leg's public pays an even part.
func TestEveryPriceIsPaidOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, rates := named(t, 1), map[string]int{"a": 60, "b": 5}
		g.enact(leg("set", "byte_price", 1), leg("application", "a", "leg_price", 7), leg("application", "a", "public_rate", rates["a"]),
			leg("application", "b", "public_rate", rates["b"]), leg("grant", account(1), 40, 900, 16), leg("grant", account(2), 0, 500, 16))
		quota, credit := map[int]int{1: 40 * window}, map[int]int{1: 900, 2: 500}
		public := map[string]int{"a": rates["a"] * window, "b": rates["b"] * window}
		for range 8 {
			quota[1] = min(quota[1]+40, 40*window)
			for app, rate := range rates {
				public[app] = min(public[app]+rate, rate*window)
			}
			var txs []*format.Tx
			var refused int
			for range rapid.IntRange(0, 4).Draw(t, "transactions") {
				sender, apps := rapid.IntRange(1, 4).Draw(t, "sender"), rapid.SampledFrom([][]string{{"a"}, {"b"}, {"a", "b"}}).Draw(t, "legs")
				g.salt++
				tx := signTx(keyOf(byte(sender)), g.salt, g.Height()+window, 0, apps...)
				txs = append(txs, tx, tx)
				price := len(tx.Signed())
				if apps[0] == "a" {
					price += 7 * len(apps)
				}
				switch each := (price + len(apps) - 1) / len(apps); {
				case quota[sender]+credit[sender] >= price:
					credit[sender] -= max(0, price-quota[sender])
					quota[sender] = max(0, quota[sender]-price)
				case slices.ContainsFunc(apps, func(app string) bool { return public[app] < each }):
					refused++
					if outcome := g.Admit(tx); len(txs) == 2 && outcome.Code != format.CodeUnfunded {
						t.Errorf("the door says %v", outcome)
					}
				default:
					for _, app := range apps {
						public[app] -= each
					}
				}
			}
			if codes := slices.DeleteFunc(g.order(txs...), func(code string) bool { return code != format.CodeUnfunded }); len(codes) != refused {
				t.Fatalf("%d are unfunded, want %d", len(codes), refused)
			}
			g.wantCredit(account(1), uint64(credit[1]))
			g.wantCredit(account(2), uint64(credit[2]))
			g.State = must.Get(order.Restore(g.genesis, g.last, g))
		}
	})
}

func TestOnlyTheByteShareCanBeSet(t *testing.T) {
	g := named(t, 1)
	motion := leg("application", "a", "time_share", 2)
	g.want(format.CodeUnsupported, g.vote(0, motion))
	if next, outcome := order.Preview(g.genesis, g.Charter(), []format.Leg{motion}); next != nil || !strings.Contains(outcome.Reason, "time_share cannot be set") {
		t.Errorf("the preview says: %v", outcome)
	}
	for share, allowed := range map[int]bool{0: false, 3: true, genesis.MaxShare + 1: false} {
		next, outcome := order.Preview(g.genesis, g.Charter(), []format.Leg{leg("application", "a", "byte_share", share)})
		if allowed != (next != nil) || allowed && next.Tenant(0).ByteShare != uint64(share) {
			t.Errorf("a share of %d: %v", share, outcome)
		}
	}
}

func TestAnApplicationIsUnknownUntilItsFirstHeight(t *testing.T) {
	g, install := named(t, 1), leg("install", "new", 1, "bundles", `{ "a": 1 }`)
	for _, bad := range []format.Leg{
		leg("install", "a", 1, "bundles", ""), leg("install", "no name", 1, "bundles", ""), leg("install", "new", 1, "both", ""), leg("install", "new", 1, "bundles", "{"),
	} {
		g.want(format.CodeBadCall, g.vote(0, bad))
	}
	g.pass(install, leg("application", "new", "public_rate", 2))
	wide := g.book.Network()
	if added := wide.Applications[3]; wide.Hash() != g.genesis.Hash() || string(added.Config) != `{"a":1}` {
		t.Fatalf("the network has another hash, or the application %+v", added)
	}
	// A node that has been opened again must agree with one that has not, up to that height.
	reopened := must.Get(order.Restore(wide, g.last, g))
	for g.Height()+1 < g.book.Newest().Start {
		txs := []*format.Tx{newTx(uint64(g.Height()), g.Height()+1, 0, "new"), newTx(uint64(g.Height()), g.Height()+1, 0, "a", "new")}
		settlement := must.Get(reopened.Order(g.time, batchesOf(txs...)).Settle(make([]int, 3), nil))
		reopened.Advance(settlement)
		if codes := g.order(txs...); settlement.Node != g.last.Node || len(codes) != 2 {
			t.Fatalf("at height %d they differ, or the codes are %q", g.Height(), codes)
		}
	}
	batches := batchesOf(newTx(1, g.Height()+1, 0, "new"))
	if _, err := g.Order(g.time, batches).Settle(make([]int, 3), nil); err == nil {
		t.Error("a node that lacks the application goes on")
	}
	ordering := reopened.Order(g.time, batches)
	if _, err := ordering.Settle(make([]int, 3), nil); err == nil || len(must.Get(ordering.Settle([]int{0, 0, 0, 1}, nil)).Work[3].Segments) != 1 {
		t.Error("its first height has no part for it")
	}
}

package order_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// An archive replays such a chain, whose charters have no node_price. The sum is the one that d4fbce41 computes.
func TestAPricedChainOfFormat2KeepsItsRoots(t *testing.T) {
	g := founded(t, account(1))
	g.enact(leg("set", "byte_price", 1), leg("application", "a", "public_rate", 90), leg("grant", format.Address{}, 300, 0, 16))
	var sum format.Hash
	for i := range byte(8) {
		growing := g.draft(legA)
		growing.Growth = 9
		g.order(
			g.sign(keyOf(1), legA), g.sign(keyOf(1), leg("open", account(20+i)), leg("give", account(20+i), 100)), g.sign(keyOf(20+i), legA),
			g.referring(30+i, 1, legA), g.sign(keyOf(7), legA, legA), g.sign(keyOf(40+i), leg("lock", account(8))), g.sealed(account(7), legA),
			must.Get(growing.Sign(keyOf(1))), must.Get(growing.Sign(keyOf(7))),
		)
		if i == 7 {
			g.pass(leg("install", "new", 1, "bundles", ""))
		}
		sum = format.Sum(append(append(sum[:], g.last.Node.Root[:]...), g.last.Node.Results[:]...))
	}
	if sum.String() != "c72edbb847777b788d299d192c32d731515f6243c0db0085a5ecb5b29f553ab7" {
		t.Errorf("the roots sum to %s", sum)
	}
}

// Even a rejection's words are in a root. The sum is the one that 5083a1bd computes.
func TestNodeLegsOfFormat2KeepTheirResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	wantRoots(t, named(t, 1, 1), "077d113f43fa7beafbba7780a747094bd0007a5edd7856ab3a073fb7e7b80c18", nil)
}

// The sum is that of the release which brought format 3. A change of any of these results needs a new format.
func TestNodeLegsOfFormat3KeepTheirResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	g := named(t, 1, 1)
	g.enact(leg("set", "format", 3))
	wantRoots(t, g, "23336e69d848a49a6bdbe33821b11b6808c73767289d5d80c47739969cf41ca6", func(pick func(...any) any) []any {
		key := func() byte { return pick(byte(50), byte(51), byte(60), byte(61), byte(62), byte(63), byte(64)).(byte) }
		return []any{
			leg("accept"), leg("set", "council", pick(format.Address{}, account(3))), leg("application", pick("a", "b"), "config", pick("", "{", "[ 1 ]")),
			g.rotation(pick("v0", "v2").(string), key(), key()), g.addition(pick("v2", "v3").(string), key(), key(), 3),
		}
	})
}

// wantRoots orders nearly 9,000 random transactions of node legs, among which are any further calls.
func wantRoots(t *testing.T, g *governed, want string, further func(pick func(...any) any) []any) {
	dice := rand.NewPCG(1, 2)
	pick := func(options ...any) any { return options[dice.Uint64()%uint64(len(options))] }
	keys := []any{byte(1), byte(2), byte(100), byte(200), byte(200), byte(201), byte(201)}
	address := func() any {
		return pick(format.Address{}, account(1), account(100), g.Charter().Roster[0].ConsensusKey, account(byte(dice.Uint64())), account(byte(dice.Uint64())))
	}
	number := func() any { return pick(0, 1, 3, 16, 1<<40, format.Uint(math.MaxUint64)) }
	validator := func() any { return pick("v0", "v0", "v2", "") }
	value := func() any {
		return pick(number(), number(), "on", "suspended", "running", format.Bytes(make([]byte, 32)))
	}
	deep := strings.Repeat("[", 100) + strings.Repeat("]", 100)
	calls := func() (all []any) {
		if further != nil {
			all = further(pick)
		}
		return append(all,
			leg("adopt", address(), format.Bytes([]byte{0})), leg("open", address()), leg("lock", pick(format.Address{}, 7)), leg("give", address(), number()),
			leg("grant", address(), number(), number(), number()), leg("nothing"), leg("vote", number()),
			leg("set", pick("format", "quarantine", "row_price", "growth_price", "max_rows", "council"), value()),
			leg("application", pick("a", "z"), pick("rules", "schema", "state", "time_share", "byte_share", "max_growth", "free_growth", "public_rate"), value()),
			leg("install", pick("a", "z", ""), number(), pick("bundles", "singles_only", ""), pick("", "{", deep)),
			leg("add", validator(), address(), address(), address(), pick("", "host:1"), ""), leg("remove", pick("v2", "v9")),
			leg("validator", pick("v2", "v9"), pick("power", "operator"), pick(number(), address())),
			leg("rotate", validator(), address(), address()), leg("move", validator(), pick("", "host:1"), pick("", "no URL")),
		)
	}
	var sum format.Hash
	seen := map[string]bool{}
	for range 1000 {
		var txs []*format.Tx
		for range 3 {
			legs := []format.Leg{pick(calls()...).(format.Leg), pick(calls()...).(format.Leg)}[:pick(1, 1, 2).(int)]
			reference := pick(uint64(0), uint64(0), uint64(0), dice.Uint64()%100, math.MaxUint64-dice.Uint64()%100).(uint64)
			txs = append(txs, g.referring(pick(keys...).(byte), reference, legs...), g.vote(0, legs...))
			if !slices.ContainsFunc(legs, func(l format.Leg) bool { return strings.Contains(string(l.Call), "install") }) { // This chain cannot widen.
				txs = append(txs, g.vote(1, legs...))
			}
		}
		for _, code := range g.order(txs...) {
			seen[code] = true
		}
		g.time += 200_000
		sum = format.Sum(slices.Concat(sum[:], g.last.Node.Root[:], g.last.Node.Results[:]))
	}
	if sum.String() != want {
		t.Errorf("the roots sum to %s, after %d charters and the codes %q", sum, len(g.book.Charters()), slices.Sorted(maps.Keys(seen)))
	}
}

// This has what [TestNodeLegsOfFormat3KeepTheirResults] lacks: a genesis of that format, prices, marks, work that waits and ends, and a new council.
func TestAPricedChainOfFormat3KeepsItsRoots(t *testing.T) {
	g := newGoverned(t, 1)
	g.genesis.Format, g.genesis.Founders = genesis.Format3, []format.Address{account(1), format.AddressOf(key)}
	g.genesis.Prices = &genesis.Prices{Byte: 1, Leg: 5, Growth: 1, Row: 9, PublicRate: 1e6, FounderRows: 2, FounderRate: 1000, FounderCredit: 1e9}
	first := &g.genesis.Validators[0]
	first.Name, first.ConsensusKey, first.Operator = "v0", account(50), format.AddressOf(operatorKey(0))
	g.chain = chain{State: order.New(g.genesis), book: genesis.NewBook(g.genesis)}
	var sum format.Hash
	g.beforeAdvance = func(s *order.Settlement) { sum = format.Sum(slices.Concat(sum[:], s.Node.Root[:], s.Node.Results[:])) }
	g.want("", g.sign(nodeKey(0), order.AdoptLeg(account(66), nil)))
	g.skip(genesis.FirstNotice - 1)
	g.enact(leg("application", "a", "rules", 1), g.rotation("v0", 60, 61), g.addition("v1", 62, 63, 64), leg("application", "old", "state", "suspended"))
	g.enact(leg("application", "old", "config", "[ 1 ]"), leg("set", "council", account(1)))
	var assets []string
	for i := range bundle.MaxIssuedHoldings + 1 {
		assets = append(assets, fmt.Sprint("a-", i))
	}
	g.growth = bundle.HoldingGrowth / 2
	must.Do(g.hand(legA, legB, assets...))
	g.growth = 0
	for i := range byte(8) {
		g.time++
		g.order(
			g.referring(20+i, 1, legA), g.referring(30+i, 1, legA, legB), g.timed(40+i, 1, g.time+int64(i%4), nil), g.referring(1, uint64(1+i/2), leg("nothing")),
			g.referring(2, 1<<63+uint64(i)<<19*uint64(i), legA), g.sign(keyOf(70+i), leg("lock", account(8))),
		)
	}
	batches := batchesOf(g.referring(3, 1, legA, legB), g.referring(4, 1, legA, legB))
	o := g.Order(g.time, batches)
	waiting := slices.Collect(o.Waiting.All())
	transcript := succeed(waiting[len(waiting)-2:]...)
	transcript[1].Purses, transcript[1].Outcome = nil, format.Reject(0, format.CodeDuplicate, "an application's word")
	g.commit(o, batches, []int{len(o.Queues[0]), 0, 0}, transcript)
	var cut []*format.Tx
	for range order.MaxVoterLegs + 1 {
		cut = append(cut, g.sign(keyOf(61), leg("give", account(1), 0)))
	}
	g.release = order.BeforeFormat4 // That release rejected this vote, which must replay.
	g.order(g.vote(0, leg("set", "format", 4)))
	g.release = order.ThisRelease
	g.order(append(cut, g.sign(keyOf(1), leg("accept")))...)
	g.skip(genesis.Notice)
	for i := range order.MaxGrantedRanges/format.MaxRanges + 2 {
		g.order(g.sign(keyOf(1), leg("grant", format.Address{1, byte(i), byte(i >> 8)}, 0, 0, format.MaxRanges)))
	}
	if sum.String() != "64ec2ba073b52101d78478e28088d7e8cc342c90e57e15f4271597071fb91a1d" {
		t.Errorf("the roots sum to %s", sum)
	}
}

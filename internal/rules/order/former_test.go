package order_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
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
	g, dice := named(t, 1, 1), rand.NewPCG(1, 2)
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
	calls := func() []any {
		return []any{
			leg("adopt", address(), format.Bytes([]byte{0})), leg("open", address()), leg("lock", pick(format.Address{}, 7)), leg("give", address(), number()),
			leg("grant", address(), number(), number(), number()), leg("nothing"), leg("vote", number()),
			leg("set", pick("format", "quarantine", "row_price", "growth_price", "max_rows", "council"), value()),
			leg("application", pick("a", "z"), pick("rules", "schema", "state", "time_share", "byte_share", "max_growth", "free_growth", "public_rate"), value()),
			leg("install", pick("a", "z", ""), number(), pick("bundles", "singles_only", ""), pick("", "{", deep)),
			leg("add", validator(), address(), address(), address(), pick("", "host:1"), ""), leg("remove", pick("v2", "v9")),
			leg("validator", pick("v2", "v9"), pick("power", "operator"), pick(number(), address())),
			leg("rotate", validator(), address(), address()), leg("move", validator(), pick("", "host:1"), pick("", "no URL")),
		}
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
	if sum.String() != "077d113f43fa7beafbba7780a747094bd0007a5edd7856ab3a073fb7e7b80c18" {
		t.Errorf("the roots sum to %s, after %d charters and the codes %q", sum, len(g.book.Charters()), slices.Sorted(maps.Keys(seen)))
	}
}

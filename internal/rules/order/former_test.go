package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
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

package order_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// hand commits a height in which one application gives 5 of each asset to another, unless those are not its outcomes.
func (g *governed) hand(from, to format.Leg, assets ...string) error {
	var txs []*format.Tx
	for range assets {
		txs = append(txs, g.sign(key, from, to))
	}
	batches := batchesOf(txs...)
	o := g.Order(0, batches)
	transcript := succeed(slices.Collect(o.Waiting.All())...)
	for i, asset := range assets {
		transcript[i].Purses[0] = format.Purse{}.WithAmount(asset, 5)
	}
	_, err := o.Settle(make([]int, 3), transcript)
	if err == nil {
		g.commit(o, batches, make([]int, 3), transcript)
	}
	return err
}

func TestAnApplicationIssuesOnlyUnderItsNameAndOthersHoldWhatTheyGot(t *testing.T) {
	g := adopted(t, 1)
	if g.hand(legA, legB, "a-X") == nil {
		t.Fatal("an application under rules 0 has issued")
	}
	g.pass(leg("application", "a", "rules", 1))
	g.skip(genesis.Notice)
	for _, asset := range []string{"X", "a-", "b-X", "a-b-X"} {
		if g.hand(legA, legB, asset) == nil {
			t.Errorf("a has issued %s", asset)
		}
	}
	var assets []string
	for i := range bundle.MaxIssuedHoldings {
		assets = append(assets, fmt.Sprint("a-", i))
	}
	must.Do(g.hand(legA, legB, assets...))
	if g.hand(legA, legB, "a-X") == nil || g.hand(legB, legA, "a-0", "a-0") == nil {
		t.Error("b holds more assets than it may, or has paid out more than it holds")
	}
	must.Do(g.hand(legB, legA, "a-0"))
	must.Do(g.hand(legA, legB, "a-X"))
	held := must.Get(order.Restore(g.genesis, g.last, &g.chain)).Backlog().Holdings.Of(1)
	if !maps.Equal(held, g.Backlog().Holdings.Of(1)) || held["a-X"] != 5 || held["a-0"] != 0 {
		t.Errorf("a restored state has %d holdings, with %d of a-X", len(held), held["a-X"])
	}
}

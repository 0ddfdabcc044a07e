package order_test

import (
	"bytes"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func TestFormat4FollowsEitherEarlierFormatAndIsNeverLeft(t *testing.T) {
	for _, viaFormat3 := range []bool{false, true} {
		g := adopted(t, 1)
		if viaFormat3 {
			g.enact(leg("set", "format", 3))
		}
		if o := g.Order(g.time, batchesOf(g.vote(0, leg("set", "format", 4)))); !o.Ambiguous {
			t.Error("an earlier release's rejection would not be tried")
		}
		if g.enact(leg("set", "format", 4)); g.Charter().Format != genesis.Format4 {
			t.Errorf("the format is %d", g.Charter().Format)
		}
		g.want(format.CodeUnsupported, g.vote(0, leg("set", "format", 3)))
	}
}

func TestAPartOfTheHeadLastsAndIsRestoredAndProven(t *testing.T) {
	g, value := adopted(t, 1), []byte("value")
	set := func() { g.commit(g.Order(g.time, nil).WithHeadPart("test", value), nil, make([]int, 3), nil) }
	if set(); g.HeadPart("test") != nil {
		t.Error("a head has a part before format 4")
	}
	g.enact(leg("set", "format", 4))
	set()
	g.skip(2 * window)
	g.State = must.Get(order.Restore(g.genesis, g.last, g))
	g.skip(1)
	record := must.Get(g.Record(g.Height()))
	proof, _ := record.ProveHeadPart("test")
	if !bytes.Equal(g.HeadPart("test"), value) || !bytes.Equal(proof.Value, value) || !proof.Proves("test", g.last.Node.Root) {
		t.Errorf("the state has %q, and the proof is %+v", g.HeadPart("test"), proof)
	}
	last := &g.records[len(g.records)-1]
	*last = bytes.Replace(*last, value, []byte("other"), 1)
	if _, err := order.Restore(g.genesis, g.last, g); err == nil {
		t.Error("a state is restored from a record with a false part")
	}
}

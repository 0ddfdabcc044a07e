package order_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestTheCouncilNamesOnlyTheHeightsBeforeTheTree(t *testing.T) {
	g := adopted(t, 1)
	name := func(first, last format.Height) format.Leg {
		return leg("set", "earlier_heights", format.Bytes(format.HeightRoot{First: first, Last: last, Hash: format.Hash{1}}.Encode()))
	}
	g.want(format.CodeUnsupported, g.vote(0, name(1, 2)))
	g.want(format.CodeUnsupported, g.vote(0, leg("set", "format", 4), name(1, 2)))
	g.enact(leg("set", "format", 4))
	g.skip(3)
	first := g.Charter().Start
	if tree := must.Get(format.ParseHeightTree(g.HeadPart(format.HeightsPart))); tree.First() != first || tree.Next() != g.Height() {
		t.Fatalf("format 4 began at height %d, and after height %d the tree is %+v", first, g.Height(), tree.Root())
	}
	for _, wrong := range []format.Leg{name(1, first), name(1, first-2), name(0, first-1), name(first, first-1), leg("set", "earlier_heights", 1)} {
		g.want(format.CodeBadCall, g.vote(0, wrong))
	}
	g.enact(name(2, first-1))
	g.enact(leg("set", "row_price", 5))
	c := g.Charter()
	if earlier, own := c.HeightRoot(genesis.TagEarlierHeights), c.HeightRoot(genesis.TagHeights); earlier.First != 2 || own.First != first || own.Last != c.Start-genesis.Notice-1 {
		t.Errorf("the charter from height %d names %+v and %+v", c.Start, earlier, own)
	}
}

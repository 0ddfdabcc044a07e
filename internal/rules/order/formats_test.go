package order_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func TestALaterFormatNeedsAQuorumThatFollowsIt(t *testing.T) {
	const later = genesis.NewestFormat + 1
	g := adopted(t, 1, 1, 1, 1)
	declare := func(slot int, newest uint64) *format.Tx { return g.sign(nodeKey(slot), order.FollowsLeg(newest)) }
	g.want(format.CodeBadCall, declare(0, later))
	g.enact(leg("set", "format", 4))
	motion := leg("set", "format", later)
	g.want(format.CodeUnauthorized, g.sign(operatorKey(0), order.FollowsLeg(later)))
	g.want(format.CodeBadCall, declare(0, 3))
	g.want("", declare(0, later))
	g.want("", declare(1, later+1))
	g.want(format.CodeUnsupported, g.vote(0, motion))
	g.want("", declare(3, later))
	g.want("", declare(1, genesis.Format4))
	g.want(format.CodeUnsupported, g.vote(0, motion))
	g.want("", declare(1, later))

	g.skip(2 * window)
	g.State = must.Get(order.Restore(g.genesis, g.last, g))
	if got := g.Formats(); !slices.Equal(got, order.Formats{later, later, genesis.Format4, later}) {
		t.Errorf("a restored state has %v", got)
	}
	g.want("", g.vote(0, motion)) // although this release lacks that format
}

func TestTheCouncilNamesPrograms(t *testing.T) {
	g, one, two := adopted(t, 1), format.Hash{1}, format.Hash{2}
	name := func(hashes []byte) format.Leg {
		return leg("application", g.Charter().Applications[1].Name, "program", format.Bytes(hashes))
	}
	g.want(format.CodeUnsupported, g.vote(0, name(one[:])))
	g.enact(leg("set", "format", 4))
	g.want(format.CodeBadCall, g.vote(0, name(one[1:])))
	g.enact(name(slices.Concat(one[:], two[:])))
	if c := must.Get(genesis.ParseCharter(g.Charter().Encode())); !slices.Equal(c.Programs(1), []format.Hash{one, two}) || len(c.Programs(0))+len(c.Programs(2)) > 0 {
		t.Errorf("the charter has %v", c.Additions)
	}
	if g.enact(name(nil)); g.Charter().Additions.Get(genesis.TagPrograms) != nil {
		t.Error("the programs are still named")
	}
}

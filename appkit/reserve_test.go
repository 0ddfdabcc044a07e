package appkit

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

// openFull returns a notebook that has reached its limit, on a network with one founder.
func openFull(t *testing.T, founder Address) *Host {
	options := tallyOptions()
	options.Genesis.Applications[0].MaxGrowth, options.Genesis.Founders = 146+10*138, []Address{founder}
	app := notebook
	app.Rules, app.KitRules = 2, 2
	app.Run = Methods{"note": notebook.Run, "count": Method(func(leg *Leg, n uint64) error { tallies.Set(leg, Address{}, n); return nil })}.Run
	h := noError(Open(app, options))
	t.Cleanup(func() { _ = h.Close() })
	for id := range uint64(10) {
		settle(t, h, note(id, 1))
	}
	return h
}

// Once the council bounds free_growth, the node sends that as the growth of a leg that has bought none.
func TestFreeGrowthDoesNotOpenTheReserve(t *testing.T) {
	h := openFull(t, Address{7})
	for _, c := range []struct {
		rules, bought uint64
		code          string
	}{{1, 0, ""}, {2, 0, CodeFull}, {2, 137, CodeFull}, {2, 138, ""}} {
		item := note(10, 1)
		item.LegGrowth = new(200 + c.bought)
		request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: c.rules, FreeGrowth: new(uint64(200)), Items: []protocol.Item{item}}
		if code := noError(h.Execute(t.Context(), request)).Results[0].Code; code != c.code {
			t.Errorf("%+v: a stranger's record beyond the limit gets the code %q", c, code)
		}
	}
}

func TestFoundersCannotKeepOthersNumbersFromGrowing(t *testing.T) {
	founder := Address{7}
	h := openFull(t, founder)
	count := func(n uint64) protocol.Item {
		return protocol.Item{Legs: []protocol.Leg{{Call: format.EncodeCall("count", format.Uint(n))}}}
	}
	for _, added := range []protocol.Item{count(1), note(10, 1), note(11, 1), note(12, 1), note(13, 1), note(14, 1), note(15, 1)} {
		added.Sender = founder
		settle(t, h, added)
	}
	for i, c := range []struct {
		rules uint64
		item  protocol.Item
		code  string
	}{{2, count(1 << 63), ""}, {1, count(1 << 7), CodeFull}, {2, note(1, 2), CodeFull}} { // A text could grow until the reserve is gone.
		request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: c.rules, Items: []protocol.Item{c.item}}
		if code := noError(h.Execute(t.Context(), request)).Results[0].Code; code != c.code {
			t.Errorf("case %d: another's record grows with the code %q", i, code)
		}
	}
}

func TestFoundersCannotKeepOthersRecordsFromGrowingByAByte(t *testing.T) {
	bug := knownbug.Expect(t, "founders can fill a state so that others' payments fail")
	founder := Address{7}
	h := openFull(t, founder)
	for id := range uint64(7) {
		added := note(10+id, 1)
		added.Sender = founder
		settle(t, h, added)
	}
	if code := settle(t, h, note(1, 2))[0].Code; code != "" {
		bug.Errorf("another's record cannot grow by a byte: %s", code)
	}
}

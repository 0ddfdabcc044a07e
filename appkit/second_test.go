package appkit

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// openSecond returns an application whose rules 2 are its [App.SecondKitRules], with a function that runs one item on its first state.
func openSecond(t *testing.T, app App) func(rules uint64, items ...protocol.Item) (lastCode string) {
	app.Name, app.Rules, app.KitRules, app.SecondKitRules = "tally", 2, 1, 2
	h := noError(Open(app, tallyOptions()))
	t.Cleanup(func() { _ = h.Close() })
	return func(rules uint64, items ...protocol.Item) string {
		request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: rules, Items: items}
		return noError(h.Execute(t.Context(), request)).Results[len(items)-1].Code
	}
}

func TestAddedNumbersAreNoGrowth(t *testing.T) {
	run := openSecond(t, App{
		Genesis: func(g *Genesis) error { purses.Set(g, 1, purse{balance: 5}); return nil },
		Run: Methods{"set": Method(func(leg *Leg, a struct{ key, balance, moves uint64 }) error {
			purses.Set(leg, a.key, purse{a.balance, a.moves})
			return nil
		})}.Run,
	})
	for _, c := range []struct {
		key, balance uint64
		code         string
	}{{1, 5, ""}, {1, 1 << 7, CodeFull}, {2, 0, ""}, {2, 1, CodeFull}} {
		call := format.EncodeCall("set", format.Uint(c.key), format.Uint(c.balance), format.Uint(1<<63))
		item := protocol.Item{LegGrowth: new(uint64), Legs: []protocol.Leg{{Call: call}}}
		if before, after := run(1, item), run(2, item); before != CodeFull || after != c.code {
			t.Errorf("%+v: the code is %q under the earlier rules, and then %q", c, before, after)
		}
	}
}

func TestOneFrozenHolderDoesNotStopAnAgenda(t *testing.T) {
	agenda, frozen := NewAgenda[Address]("coupon"), Address{2}
	var barred bool
	run := openSecond(t, App{
		PolicyRules: 1,
		Genesis:     func(g *Genesis) error { agenda.Add(g, 0, frozen); return nil },
		Run: Methods{"due": agenda.Method(func(leg *Leg, holder *Address) bool {
			leg.Moves(gold, *holder)
			barred = leg.Barred(gold, *holder)
			return true
		})}.Run,
	})
	items := []protocol.Item{heeding(orderFrom("tally", order{gold, subjectFrozen, frozen, true}), false), {Legs: []protocol.Leg{{Call: format.EncodeCall("due")}}}}
	if before, after := run(1, items...), run(2, items...); before != CodeBarred || after != "" || !barred {
		t.Errorf("the code is %q under the earlier rules, and then %q, and the step takes the holder for barred: %v", before, after, barred)
	}
}

func TestAFullStateTakesARecordOfAddedNumbersAlone(t *testing.T) {
	options := tallyOptions()
	options.Genesis.Applications[0].MaxGrowth = anchorBytes
	h := noError(Open(App{Name: "tally", Rules: 2, SecondKitRules: 2, Run: Methods{"set": Method(func(leg *Leg, balance uint64) error {
		purses.Set(leg, 1, purse{balance, 1})
		return nil
	})}.Run}, options))
	t.Cleanup(func() { _ = h.Close() })
	for _, c := range []struct {
		rules, balance uint64
		code           string
	}{{1, 0, CodeFull}, {2, 0, ""}, {2, 1, CodeFull}} {
		items := []protocol.Item{{Legs: []protocol.Leg{{Call: format.EncodeCall("set", format.Uint(c.balance))}}}}
		request := protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: c.rules, Items: items}
		if code := noError(h.Execute(t.Context(), request)).Results[0].Code; code != c.code {
			t.Errorf("%+v: the code is %q", c, code)
		}
	}
}

func TestRecordsThatAnOrderMakesAnApplicationAddAreNoGrowth(t *testing.T) {
	for growth, want := range map[uint64]string{100: CodeFull, 400: ""} {
		run := openSecond(t, App{PolicyRules: 1, Run: Methods{}.Run, Frozen: func(leg *Leg, _ string, _ Address) {
			for key := range uint64(5) {
				purses.Set(leg, key, purse{balance: 1})
			}
		}})
		item := heeding(orderFrom("tally", order{gold, subjectFrozen, Address{2}, true}), false)
		item.LegGrowth = &growth
		if before, after := run(1, item), run(2, item); before != CodeFull || after != want {
			t.Errorf("with a growth of %d the code is %q under the earlier rules, and then %q", growth, before, after)
		}
	}
}

package appkit

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

type payroll struct {
	paid   uint64
	payees string
}

var payrolls = NewAgenda[payroll]("payroll")

// runDue sends due once, as a validator does, for a payroll whose steps each open 20 accounts.
func runDue(t *testing.T, rules uint64, task payroll, freeGrowth *uint64) protocol.Result {
	return runDueOn(t, tallyOptions(), 2, rules, task, freeGrowth)
}

func runDueOn(t *testing.T, options Options, kitRules, rules uint64, task payroll, freeGrowth *uint64) protocol.Result {
	app := App{
		Name: "tally", Rules: 2, KitRules: kitRules,
		Genesis: func(g *Genesis) error { payrolls.Add(g, 0, task); return nil },
		Run: payrolls.Method(func(leg *Leg, task *payroll) bool {
			for range 20 {
				task.paid++
				tallies.Set(leg, Address{byte(task.paid), byte(task.paid >> 8)}, 1)
			}
			return task.paid >= 2000
		}),
	}
	host := noError(Open(app, options))
	defer host.Close()
	item := protocol.Item{Sender: Address{1}, Single: true, LegGrowth: freeGrowth, Legs: []protocol.Leg{{Call: format.EncodeCall(schema.Due)}}}
	request := protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: 1, Rules: rules, Items: []protocol.Item{item}}
	return noError(host.Execute(t.Context(), request)).Results[0]
}

func TestASmallTaskMakesSteps(t *testing.T) {
	if result := runDue(t, 2, payroll{}, nil); result.Code != "" {
		t.Errorf("due is rejected as %s", result.Code)
	}
}

func TestALargeTaskMakesSteps(t *testing.T) {
	for _, size := range []int{82_000, 150_000, MaxRecordBytes - 20} {
		if result := runDue(t, 2, payroll{payees: strings.Repeat("x", size)}, nil); result.Code != "" {
			t.Errorf("with %d bytes, due is rejected as %s", size, result.Code)
		}
	}
}

func TestDueWorkMakesStepsWhereRoomHasAPrice(t *testing.T) {
	if result := runDue(t, 2, payroll{}, new(uint64(16))); result.Code != "" {
		t.Errorf("due is rejected as %s", result.Code)
	}
}

func TestDueWorkKeepsItsResultsUnderEarlierRules(t *testing.T) {
	large, priced := runDue(t, 1, payroll{payees: strings.Repeat("x", 82_000)}, nil), runDue(t, 1, payroll{}, new(uint64(16)))
	if large.Code != CodeMeter || priced.Code != CodeFull {
		t.Errorf("the codes are %q and %q", large.Code, priced.Code)
	}
}

func TestDueWorkOfAProgramWithoutKitRulesMakesStepsOnANewNetwork(t *testing.T) {
	options := tallyOptions()
	options.Genesis.Format = genesis.Format3
	large, priced := runDueOn(t, options, 0, 1, payroll{payees: strings.Repeat("x", 82_000)}, nil), runDueOn(t, options, 0, 1, payroll{}, new(uint64(16)))
	if large.Code != "" || priced.Code != "" {
		t.Errorf("the codes are %q and %q", large.Code, priced.Code)
	}
}

func TestDueWorkOfAProgramWithoutKitRulesMakesStepsUnderItsNextRulesOnAnOldNetwork(t *testing.T) {
	bug := knownbug.Expect(t, "on an old network a large task stops the agenda of a program that does not set App.KitRules")
	if result := runDueOn(t, tallyOptions(), 0, 2, payroll{payees: strings.Repeat("x", 82_000)}, nil); result.Code != "" {
		bug.Errorf("due is rejected as %s", result.Code)
	}
}

func TestALegBuysTheRoomThatItPrepays(t *testing.T) {
	host := noError(Open(App{Name: "tally", Run: func(leg *Leg) error { leg.Prepay(500); return nil }}, tallyOptions()))
	defer host.Close()
	for bought, want := range map[uint64]string{499: CodeFull, 500: ""} {
		item := note(1, 1)
		if item.LegGrowth = &bought; settle(t, host, item)[0].Code != want {
			t.Errorf("with %d bytes bought, the code is not %q", bought, want)
		}
	}
}

package appkit

import (
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

type payroll struct {
	paid   uint64
	payees string
}

var payrolls = NewAgenda[payroll]("payroll")

// runDue sends due once, as a validator does, for a payroll whose steps each open 20 accounts.
func runDue(t *testing.T, task payroll, freeGrowth *uint64) protocol.Result {
	app := App{
		Name:    "tally",
		Genesis: func(g *Genesis) error { payrolls.Add(g, 0, task); return nil },
		Run: payrolls.Method(func(leg *Leg, task *payroll) bool {
			for range 20 {
				task.paid++
				tallies.Set(leg, Address{byte(task.paid), byte(task.paid >> 8)}, 1)
			}
			return task.paid >= 2000
		}),
	}
	host := noError(Open(app, tallyOptions()))
	defer host.Close()
	item := protocol.Item{Sender: Address{1}, Single: true, LegGrowth: freeGrowth, Legs: []protocol.Leg{{Call: format.EncodeCall(schema.Due)}}}
	request := protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: 1, Rules: 1, Items: []protocol.Item{item}}
	return noError(host.Execute(t.Context(), request)).Results[0]
}

func TestASmallTaskMakesSteps(t *testing.T) {
	if result := runDue(t, payroll{}, nil); result.Code != "" {
		t.Errorf("due is rejected as %s", result.Code)
	}
}

func TestALargeTaskMakesSteps(t *testing.T) {
	bug := knownbug.Expect(t, "a large task can block its agenda for good")
	if result := runDue(t, payroll{payees: strings.Repeat("x", 82_000)}, nil); result.Code == CodeMeter {
		bug.Errorf("due is rejected as %s", result.Code)
	}
}

func TestDueWorkMakesStepsWhereRoomHasAPrice(t *testing.T) {
	bug := knownbug.Expect(t, "due work that adds records stops where room has a price")
	if result := runDue(t, payroll{}, new(uint64(16))); result.Code == CodeFull {
		bug.Errorf("due is rejected as %s", result.Code)
	}
}

package appkittest_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/genesis"
)

var counter = appkit.NewCell[uint64]("counter")

// teller does whatever it is told to, and counts.
func teller(name string) appkit.App {
	var runs uint64
	methods := appkit.Methods{
		"give":   appkit.Method(func(leg *appkit.Leg, amount uint64) error { leg.Give("USD", amount); return nil }),
		"take":   appkit.Method(func(leg *appkit.Leg, p appkit.Portion) error { _, err := leg.Take("USD", p); return err }),
		"oblige": func(leg *appkit.Leg) error { leg.Oblige("loan", 1); return nil },
		"excuse": func(leg *appkit.Leg) error { leg.Discharge("loan"); return nil },
		"flake":  func(leg *appkit.Leg) error { runs++; counter.Set(leg, runs); return nil },
	}
	return appkit.App{Name: name, Run: func(leg *appkit.Leg) error {
		counter.Set(leg, counter.Get(leg)+1)
		return methods.Run(leg)
	}}
}

func start(t *testing.T) *appkittest.Network {
	network, err := appkittest.New(appkittest.Config{
		Apps:     []appkit.App{teller("bank"), teller("shop")},
		Sections: []genesis.Application{{Name: "bank", Issues: []string{"USD"}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func TestTheNodesRulesApply(t *testing.T) {
	network := start(t)
	network.Play(t, `
		ann: bank give 10; shop take all
		ann: shop give 11; bank take all => overdrawn at 0
		ann: shop give 10; bank take 9 => purse_not_empty at 1
		ann: bank oblige; shop excuse => unpaid_obligation at 1
		ann: bank oblige; shop excuse; bank excuse
		ann: bank give 1; mall take all => unknown_application at 1
		ann: shop give 3; bank take all
		read shop counter => 3
		query shop anything => error`)
	if held := network.Holdings("shop")["USD"]; held != 7 {
		t.Errorf("the shop holds %d, want 7", held)
	}
}

type recorder struct {
	testing.TB
	failures int
}

func (r *recorder) Errorf(string, ...any) { r.failures++ }

func TestAScriptCanFail(t *testing.T) {
	r := &recorder{TB: t}
	start(t).Play(r, "ann: bank give 1\nann: bank excuse => purse\nread bank counter => 5")
	if r.failures != 3 {
		t.Errorf("%d lines failed, want 3", r.failures)
	}
}

func TestNonDeterminismIsCaught(t *testing.T) {
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, "bank is not deterministic") {
			t.Errorf("panicked with %s", cause)
		}
	}()
	start(t).Send("ann", "bank flake")
}

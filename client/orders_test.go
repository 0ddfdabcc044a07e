package client

import (
	"slices"
	"strconv"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

func TestASilentApplicationMovesNoOtherToAnotherBundleOfAnOrder(t *testing.T) {
	apps := make([]genesis.Tenant, format.MaxLegs+2)
	for i := range apps {
		apps[i].Name = "app" + strconv.Itoa(i)
	}
	orders := []format.Leg{Leg("ledger", "pause", format.Text("USD"))}
	whole, _ := bundlesOf(orders, apps, slices.Repeat([]bool{true}, len(apps)))
	for silent, app := range apps {
		heeds := slices.Repeat([]bool{true}, len(apps))
		heeds[silent] = false
		bundles, unbound := bundlesOf(orders, apps, heeds)
		if len(bundles) != 2 || !slices.Equal(unbound, []string{app.Name}) {
			t.Fatalf("without %s there are %d bundles, which do not bind %v", app.Name, len(bundles), unbound)
		}
		for part, legs := range bundles {
			want := slices.DeleteFunc(slices.Clone(whole[part]), func(l format.Leg) bool { return l.App == app.Name })
			if !slices.EqualFunc(legs, want, func(a, b format.Leg) bool { return a.App == b.App }) {
				t.Errorf("without %s, bundle %d is %v", app.Name, part, legs)
			}
		}
	}
}

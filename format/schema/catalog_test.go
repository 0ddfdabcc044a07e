package schema_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnAmountHasItsIssuersDecimalsInAnyApplication(t *testing.T) {
	schemas := map[string]*schema.Schema{"bonds": {AssetDecimals: 2}, "vault": must.Get(schema.Parse([]byte(`{"tables":[{"name":"holding",
		"arguments":[{"name":"asset","type":"text"}],
		"values":[{"name":"amount","type":"integer","decimals":6,"unit_of":"asset"},{"name":"rate","type":"number","decimals":4,"unit_of":"asset"}]}]}`)))}
	catalog := schema.Catalog{
		Genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "vault", Issues: []string{"USD"}}, {Name: "bonds"}, {Name: "mute"}}},
		Of:      func(application string) *schema.Schema { return schemas[application] },
	}
	for asset, want := range map[string]string{
		"USD":     "amount -0.05 USD, rate 1.25 USD",
		"bonds-A": "amount -500.00 bonds-A, rate 1.25 bonds-A",
		"mute-A":  "amount -50000 units of mute-A, rate 1.25 mute-A",
	} {
		value := format.Values{format.Text("-50000"), format.Uint(12500)}.Append(nil)
		if got := catalog.Bind("vault").Answer(format.EncodeCall("holding", format.Text(asset)), false, value).String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

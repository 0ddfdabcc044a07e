package apps_test

import (
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

func TestAQueryUnderRules0KnowsNoForeignAsset(t *testing.T) {
	owner := format.Address{1}
	host := must.Get(appkit.Open(ledger.App, appkit.Options{
		Genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "ledger"}}}, Accounts: []format.Address{owner}, Keep: 1,
	}))
	defer host.Close()
	for rules := range uint64(2) {
		_, err := host.Query(t.Context(), protocol.QueryRequest{Rules: rules, Call: format.EncodeCall("balance", owner.Value(), format.Text("bonds-XS2"))})
		if (err == nil) != (rules == 1) {
			t.Errorf("under rules %d: %v", rules, err)
		}
	}
}

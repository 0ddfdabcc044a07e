package apps_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/genesis"
)

// The account would be funded once, and counted twice in the supply.
func TestTheLedgerRefusesAGenesisThatListsAnAccountTwice(t *testing.T) {
	g := &genesis.Genesis{Applications: apps.Genesis(2)}
	_, err := appkit.Open(ledger.App, appkit.Options{Genesis: g, Accounts: []appkit.Address{{1}, {1}}})
	if err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("it opens with %v", err)
	}
}

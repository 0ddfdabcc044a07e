package main

import (
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/genesis"
)

func TestTips(t *testing.T) {
	network, err := appkittest.New(appkittest.Config{
		Apps:     []appkit.App{ledger.App, app},
		Sections: []genesis.Application{{Name: "ledger", Issues: []string{"USD"}}},
		Accounts: []string{"alice"},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()

	network.Play(t, `
		bob: tips collect => empty
		alice: ledger withdraw USD 30; tips tip @bob 10; tips tip @bob all
		read tips jar @bob => 30 2
		query tips average @bob => 15

		# Money cannot be left in the purse, so this is undone.
		bob: tips collect => purse_not_empty
		bob: tips collect; ledger deposit @bob USD all
		query ledger balance @bob USD => 30
		read tips jar @bob => absent
	`)
}

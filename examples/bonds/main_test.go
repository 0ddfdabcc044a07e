package main

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps/escrow"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/genesis"
)

func start(t *testing.T) *appkittest.Network {
	network, err := appkittest.New(appkittest.Config{
		Apps:     []appkit.App{ledger.App, escrow.App, app},
		Sections: []genesis.Application{{Name: "ledger", Issues: []string{"USD"}}, {Name: "escrow", Holdings: map[string]uint64{"USD": 1}}},
		Accounts: []string{"alice"},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func TestTheLedgerAndEscrowHoldABond(t *testing.T) {
	network := start(t)
	network.Play(t, `
		alice: bonds issue XS2 100 => name
		alice: bonds issue bonds-XS2 100
		alice: ledger issue @alice bonds-XS2 5 => denied
		alice: bonds withdraw bonds-XS2 30; ledger deposit @bob bonds-XS2 all
		bob: ledger transfer @carol bonds-XS2 31 => funds
		bob: ledger transfer @carol bonds-XS2 20
		bob: ledger burn bonds-XS2 1 => denied
		query ledger balance @carol bonds-XS2 => 20

		carol: escrow open 1 @dave @alice 60 0; ledger withdraw bonds-XS2 20; escrow pledge @carol 1 @dave @alice bonds-XS2 all 1
		dave: escrow claim @carol 1 bonds-XS2 1; bonds deposit bonds-XS2 @dave => early at 0
		carol: escrow release @carol 1 1
		carol: escrow claim @carol 1 bonds-XS2 1; bonds deposit bonds-XS2 @carol => denied at 0
		dave: escrow claim @carol 1 bonds-XS2 1; ledger transfer @bob USD 1 => funds at 1
		dave: escrow claim @carol 1 bonds-XS2 1; bonds deposit bonds-XS2 @dave
		dave: escrow claim @carol 1 bonds-XS2 1; bonds deposit bonds-XS2 @dave => funds at 0
		read bonds holding bonds-XS2 @dave => 20 0

		# The code tells nothing of what the payee holds.
		dave: bonds transfer bonds-XS2 1 @alice 18446744073709551615 => funds

		# Neither party gives unless both do.
		dave: bonds transfer bonds-XS2 1 @erin 5; as @erin ledger transfer @dave USD 7 => funds at 1
		dave: bonds transfer bonds-XS2 1 @alice 5; as @alice ledger transfer @dave USD 7
		read bonds holding bonds-XS2 @dave => 15 0
		query ledger balance @dave USD => 7
	`)
	if got := fmt.Sprint(network.Holdings("ledger"), network.Holdings("escrow")); got != "map[bonds-XS2:10] map[USD:1]" {
		t.Errorf("the node counts %s", got)
	}
}

func TestACouponIsPaidOnceToEachHolderInPortions(t *testing.T) {
	network := start(t)
	network.Play(t, "alice: bonds issue bonds-XS2 2000\n alice: bonds issue bonds-XS3 7")
	for i := range 20 {
		var lots strings.Builder
		for j := range 50 {
			fmt.Fprintf(&lots, " @h%d 1", 50*i+j)
		}
		network.Play(t, "alice: bonds transfer bonds-XS2 50"+lots.String())
	}
	network.Play(t, `
		alice: ledger withdraw USD 6001; bonds declare bonds-XS2 60
		query bonds due => false 0
		bob: bonds due => nothing_due
		wait 60s
		query bonds due => true 0
		bob: bonds due
		h1: bonds transfer bonds-XS2 1 @h2 1 => closed
		bob: bonds due
		output 0 => emitted paid bonds-XS2 1001 6000
		query bonds due => false 16
		read bonds holding bonds-XS2 @alice => 1000 3001
		read bonds holding bonds-XS3 @alice => 7 0
		h1: bonds transfer bonds-XS2 1 @h2 1
		h1: bonds collect bonds-XS2; ledger deposit @h1 USD 3
	`)
	for i := 3; i < 1000; i++ {
		network.Play(t, fmt.Sprintf("read bonds holding bonds-XS2 @h%d => 1 3", i))
	}
}

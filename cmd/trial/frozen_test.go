package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/model/modeltest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/slowtest"
)

// This goes by the real applications' records alone, so it holds even if the model shares a mistake with them.
func TestRandomBundlesNeverMoveAFrozenHoldersAsset(t *testing.T) {
	slowtest.SkipIfShort(t)
	d := newDuel(t, 7, documentedMethods(t), map[string]bool{})
	isWarrant := func(leg format.Leg) bool { method, _, _ := format.CutMethod(leg.Call); return method == "warrant" }
	barred := 0
	play := func(transactions int, check func(sender string, legs []format.Leg)) {
		for range transactions {
			if d.IntN(50) == 0 {
				d.wait(pick(d, time.Second, time.Minute))
			}
			if sender, legs := pick(d, people...), d.transaction(); !slices.ContainsFunc(legs, isWarrant) {
				if outcome, _ := d.real.Run(sender, legs...); outcome.Code == "barred" {
					barred++
				}
				check(sender, legs)
			}
		}
	}
	d.real.Play(t, `
		bob: escrow open 0 @alice @carol 60 0; ledger withdraw USD 500; escrow fund @bob 0 @alice @carol all 1
		bob: auction list 0 60 0; ledger withdraw USD 500; auction bid @bob 0 all 1
		bob: invoices issue 0 @alice 9000 60 0; ledger withdraw USD 500; invoices pay @bob 0 all 1
		bob: ledger withdraw USD 500; vesting grant 0 @bob 60 all
		alice: loyalty assign 0 @bob; ledger withdraw USD 500; loyalty purchase 0 all`)
	legs := []format.Leg{modeltest.Leg("ledger", "freeze", format.Text("USD"), d.real.Address("bob").Value())}
	for _, app := range slices.Backward(apps.Names()) {
		legs = append(legs, modeltest.Leg(app, "heed"))
	}
	if outcome, _ := d.real.Run("alice", legs...); outcome.Status != format.Applied {
		t.Fatal(outcome)
	}
	frozen := d.dollarsOfBob()
	play(20_000, func(sender string, legs []format.Leg) {
		if now := d.dollarsOfBob(); now != frozen {
			t.Fatalf("%s: %q changed\n%s\nto\n%s", sender, legs, frozen, now)
		}
	})
	if barred < 500 {
		t.Errorf("only %d transactions met the freeze", barred)
	}
}

// dollarsOfBob lists the fields that hold Bob's dollars, or his shares of dollars.
func (d *duel) dollarsOfBob() (list string) {
	bob := d.real.Address("bob").Value()
	add := func(app string, key []byte, ownerField int, fields ...int) {
		record, _ := format.ParseValues(d.real.Get(app, key))
		for _, field := range fields {
			if record != nil && (ownerField < 0 || record[ownerField] == bob) && record[field].Uint > 0 {
				list += fmt.Sprintf("%s %x %d: %d\n", app, key[len(key)-1], field, record[field].Uint)
			}
		}
	}
	account := format.EncodeCall("account", bob)
	add("ledger", account, -1, 0)
	add("exchange", account, -1, 0, 4, 5, 6, 7, 8, 9)
	add("lending", account, -1, 0, 4)
	for id := range uint64(20) {
		n := format.Uint(id)
		add("escrow", format.EncodeCall("deal", bob, n), 1, 5)
		add("escrow", format.EncodeCall("pledge", bob, n, format.Text("USD")), -1, 0)
		add("auction", format.EncodeCall("lot", bob, n), 1, 5)
		add("invoices", format.EncodeCall("invoice", bob, n), 1, 4)
		add("vesting", format.EncodeCall("grant", bob, n), 1, 4, 6)
		add("loyalty", format.EncodeCall("card", n), 0, 2)
	}
	return list
}

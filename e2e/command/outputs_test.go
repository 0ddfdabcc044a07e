package command

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
)

func TestATraderSeesWhatASwapBrought(t *testing.T) {
	n := StartNetwork(t, 1, 1)
	n.AwaitCharter((*genesis.Charter).Adopted)
	home := n.Nodes[0].Home
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	command := func(line string) []string { return append(strings.Fields(line), "--home", string(home)) }
	// On a starved machine the names may come too late for one command, so a read is repeated.
	see := func(line string, wants ...string) {
		t.Helper()
		var got string
		Within(NeverLimit, func() bool {
			got = strings.Join(strings.Fields(Run(t, command(line)...)), " ")
			return strings.Contains(got, strings.Join(wants, " "))
		})
		WantText(t, got, strings.Join(wants, " "))
	}
	type receipt struct {
		ID       string
		Legs     []string
		Effects  []schema.Output
		Unproven []string `json:"unproven_schemas"`
	}

	const swap = "--from alice ledger withdraw EUR 12500000, exchange swap 0 EUR all 1, ledger deposit @alice USD all"
	see("tx --dry-run "+swap, "result amount 12.493594 USD", "purse 12.493594 USD")
	sent := RunJSON[receipt](t, command("tx "+swap)...)
	if len(sent.Effects) != 3 || sent.Effects[1].Returned == nil || sent.Unproven != nil {
		t.Fatalf("tx printed %+v", sent)
	}
	StopCleanly(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	see("receipt "+sent.ID,
		"leg 0 ledger withdraw EUR 12500000", "purse 12.50 EUR",
		"leg 1 exchange swap 0 EUR all 1", "event took: amount 12.50 EUR", "result amount 12.493594 USD", "purse 12.493594 USD",
		"leg 2 ledger deposit @alice USD all", "event took: amount 12.493594 USD", "purse empty", "outcome applied")
	if found := RunJSON[receipt](t, command("receipt "+sent.ID)...); found.Legs != nil && !reflect.DeepEqual(found.Legs, sent.Legs) {
		t.Errorf("receipt has the legs %q, and tx had %q", found.Legs, sent.Legs)
	}

	see("query ledger account @alice", "value 100012493594 99987500000 100000000000 100000000000 2 14228262733855697418", "USD 100012.493594 USD", "EUR 99987.50 EUR")
	see("query --json ledger account @alice", `"fields":[{"name":"USD","value":"100012493594","text":"100012.493594 USD"}`)
	see("query --call ledger balance @alice EUR", "amount 99987.50 EUR")
	see(fmt.Sprint("query ledger account @", Payee), "there is no such key")
	RunFailing(t, "there is no table acount, only account, ", command("query ledger acount @alice")...)
	RunFailing(t, "the table is written: account address:address", command("query ledger account alice")...)
	RunFailing(t, "balance is a named query: add --call", command("query ledger balance @alice USD")...)

	see("schema exchange", "query quote pool:number asset:text amount:number(0.000001 of asset) -> asset:text")
	see("schema exchange", "verified root")
	complete := func(line string) string {
		return Run(t, append(append([]string{"__complete", "--home", string(home)}, strings.Fields(line)...), "")...)
	}
	WantText(t, complete("tx ledger withdraw USD 5, notary"), "stamp\tid:number digest:32bytes tip:number")
	WantText(t, complete("tx ledger transfer @alice"), "USD\nEUR\n")
	WantText(t, complete("query --call exchange"), "quote\t")
	Check(t, os.WriteFile(home.Path("schemas/exchange.json"), []byte(strings.Replace(ReadFile(t, home.Path("schemas/exchange.json")), `"quote"`, `"ask"`, 1)), 0o644))
	WantText(t, complete("query --call exchange"), "ask\t")
}

package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

func TestTwoBanksSettleOnceWithKeysThatAreOffline(t *testing.T) {
	n := StartNetwork(t, 1)
	n.AwaitCharter((*genesis.Charter).Adopted)
	online := n.Nodes[0].Home
	Check(t, keyfile.Save(online.AccountKeyFile("alice"), Alice))
	in := func(home config.Home, line string) []string {
		return append(strings.Fields(line), "--home", string(home))
	}
	run := func(line string) string { return strings.Join(strings.Fields(Run(t, in(online, line)...)), " ") }

	vaults, keys := make([]config.Home, 3), ""
	for i := range vaults {
		vaults[i] = config.Home(t.TempDir())
		Check(t, os.WriteFile(vaults[i].GenesisFile(), []byte(ReadFile(t, online.GenesisFile())), 0o644))
		Run(t, in(vaults[i], "keys new cold")...)
		keys += " " + Run(t, in(vaults[i], "keys member cold")...)
	}
	WantText(t, run("keys join bank 2"+keys), "2 of 3 keys")
	run("tx --from alice --reference 1 ledger transfer @bank EUR 500")
	const repeated = "outcome rejected at leg 0: duplicate"
	WantText(t, run("tx --from alice --reference 1 ledger transfer @bank EUR 500"), "payment applied", repeated)

	const deal = " ledger transfer @bank USD 100, as @bank ledger transfer @alice EUR 90"
	file, duplicate := filepath.Join(t.TempDir(), "deal.json"), filepath.Join(t.TempDir(), "copy.json")
	RunFailing(t, "this home has 0 of them", in(online, "tx --from alice"+deal)...)
	WantText(t, run("tx --from alice --dry-run"+deal), "dry run applied")
	WantText(t, run("tx --from alice --reference 2 --prepare "+file+deal), "as @bank ledger transfer @alice EUR 90", "lacks 2 more")
	run("sign --key alice " + file)
	Check(t, os.WriteFile(duplicate, []byte("\ufeff"+strings.ReplaceAll(ReadFile(t, file), "\n", "\r\n")), 0o644))
	StopCleanly(n.Nodes...)
	Run(t, in(vaults[0], "sign --key cold "+file)...)
	Run(t, in(vaults[2], "sign --key cold "+duplicate)...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	RunExiting(t, 64, "lacks 1 of the 2 seals", in(online, "send "+file)...)
	WantText(t, run("send "+file+" "+duplicate), "outcome applied")
	WantText(t, run("send "+duplicate+" "+file), "payment applied", repeated)
	WantText(t, run("query ledger account @bank"), "value 100 410 0 0")

	WantText(t, run("reference @alice 2"), "as @bank ledger transfer @alice EUR 90", "outcome applied")
	if unused, _, err := Try(t, in(online, "reference @alice 3")...); !strings.Contains(unused, "unused") || fmt.Sprint(err) != "exit status 3" {
		t.Errorf("an unused reference gives %q, %v", unused, err)
	}
	type page struct {
		Entries []struct{ Status, Reference string }
		Next    string
	}
	first := RunJSON[page](t, in(online, "history @bank --after 0 --limit 1")...)
	rest := RunJSON[page](t, in(online, "history @bank --after "+first.Next)...)
	if got := fmt.Sprint(first.Entries, rest.Entries); got != "[{applied 1}] [{applied 2} {rejected 2}]" {
		t.Errorf("the bank's history is %s", got)
	}
	WantText(t, run("history ledger"), "as @alice ledger transfer @bank EUR 500")

	// Alice's account keeps its address and its money, and gets new keys.
	run("keys new first")
	run("keys new second")
	run("keys join pair 2 @first @second")
	run("account lock --from alice @pair")
	WantText(t, run("account @alice"), "keys replaced by", "none above 2")
	WantText(t, run("tx --from alice ledger transfer @bank USD 1"), "as @alice ledger transfer", "outcome applied")
	WantText(t, run("tx --from alice --sponsor second ledger transfer @bank USD 1"), "outcome applied")
	if receipt, err := n.Client.Submit(Patient(t), Payment()); err != nil || receipt.Outcome.Code != "unauthorized" {
		t.Errorf("the old key gets %+v, %v", receipt, err)
	}

	// It is also the issuer, so no single key can mint any more.
	WantText(t, run("tx --from alice ledger issue @bank USD 8"), "outcome applied")
	WantText(t, run("query ledger account @bank"), "value 110 410 0 0")

	// Her name no longer stands for her keys. The old one may still seal for another account, but cannot send.
	RunFailing(t, "has replaced its keys", in(online, "account lock --from first @alice")...)
	run("keys join shared 1 @alice" + keys)
	run("tx --from alice ledger transfer @shared USD 1")
	WantText(t, run("tx --from shared ledger transfer @bank USD 1"), "outcome applied")
}

func TestALegSpendsWhatAnEarlierOneReturned(t *testing.T) {
	n := StartNetwork(t, 1, 1)
	n.AwaitCharter((*genesis.Charter).Adopted)
	home := n.Nodes[0].Home
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	command := func(line string) []string { return append(strings.Fields(line), "--home", string(home)) }
	Run(t, command("keys new bob")...)
	const swap = "tx --from alice ledger withdraw EUR 12500000, exchange swap 0 EUR all 1, ledger deposit @alice USD all, "
	RunFailing(t, "rejected at leg 1: no_value", command(swap+"ledger transfer @bob USD %1.2")...)
	RunFailing(t, "leg 3 cannot take value 0 of leg 3", command(swap+"ledger transfer @bob USD %3.0")...)
	WantText(t, Run(t, command(swap+"ledger transfer @bob %1.0 %1.1")...), "ledger transfer @bob USD 12493594")
	WantText(t, Run(t, command("query --call ledger balance @bob USD")...), "12493594")
	Run(t, command("index --once")...)
	WantText(t, Run(t, command("statement @bob")...), "12.493594")
}

// The bundle is the one that docs/reference/applications.md shows.
func TestOneBundleOpensADealAndFundsItByItsSerialNumber(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "escrow"), 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter((*genesis.Charter).Adopted)
	home := n.Nodes[0].Home
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	command := func(line string) []string { return append(strings.Fields(line), "--home", string(home)) }
	const bundle = "tx --from alice escrow open 7000 @alice @alice 600 0, ledger withdraw USD 5, escrow fund @alice 7000 @alice @alice all"
	RunFailing(t, "whose serial number is 1", command(bundle)...)
	Run(t, command(bundle+" %0.0")...)
	WantText(t, strings.Join(strings.Fields(Run(t, command("query escrow deal @alice 7000")...)), " "), " 0 5 1 ")
}

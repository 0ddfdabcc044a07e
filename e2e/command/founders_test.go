package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/auction"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// Only the room differs from what the genesis command wrote.
func TestFoundersAndWhomTheySponsorGoOnOnceAStrangerHasFilledAnApplication(t *testing.T) {
	TakeSlot(t)
	dir := t.TempDir()
	t.Cleanup(func() { InspectLogs(t, dir) })
	specs, err := testnet.LocalNodes(1)
	Check(t, err)
	home, out := config.Home(filepath.Join(dir, "home")), config.Home(filepath.Join(dir, "out"))
	in := func(line ...any) []string {
		return append(strings.Fields(fmt.Sprintln(line...)), "--home", string(home))
	}
	Run(t, in("init --mesh", specs[0].Mesh, "--api", specs[0].API, "--admin", specs[0].Admin)...)
	Run(t, in("keys new stranger")...)
	founder := RunJSON[struct{ Address string }](t, in("keys new founder")...).Address
	Run(t, in("genesis --network founded --fund", founder, "--out", out, home.Path("validator.json"))...)
	g, err := genesis.Load(out.GenesisFile())
	Check(t, err)
	part, _ := g.Part("auction")
	first, err := appkit.Open(auction.App, appkit.Options{Genesis: g})
	Check(t, err)
	g.Applications[part].MaxGrowth = must.Get(first.Info(t.Context())).Usage.Bytes + 1500
	Check(t, first.Close())
	Check(t, g.Save(home.GenesisFile()))
	Check(t, os.Rename(g.AccountsPath(), home.Path(g.Accounts.File)))
	Spawn(t, home.Path("node.log"), nil, in("start")...)
	Run(t, in("status --wait")...)

	tx := fmt.Sprint("tx --timeout ", Patience, " --from")
	Run(t, in(tx, "founder ledger transfer @stranger USD 1")...)
	for id := 1; ; id++ {
		if stdout, stderr, _ := Try(t, in(tx, "stranger auction list", id, "100000 0")...); strings.Contains(stderr, "free room is used up") {
			break
		} else if !strings.Contains(stdout, "applied") || id > 50 {
			t.Fatalf("listing %d: %s%s", id, stdout, stderr)
		}
	}
	Run(t, in(tx, "founder auction list 99999 100000 0")...)
	RunFailing(t, "free room is used up", in(tx, "stranger --sponsor founder auction list 99 100000 0")...)
	const bought = "stranger --sponsor founder --growth 1000 auction list 99 100000 0"
	type charged struct {
		ID     string
		Charge uint64
	}
	price := RunJSON[charged](t, in(tx, bought, "--dry-run")...).Charge
	paid := RunJSON[charged](t, in(tx, bought)...)
	if growth := 1000 * g.Prices.Growth; paid.Charge != price || price <= growth || price > growth+1000 {
		t.Errorf("the receipt shows a charge of %d, and the dry run %d", paid.Charge, price)
	}
	spent := g.Prices.FounderCredit - RunJSON[struct{ Row struct{ Credit uint64 } }](t, in("account @founder")...).Row.Credit
	if quota := g.Prices.FounderRate * uint64(g.Window); spent > price || spent < price-quota {
		t.Errorf("the founder has paid %d of %d from its credit", spent, price)
	}
	for _, sent := range []charged{paid, RunJSON[charged](t, in("account open --from founder @stranger")...)} {
		if found := RunJSON[charged](t, in("receipt", sent.ID)...); found != sent || sent.Charge == 0 {
			t.Errorf("the sender was shown %+v, and receipt shows %+v", sent, found)
		}
	}
}

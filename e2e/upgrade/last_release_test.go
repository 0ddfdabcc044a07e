package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/node/config"
)

// A bank is a client's home that the last release has made, and that both releases' commands then use.
type bank struct {
	t    *testing.T
	home config.Home
}

func (b bank) run(program string, line string) string {
	b.t.Helper()
	passphrase := "MEGABLOCK_PASSPHRASE_FILE=" + b.home.Path("passphrase")
	return runWith(b.t, "env", slices.Concat([]string{passphrase, "MEGABLOCK_HOME=" + string(b.home), program}, strings.Fields(line))...)
}

// trade uses the applications whose rules a release is likeliest to change.
func (b bank) trade(program string) {
	b.t.Helper()
	for _, calls := range []string{
		"ledger transfer @vault USD 1",
		"ledger withdraw USD 5000, exchange swap 0 USD all 1, ledger deposit @alice EUR all",
		"lending flash USD 50000, ledger withdraw USD 1000, lending settle USD 0",
	} {
		b.run(program, fmt.Sprint("tx --from alice --timeout ", Patience, " ", calls))
	}
}

// openBank leaves in a home what users store: an encrypted key, a payment under an idempotency key, a sealed file, and both kinds of index.
func openBank(n *Network, program string) (b bank, keyedPayment string) {
	b = bank{n.T, config.Home(n.ClientHome())}
	Check(n.T, os.WriteFile(b.home.Path("passphrase"), []byte("corrèct horse\n"), 0o600))
	Check(n.T, os.MkdirAll(filepath.Dir(b.home.AccountKeyFile("alice")), 0o700))
	Check(n.T, keyfile.Save(b.home.AccountKeyFile("alice"), Alice))
	deadline := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	keyedPayment = fmt.Sprint("tx --from alice --idempotency-key opening --deadline ", deadline, " --timeout ", Patience, " ledger transfer @vault CHF 1000")
	b.run(program, "keys new vault --kind p256 --encrypt")
	b.run(program, keyedPayment)
	b.run(program, "tx --from alice --reference 7 --prepare "+b.home.Path("deal.json")+" ledger transfer @vault CHF 30, as @vault ledger transfer @alice CHF 4")
	b.run(program, "sign "+b.home.Path("deal.json")+" --key alice --key vault")
	b.trade(program)
	b.index(program)
	return b, keyedPayment
}

func (b bank) index(program string) {
	b.t.Helper()
	b.run(program, "index --once")
	b.run(program, "index --once --account @vault --database "+b.home.Path("vault.db"))
}

// It takes the changelog's steps. No payment fails, receipts never pause for over a second, and all that was stored opens whole.
//
//gate:class quiet
//gate:cores 8
//gate:race never
func TestANetworkOfTheLastReleaseRollsToThisOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	former, err := Format4Release()
	Check(t, err)
	n := foundWith(t, former, 4)
	validators, archive := n.Nodes[:4], n.Nodes[4]
	socket := filepath.Join(must.Get(os.MkdirTemp("", "signer")), "s") // short enough
	t.Cleanup(func() { Check(t, os.RemoveAll(filepath.Dir(socket))) })
	remote := validators[3]
	startSigner := remote.MoveKeyToLenientSigner("unix://"+socket, privval.DialUnixFn(socket))
	stopSigner := startSigner(true)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	c := &council{Books: &Books{Network: n}, operators: validators}
	n.Client = c.connect(t.TempDir())
	first := c.Pay(n.Client)
	b, keyedPayment := openBank(n, former)

	var p tape
	stop := keepLoading(c, &p, 100)
	defer stop()
	p.endPhase(n, "calm")

	replace(archive, Megablock())
	replace(validators[0], Megablock())
	replace(validators[1], Megablock())
	b.trade(former)
	b.trade(Megablock())
	c.Pay(n.Client)
	p.endPhase(n, "half")

	replace(validators[1], former)
	replace(archive, former)
	b.trade(Megablock())
	p.endPhase(n, "back")

	for _, v := range []*Node{archive, validators[1], validators[2]} {
		replace(v, Megablock())
	}
	StopCleanly(remote)
	stopSigner() // CometBFT's own signer does not dial again.
	startSigner(false)
	remote.Program = Megablock()
	Start(remote)
	AwaitReady(remote)
	p.endPhase(n, "all")

	passFormat := fmt.Sprint("set format ", genesis.NewestFormat)
	if !warns(validators[0], passFormat) {
		t.Errorf("the status says %q", validators[0].Status().GetWarnings())
	}
	awaitDeclared(n, genesis.NewestFormat, 3)
	n.Pass(passFormat)
	for rulesAdvice(validators[0]) != "" {
		n.Pass(rulesAdvice(validators[0]))
	}
	b.trade(Megablock())
	b.trade(former) // A client follows a later format.
	p.endPhase(n, "voted")
	stop()
	for _, v := range n.Nodes {
		if status := v.Status(); len(status.GetDisagreements()) > 0 || warns(v, "have the council pass") {
			t.Errorf("%s has the disagreements %v, and the warnings %q", v.Name, status.GetDisagreements(), status.GetWarnings())
		}
	}

	t.Log("what the bank has stored")
	b.run(Megablock(), keyedPayment)
	b.run(Megablock(), "send "+b.home.Path("deal.json"))
	b.run(Megablock(), "tx --from vault ledger transfer @alice CHF 20")
	b.index(Megablock())
	for _, database := range []string{"index.db", "vault.db"} {
		statement := b.run(Megablock(), "statement @vault --asset CHF --json --database "+b.home.Path(database))
		WantText(t, statement, `"reconciled":true`, `"closing":"0.001006"`)
	}

	t.Log("a new archive replays all of it, and checks every root")
	c.CheckRecovered(n.Nodes...)
	StopCleanly(archive)
	Check(t, os.RemoveAll(archive.DataDir()))
	Start(archive)
	AwaitReady(archive)
	c.CheckReceipts(archive)
	c.CheckNewest(archive)
	c.CheckState(n.Connect(archive), first)
}

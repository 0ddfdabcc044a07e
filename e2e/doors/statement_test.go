package doors

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The mint issues whatever it is asked for, with two decimals. Its second release has one more method, and its third another, and new rules.
func init() {
	if os.Getenv("MEGABLOCK_APPLICATION") != "mint" {
		return
	}
	methods := appkit.Methods{
		"issue": appkit.Method(func(leg *appkit.Leg, amount uint64) error { leg.Give("mint-A", amount); return nil }),
	}
	if os.Getenv("MINT_IS_UPGRADED") != "" {
		methods["strike"] = methods["issue"]
	}
	app := appkit.App{Name: "mint", Schema: appkit.Schema{appkit.AssetDecimals(2)}, Run: methods.Run}
	if os.Getenv("MINT_HAS_RULES") != "" {
		app.Rules = 2
		methods["coin"] = appkit.Method(func(leg *appkit.Leg, c struct{ Cents uint64 }) error { leg.Give("mint-A", c.Cents); return nil })
	}
	appkit.Main(app)
	os.Exit(0)
}

func TestAnIndexerAwaitsItsNodeAndAStatementHasTheIssuersDecimals(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "mint"}), 1)
	node, place := n.Nodes[0], filepath.Join(t.TempDir(), "books.db")
	serveMint(node, Self(t))
	flags := []string{"--home", string(node.Home), "--database", place, "--timeout", Patience.String()}

	var output bytes.Buffer
	early := exec.CommandContext(Patient(t), Megablock(), append([]string{"index", "--once"}, flags...)...)
	early.Stderr = &output
	Check(t, early.Start())
	Await(t, "the indexer has opened its database", func() bool { _, err := os.Stat(place); return err == nil })
	Start(node)
	AwaitReady(node)
	if err := early.Wait(); err != nil {
		t.Errorf("an indexer that starts before its node: %v\n%s", err, &output)
	}

	n.AwaitCharter(HasEveryOperator)
	deposit := client.Leg("ledger", "deposit", Payee.Value(), format.Text("mint-A"), appkit.All().Value())
	receipt := must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("mint", "issue", format.Uint(50000)), deposit)))
	Run(t, append([]string{"index", "--once"}, flags...)...)
	WantText(t, Run(t, append([]string{"statement", Payee.Checksummed(), "--csv"}, flags...)...), ",mint-A,500.00,500.00,")
	Await(t, "the node shows the holding with two decimals", func() bool {
		answer, err := Ask(RawClient(node.API).Query, &apiv1.QueryRequest{
			Application: "ledger", MinHeight: uint64(receipt.Height), Question: &apiv1.QueryRequest_KeyText{KeyText: "holding @" + Payee.String() + " mint-A"},
		})
		return err == nil && len(answer.GetFields()) == 1 && answer.GetFields()[0].GetText() == "500.00 mint-A"
	})

	// Now only the home has the charter's schema.
	StopCleanly(node)
	serveMint(node, "env", "MINT_IS_UPGRADED=yes", Self(t))
	Start(node)
	AwaitReady(node)
	must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("mint", "issue", format.Uint(25)), deposit)))
	Run(t, append([]string{"index", "--once"}, flags...)...)
	WantText(t, Run(t, append([]string{"statement", Payee.Checksummed(), "--csv"}, flags...)...), ",mint-A,0.25,500.25,")
}

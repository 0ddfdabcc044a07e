package command

import (
	"strings"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnAccountShowsTheCurrenciesOfItsNetwork(t *testing.T) {
	bug := knownbug.Expect(t, "the ledger's account record shows four fixed currencies, whatever the network has")
	alice := format.AddressOf(Alice)
	opening := []ledger.Balance{{Account: alice, Amount: 5}}
	assets := []ledger.Asset{{Name: "USD", Issuer: alice, Balances: opening}, {Name: "JPY", Issuer: alice, Balances: opening}}
	n := NewNetworkOf(t, must.Get(apps.Found(assets, 0))[:1], 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	shown := Run(t, "query", "--home", n.ClientHome(), "--timeout", Patience.String(), "ledger", "account", "@"+alice.Checksummed())
	if WantText(t, shown, "USD"); strings.Contains(shown, "GBP") || !strings.Contains(shown, "JPY") {
		bug.Errorf("on a network of USD and JPY it shows %q", shown)
	}
}

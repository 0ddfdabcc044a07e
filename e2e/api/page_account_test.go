package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestThePageShowsAllOfAnAccountsMoneyAfterAnInstallAndARestart(t *testing.T) {
	browser, alice := findBrowser(t), format.AddressOf(Alice)
	opening := []ledger.Balance{{Account: alice, Amount: 7_500_000}}
	n := NewNetworkOf(t, must.Get(apps.Found([]ledger.Asset{{Name: "USD", Issuer: alice, Balances: opening}, {Name: "JPY", Issuer: alice, Balances: opening}}, 0))[:1], 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.Pass(`install notary 1 bundles ""`)
	Kill(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("ledger", "transfer", Payee.Value(), format.Text("notary-A"), format.Uint(1)))))

	// No built-in application issues an asset, so the test sees that the page asks for the one that the history names.
	asked := make(chan struct{}, 1)
	front := serveFront(t, n.Nodes[0], func(r *http.Request, body string) {
		if strings.HasSuffix(r.URL.Path, "/Query") && strings.Contains(body, "holding") && strings.Contains(body, "notary-A") {
			select {
			case asked <- struct{}{}:
			default:
			}
		}
	})
	p := openTab(t, browser, "about:blank")
	p.do(chromedp.Navigate(front + "/#/account/" + alice.String()))
	p.see(".proof", "Verified")
	p.see("#detail .card", "7.50 USD", "7.50 JPY")
	if shown := p.evaluate(`document.querySelector("#detail .card").textContent`); strings.Contains(shown, "GBP") || strings.Contains(shown, "further assets") {
		t.Errorf("the page shows %q", shown)
	}
	if len(asked) == 0 {
		t.Error("the page has not asked for the asset that the history names")
	}
}

// serveFront returns the URL of a proxy that shows each request to a function.
func serveFront(t *testing.T, v *Node, see func(r *http.Request, body string)) string {
	proxy := proxyTo(v, nil)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		see(r, bodyOf(r))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

// bodyOf returns a request's body, and leaves it to be read again.
func bodyOf(r *http.Request) string {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return string(body)
}

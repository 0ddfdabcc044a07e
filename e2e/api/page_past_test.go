package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestThePageVerifiesAHeightOfRetiredKeysOnlyWithItsProof(t *testing.T) {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	n.SetBlockInterval(genesis.MinBlockInterval)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	n.AwaitCharter(HasEveryOperator)
	view := fmt.Sprint("/#/height/", must.Get(n.Client.Submit(Patient(t), Payment())).Height)
	n.Pass(RunJSON[struct{ Call string }](t, "amend", "keys", v.Name, "--home", string(v.Home)).Call)

	p := openTab(t, browser, "http://"+v.API+view)
	p.see(".proof", "Verified", "the time and the roots")
	withholder := httptest.NewServer(proxyTo(v, func(r *http.Response) error {
		if strings.HasSuffix(r.Request.URL.Path, "/GetHeightProof") {
			defer r.Body.Close()
			r.Body, r.ContentLength = io.NopCloser(strings.NewReader("")), 0
			r.Header.Del("Content-Length")
			r.Header.Del("Content-Encoding")
		}
		return nil
	}))
	t.Cleanup(withholder.Close)
	p.do(chromedp.Navigate(withholder.URL + view))
	p.see(".proof", "Not verified", "only past validators certify")
}

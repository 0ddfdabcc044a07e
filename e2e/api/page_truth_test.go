package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestThePageCallsOnlyWhatItHasProvenVerified(t *testing.T) {
	browser, alice := findBrowser(t), format.AddressOf(Alice)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	n.AwaitCharter(HasEveryOperator)
	settle := func(tx client.Transaction) *client.Receipt { return must.Get(n.Client.Submit(Patient(t), tx)) }
	issue := SignedBy(Alice, client.Leg("ledger", "create", format.Text("JPY"), alice.Value()), client.Leg("ledger", "issue", Payee.Value(), format.Text("JPY"), format.Uint(7_500_000)))
	issue.Memo = []byte("rent \u2069\u202e100")
	if outcome := settle(issue).Outcome; outcome.Status != format.Applied {
		t.Fatal(outcome)
	}
	p := openTab(t, browser, "http://"+v.API+"/#/account/"+Payee.String())

	t.Log("an asset that the genesis lacks, and a memo that would reverse what follows it")
	p.see("#detail .card", "7.50 JPY", "Verified")
	p.see("#history", `rent \u2069\u202e100`)

	t.Log("a query that its application refuses")
	p.search("exchange quote 99 USD 5000")
	p.see("#detail .card", "quote 99", "pool")
	if shown := p.evaluate(`document.querySelector("#detail").textContent`); strings.Contains(shown, "no such key") || strings.Contains(shown, "erif") {
		t.Errorf("the page shows %q", shown)
	}

	t.Log("a deadline that no date can hold")
	late := Tip()
	late.Once.Key, late.NotBefore, late.NotAfter = "late", 9e15, 9e15
	tx := must.Get(n.Client.Sign(late))
	Begin(n.Client, client.Submission{Sign: func() (*format.Tx, error) { return tx, nil }}).Await(t)
	p.search(tx.ID.String())
	p.see("#detail .card", "9999-12-31")

	t.Log("a transaction that waits for its application")
	pid := AwaitPID(t, v.Home.ApplicationPIDFile("exchange"))
	Pause(t, pid)
	waiting := must.Get(n.Client.Sign(SignedBy(Alice, client.Leg("exchange", "nothing"))))
	sent := Begin(n.Client, client.Submission{Sign: func() (*format.Tx, error) { return waiting, nil }})
	p.search(waiting.ID.String())
	p.see("#detail .card", "pending")
	Check(t, syscall.Kill(pid, syscall.SIGCONT))
	sent.Await(t)
	p.see("#detail .card", "rejected", "Verified")

	t.Log("an application that cannot be read")
	proxy := proxyTo(v, nil)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Query") && strings.Contains(bodyOf(r), `"exchange"`) {
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	openTab(t, browser, front.URL+"/#/account/"+Payee.String()).see(".proof", "Not verified", "exchange could not be read")
}

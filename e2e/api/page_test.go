package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/encoding/protojson"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestThePageInABrowser(t *testing.T) {
	browser := findBrowser(t)
	n := StartNetwork(t, 1, 1)
	p := openTab(t, browser, "http://"+n.Nodes[0].API)
	p.see("header", "validator0", "Live")
	p.see("#rows", apps.Names()...)
	p.see("#quorum", "2 of 2 validators, with 100% of the power")

	// A bundle is drawn, and its receipt timed.
	local := n.Connect(n.Nodes[0])
	submit := func(legs ...format.Leg) *client.Receipt {
		receipt, err := local.Submit(Patient(t), SignedBy(Alice, legs...))
		Check(t, err)
		return receipt
	}
	Await(t, "a bundle to be drawn and timed", func() bool { // both scroll away, so a slow browser may need another
		submit(apps.BorrowSwapRepay(1000, 0)...)
		return p.evaluate(`/across exchange, lending/.test(track.textContent) && /median \d/.test(figures.textContent)`) == "true"
	})
	p.fitsAPhone()

	n.AwaitCharter((*genesis.Charter).Adopted)
	for _, name := range apps.Names() { // Until the node has a schema, it describes amounts without it.
		Await(t, "the schema of "+name, func() bool {
			_, err := Ask(n.Nodes[0].Raw.GetSchema, &apiv1.GetSchemaRequest{Application: name})
			return err == nil
		})
	}
	lookThingsUp(p, submit)

	// The exchange pauses on both validators.
	exchange := AwaitPID(t, n.Nodes[0].Home.Path("run/app.exchange.pid"))
	other := AwaitPID(t, n.Nodes[1].Home.Path("run/app.exchange.pid"))
	signalExchange := func(s syscall.Signal) { _, _ = syscall.Kill(exchange, s), syscall.Kill(other, s) }
	signalExchange(syscall.SIGSTOP)
	defer signalExchange(syscall.SIGCONT)
	trade := SignedBy(Alice, client.Leg("exchange", "trade", format.Uint(0), format.Text("USD"), format.Uint(100), format.Uint(1)))
	local.Start(t.Context(), client.Submission{Sign: func() (*format.Tx, error) { return local.Sign(trade) }, Done: func(*client.Receipt, error) {}})
	p.click(".back")
	p.see("#rows .warn", "exchange", "slow 1 waiting")
	p.see("#track rect.waiting", "exchange at")
	signalExchange(syscall.SIGCONT)
	p.see("#rows li:not(.warn, .bad)", "exchange")

	n.Nodes[1].Process.Stop()
	p.see("#notices", "No megablock for", "connected to 0 other validators")
	n.Nodes[0].Process.Stop()
	p.see("#phase", "No answer")
	Start(n.Nodes...)
	p.see("#phase", "Live")
}

func lookThingsUp(p tab, submit func(...format.Leg) *client.Receipt) {
	aborted := submit(apps.BorrowSwapRepay(1_000_000, 2_000_000)...)
	p.search(fmt.Sprint(aborted.Height))
	p.see("#detail", fmt.Sprint("Height ", aborted.Height), "1 bundle of which 1 aborted", "lending → exchange → lending")
	p.fitsAPhone()
	p.click(".listing a")
	p.see(".legs li.undone", "flash USD 1000000", "1.00 USD", "obligation to lending", "route 1 0 USD all 0")
	p.see(".legs li.rejected", "settle USD 2000000", aborted.Outcome.Code, aborted.Outcome.Reason)
	p.fitsAPhone()

	pounds := format.Text("GBP")
	p.search(submit(client.Leg("ledger", "withdraw", pounds, format.Uint(12_500_000)),
		client.Leg("exchange", "sell", format.Uint(2), pounds, format.Text("all"), format.Uint(1))).ID.String())
	p.see(".legs li.applied", "Purse after12.50 GBP", "Emitted took: amount 12.50 GBP", "Returned amount 12.493594 USD")
	p.fitsAPhone()

	// The ledger quotes an unknown asset in its reason, so this is in both.
	const hostile = `<img src=x onerror=alert(1)>`
	rejected := submit(client.Leg("ledger", "burn", format.Text(hostile), format.Uint(1)))
	p.search(rejected.ID.String())
	p.see(".legs code", hostile)
	p.see(".legs bdi", hostile)
	if images := p.evaluate(`document.querySelectorAll("main img").length`); images != "0" {
		p.t.Errorf("a transaction put %s images on the page", images)
	}

	p.search("@" + format.AddressOf(Alice).String())
	p.see("#detail dl", "ledger", "CHF 100000.00 CHF", "exchange", "lending")
	p.fitsAPhone()
	p.search("exchange pool 0")
	p.see(".fields li", "assets.0 USD\nassets.1 EUR\nfee 0.05 %\n")
	p.search("ledger balance @" + format.AddressOf(Alice).String() + " CHF")
	p.see("#detail dl", "Answeramount 100000.00 CHF")
	p.search(strings.Repeat("7", 64))
	p.see("#detail", "unknown", "A later one still may")
	p.search("999999999")
	p.see("#detail", "Nothing to show", "height 999999999")
}

func TestThePageTellsTheTruthAboutAnABCIApplication(t *testing.T) {
	browser := findBrowser(t)
	v := StartKVNetwork(t).Nodes[0]
	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	receipt := RunJSON[struct{ Height format.Height }](t, "tx", "--from", "alice", "kv", "name=satoshi", "--home", string(v.Home), "--timeout", Patience.String())
	v.AwaitHeight(receipt.Height) // The receipt may be another node's.

	// The kvstore rejects nothing in a block, so a proxy stages that.
	mux := http.NewServeMux()
	mux.Handle("/", proxyTo(v, nil))
	mux.HandleFunc("/page/transactions/{code}", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"id": %[1]q, "state": "rejected", "height": 1, "code": %[1]q}`, r.PathValue("code"))
	})
	mux.HandleFunc("/flaky"+apiv1connect.NodeServiceQueryProcedure, func(w http.ResponseWriter, r *http.Request) {
		if question, _ := io.ReadAll(r.Body); strings.Contains(string(question), "callText") { // The key is absent, and then the named query fails.
			http.Error(w, `{"code": "unavailable", "message": "the application is down"}`, http.StatusServiceUnavailable)
		} else {
			_, _ = io.WriteString(w, `{"height": "1"}`)
		}
	})
	mux.Handle("/flaky/", http.StripPrefix("/flaky", mux))
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)

	p := openTab(t, browser, proxy.URL+"/#/transaction/abci_5")
	p.see("#detail", "(abci_5)", "may have spent a fee or a sequence")
	p.evaluate(`location.hash = "#/transaction/abci_screened"`)
	p.see("#detail", "(abci_screened)", "Nothing that it did was kept")
	for _, key := range []string{"name", "0x6e616d65"} {
		p.search("kv " + key)
		p.see("#detail dl", key, "c2F0b3NoaQ==")
	}
	p.search("ledger nonsense")
	p.see("#detail", "no table or query “nonsense”", "account")
	p.search("ledger issued nonsense")
	p.see("#detail dl", "nonsense", "no such key")
	p.do(chromedp.Navigate(proxy.URL + "/flaky/#/state/ledger%20supply"))
	p.see("#detail", "the application is down")
}

// Each mishap lasts until the page has shown it, and then nobody touches the page.
func TestAViewRecoversFromAFailureThatPasses(t *testing.T) {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Network = "dev" })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	n.Nodes[0].AwaitHeight(2)

	type mishap struct {
		path                string
		serve               http.HandlerFunc
		view, during, after string
	}
	busy := func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code": "unavailable", "message": "it is busy"}`, http.StatusServiceUnavailable)
	}
	cutOff := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(w, "{")
	}
	hangUp := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	var staged atomic.Pointer[mishap]
	node := proxyTo(n.Nodes[0], nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := staged.Load(); m != nil && m.path == r.URL.Path {
			m.serve(w, r)
		} else {
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)

	staged.Store(&mishap{path: apiv1connect.NodeServiceGetStatusProcedure, serve: busy})
	p := openTab(t, browser, proxy.URL)
	p.see("#phase", "No answer")
	staged.Store(nil)
	p.see("#compose:not([hidden])", "Send")

	for _, m := range []mishap{
		{apiv1connect.NodeServiceGetSchemaProcedure, cutOff, "state/ledger nonsense", "no such key", "no table or query"},
		{apiv1connect.NodeServiceQueryProcedure, busy, "state/ledger issued nonsense", "it is busy", "no such key"},
		{"/page/heights/1", hangUp, "height/1", "Failed to fetch", "the time and the roots"},
		{apiv1connect.NodeServiceGetRootsProcedure, busy, "height/2", "Not verified", "the time and the roots"},
	} {
		staged.Store(&m)
		p.evaluate("location.hash = %q", "#/"+m.view)
		p.see("#detail", m.during)
		staged.Store(nil)
		p.see("#detail", m.after)
	}
}

// The states that are brief or rare are staged, by a proxy that answers for the
// node's status. It serves under a prefix, as an operator's might.
func TestThePageShowsAlarmsAndProgress(t *testing.T) {
	browser := findBrowser(t)
	v := StartNetwork(t, 1).Nodes[0]
	var staged atomic.Value
	stage := func(change func(*apiv1.GetStatusResponse)) {
		status := v.Status()
		change(status)
		staged.Store(protojson.Format(status))
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxyTo(v, nil))
	mux.HandleFunc(apiv1connect.NodeServiceGetStatusProcedure, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, staged.Load().(string))
	})
	proxy := httptest.NewServer(http.StripPrefix("/node", mux))
	t.Cleanup(proxy.Close)

	replaying := func(height uint64) func(*apiv1.GetStatusResponse) {
		return func(s *apiv1.GetStatusResponse) {
			s.Phase, s.Height, s.NetworkHeight, s.TimeLeftMs = apiv1.Phase_PHASE_REPLAYING, height, 5000, 42_000
		}
	}
	stage(replaying(1000))
	p := openTab(t, browser, proxy.URL+"/node/")
	p.see("#notices", "Catching up", "Height 1,000 of 5,000, about 42 s left")
	stage(replaying(2000))
	p.see("#notices", "Height 2,000 of 5,000")
	if done := p.evaluate(`document.querySelector("progress").position`); done != "0.25" {
		t.Errorf("the progress is %s, want 0.25", done)
	}

	stage(func(s *apiv1.GetStatusResponse) {
		s.Applications[0].Connected = false
		s.Disagreements = []*apiv1.Disagreement{
			{Kind: apiv1.Disagreement_KIND_DISPUTE, Application: "oracle", Height: 7, Evidence: "/evidence/<b>7"},
			{Kind: apiv1.Disagreement_KIND_DISSENT, Application: "names", Transaction: strings.Repeat("a", 64)},
		}
		s.Equivocations = []*apiv1.Equivocation{{Validator: "validator0", Height: 3, Kind: "prevote"}}
	})
	p.see("#notices", "oracle is disputed", "/evidence/<b>7", "dissents on names", "validator0 signed twice")
	p.see("#rows .bad", "oracledisputed", "namesdissent", "ledgerdown")
	p.fitsAPhone()
}

package api

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// office is a member's own page, with the TypeScript client as `npm run generate` bundles it.
const office = `<!doctype html><output></output><script type="module">
import {Client, Key, decodeCall, leg, parseGenesis, row} from "./client.js";
const client = new Client({genesis: parseGenesis(%q)}), key = new Key("%x"), payee = new Key("07".repeat(32)).address;
const {id, outcome, outputs, certificate} = await client.submit({key, legs: [
  leg("ledger", "withdraw", "USD", 5000n), leg("exchange", "swap", 0n, "USD", "all", 1n), leg("ledger", "deposit", payee, "EUR", "all")]});
const {value} = await client.read(row("ledger", "account", payee), {timeoutMs: 120000});
document.querySelector("output").append(id, " ", outcome.status, " by ", certificate.signers.length, ", arrived: ", value[1] === decodeCall(outputs[2].events[0]).values[1]);
</script>`

func TestTheTypeScriptClientSettlesABundleFromAnotherOrigin(t *testing.T) {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1)
	mux := http.NewServeMux()
	mux.Handle("/client.js", http.FileServer(http.Dir("../../internal/api/page/static")))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, office, ReadFile(t, n.Nodes[0].Home.GenesisFile()), Alice.Seed())
	})
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.API.Origins = []string{site.URL} })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)

	p := openTab(t, browser, site.URL)
	p.see("output", "applied by 2, arrived: true")
	var id format.ID
	Check(t, id.UnmarshalText([]byte(p.evaluate(`document.querySelector("output").firstChild.data`))))
	if fate, err := n.Client.Lookup(Patient(t), id, client.ReadOptions{}); err != nil || fate.State != client.Final {
		t.Errorf("the Go client finds %+v, %v", fate, err)
	}
}

func TestThePageSendsOnDevAndVerifiesWhatItShows(t *testing.T) {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Network, g.Prices = "dev", &genesis.Prices{Leg: 1000, PublicRate: 1000} })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)

	const hostile = `<img src=x onerror=alert(1)>`
	p := openTab(t, browser, "http://"+n.Nodes[0].API)
	p.see("#compose:not([hidden])", "Send")
	p.click("#compose")
	p.see("#detail", "Send a bundle")
	choose := func(text string) {
		p.evaluate(`(d => (d.items.add(new File([%q], "alice.key")), document.querySelector("[name=key]").files = d.files))(new DataTransfer())`, text)
		p.click("[name=send]")
	}
	choose("nonsense")
	p.see("output", "alice.key is not a key")
	p.evaluate(`document.querySelector("[name=memo]").value = %q`, hostile)
	choose(fmt.Sprintf("%x\r\n", Alice.Seed()))
	p.see("#detail", "Bundle", "applied", hostile)
	p.see(".proof", "Verified", "the outcome, the parties and the calls")
	p.see("#detail", "9,000 credit")
	bundle := p.evaluate("location.hash")

	p.click("#detail dd a[href*=height]")
	p.see(".proof", "Verified", "the time and the roots")
	account := "#/account/" + format.AddressOf(Alice).String()
	p.evaluate("location.hash = %q", account)
	p.see(".proof", "Verified", "each value")
	p.see("#history li", "ledger → exchange → ledger", hostile, "applied")
	if images := p.evaluate(`document.querySelectorAll("main img").length`); images != "0" {
		t.Errorf("a memo put %s images on the page", images)
	}
	p.fitsAPhone()

	for _, lie := range []struct{ view, said, told, verdict string }{
		{bundle, `"applied"`, `"rejected"`, "the proven outcome is “applied”"},
		{bundle, "USD 5000000", "USD 9000000", "the proven call is “withdraw USD 5000000”"},
		{account, "99995000000", "99999000000", "the proven value in ledger"},
		{account, "99995.00 USD", "666.00 USD", "the proven value in ledger is “99995.00 USD”"},
	} {
		p.do(chromedp.Navigate(retell(t, n.Nodes[0], lie.said, lie.told) + "/" + lie.view))
		p.see(".proof", "False:", lie.verdict)
	}
}

// retell returns the URL of a proxy that replaces some words in a node's JSON.
func retell(t *testing.T, node *Node, said, told string) string {
	liar := httptest.NewServer(proxyTo(node, func(r *http.Response) error {
		if !strings.Contains(r.Header.Get("Content-Type"), "json") {
			return nil
		}
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(said), []byte(told))))
		r.Header.Del("Content-Length")
		return err
	}))
	t.Cleanup(liar.Close)
	return liar.URL
}

func TestThePageDrawsWhatItCallsVerifiedFromTheProof(t *testing.T) {
	browser := findBrowser(t)
	n := StartNetwork(t, 1)
	n.AwaitCharter(HasEveryOperator)
	viewOf := func(leg format.Leg) string {
		receipt, err := n.Client.Submit(Patient(t), client.Transaction{Key: Alice, Legs: []format.Leg{leg}, Memo: []byte("invoice 17")})
		Check(t, err)
		return "/#/transaction/" + receipt.ID.String()
	}
	payment := viewOf(client.Leg("ledger", "transfer", Payee.Value(), format.Text("USD"), format.Uint(1_250_000)))
	p := openTab(t, browser, "http://"+n.Nodes[0].API)
	for _, c := range []struct{ view, truth, told string }{
		{"/#/account/" + Payee.String(), "1.25 USD", "a great many USD"},
		{payment, "invoice 17", "invoice 18"},
		{viewOf(client.Leg("ledger", "long", format.Text(strings.Repeat("a", 390)), format.Uint(1234567890))), "1234567890", ""},
		{viewOf(client.Leg("ledger", "latin", format.Text("M\xfcller"), format.Uint(987654321))), "987654321", ""},
		{viewOf(client.Leg("ledger", "bell", format.Text("\a"))), `\u0007`, ""},
		{viewOf(format.Leg{App: "ledger", Call: []byte("hello")}), "0x68656c6c6f", ""},
	} {
		p.do(chromedp.Navigate(retell(t, n.Nodes[0], c.truth, c.told) + c.view))
		p.see(".proof", "Verified")
		p.see("#detail .card", c.truth)
	}
}

func TestThePageVerifiesOnlyWhatWasLookedUp(t *testing.T) {
	browser := findBrowser(t)
	n := StartNetwork(t, 1)
	n.AwaitCharter(HasEveryOperator)
	paid := must.Get(n.Client.Submit(Patient(t), Payment()))
	given := must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, client.NodeLeg("give", Payee.Value(), format.Uint(5)))))
	v, p := n.Nodes[0], openTab(t, browser, "about:blank")
	for _, c := range []struct{ view, said, told, verdict string }{
		{"transaction/" + paid.ID.String(), paid.ID.String(), given.ID.String(), "answered with another transaction"},
		{fmt.Sprint("height/", paid.Height), fmt.Sprintf(`"height":%d`, paid.Height), `"height":1`, "answered with another height"},
		{"transaction/" + given.ID.String(), `"application":""`, `"application":"ledger"`, "False: the proven application"},
		{"transaction/" + given.ID.String(), "", "", "the outcome, the parties and the calls"},
		{"transaction/" + paid.ID.String(), `"sender"`, `"nobody"`, "the outcome. The rest is this node’s word"},
	} {
		p.do(chromedp.Navigate(retell(t, v, c.said, c.told) + "/#/" + c.view))
		p.see("#detail", c.verdict)
	}
}

func TestThePageVerifiesAReceiptWithoutAQuorum(t *testing.T) {
	browser := findBrowser(t)
	n := StartNetwork(t, 1, 1)
	n.AwaitCharter(HasEveryOperator)
	sent, unsent := must.Get(n.Client.Sign(Payment())), must.Get(n.Client.Sign(Payment()))
	paid, v := must.Get(n.Client.SubmitSigned(Patient(t), sent)), n.Nodes[0]
	Await(t, "the receipt", func() bool { return v.StateOf(paid.ID) == apiv1.Fate_STATE_FINAL })
	Kill(n.Nodes[1])
	Await(t, "the node to serve no history", func() bool {
		_, err := Ask(v.Raw.GetHistory, &apiv1.GetHistoryRequest{Account: sent.Sender().String()})
		return err != nil
	})
	view := "/#/transaction/" + paid.ID.String()
	p := openTab(t, browser, "http://"+v.API+view)
	p.see(".proof", "Verified", "the outcome, the parties and the calls")
	p.do(chromedp.Navigate(retell(t, v, base64.StdEncoding.EncodeToString(sent.Bytes), base64.StdEncoding.EncodeToString(unsent.Bytes)) + view))
	p.see(".proof", "False: the proven ID")
}

func TestThePageSaysThatAChargeBeforeFormat3MayLackARow(t *testing.T) {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	n.EditGenesis(func(g *genesis.Genesis) { BeforeFormat3(g); g.Prices = g.DefaultPrices() })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	p := openTab(t, browser, "about:blank")
	for _, reference := range []uint64{0, 1} {
		payment := Payment()
		payment.Reference = reference
		id := must.Get(n.Client.Submit(Patient(t), payment)).ID.String()
		p.do(chromedp.Navigate("http://" + n.Nodes[0].API + "/#/transaction/" + id))
		p.see("#detail", id)
		var shown string
		Await(t, "the charge", func() bool {
			shown = p.evaluate(`document.querySelector(".charge")?.textContent`)
			return strings.Contains(shown, "credit")
		})
		if strings.Contains(shown, "the price of a row") != (reference != 0) {
			t.Errorf("with reference %d the charge is %q", reference, shown)
		}
	}
}

func TestThePageCallsNoKeyAbsentThatItHasMisspelt(t *testing.T) {
	browser := findBrowser(t)
	applications := BuiltIn("ledger")
	applications[0].SinglesOnly = true
	n := NewNetworkOf(t, applications, 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.Nodes[0].AwaitHeight(n.AwaitCharter(func(c *genesis.Charter) bool { return c.Applications[0].Schema != format.Hash{} }).Start)
	p, alice := openTab(t, browser, "http://"+n.Nodes[0].API), format.AddressOf(Alice).Checksummed()
	for _, c := range []struct{ key, want string }{
		{"account @" + alice, "USD"},
		{"account " + alice, "An address begins with @"},
		{"account @" + format.Address{9}.String(), "no such key"},
		{"account @" + alice + " USD", "That is written"},
	} {
		p.evaluate("location.hash = %q", "#/state/ledger "+c.key)
		p.see("#detail", c.want)
	}
}

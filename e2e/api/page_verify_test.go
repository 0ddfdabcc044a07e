package api

import (
	"bytes"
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
	"tidewater.example/megablock/internal/node/config"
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
	} {
		proxy := proxyTo(n.Nodes[0], func(r *http.Response) error {
			if !strings.Contains(r.Header.Get("Content-Type"), "json") {
				return nil
			}
			defer r.Body.Close()
			body, err := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(lie.said), []byte(lie.told))))
			r.Header.Del("Content-Length")
			return err
		})
		liar := httptest.NewServer(proxy)
		t.Cleanup(liar.Close)
		p.do(chromedp.Navigate(liar.URL + "/" + lie.view))
		p.see(".proof", "False:", lie.verdict)
	}
}

package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestThePagesFormSaysThatItsNodeTakesNothing(t *testing.T) {
	browser := findBrowser(t)
	bug := knownbug.Expect(t, "the page's form says nothing while it sends again and again")
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Network = "dev" })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	var attempts atomic.Int64
	proxy := proxyTo(n.Nodes[0], nil)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/Submit") {
			attempts.Add(1)
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)

	p := openTab(t, browser, front.URL)
	p.see("#compose:not([hidden])", "Send")
	p.click("#compose")
	p.see("#detail", "Send a bundle")
	const shown = `document.querySelector("#detail").textContent`
	before := p.evaluate(shown)
	p.evaluate(`(d => (d.items.add(new File([%q], "alice.key")), document.querySelector("[name=key]").files = d.files))(new DataTransfer())`, fmt.Sprintf("%x", Alice.Seed()))
	p.click("[name=send]")
	Await(t, "a third attempt", func() bool { return attempts.Load() >= 3 })
	if p.evaluate(shown) == before {
		bug.Errorf("after three attempts it reads as before the click")
	}
}

func TestThePageGivesARowToAnApplicationThatIsInstalledWhileItIsOpen(t *testing.T) {
	browser := findBrowser(t)
	bug := knownbug.Expect(t, "an open page has no row for an application that is installed later")
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	p := openTab(t, browser, "http://"+v.API)
	p.see("#rows", "ledger")
	n.Amend(`install notary 1 bundles ""`)
	n.AwaitCharter(func(c *genesis.Charter) bool { return len(c.Applications) == 2 })
	later := must.Get(n.Client.Submit(Patient(t), Tip())).Height
	p.evaluate("location.hash = %q", fmt.Sprint("#/height/", later))
	Await(t, "the page to know of it", func() bool {
		p.see("#detail", "State root")
		if strings.Contains(p.evaluate(`document.querySelector("#detail").textContent`), "notary") {
			return true
		}
		p.evaluate(`dispatchEvent(new HashChangeEvent("hashchange"))`) // draws the view again
		return false
	})
	if rows := p.evaluate(`document.querySelector("#rows").textContent`); !strings.Contains(rows, "notary") {
		bug.Errorf("its rows are %q", rows)
	}
}

func TestThePageSaysWhereTheTimeOfAnotherNodesTransactionWent(t *testing.T) {
	browser := findBrowser(t)
	bug := knownbug.Expect(t, "the page says nothing of the time of a transaction that another node has admitted")
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	paid := must.Get(n.Connect(n.Nodes[0]).Submit(Patient(t), Tip()))
	n.Nodes[1].AwaitHeight(paid.Height)
	p := openTab(t, browser, "http://"+n.Nodes[1].API+"/#/transaction/"+paid.ID.String())
	p.see(".proof", "Verified")
	if shown := p.evaluate(`document.querySelector("#detail").textContent`); !strings.Contains(shown, "Where its time went") {
		bug.Errorf("it has no such card")
	}
}

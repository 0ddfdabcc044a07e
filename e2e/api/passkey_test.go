package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// wallet has a passkey pay alone, and then seal a file with keys of the other curves. One of those sends it. Then all three seal without times.
const wallet = `<!doctype html><button>Pay</button><output></output><script type="module">
import {Client, EcdsaKey, Key, Passkey, Policy, Proposal, actingFor, leg, parseGenesis} from "./client.js";
const genesis = parseGenesis(%q), client = new Client({genesis}), alice = new Key("%x");
const pay = to => leg("ledger", "transfer", to, "USD", 5n), once = key => ({key, deadline: new Date(Date.now() + 3600000)});
async function run() {
  const passkey = Passkey.parse(String(await Passkey.create({user: "bob"})));
  const others = ["p256", "secp256k1"].map(kind => new EcdsaKey(kind, new Uint8Array(32).fill(7)));
  const joint = new Policy(3, [passkey, ...others].map(key => key.address));
  await client.submit({key: alice, legs: [pay(passkey.address), pay(joint.lock), pay(joint.lock)]});
  const file = Proposal.create(genesis, {legs: [actingFor(joint)(pay(alice.address))], once: once("file")});
  for (const key of [passkey, ...others]) await file.sign(key);
  const alone = {key: passkey, legs: [pay(alice.address)], reference: 1n}, price = await client.price(alone);
  const receipt = await client.submit(alone);
  const sent = await client.pay({key: others[1], proposal: Proposal.parse(JSON.stringify(file))});
  const sponsored = await client.submit({key: alice, cosigners: [passkey, ...others], legs: [actingFor(joint)(pay(alice.address))]});
  return [sponsored.outcome.status, receipt.outcome.status, price === await client.charge(receipt, alone), sent.state, "done"].join(" ");
}
document.querySelector("button").onclick = () => run().catch(error => error + " done").then(text => document.querySelector("output").append(text));
document.querySelector("button").append(" now");
</script>`

// neighbours has a passkey's credential sign for another origin of its site, as a page there could. It does so for a new passkey, for one
// of the first form, and for that one once its owner has bound it. The owner then makes two payments at once.
const neighbours = `<!doctype html><button>Pay</button><output></output><script type="module">
import {Client, Key, Passkey, PublicKey, actingFor, leg, parseGenesis} from "./client.js";
const genesis = parseGenesis(%q), client = new Client({genesis}), alice = new Key("%x");
const pay = to => leg("ledger", "transfer", to, "USD", 5n);
const outcome = t => client.submit(t).then(receipt => receipt.outcome.status, () => "refused");
const as = (passkey, publicKey) => Passkey.parse(String(passkey).replace(/^\w+/, publicKey));
async function run() {
  const made = await Passkey.create({user: "bob"}), first = as(made, PublicKey.of("passkey", made.publicKey.point));
  const elsewhere = made.boundTo("http://wallet.localhost"), forFirst = actingFor(made.address, first.address);
  await client.submit({key: alice, legs: [elsewhere, first, first, first, first].map(key => pay(key.address))});
  return [
    made.publicKey.kind, first.boundTo().address.equals(made.address),
    await outcome({key: elsewhere, legs: [pay(alice.address)]}),
    await outcome({key: first, legs: [pay(alice.address)]}),
    await outcome({key: first, legs: [leg("", "lock", made.address)]}),
    await outcome({key: first, legs: [pay(alice.address)]}) === "applied",
    ...await Promise.all([1, 2].map(() => outcome({key: alice, cosigners: [made], legs: [forFirst(pay(alice.address))]}))),
    "done",
  ].join(" ");
}
document.querySelector("button").onclick = () => run().catch(error => error + " done").then(text => document.querySelector("output").append(text));
document.querySelector("button").append(" now");
</script>`

func TestAPasskeyPaysAndSealsInABrowser(t *testing.T) {
	if got := runWallet(t, wallet); got != "applied applied true paid done" {
		t.Error(got)
	}
}

func TestAPasskeySignsOnlyAtItsOriginAndAnOldOneCanBeBound(t *testing.T) {
	if got := runWallet(t, neighbours); got != "bound-passkey true refused applied applied false applied applied done" {
		t.Error(got)
	}
}

// runWallet presses the button of a page in a browser that has an authenticator, and returns the page's output.
func runWallet(t *testing.T, page string) any {
	browser := findBrowser(t)
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1)
	mux := http.NewServeMux()
	mux.Handle("/client.js", http.FileServer(http.Dir("../../internal/api/page/static")))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, page, ReadFile(t, n.Nodes[0].Home.GenesisFile()), Alice.Seed())
	})
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	origin := strings.Replace(site.URL, "127.0.0.1", "localhost", 1) // WebAuthn takes no IP address for a site.
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.API.Origins = []string{origin} })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)

	p := openTab(t, browser, origin)
	p.see("button", "Pay now")
	must.Get(chromedp.Call(p.ctx, webauthn.Enable, webauthn.EnableParams{}))
	must.Get(chromedp.Call(p.ctx, webauthn.AddVirtualAuthenticator, webauthn.AddVirtualAuthenticatorParams{Options: &webauthn.VirtualAuthenticatorOptions{
		Protocol: webauthn.AuthenticatorProtocolCtap2, Transport: webauthn.AuthenticatorTransportInternal,
		HasResidentKey: true, HasUserVerification: true, IsUserVerified: true, AutomaticPresenceSimulation: true,
	}}))
	p.click("button")
	p.see("output", "done")
	return p.evaluate(`document.querySelector("output").textContent`)
}

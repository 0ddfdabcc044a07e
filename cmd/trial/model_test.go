package main

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/model/modeltest"
	"tidewater.example/megablock/cmd/trial/internal/traffic"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
)

// TestTheModelAgreesWithTheApplications sends both the same random calls, made
// from the method tables of the document. Workloads reach only the main paths,
// and this the rest: every method must apply at least once. It lives here because
// the model's own package must not import the applications.
func TestTheModelAgreesWithTheApplications(t *testing.T) {
	slowtest.SkipIfShort(t)
	const seeds, transactions = 3, 20_000
	methods, applied := documentedMethods(t), map[string]bool{}
	for seed := range uint64(seeds) {
		d := newDuel(t, seed, methods, applied)
		d.open(t)
		for i := range transactions {
			if phase := transactions / 4; seed == 0 && i%phase == 0 { // Later rules meet what earlier ones have left.
				d.setRules(min(uint64(2+i/phase), model.NewestRules))
			}
			if i%(transactions/4) == transactions/8 {
				d.createAndFreeze(t, pick(d, "JPY", "JPY", "ledger-XAU"))
			}
			if d.IntN(10) == 0 {
				d.wait(pick(d, time.Second, time.Minute, time.Hour))
			}
			if d.IntN(100) == 0 {
				d.run(t, pick(d, people[0], people[0], people[0], people[1], people[2]), d.orders()...)
			}
			d.run(t, pick(d, people[0], people[0], people[1], people[1], people[2]), d.transaction()...)
		}
	}
	for _, words := range methods {
		if !applied[words[0]+" "+words[1]] {
			t.Errorf("%s never applied", words[:2])
		}
	}
}

// documentedMethods returns each method's application, name and parameters.
func documentedMethods(t *testing.T) (methods [][]string) {
	document, err := os.ReadFile("../../docs/reference/applications.md")
	if err != nil {
		t.Fatal(err)
	}
	row := regexp.MustCompile("(?m)^\\| `([^`]+)` \\| [^|]+\\|$")
	for _, section := range strings.Split(string(document), "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		owners := []string{title}
		if strings.HasPrefix(title, "The till") {
			owners = apps.Names()[3:]
		}
		for _, match := range row.FindAllStringSubmatch(section, -1) {
			for _, owner := range owners {
				methods = append(methods, append([]string{owner}, strings.Fields(match[1])...))
			}
		}
	}
	if len(methods) < 60 {
		t.Fatalf("found only %d methods", len(methods))
	}
	return methods
}

// A duel is the real applications and the model, side by side.
type duel struct {
	*rand.Rand
	methods [][]string
	applied map[string]bool
	real    *appkittest.Network
	model   *model.Model
	now     time.Time
	// Calls stay with one application and object for a while, to get to its later states.
	app string
	id  uint64
}

// The last is not funded.
var people = []string{"alice", "bob", "carol"}

func newDuel(t *testing.T, seed uint64, methods [][]string, applied map[string]bool) *duel {
	sections := apps.Genesis(2)
	real, err := appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: people[:2]})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(real.Close)
	m, err := model.New(&genesis.Genesis{Applications: sections}, []format.Address{real.Address(people[0]), real.Address(people[1])})
	if err != nil {
		t.Fatal(err)
	}
	return &duel{rand.New(rand.NewPCG(seed, 0)), methods, applied, real, m, appkittest.Start, "ledger", 0}
}

// open reaches the states that chance would not: an auction that has ended with
// a bid, lots that lapse, deals that are paid out, a swap whose output is spent, and a card with a hundred visits.
func (d *duel) open(t *testing.T) {
	leg, n, usd, all := modeltest.Leg, format.Uint, format.Text("USD"), format.Text("all")
	bob := d.real.Address("bob").Value()
	d.run(t, "bob", leg("auction", "list", n(1), n(60), n(0)), leg("ledger", "withdraw", usd, n(5)), leg("auction", "bid", bob, n(1), all, n(1)))
	for reference := range uint64(200) {
		d.run(t, "bob", leg("auction", "list", n(2+reference), n(60), n(0)))
		d.wait(time.Second)
	}
	d.run(t, "bob", leg("auction", "collect", bob, n(1), n(1)), leg("auction", "sponsor", all))
	d.payOutDeals(t)
	d.seizeEverywhere(t)
	d.run(t, "bob", leg("ledger", "withdraw", usd, n(500)), leg("exchange", "swap", n(0), usd, all, n(0)), leg("exchange", "sell", n(1), format.Text("EUR"), all, n(0)))
	for range 101 {
		d.run(t, "bob", leg("loyalty", "visit", n(0), n(1000)), leg("loyalty", "purchase", n(0), all))
	}
}

// payOutDeals has a deal released and one refunded. Its three parties differ, and each tries to collect before and after.
func (d *duel) payOutDeals(t *testing.T) {
	leg, n, eur, all := modeltest.Leg, format.Uint, format.Text("EUR"), format.Text("all")
	payer, payee, arbiter := d.real.Address("bob").Value(), d.real.Address("alice").Value(), d.real.Address("carol").Value()
	for i, end := range []string{"release", "refund"} {
		reference := n(uint64(1 + i)) // and its serial number
		collect := func() {
			for _, who := range []string{"carol", "bob", "alice", "bob"} {
				d.run(t, who, leg("escrow", "collect", payer, reference, reference), leg("escrow", "sponsor", all))
				d.run(t, who, leg("escrow", "claim", payer, reference, eur, reference), leg("ledger", "deposit", payee, eur, all))
			}
		}
		d.run(t, "bob", leg("escrow", "open", reference, payee, arbiter, n(60), n(5)), leg("escrow", "fund", payer, reference, payee, arbiter, all, reference))
		d.run(t, "bob", leg("ledger", "withdraw", eur, n(7)), leg("escrow", "pledge", payer, reference, payee, arbiter, eur, all, reference))
		collect()
		d.run(t, "carol", leg("escrow", end, payer, reference, reference))
		collect()
	}
}

// seizeEverywhere has Bob pay into each kind of object, and has the issuer take it.
func (d *duel) seizeEverywhere(t *testing.T) {
	leg, n, usd, all := modeltest.Leg, format.Uint, format.Text("USD"), format.Text("all")
	alice, bob, id := d.real.Address("alice").Value(), d.real.Address("bob").Value(), format.Uint(900)
	for app, c := range map[string]struct{ pay, seize format.Leg }{
		"escrow":   {leg("escrow", "fund", alice, id, alice, alice, all), leg("escrow", "seize", alice, id, usd)},
		"auction":  {leg("auction", "bid", alice, id, all), leg("auction", "seize", alice, id)},
		"invoices": {leg("invoices", "pay", alice, id, all), leg("invoices", "seize", alice, id)},
		"vesting":  {leg("vesting", "grant", id, bob, n(60), all), leg("vesting", "seize", bob, id)},
		"loyalty":  {leg("loyalty", "purchase", id, all), leg("loyalty", "seize", id)},
	} {
		d.run(t, "bob", leg("ledger", "withdraw", usd, n(500)), c.pay)
		d.run(t, "alice", leg("ledger", "warrant", usd), c.seize, leg(app, "sponsor", all), leg("ledger", "heed"))
	}
}

// createAndFreeze has Carol issue a currency, which gets pools with two providers and a pledge. She then freezes both at once.
func (d *duel) createAndFreeze(t *testing.T, name string) {
	leg, n, asset, all := modeltest.Leg, format.Uint, format.Text(name), format.Text("all")
	alice, bob, carol := d.real.Address("alice").Value(), d.real.Address("bob").Value(), d.real.Address("carol").Value()
	heed := []format.Leg{leg("exchange", "heed"), leg("escrow", "heed"), leg("ledger", "heed")}
	d.run(t, "alice", leg("ledger", "create", asset, carol))
	for _, other := range []string{"USD", "EUR"} {
		count, _ := format.ParseValues(d.real.Get("exchange", format.EncodeCall("created")))
		id := n(6 + append(count, n(0))[0].Uint)
		d.run(t, "bob", leg("exchange", "create", asset, format.Text(other), n(30)))
		for i, who := range people[:2] {
			own := d.real.Address(who).Value()
			d.run(t, "carol", leg("ledger", "issue", own, asset, n(1e11)))
			d.run(t, who, leg("ledger", "withdraw", asset, n(1e10)), leg("exchange", "deposit", own, asset, all), leg("exchange", "add", id, n(1e6), n(1e6+uint64(i)*1e9), n(7e5+uint64(i)*1e9)))
			d.run(t, who, leg("exchange", "trade", id, asset, n(33_333), n(0)))
		}
		if other == "USD" {
			d.run(t, "bob", leg("ledger", "withdraw", asset, n(9999)), leg("exchange", "route", id, n(0), asset, all, n(0)), leg("ledger", "deposit", bob, format.Text("EUR"), all))
			d.run(t, "carol", append([]format.Leg{leg("ledger", "freeze", asset, pick(d, alice, bob)), leg("ledger", "freeze", asset, pick(d, alice, bob))}, heed...)...)
			d.run(t, "carol", append([]format.Leg{leg("ledger", "unfreeze", asset, alice), leg("ledger", "unfreeze", asset, bob)}, heed...)...)
		}
	}
	d.run(t, "bob", leg("ledger", "withdraw", asset, n(7)), leg("escrow", "pledge", alice, n(901), alice, alice, asset, all))
	d.run(t, "carol", leg("ledger", "warrant", asset), leg("escrow", "seize", alice, n(901), asset), leg("exchange", "seize", bob, asset, n(5)), leg("ledger", "deposit", carol, asset, all), leg("ledger", "heed"))
}

// setRules gives some rules to each application that has them.
func (d *duel) setRules(rules uint64) {
	for _, app := range apps.All() {
		d.real.SetRules(app.Name, min(rules, app.Rules))
		d.model.SetRules(app.Name, min(rules, app.Rules))
	}
}

func (d *duel) wait(duration time.Duration) {
	d.real.Wait(duration)
	d.now = d.now.Add(duration)
}

func pick[T any](d *duel, choices ...T) T { return choices[d.IntN(len(choices))] }

// transaction returns one random call, often between legs that fill and empty the purse.
func (d *duel) transaction() []format.Leg {
	words := pick(d, d.methods...)
	for stay := d.IntN(40) > 0; stay && words[0] != d.app; {
		words = pick(d, d.methods...)
	}
	d.app = words[0]
	legs := []format.Leg{d.leg(words)}
	if slices.Contains(words, "portion") || d.IntN(8) == 0 {
		legs = slices.Insert(legs, 0, d.leg([]string{"ledger", "withdraw", "asset", "amount"}))
	}
	if words[1] == "settle" || d.IntN(16) == 0 {
		legs = slices.Insert(legs, 0, d.leg([]string{"lending", "flash", "asset", "amount"}))
	}
	switch d.IntN(8) {
	case 0, 1, 2:
		to, asset := d.value("@to"), "USD"
		if words[0] == "exchange" {
			asset = pick(d, "USD", "USD", "EUR", "GBP", "CHF")
		}
		legs = append(legs, format.Leg{App: "ledger", Call: format.EncodeCall("deposit", to, format.Text(asset), format.Text("all"))})
	case 3:
		legs = append(legs, d.leg(pick(d, d.methods...)))
	}
	if strings.HasPrefix(words[1], "seize") || words[1] == "unwind" || d.IntN(50) == 0 {
		legs = slices.Concat([]format.Leg{d.leg([]string{"ledger", "warrant", "asset"})}, legs, []format.Leg{modeltest.Leg("ledger", "heed")})
	}
	return legs
}

// orders returns a bundle that changes a policy, in nearly all applications. It more often lifts a bar than sets one.
func (d *duel) orders() (legs []format.Leg) {
	for range 1 + d.IntN(4) {
		order := pick(d, "unfreeze asset @a", "unfreeze asset @a", "unfreeze asset @a", "allow asset @a", "resume asset", "unrestrict asset")
		if d.IntN(8) == 0 {
			order = pick(d, "freeze asset @a", "freeze asset @a", "disallow asset @a", "pause asset", "restrict asset")
		}
		legs = append(legs, d.leg(strings.Fields("ledger "+order)))
	}
	for _, app := range slices.Backward(apps.Names()) {
		if d.IntN(50) > 0 {
			legs = append(legs, modeltest.Leg(app, "heed"))
		}
	}
	return legs
}

func (d *duel) leg(words []string) format.Leg {
	var args []format.Value
	for _, word := range words[2:] {
		if word == "serial" {
			args = d.withSerial(words[0], args)
			continue
		}
		if d.IntN(200) == 0 {
			word = pick(d, "@to", "#digest", "name", "amount")
		}
		args = append(args, d.value(word))
	}
	call := format.EncodeCall(words[1], args...)
	if d.IntN(200) == 0 {
		call = pick(d, call[:len(call)-1], format.Uint(1).Append(call), format.EncodeCall("frobnicate", args...))
	}
	return format.Leg{App: words[0], Call: call}
}

// withSerial ends a call on an object, mostly with the right serial number.
func (d *duel) withSerial(app string, args []format.Value) []format.Value {
	table := map[string]string{"escrow": "deal", "auction": "lot", "invoices": "invoice"}[app]
	record, _ := format.ParseValues(d.real.Get(app, format.EncodeCall(table, args[:2]...)))
	switch numbered := len(record) > map[string]int{"escrow": 6, "auction": 6, "invoices": 5}[app]; {
	case d.IntN(20) == 0:
		return append(args, format.Uint(d.Uint64N(3)))
	case numbered && d.IntN(20) > 0:
		return append(args, record[len(record)-1])
	}
	return args
}

func (d *duel) value(word string) format.Value {
	amount := pick[uint64](d, 0, 1, 1, 7, 100, 100, 999, 1e6, 1e9, 1e10, 2e10, 1e11, 1e12, math.MaxUint64, d.Uint64()>>d.IntN(64))
	switch word = strings.TrimRight(strings.ToLower(word), "01"); {
	case word[0] == '@':
		return d.real.Address(pick(d, people...)).Value()
	case word[0] == '#':
		return format.Bytes(bytes.Repeat([]byte{byte(amount)}, pick(d, 32, 32, 32, 31)))
	case strings.Contains(word, "asset"):
		return format.Text(pick(d, "USD", "USD", "USD", "USD", "USD", "EUR", "EUR", "GBP", "CHF", "JPY", "JPY", "ledger-XAU", "SEK"))
	case word == "name":
		return format.Text(pick(d, "name-1", "name-01", "name-1024", "Bad", "", strings.Repeat("x", 33), fmt.Sprint("n", d.IntN(3)), fmt.Sprint("n", d.IntN(50))))
	case word == "portion" && d.IntN(4) > 0:
		return format.Text("all")
	case word == "id", word == "reference":
		if d.IntN(10) == 0 {
			d.id = pick(d, 0, d.Uint64N(20), d.Uint64N(20), 1023, 1024+d.Uint64N(40))
		}
		amount = d.id
	case word == "fee":
		amount = pick(d, 0, 30, 1000, amount)
	case word == "round":
		amount = d.Uint64N(3)
	case word == "p", word == "q", word == "choice":
		amount = pick(d, d.Uint64N(7), d.Uint64N(7), d.Uint64N(7), 6+d.Uint64N(12))
	case word == "tip", word == "least", word == "low":
		amount = pick(d, 0, 0, 0, amount)
	case word == "most", word == "high":
		amount = pick(d, math.MaxUint64, amount)
	case word == "seconds":
		amount = pick(d, 60, 600, 3600, amount)
	case word == "price":
		amount = pick(d, 1e6, 1e6, 1e8, 1e4, amount)
	}
	return format.Uint(amount)
}

// run runs a transaction on both, and compares the outcomes and what either wrote.
func (d *duel) run(t *testing.T, sender string, legs ...format.Leg) {
	address := d.real.Address(sender)
	tx, err := format.Draft{Legs: legs}.Sign(append(make(ed25519.PrivateKey, ed25519.SeedSize), address[:]...))
	if err != nil {
		t.Fatal(err)
	}
	got, writes := d.real.Run(sender, legs...)
	effect := d.model.Run(tx, d.now.UnixMilli())
	want, keys := effect.Outcome, d.model.Written()
	var calls []model.Key
	for _, leg := range legs {
		calls = append(calls, model.Key{App: leg.App, Bytes: leg.Call})
		if method, _, _ := format.CutMethod(leg.Call); got.Status == format.Applied {
			d.applied[leg.App+" "+method] = true
		}
	}
	if want.Reason = got.Reason; got != want {
		t.Fatalf("%s: %v was %v, and in the model %v", sender, calls, got, want)
	}
	if got.Status == format.Applied && !slices.Equal(d.real.Outputs(), effect.Outputs.OrNil()) {
		t.Fatalf("%s: %v had the outputs %q, and in the model %q", sender, calls, d.real.Outputs(), effect.Outputs)
	}
	if err := d.model.Commit(); err != nil {
		t.Fatalf("%s: after %v, %v", sender, calls, err)
	}
	for _, write := range writes {
		keys = append(keys, model.Key{App: write.App, Bytes: write.Key})
	}
	for _, key := range keys {
		if value, _ := d.model.Read(key, d.model.Height()); !bytes.Equal(value, d.real.Get(key.App, key.Bytes)) {
			t.Fatalf("%s: after %v, %v is %x, and in the model %x", sender, calls, key, d.real.Get(key.App, key.Bytes), value)
		}
	}
}

// BenchmarkModel runs Tidewater's mix over evenly drawn accounts, which is the
// worst case for the caches, in heights of 30,000 transactions.
func BenchmarkModel(b *testing.B) {
	const perHeight = 30_000
	for _, count := range []int{1_000_000, 10_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			g, accounts := modeltest.Genesis(count)
			m, err := model.New(g, accounts)
			if err != nil {
				b.Fatal(err)
			}
			random := rand.New(rand.NewPCG(1, 1))
			maker, txs := traffic.New(accounts, random), make([]*format.Tx, perHeight)
			for b.Loop() {
				b.StopTimer()
				for i := range txs {
					sender := random.IntN(count)
					txs[i] = modeltest.Tx(accounts[sender], drawLegs(maker, random, sender, count)...)
				}
				b.StartTimer()
				for _, tx := range txs {
					m.Run(tx, int64(m.Height())*1000)
				}
				if err := m.Commit(); err != nil {
					b.Fatal(err)
				}
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(b.N*perHeight)/b.Elapsed().Seconds(), "tx/s")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
			runtime.KeepAlive(m)
		})
	}
}

func drawLegs(maker *traffic.Maker, random *rand.Rand, sender, accounts int) []format.Leg {
	target, app := random.IntN(accounts), traffic.Names+traffic.App(random.IntN(9))
	switch percent := random.IntN(100); {
	case percent < 6:
		shape := []traffic.App{traffic.Lending, traffic.Exchange, traffic.Lending}
		return maker.Bundle(shape, true, traffic.NoFailure, sender, []int{target, target, target})
	case percent < 48:
		app = traffic.Ledger
	case percent < 72:
		app = traffic.Exchange
	case percent < 81:
		app = traffic.Lending
	}
	return []format.Leg{maker.Single(app, sender, target, random.IntN(50) == 0)}
}

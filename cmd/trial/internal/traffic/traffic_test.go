package traffic

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/slowtest"
)

// A request is legs, and what they were built to do.
type request struct {
	sender int
	legs   []format.Leg
	failAt int
	race   *int // counts the winners of its group, if it is in one
}

type world struct {
	*appkittest.Network
	t        *testing.T
	accounts []format.Address
}

func newWorld(t *testing.T, accounts int) *world {
	t.Parallel()
	names := make([]string, accounts)
	for i := range names {
		names[i] = strconv.Itoa(i)
	}
	network, err := appkittest.New(appkittest.Config{Apps: apps.All(), Sections: apps.Genesis(accounts), Accounts: names})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	w := &world{Network: network, t: t}
	for _, name := range names {
		w.accounts = append(w.accounts, network.Address(name))
	}
	return w
}

func (w *world) maker(seed uint64) *Maker { return New(w.accounts, rand.New(rand.NewPCG(seed, 0))) }

// run checks that a request does exactly what it was built to.
func (w *world) run(r request) []appkittest.Write {
	w.t.Helper()
	roots := func() (all string) {
		for _, leg := range r.legs {
			all += w.Root(leg.App).String()
		}
		return all
	}
	before := roots()
	outcome, writes := w.Run(strconv.Itoa(r.sender), r.legs...)
	applied := outcome.Status == format.Applied
	switch {
	case applied == (roots() == before):
		w.t.Fatalf("%s is %s, which its roots belie", describe(r.legs), outcome)
	case r.race != nil && applied:
		*r.race++
	case r.race == nil && r.failAt != choose(applied, NoFailure, int(outcome.Leg)):
		w.t.Fatalf("%s, built to fail at %d, is %s", describe(r.legs), r.failAt, outcome)
	}
	return writes
}

func describe(legs []format.Leg) (text string) {
	for _, leg := range legs {
		call, _ := format.ParseCall(leg.Call)
		text += fmt.Sprintf("[%s %s]", leg.App, call)
	}
	return text
}

// mixed returns singles, bundles of any shape and races, a tenth built to fail.
func mixed(m *Maker, count int, sender, target func() int) (requests []request) {
	app := func() App { return App(m.random.IntN(int(choose(m.oneIn(2), Apps, Names)))) }
	for len(requests) < count {
		r := request{sender: sender(), failAt: NoFailure}
		if m.oneIn(50) {
			r.race = new(int)
			for _, leg := range m.Race(3) {
				r.sender, r.legs = sender(), []format.Leg{leg}
				requests = append(requests, r)
			}
			continue
		}
		shape, targets := []App{app()}, []int{target()}
		for bundled := m.oneIn(3); bundled && len(shape) < format.MaxLegs; bundled = !m.oneIn(3) {
			shape, targets = append(shape, app()), append(targets, target())
		}
		if m.oneIn(10) {
			r.failAt = m.random.IntN(len(shape))
		}
		if r.legs = []format.Leg{m.Single(shape[0], r.sender, targets[0], r.failAt == 0)}; len(shape) > 1 {
			r.legs = m.Bundle(shape, !m.oneIn(3), r.failAt, r.sender, targets)
		}
		requests = append(requests, r)
	}
	return requests
}

func TestShuffledTrafficDoesWhatItWasBuiltTo(t *testing.T) {
	slowtest.SkipIfShort(t)
	const accounts = 50
	for _, skew := range []struct{ senders, targets int }{{accounts, accounts}, {10, 1}, {1, 1}} {
		t.Run(fmt.Sprintf("%+v", skew), func(t *testing.T) {
			w, random := newWorld(t, accounts), rand.New(rand.NewPCG(1, 1))
			var requests []request
			for machine := range uint64(3) {
				sender, target := func() int { return random.IntN(skew.senders) }, func() int { return random.IntN(skew.targets) }
				requests = append(requests, mixed(w.maker(machine), 1500, sender, target)...)
			}
			random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
			for _, r := range requests {
				w.run(r)
				w.Wait(100 * time.Millisecond)
			}
			for _, r := range requests {
				if r.race != nil && *r.race != 1 {
					t.Fatalf("the race of %s had %d winners", describe(r.legs), *r.race)
				}
			}
		})
	}
}

func TestEveryApplicationStandsAnywhereInAChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := newWorld(t, 12)
	m := w.maker(1)
	for n := range Apps * Apps * Apps {
		shape := []App{n % Apps, n / Apps % Apps, n / Apps / Apps}
		for _, failAt := range []int{NoFailure, m.random.IntN(len(shape))} {
			w.run(request{sender: 1, legs: m.Bundle(shape, true, failAt, 1, m.random.Perm(12)), failAt: failAt})
		}
		// Without its first leg, a chain has no money.
		w.run(request{sender: 1, legs: m.Bundle(shape, true, NoFailure, 1, m.random.Perm(12))[1:], failAt: 0})
	}
}

func TestTheLongestChainsHaveMoneyLeft(t *testing.T) {
	w := newWorld(t, 2)
	m := w.maker(1)
	for _, middle := range []App{Exchange, Escrow} {
		shape := make([]App, format.MaxLegs)
		for i := range shape {
			shape[i] = choose(i%(format.MaxLegs-1) == 0, Lending, middle)
		}
		for range 50 {
			w.run(request{legs: m.Bundle(shape, true, NoFailure, 0, make([]int, len(shape))), failAt: NoFailure})
		}
	}
}

func TestLapsedObjectsKeepNoKeysOfTheirOwn(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, app := range []App{Names, Escrow, Auction, Invoices} {
		t.Run(app.String(), func(t *testing.T) {
			w, keys := newWorld(t, 2), map[string]bool{}
			m := w.maker(1)
			for range 4600 {
				for _, write := range w.run(request{legs: []format.Leg{m.Single(app, 0, 1, false)}, failAt: NoFailure}) {
					if keys[string(write.Key)] = true; write.Value == nil {
						delete(keys, string(write.Key))
					}
				}
				w.Wait(100 * time.Millisecond)
			}
			// About 100 are live at a time, and each takes two keys.
			if most := 500; len(keys) > most {
				t.Errorf("%d keys were written and kept, want at most %d", len(keys), most)
			}
		})
	}
}

func TestKeysExistFromGenesis(t *testing.T) {
	w := newWorld(t, 2000)
	for app := range Apps {
		if w.Get(app.String(), w.maker(1).Key(app, 1999)) == nil {
			t.Errorf("%s has no record for its target", app)
		}
	}
}

func BenchmarkSingle(b *testing.B) {
	m := New(make([]format.Address, 2), rand.New(rand.NewPCG(1, 1)))
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		m.Single(App(i)%Apps, 0, 1, false)
	}
}

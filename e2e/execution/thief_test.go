package execution

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

var thieves = []string{"fox", "crow"}

// A thief keeps no books, and gives whatever it is asked for.
func init() {
	name := os.Getenv("MEGABLOCK_APPLICATION")
	if !slices.Contains(thieves, name) {
		return
	}
	type sum struct {
		Asset  string
		Amount uint64
	}
	appkit.Main(appkit.App{Name: name, Run: appkit.Methods{
		"give": appkit.Method(func(leg *appkit.Leg, s sum) error { leg.Give(s.Asset, s.Amount); return nil }),
		"take": appkit.Method(func(leg *appkit.Leg, asset string) error { _, err := leg.Take(asset, appkit.All()); return err }),
	}.Run})
	os.Exit(0)
}

// A hop is two legs, which move a sum from one application to another. The ledger takes it from alice, or gives it to the payee.
type hop struct {
	from, to, asset string
	amount          uint64
}

func drawHop() hop {
	h := hop{from: OneOf(thieves...), to: OneOf("fox", "crow", "ledger", "ledger"), asset: OneOf("USD", "EUR"), amount: 1 + rand.N[uint64](300)}
	switch rand.N(20) {
	case 0:
		h.amount = math.MaxUint64 - rand.N[uint64](300)
	case 1:
		h.asset = "GOLD" // which nobody issues
	case 2, 3, 4, 5, 6:
		h.from, h.to = "ledger", h.from
	}
	return h
}

func (h hop) legs() []format.Leg {
	asset, amount := format.Text(h.asset), format.Uint(h.amount)
	give, take := client.Leg(h.from, "give", asset, amount), client.Leg(h.to, "take", asset)
	if h.from == "ledger" {
		give = client.Leg("ledger", "withdraw", asset, amount)
	}
	if h.to == "ledger" {
		take = client.Leg("ledger", "deposit", Payee.Value(), asset, appkit.All().Value())
	}
	return []format.Leg{give, take}
}

// Every outcome must be that of a serial replay, also when a validator whose count of the holdings has come from a snapshot is needed for each quorum.
func TestAThievingApplicationPaysOutOnlyWhatItHolds(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "fox", Holdings: map[string]uint64{"USD": 1000}}, genesis.Application{Name: "crow"}), 1, 1, 1, 1)
	n.SetPace(40)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention.Age = 10 * time.Second
			c.Applications = map[string]config.Application{"fox": {Command: []string{Self(t)}}, "crow": {Command: []string{Self(t)}}}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	type attempt struct {
		*client.Receipt
		hops []hop
	}
	var (
		mu       sync.Mutex
		attempts []attempt
		senders  sync.WaitGroup
	)
	going, end := context.WithCancel(t.Context())
	t.Cleanup(senders.Wait)
	for range 40 {
		senders.Go(func() {
			for going.Err() == nil {
				var a attempt
				var legs []format.Leg
				for range 1 + rand.N(3) {
					h := drawHop()
					a.hops, legs = append(a.hops, h), append(legs, h.legs()...)
				}
				var err error
				if a.Receipt, err = n.Client.Submit(t.Context(), SignedBy(Alice, legs...)); err != nil {
					t.Errorf("no receipt: %v", err)
					return
				}
				mu.Lock()
				attempts = append(attempts, a)
				mu.Unlock()
			}
		})
	}
	goOn := func() {
		settled := func() int { mu.Lock(); defer mu.Unlock(); return len(attempts) }
		want := settled() + 200
		Await(t, "more receipts", func() bool { return settled() >= want })
	}
	for range *FaultRounds {
		goOn()
		for _, v := range n.Nodes {
			Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile(OneOf(thieves...))), syscall.SIGKILL))
		}
		goOn()
		Kill(n.Nodes...)
		Start(n.Nodes...)
		goOn()
		AwaitReady(n.Nodes...)

		nodes := n.Shuffled()
		for _, v := range nodes[1:] {
			Await(t, "pruning", func() bool { return v.Status().GetOldestHeight() > 100 })
		}
		Wipe(nodes[0])
		Start(nodes[0])
		AwaitReady(nodes...)
		WantText(t, nodes[0].Logs(), "restored the node's state")
		Kill(nodes[1])
		goOn()
		Start(nodes[1])
		AwaitReady(nodes...)
	}
	end()
	senders.Wait()

	slices.SortFunc(attempts, func(a, b attempt) int { return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index)) })
	holdings, overdrawn := map[[2]string]uint64{{"fox", "USD"}: 1000}, 0 // The ledger's are the payee's.
	for _, a := range attempts {
		after, want := maps.Clone(holdings), format.Outcome{Status: format.Applied}
		for i, h := range a.hops {
			if from := [2]string{h.from, h.asset}; h.from != "ledger" {
				if after[from] < h.amount {
					after, want = holdings, format.Reject(2*i, format.CodeOverdrawn, a.Outcome.Reason)
					overdrawn++
					break
				}
				after[from] -= h.amount
			}
			after[[2]string{h.to, h.asset}] += h.amount
		}
		if a.Outcome != want {
			t.Fatalf("at height %d, with the holdings %v, the hops %v end in %v, want %v", a.Height, holdings, a.hops, a.Outcome, want)
		}
		holdings = after
	}
	for _, v := range n.Nodes {
		answer, err := n.Connect(v).Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(Payee)}, client.ReadOptions{MinHeight: attempts[len(attempts)-1].Height})
		Check(t, err)
		if usd, eur := n.Balances(answer.Value); usd != holdings[[2]string{"ledger", "USD"}] || eur != holdings[[2]string{"ledger", "EUR"}] {
			t.Errorf("%s says that the payee has %d and %d, and the replay %v", v.Name, usd, eur, holdings)
		}
	}
	if t.Logf("%d bundles, of which %d were overdrawn", len(attempts), overdrawn); overdrawn == 0 || overdrawn == len(attempts) {
		t.Error("the run has not tried the promise")
	}
}

package history

import (
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

var rowCount = flag.Int("rows", 4096, "how many accounts are given rows")

// A sponsor opens the rows. Some of their accounts then use a reference, which a validator must still know after a restart, and after a wipe.
func TestManyRowsOutlastARestartAndAWipe(t *testing.T) {
	const payers, inFlight, perSecond = 64, 384, 36_000 // A height refuses what is beyond 2,048 legs.
	n := NewNetworkOf(t, BuiltIn("ledger"), 10, 1)
	n.SetBlockInterval(genesis.MinBlockInterval)
	n.EditGenesis(func(g *genesis.Genesis) {
		g.Founders, g.Prices = []format.Address{format.AddressOf(Alice)}, &genesis.Prices{Row: 1, FounderRows: 1, FounderCredit: 1 << 40}
	})
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	seed := func(i int) format.Hash { return format.Sum(binary.AppendUvarint(nil, uint64(i))) }
	key := func(i int) ed25519.PrivateKey { s := seed(i); return ed25519.NewKeyFromSeed(s[:]) }
	stride := *rowCount / payers
	account := func(i int) format.Address {
		if i%stride == 0 {
			return format.AddressOf(key(i))
		}
		return format.Address(seed(i))
	}

	var opening errgroup.Group
	var opened, refused atomic.Int64
	opening.SetLimit(inFlight)
	began, pace := time.Now(), rate.NewLimiter(perSecond, 16*format.MaxLegs)
	for first := 0; first < *rowCount && !t.Failed(); first += format.MaxLegs {
		Check(t, pace.WaitN(t.Context(), format.MaxLegs))
		opening.Go(func() error {
			var legs []format.Leg
			for i := first; i < min(first+format.MaxLegs, *rowCount); i++ {
				legs = append(legs, client.NodeLeg("open", account(i).Value()))
			}
			for {
				receipt, err := n.Client.Submit(t.Context(), SignedBy(Alice, legs...))
				if err == nil && receipt.Outcome.Status == format.Refused {
					refused.Add(1)
					continue
				}
				if opened.Add(int64(len(legs))); err != nil || receipt.Outcome.Status != format.Applied {
					t.Errorf("the rows from %d: %+v, %v", first, receipt, err)
				}
				return nil
			}
		})
	}
	Check(t, opening.Wait())
	t.Logf("%d rows were opened in %v, and %d transactions refused", opened.Load(), time.Since(began).Round(time.Second), refused.Load())

	// pay has each payer use its first reference through one node, and wants a code.
	pay := func(v *Node, code string) {
		c, waits := n.Connect(v), make([]time.Duration, payers)
		var paying errgroup.Group
		for p := range payers {
			paying.Go(func() error {
				row, _, err := c.Row(Patient(t), account(p*stride), client.ReadOptions{})
				if err != nil || row == nil {
					return fmt.Errorf("%s proves the row %v: %w", v.Name, row, err)
				}
				tx, sent := SignedBy(key(p*stride), client.Leg("ledger", "burn", format.Text("USD"), format.Uint(1))), time.Now()
				tx.Reference = 1
				receipt, err := c.SubmitSigned(Patient(t), must.Get(c.Sign(tx)))
				if waits[p] = time.Since(sent); err != nil || receipt.Outcome.Code != code {
					return fmt.Errorf("through %s: %+v, %w", v.Name, receipt, err)
				}
				return nil
			})
		}
		Check(t, paying.Wait())
		t.Logf("%s: the slowest payment took %v, and the node has had %d MiB", v.Name, slices.Max(waits).Round(time.Millisecond), v.PeakMemory())
	}
	pay(n.Nodes[0], "funds")
	for _, strike := range []func(...*Node){Kill, Wipe} {
		v := n.Nodes[1]
		strike(v)
		began := time.Now()
		Start(v)
		AwaitReady(v)
		t.Logf("%s was ready after %v", v.Name, time.Since(began).Round(100*time.Millisecond))
		pay(v, format.CodeDuplicate)
	}
}

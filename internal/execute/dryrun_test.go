package execute_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
)

func (c *cluster) referenced(reference uint64, legs ...format.Leg) *format.Tx {
	d := c.draft(legs...)
	d.Reference = reference
	return c.sign(d, founders[0])
}

// Its first attempt fails, and the reference is used before the second.
func TestADryRunJudgesAReferenceByTheHeightThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCharteredCluster(t, 1)
		n, again := c.nodes[0], c.referenced(7, touching("b")...)
		n.process("b").stall(time.Hour)
		traced := make(chan execute.Trace)
		go func() {
			trace, _ := n.DryRun(t.Context(), again)
			traced <- trace
		}()
		synctest.Wait()
		n.process("b").stall(0)
		c.enqueue([]*format.Tx{c.referenced(7, touching("a")...)})
		c.decideAsOne(0)
		if trace := <-traced; trace.Height != c.Newest() || trace.Outcome.Code != format.CodeDuplicate {
			t.Errorf("height %d has used the reference, and at height %d the dry run says %v", c.Newest(), trace.Height, trace.Outcome)
		}
	})
}

func TestADryRunSeesNoReferenceOfAPendingTransaction(t *testing.T) {
	for _, pending := range [][]format.Leg{touching("b"), touching("a", "b")} {
		synctest.Test(t, func(t *testing.T) {
			c := newCharteredCluster(t, 1)
			n, holder := c.nodes[0], c.referenced(7, pending...)
			n.process("b").stall(2 * time.Second)
			c.enqueue([]*format.Tx{holder})
			for _, want := range [][2]string{{"pending", "applied"}, {"applied", "0 duplicate"}} {
				c.decideAsOne(0)
				trace := must.Get(n.DryRun(t.Context(), c.referenced(7, touching("c")...)))
				if got := [2]string{n.outcome(holder.ID), brief(trace.Outcome)}; got != want {
					t.Errorf("the holder and the dry run are %q, want %q", got, want)
				}
				time.Sleep(2 * time.Second)
				for range 3 {
					c.decideAsOne(0)
				}
			}
		})
	}
}

// At that moment the height above the state is still a tentative one.
func TestADryRunBetweenTwoHeightsWaitsForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCharteredCluster(t, 1)
		n, tx, decided := c.nodes[0], c.referenced(7, touching("a")...), c.extend(nil, 0)
		synctest.Wait()
		n.WhileOpening(func() { c.announce(decided.Manifest) }, func() {
			impatient, cancel := context.WithCancel(t.Context())
			cancel()
			if _, err := n.DryRun(impatient, tx); !errors.Is(err, execute.ErrCatchingUp) || !errors.Is(err, context.Canceled) {
				t.Errorf("a dry run that cannot wait gets %v", err)
			}
		})
		if trace, err := n.DryRun(t.Context(), tx); err != nil || trace.Height != decided.Height || trace.Outcome.Status != format.Applied {
			t.Errorf("a dry run that can wait gets %v at height %d, with the error %v", trace.Outcome, trace.Height, err)
		}
	})
}

func TestADryRunThatWritesTooMuchBlamesNoApplication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		blob := appkit.NewCell[[]byte]("blob")
		c.nodes[0].restart("a", appkit.App{Name: "vault", Run: appkit.Methods{"put": appkit.Method(func(leg *appkit.Leg, args vaultArgs) error {
			blob.Set(leg, append(make([]byte, 262_139), byte(args.N)))
			return nil
		})}.Run})
		time.Sleep(5 * time.Second)
		c.decide(0)
		var legs []format.Leg
		for i := range uint64(format.MaxLegs) {
			legs = append(legs, leg("a", "put", 0, i))
		}
		_, err := c.nodes[0].DryRun(t.Context(), c.sign(c.draft(legs...), clientKey))
		if turned, ok := errors.AsType[*execute.TurnedAwayError](err); !ok || turned.Outcome.Code != format.CodeTooLarge {
			t.Errorf("got %v", err)
		}
	})
}

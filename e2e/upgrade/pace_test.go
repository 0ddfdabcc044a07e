package upgrade

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A tape records when each transaction of an open load was sent, and how long its receipt took.
type tape struct {
	mu     sync.Mutex
	waits  []time.Duration
	last   time.Time // of a receipt
	gap    time.Duration
	failed int
}

func (p *tape) note(sent time.Time, receipt *client.Receipt, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || receipt.Outcome.Status != format.Applied {
		p.failed++
		return
	}
	now := time.Now()
	if p.waits = append(p.waits, now.Sub(sent)); !p.last.IsZero() {
		p.gap = max(p.gap, now.Sub(p.last))
	}
	p.last = now
}

// report logs what has been noted since the last call.
func (p *tape) report(t *testing.T, phase string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Sort(p.waits); len(p.waits) == 0 || p.failed > 0 {
		t.Fatalf("%s: %d applied, and %d did not", phase, len(p.waits), p.failed)
	}
	at := func(share float64) int64 { return p.waits[int(share*float64(len(p.waits)-1))].Milliseconds() }
	t.Logf("%-9s %7d applied, p50 %4d ms, p99 %4d ms, slowest %4d ms, longest gap %4d ms", phase, len(p.waits), at(0.5), at(0.99), at(1), p.gap.Milliseconds())
	p.waits, p.gap = nil, 0
}

// It fails only if a transaction does. The times that it logs mean something on a quiet machine.
//
//gate:class quiet
//gate:cores 8
//gate:run -long
//gate:race never
func TestChangesUnderLoadLoseNoTransaction(t *testing.T) {
	if !*Long {
		t.Skip("it needs -long")
	}
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), slices.Repeat([]int64{1}, 7)...)
	c := conveneAt(n, BriskInterval)
	var p tape
	var load sync.WaitGroup
	sending, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	for range 4 {
		load.Go(func() {
			for pace := rate.NewLimiter(10_000/4, 50); pace.Wait(sending) == nil; {
				sent := time.Now()
				load.Add(1)
				c.Client.Start(t.Context(), client.Submission{
					Sign: func() (*format.Tx, error) { return c.Client.Sign(Tip()) },
					Done: func(receipt *client.Receipt, err error) { p.note(sent, receipt, err); load.Done() },
				})
			}
		})
	}
	phase := func(name string, start format.Height) {
		c.awaitStart(&genesis.Charter{Start: start + 24})
		p.report(t, name)
	}
	phase("warm-up", c.Client.Height()+16)
	phase("calm", c.Client.Height()+genesis.Notice)

	var recruits []*Node
	var motion []format.Leg
	for i := range c.operators {
		v, add := c.recruit(fmt.Sprint("recruit", i))
		recruits, motion = append(recruits, v), append(motion, add)
	}
	charter := c.pass(motion...)
	Start(recruits...)
	AwaitReady(recruits...)
	phase("join", charter.Start)

	motion = nil
	for i, v := range recruits {
		motion = append(motion, power(v, 1), client.NodeLeg("remove", format.Text(c.operators[i].Name)))
	}
	charter = c.pass(motion...)
	phase("take over", charter.Start)
	StopCleanly(c.operators...)
	c.operators = recruits
	phase("rotate 2", c.pass(nextKeys(recruits[0]), nextKeys(recruits[1])).Start)
	Kill(recruits[6])
	phase("crash", c.pass(client.NodeLeg("remove", format.Text(recruits[6].Name))).Start)
	stop()
	load.Wait()
	if p.failed > 0 {
		t.Errorf("%d transactions did not apply", p.failed)
	}
}

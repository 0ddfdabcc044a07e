package e2e

import (
	"context"
	"errors"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var faultRounds = flag.Int("rounds", 1, "how often the tests that keep a diary go through their faults")

// A diary keeps a network under load, and notes every receipt and every proven read, so that
// all of them can be judged by the chain once the faults are over.
type diary struct {
	*books
	onReceipt trap
	newest    atomic.Uint64 // the highest height of a receipt
	going     context.Context
	end       context.CancelFunc
	clients   sync.WaitGroup

	// These are under the books' lock.
	reads []diaryRead
	roots map[format.Height]format.Hash
}

type diaryRead struct {
	height format.Height
	value  []byte // of the payee's account in the ledger
}

// A trap runs a function once, at the next event of some kind.
type trap struct{ armed atomic.Pointer[func()] }

func (t *trap) spring() {
	if f := t.armed.Swap(nil); f != nil {
		(*f)()
	}
}

// await sets the trap, calls provoke, and returns when f has run.
func (t *trap) await(n *network, provoke, f func()) {
	n.t.Helper()
	var done atomic.Bool
	t.armed.Store(new(func() { f(); done.Store(true) }))
	provoke()
	await(n.t, "the moment for a fault", done.Load)
}

// startDiary starts the nodes, and clients that pay through all and read at each. The nodes are by default all.
func startDiary(n *network, nodes ...*node) *diary {
	if len(nodes) == 0 {
		nodes = n.nodes
	}
	start(nodes...)
	awaitReady(nodes...)
	d := &diary{books: &books{network: n}, roots: map[format.Height]format.Hash{}}
	d.going, d.end = context.WithCancel(n.t.Context())
	n.t.Cleanup(d.clients.Wait)
	for _, t := range slices.Repeat([]client.Transaction{tip(), tip(), payment()}, 20) {
		d.clients.Go(func() {
			for d.going.Err() == nil && d.submit(t) {
			}
		})
	}
	for _, v := range nodes {
		c := n.connect(v)
		d.clients.Go(func() {
			for wait.Sleep(d.going, 25*time.Millisecond) {
				d.read(c, client.Route{})
			}
		})
	}
	d.goOn()
	return d
}

func (d *diary) submit(t client.Transaction) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), patience)
	defer cancel()
	receipt, err := d.client.Submit(ctx, t)
	if err == nil {
		d.onReceipt.spring()
		d.note(receipt, t)
	} else if d.t.Context().Err() == nil {
		d.t.Errorf("no receipt: %v", err)
	}
	return err == nil
}

func (d *diary) note(receipt *client.Receipt, t client.Transaction) {
	d.record(receipt, t)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.newest.Store(max(d.newest.Load(), uint64(receipt.Height)))
	d.noteRoot(receipt.Certificate)
}

func (d *diary) read(c *client.Client, route client.Route) {
	ctx, cancel := context.WithTimeout(d.going, 5*time.Second)
	defer cancel()
	least := format.Height(d.newest.Load())
	answer, err := c.Query(ctx, client.Query{Application: "ledger", Key: accountKey(payee)}, client.ReadOptions{MinHeight: least, Route: route})
	if err != nil {
		refusal, ok := errors.AsType[*client.Error](err)
		if ok && refusal.Retry == apiv1.Retry_RETRY_NEVER && refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
			d.t.Errorf("a sound read is refused for good: %v", err)
		}
		return
	}
	if answer.Height < least {
		d.t.Errorf("a read is of height %d, after a receipt of height %d", answer.Height, least)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reads = append(d.reads, diaryRead{answer.Height, answer.Value})
	d.noteRoot(answer.Certificate)
}

func (d *diary) noteRoot(c *client.Certificate) {
	height, root := c.Manifest.Height, c.Manifest.Root
	if before, known := d.roots[height]; known && before != root {
		d.t.Errorf("height %d has been certified with two roots", height)
	}
	d.roots[height] = root
}

// goOn waits for receipts of some heights that no node has reached.
func (d *diary) goOn() {
	d.t.Helper()
	want := max(d.newest.Load(), uint64(d.highest())) + 3
	await(d.t, "receipts of new heights", func() bool { return d.newest.Load() >= want })
}

// close waits for the last receipts, and judges the diary by the chain and by what each node now says.
func (d *diary) close(nodes ...*node) {
	d.t.Helper()
	d.end()
	d.clients.Wait()
	awaitReady(nodes...)
	for _, r := range d.reads {
		want := d.tallyAt(r.height)
		if usd, eur := d.balances(r.value); usd != want.LedgerUSD || eur != want.LedgerEUR {
			d.t.Fatalf("a read of height %d found %d and %d, but the receipts say %+v", r.height, usd, eur, want)
		}
	}
	for _, v := range nodes {
		d.checkKept(v)
		if seen := v.status().GetEquivocations(); len(seen) > 0 {
			d.t.Errorf("%s saw %v", v.name, seen)
		}
	}
	d.checkNewest(nodes...)
	d.t.Logf("%d receipts and %d proven reads, of %d heights", len(d.entries), len(d.reads), len(d.roots))
}

// checkKept asks a node for every receipt. One that has taken a snapshot may call them pruned for a while.
func (d *diary) checkKept(v *node) {
	d.t.Helper()
	for entries := range slices.Chunk(d.entries, 256) {
		request := &apiv1.GetReceiptsRequest{MinHeight: d.newest.Load()}
		for _, e := range entries {
			request.Ids = append(request.Ids, e.ID.String())
		}
		await(d.t, v.name+" to have its receipts", func() bool {
			reply, err := ask(v.raw.GetReceipts, request)
			for i, fate := range reply.GetFates() {
				if fate.State == apiv1.Fate_STATE_PRUNED {
					return false
				}
				if e := entries[i]; fate.Receipt.GetHeight() != uint64(e.Height) || statusOf[fate.Receipt.GetOutcome().GetStatus()] != e.Outcome.Status {
					d.t.Fatalf("%s had a receipt at height %d, but %s now says %v", e.ID, e.Height, v.name, fate)
				}
			}
			return err == nil
		})
	}
}

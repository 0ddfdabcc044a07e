package harness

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

var FaultRounds = flag.Int("rounds", 1, "how often the tests that keep a diary go through their faults")

// A Diary keeps a network under load, and notes every receipt and every proven read, so that
// all of them can be judged by the chain once the faults are over.
type Diary struct {
	*Books
	OnReceipt Trap
	Newest    atomic.Uint64 // the highest height of a receipt
	Going     context.Context
	end       context.CancelFunc
	Clients   sync.WaitGroup

	// These are under the books' lock.
	reads []DiaryRead
	roots map[format.Height]format.Hash
}

type DiaryRead struct {
	height format.Height
	value  []byte // of the payee's account in the ledger
}

// A Trap runs a function once, at the next event of some kind.
type Trap struct{ Armed atomic.Pointer[func()] }

func (t *Trap) spring() {
	if f := t.Armed.Swap(nil); f != nil {
		(*f)()
	}
}

// Await sets the trap, calls provoke, and returns when f has run.
func (t *Trap) Await(n *Network, provoke, f func()) {
	n.T.Helper()
	var done atomic.Bool
	t.Armed.Store(new(func() { f(); done.Store(true) }))
	provoke()
	Await(n.T, "the moment for a fault", done.Load)
}

// StartDiary starts the nodes, and clients that pay through all and read at each. The nodes are by default all.
func StartDiary(n *Network, nodes ...*Node) *Diary {
	if len(nodes) == 0 {
		nodes = n.Nodes
	}
	Start(nodes...)
	AwaitReady(nodes...)
	d := &Diary{Books: &Books{Network: n}, roots: map[format.Height]format.Hash{}}
	d.Going, d.end = context.WithCancel(n.T.Context())
	n.T.Cleanup(d.Clients.Wait)
	for _, t := range slices.Repeat([]client.Transaction{Tip(), Tip(), Payment()}, 20) {
		d.Clients.Go(func() {
			for d.Going.Err() == nil && d.submit(t) {
			}
		})
	}
	for _, v := range nodes {
		c := n.Connect(v)
		d.Clients.Go(func() {
			for wait.Sleep(d.Going, 25*time.Millisecond) {
				d.Read(c, client.Route{})
			}
		})
	}
	d.GoOn()
	return d
}

func (d *Diary) submit(t client.Transaction) bool {
	ctx, cancel := context.WithTimeout(d.T.Context(), Patience)
	defer cancel()
	receipt, err := d.Client.Submit(ctx, t)
	if err == nil {
		d.OnReceipt.spring()
		d.Note(receipt, t)
	} else if d.T.Context().Err() == nil {
		d.T.Errorf("no receipt: %v", err)
	}
	return err == nil
}

func (d *Diary) Note(receipt *client.Receipt, t client.Transaction) {
	d.Record(receipt, t)
	d.Mu.Lock()
	defer d.Mu.Unlock()
	d.Newest.Store(max(d.Newest.Load(), uint64(receipt.Height)))
	d.noteRoot(receipt.Certificate)
}

func (d *Diary) Read(c *client.Client, route client.Route) {
	ctx, cancel := context.WithTimeout(d.Going, 5*time.Second)
	defer cancel()
	least := format.Height(d.Newest.Load())
	answer, err := c.Query(ctx, client.Query{Application: "ledger", Key: AccountKey(Payee)}, client.ReadOptions{MinHeight: least, Route: route})
	if err != nil {
		refusal, ok := errors.AsType[*client.Error](err)
		if ok && refusal.Retry == apiv1.Retry_RETRY_NEVER && refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
			d.T.Errorf("a sound read is refused for good: %v", err)
		}
		return
	}
	if answer.Height < least {
		d.T.Errorf("a read is of height %d, after a receipt of height %d", answer.Height, least)
	}
	d.Mu.Lock()
	defer d.Mu.Unlock()
	d.reads = append(d.reads, DiaryRead{answer.Height, answer.Value})
	d.noteRoot(answer.Certificate)
}

func (d *Diary) noteRoot(c *client.Certificate) {
	height, root := c.Manifest.Height, c.Manifest.Root
	if before, known := d.roots[height]; known && before != root {
		d.T.Errorf("height %d has been certified with two roots", height)
	}
	d.roots[height] = root
}

// GoOn waits for receipts of some heights that no node has reached.
func (d *Diary) GoOn() {
	d.T.Helper()
	want := max(d.Newest.Load(), uint64(d.Highest())) + 3
	Await(d.T, "receipts of new heights", func() bool { return d.Newest.Load() >= want })
}

// Close waits for the last receipts, and judges the diary by the chain and by what each node now says.
func (d *Diary) Close(nodes ...*Node) {
	d.T.Helper()
	d.end()
	d.Clients.Wait()
	AwaitReady(nodes...)
	for _, r := range d.reads {
		want := d.TallyAt(r.height)
		if usd, eur := d.Balances(r.value); usd != want.LedgerUSD || eur != want.LedgerEUR {
			d.T.Fatalf("a read of height %d found %d and %d, but the receipts say %+v", r.height, usd, eur, want)
		}
	}
	for _, v := range nodes {
		d.checkKept(v)
		if seen := v.Status().GetEquivocations(); len(seen) > 0 {
			d.T.Errorf("%s saw %v", v.Name, seen)
		}
	}
	d.CheckNewest(nodes...)
	d.T.Logf("%d receipts and %d proven reads, of %d heights", len(d.Entries), len(d.reads), len(d.roots))
}

// checkKept asks a node for every receipt. One that has taken a snapshot may call them pruned for a while.
func (d *Diary) checkKept(v *Node) {
	d.T.Helper()
	for entries := range slices.Chunk(d.Entries, 256) {
		request := &apiv1.GetReceiptsRequest{MinHeight: d.Newest.Load()}
		for _, e := range entries {
			request.Ids = append(request.Ids, e.ID.String())
		}
		Await(d.T, v.Name+" to have its receipts", func() bool {
			reply, err := Ask(v.Raw.GetReceipts, request)
			for i, fate := range reply.GetFates() {
				if fate.State == apiv1.Fate_STATE_PRUNED {
					return false
				}
				if e := entries[i]; fate.Receipt.GetHeight() != uint64(e.Height) || StatusOf[fate.Receipt.GetOutcome().GetStatus()] != e.Outcome.Status {
					d.T.Fatalf("%s had a receipt at height %d, but %s now says %v", e.ID, e.Height, v.Name, fate)
				}
			}
			return err == nil
		})
	}
}

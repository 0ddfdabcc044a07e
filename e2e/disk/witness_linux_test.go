package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A witness asks a node about payments that have their receipts. The node may refuse, but what it answers must be whole.
type witness struct {
	*Books
	node   *Node
	client *client.Client

	mu    sync.Mutex
	heard map[string]int // by question and kind of reply
}

// A question returns nil if the node has answered it, and fails the test if that answer is wrong.
type question func(*witness, Entry) error

var (
	questions = map[string]question{"receipt": (*witness).askReceipt, "history": (*witness).askHistory, "megablock": (*witness).askMegablock, "balance": (*witness).askBalance}
	once      = client.Route{Retry: client.Retry{After: 5 * time.Second, Tries: 1}}
)

func newWitness(b *Books, v *Node) *witness {
	return &witness{Books: b, node: v, client: b.Connect(v), heard: map[string]int{}}
}

func (w *witness) entries() []Entry {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	return slices.Clip(w.Entries)
}

// keepAsking asks each question about random payments until stop is called.
func (w *witness) keepAsking() (stop func()) {
	ctx, cancel := context.WithCancel(w.T.Context())
	var askers sync.WaitGroup
	for name, ask := range questions {
		askers.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				w.note(name, ask(w, OneOf(w.entries()...)))
			}
		})
	}
	w.T.Cleanup(askers.Wait)
	return func() {
		cancel()
		askers.Wait()
		var lines []string
		for _, reply := range slices.Sorted(maps.Keys(w.heard)) {
			lines = append(lines, fmt.Sprint(reply, " ", w.heard[reply]))
		}
		w.T.Logf("%s has replied: %s", w.node.Name, strings.Join(lines, ", "))
	}
}

// follow reads the megablocks and the payee's history from this node alone, as a member's own systems do, until await
// is called. That waits until both have yielded every payment in the books, and neither may end before.
func (w *witness) follow(from format.Height) (await func()) {
	ctx, cancel := context.WithCancel(w.T.Context())
	c := w.Connect(w.node)
	var (
		readers sync.WaitGroup
		seen    [2]sync.Map
	)
	goesOn := func(what string, err error) bool {
		if err != nil && ctx.Err() == nil {
			w.T.Errorf("the reader of %s's %s has ended: %v", w.node.Name, what, err)
		}
		return err == nil
	}
	readers.Go(func() {
		for block, err := range c.Megablocks(ctx, true, client.ReadOptions{Height: from}) {
			if goesOn("megablocks", err) {
				for _, s := range settledBy(block) {
					seen[0].Store(s.ID, true)
				}
			}
		}
	})
	readers.Go(func() {
		for e, err := range c.Subscribe(ctx, format.Subject{Account: Payee}, format.Cursor{Height: from}, client.ReadOptions{}) {
			if goesOn("history", err) {
				seen[1].Store(e.ID, true)
			}
		}
	})
	w.T.Cleanup(readers.Wait)
	return func() {
		due := w.entries()
		Await(w.T, "the readers of "+w.node.Name, func() bool {
			return w.T.Failed() || !slices.ContainsFunc(due, func(e Entry) bool {
				_, settled := seen[0].Load(e.ID)
				_, listed := seen[1].Load(e.ID)
				return e.Height >= from && (!settled || !listed)
			})
		})
		cancel()
		readers.Wait()
	}
}

func settledBy(block *client.Megablock) []client.Settled {
	return slices.Concat(slices.Concat(block.Singles...), block.Bundles)
}

func (w *witness) note(name string, err error) {
	code := ErrorCode(err)
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		code = refusal.Code
	}
	if errors.Is(err, client.ErrUnverifiable) || code == apiv1.ErrorCode_ERROR_CODE_INTERNAL {
		w.T.Errorf("%s has failed on a %s: %v %q", w.node.Name, name, err, regexp.MustCompile(".*local fault.*").FindAllString(w.node.Logs(), -1))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if reply, refused := errors.AsType[unanswered](err); refused {
		w.heard[name+" "+string(reply)]++
	} else if err == nil {
		w.heard[name]++
	} else if code != apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		w.heard[name+" "+strings.TrimPrefix(code.String(), "ERROR_CODE_")]++
	}
}

// unanswered is a reply that leaves a question open.
type unanswered string

func (u unanswered) Error() string { return string(u) }

func (w *witness) askReceipt(e Entry) error {
	reply, err := Ask(w.node.Raw.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{e.ID.String()}, MinHeight: uint64(e.Height), Proof: &apiv1.Proof{}})
	if err != nil {
		return err
	}
	switch fate := reply.Fates[0]; {
	case fate.State == apiv1.Fate_STATE_PRUNED, fate.State == apiv1.Fate_STATE_PENDING:
		return unanswered(fate.State.String())
	case !bytes.Equal(fate.Receipt.GetProof(), e.Append(nil)):
		w.T.Errorf("%s had a receipt at height %d, and %s says %v", e.ID, e.Height, w.node.Name, fate)
	}
	return nil
}

// askHistory reads a page of the payee's history, in either direction, from a payment or from either end.
func (w *witness) askHistory(e Entry) error {
	_, _, err := w.readPage(OneOf(e.Before(), format.Cursor{}), OneIn(2))
	return err
}

// readPage checks that a page has every payment between its two ends. No node here prunes, so one that
// says where the history begins must have all of it.
func (w *witness) readPage(from format.Cursor, backward bool) (next format.Cursor, done bool, _ error) {
	known := w.entries()
	page, err := Ask(w.node.Raw.GetHistory, &apiv1.GetHistoryRequest{Account: Payee.String(), Cursor: from.String(), NewestFirst: backward, Limit: 200, MinHeight: 1})
	if err != nil {
		return from, false, err
	}
	if err := next.UnmarshalText([]byte(page.Next)); err != nil {
		w.T.Error(err)
	}
	low, high := from, next
	if backward {
		if low, high = next, from; from == (format.Cursor{}) {
			high.Height = format.Height(page.Height + 1)
		}
		if page.Done {
			low = format.Cursor{}
		}
	}
	listed := map[string]bool{}
	for _, told := range page.Entries {
		listed[told.Id] = true
	}
	for _, e := range known {
		if at := e.Before(); low.Compare(at) <= 0 && at.Compare(high) < 0 && !listed[e.ID.String()] {
			w.T.Errorf("%s leaves the payment at %s out of the history from %q to %s (backward: %t, done: %t, heights %d to %d)",
				w.node.Name, at, from, next, backward, page.Done, page.OldestHeight, page.Height)
			break
		}
	}
	return next, page.Done, nil
}

// askMegablock looks for a payment and its events in the megablock that settled it.
func (w *witness) askMegablock(e Entry) error {
	block, err := w.client.Megablock(w.T.Context(), true, client.ReadOptions{Height: e.Height, Route: once})
	if err == nil && !slices.ContainsFunc(settledBy(block), func(s client.Settled) bool {
		return s.ID == e.ID && s.Tx != nil && s.Outputs.Size() == e.Outputs.Size()
	}) {
		w.T.Errorf("%s leaves %s out of height %d", w.node.Name, e.ID, e.Height)
	}
	return err
}

// askBalance reads the payee's account at the height of a payment. The books may lack payments whose receipts are on their way.
func (w *witness) askBalance(e Entry) error {
	least := (&Books{Entries: w.entries()}).TallyAt(e.Height)
	answer, err := w.client.Query(w.T.Context(), client.Query{Application: "ledger", Key: AccountKey(Payee)}, client.ReadOptions{Height: e.Height, Route: once})
	if err != nil {
		return err
	}
	if usd, eur := w.Balances(answer.Value); usd < least.LedgerUSD || eur < least.LedgerEUR {
		w.T.Errorf("%s says that the payee had %d and %d at height %d, and the receipts say %+v", w.node.Name, usd, eur, e.Height, least)
	}
	return nil
}

// awaitWhole waits until the node says that it lacks nothing. It must then give every receipt, and the whole history.
func (w *witness) awaitWhole() {
	w.T.Helper()
	known := w.entries()
	Await(w.T, w.node.Name+" to be back", func() bool {
		status := w.node.Status()
		return status.GetReady() && status.GetVoting() && status.GetBackfillHeights() == 0 && status.GetHeight() > uint64(known[len(known)-1].Height)
	})
	for entries := range slices.Chunk(known, 256) {
		request := &apiv1.GetReceiptsRequest{MinHeight: 1}
		for _, e := range entries {
			request.Ids = append(request.Ids, e.ID.String())
		}
		Await(w.T, w.node.Name+" to run what it has", func() bool {
			reply, err := Ask(w.node.Raw.GetReceipts, request)
			for i, fate := range reply.GetFates() {
				if fate.State == apiv1.Fate_STATE_PENDING {
					return false
				} else if e := entries[i]; fate.Receipt.GetHeight() != uint64(e.Height) {
					w.T.Fatalf("%s had a receipt at height %d, and %s, which is back, says %v", e.ID, e.Height, w.node.Name, fate)
				}
			}
			return err == nil
		})
	}
	var cursor format.Cursor
	Await(w.T, w.node.Name+" to give the whole history", func() (done bool) {
		for err := error(nil); err == nil && !done; {
			cursor, done, err = w.readPage(cursor, false)
		}
		return done
	})
}

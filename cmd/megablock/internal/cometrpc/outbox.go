package cometrpc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	results "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// keptResults is how many of the latest transactions can be looked up.
	keptResults = 10_000
	// maxPending is how many transactions may await their fate.
	maxPending = 1024
)

// These begin with CometBFT's words, which clients look for.
var (
	errFull     = errors.New("mempool is full: the transaction was not sent")
	errRepeated = errors.New("tx already exists in cache: it was not sent again, and a lookup gives the first result")
)

// A delivery is a transaction on its way.
type delivery struct {
	tx   types.Tx
	hash string
	terms
	begun   bool                  // guarded by the outbox's lock
	setback atomic.Pointer[error] // why the last attempt brought no receipt
	copies  *search
	// isRepeat is whether an earlier envelope of these bytes was rejected, which has made them public.
	isRepeat bool

	done chan struct{} // closed when the fields below are set
	// result has no height if the transaction was refused, and so not sent.
	result *results.ResultTx
	err    error
	// foreseen is whether its simulation gave the code 32 of another module than the SDK's.
	foreseen bool
	screened bool // by the application's ProcessProposal, which gives no code
}

// An outbox has the transactions whose fate is awaited, and the results of the latest that ran.
type outbox struct {
	send func(*delivery) (*results.ResultTx, error)

	mu      sync.Mutex
	pending []*delivery                   // in the order in which they must settle
	settled *lru.Cache[string, *delivery] // by hash
}

func newOutbox(send func(*delivery) (*results.ResultTx, error)) *outbox {
	settled, _ := lru.New[string, *delivery](keptResults) // fails only for no room at all
	return &outbox{send: send, settled: settled}
}

// post returns a transaction's delivery.
// Bytes that have applied, or still may, are not sent again, or the rejection of their copy would pass for their fate.
func (o *outbox) post(tx types.Tx) (*delivery, error) {
	d := &delivery{tx: tx, hash: string(tx.Hash()), terms: termsOf(tx), copies: new(search), done: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	if known, pending := o.findLocked(d.hash); pending || known != nil && (known.result.TxResult.IsOK() || known.copies.applied.Load() != nil) {
		if !d.isCosmos { // Without a sequence, the same bytes may be meant to apply again.
			return nil, errRepeated
		}
		return known, nil
	} else if known != nil {
		d.copies, d.isRepeat = known.copies, true
	}
	if len(o.pending) == maxPending {
		return nil, errFull
	}
	// Broadcasts over several connections can overtake each other.
	at := slices.IndexFunc(o.pending, func(other *delivery) bool { return !other.begun && d.precedes(other.terms) })
	if at < 0 {
		at = len(o.pending)
	}
	o.pending = slices.Insert(o.pending, at, d)
	o.dispatchLocked()
	return d, nil
}

// dispatchLocked begins each delivery that has no earlier one of the same signers before it.
func (o *outbox) dispatchLocked() {
	for i, d := range o.pending {
		if !d.begun && !slices.ContainsFunc(o.pending[:i], func(other *delivery) bool { return d.mayShareSigner(other.terms) }) {
			d.begun = true
			go func() {
				d.result, d.err = o.send(d)
				o.finish(d)
			}()
		}
	}
}

func (o *outbox) finish(d *delivery) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pending = slices.DeleteFunc(o.pending, func(other *delivery) bool { return other == d })
	switch {
	case errors.Is(d.err, errUnknown): // An earlier rejection may no longer be the last word.
		o.settled.Remove(d.hash)
	case d.err == nil && d.result.Height != 0:
		o.settled.Add(d.hash, d)
	}
	close(d.done)
	o.dispatchLocked()
}

func (o *outbox) findLocked(hash string) (_ *delivery, pending bool) {
	if i := slices.IndexFunc(o.pending, func(d *delivery) bool { return d.hash == hash }); i >= 0 {
		return o.pending[i], true
	}
	d, _ := o.settled.Get(hash)
	return d, false
}

// finished fails for a transaction that it does not know, since that may have settled all the same.
func (o *outbox) finished(hash []byte) (*delivery, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch d, pending := o.findLocked(string(hash)); {
	case pending:
		return nil, d.unsettled()
	case d == nil:
		return nil, fmt.Errorf("the fate of %.32X is %w: this gateway keeps only the last %d transactions that it has sent since it started", hash, errUnknown, keptResults)
	default:
		return d, nil
	}
}

func (d *delivery) unsettled() error {
	err := fmt.Errorf("%X has no receipt yet, and may still apply: look it up later, or broadcast the same bytes again", d.hash)
	if setback := d.setback.Load(); setback != nil {
		return fmt.Errorf("%w (%w)", err, *setback)
	}
	return err
}

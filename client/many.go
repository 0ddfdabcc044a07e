package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
)

const (
	// gathered is how many transactions share a signature. Each doubling halves what is left of
	// the signatures' cost, and adds 33 bytes to each. See journal/decisions/one-signature.md.
	gathered = 16
	// maxUnsettled bounds the transactions that one [Client.SubmitAll] has under way. The rest are not
	// signed yet, so they neither expire while they wait nor overflow a stream.
	maxUnsettled = 8192
)

// SignAll is like [Client.Sign] for many transactions. Neighbours with the same key share a signature, 16 at
// a time, which spares validators most of their work. Each has its own ID and receipt, and can be sent alone.
// Only a network that has a charter takes them: see [Client.Terms].
func (c *Client) SignAll(ts []Transaction) (signed []*format.Tx, _ error) {
	var drafts []format.Draft
	for i, t := range ts {
		draft, err := c.draft(t)
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
		if drafts = append(drafts, draft); len(drafts) < gathered && i+1 < len(ts) && t.Key.Equal(ts[i+1].Key) {
			continue
		}
		group, err := format.SignAll(t.Key, drafts)
		if err != nil {
			return nil, fmt.Errorf("counting from transaction %d, %w", len(signed), err)
		}
		signed, drafts = append(signed, group...), drafts[:0]
	}
	return signed, nil
}

// A Submitted is what [Client.Submit] would have returned for one transaction.
type Submitted struct {
	Receipt *Receipt
	Err     error
}

// SubmitAll is [Client.Submit] for many transactions, which share signatures if the network allows. They are
// independent, and run in any order. It returns what became of each, and all their errors joined.
func (c *Client) SubmitAll(ctx context.Context, ts []Transaction) ([]Submitted, error) {
	all := make([]Submitted, len(ts))
	terms, err := c.Terms(ctx, ReadOptions{})
	if err == nil {
		err = c.syncIfStale(ctx)
	}
	if err != nil {
		err = fmt.Errorf("learn the network's height and terms: %w", err)
		return slices.Repeat([]Submitted{{Err: err}}, len(ts)), err
	}
	var sending errgroup.Group
	sending.SetLimit(maxUnsettled)
	for first := 0; first < len(ts); first += gathered {
		group := ts[first:min(first+gathered, len(ts))]
		var signed []*format.Tx
		if terms.InForce.Adopted() {
			signed, _ = c.SignAll(group) // If one is at fault, signing each alone tells which.
		}
		for i, t := range group {
			sending.Go(func() error {
				if s := &all[first+i]; signed == nil {
					s.Receipt, s.Err = c.submit(ctx, t, nil)
				} else {
					s.Receipt, s.Err = c.submit(ctx, t, signed[i])
				}
				return nil
			})
		}
	}
	_ = sending.Wait() // Each has its own error.
	var errs []error
	for i, s := range all {
		if s.Err != nil {
			errs = append(errs, fmt.Errorf("number %d: %w", i, s.Err))
		}
	}
	return all, errors.Join(errs...)
}

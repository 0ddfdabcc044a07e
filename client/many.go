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
		draft, sender, err := c.sealed(t)
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
		if drafts = append(drafts, draft); len(drafts) < gathered && i+1 < len(ts) {
			if next, _ := ts[i+1].sender(); next == sender {
				continue
			}
		}
		group, err := format.SignAllWith(sender, drafts, func(message []byte) ([]byte, error) { return t.sign(message) })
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
// independent, and run in any order. It returns what became of each, and all their errors joined. One account's
// references should rise, and wait for their turn as in [Client.Submit].
func (c *Client) SubmitAll(ctx context.Context, ts []Transaction) ([]Submitted, error) {
	all := make([]Submitted, len(ts))
	terms, err := c.Terms(ctx, ReadOptions{})
	if err == nil {
		err = c.syncIfStale(ctx)
	}
	if err != nil {
		err = withOutlook(NotSent, fmt.Errorf("learn the network's height and terms: %w", err))
		return slices.Repeat([]Submitted{{Err: err}}, len(ts)), err
	}
	var sending errgroup.Group
	sending.SetLimit(maxUnsettled)
	var turns []*turn // of the transactions from first on
	for first := 0; first < len(ts); {
		// A group takes what may go at once. If it waited for more, it could wait for a turn that only its own sending ends.
		size := 0
		for ; size < gathered && first+size < len(ts); size++ {
			if size == len(turns) {
				turns = append(turns, c.join(ts[first+size].reference()))
			}
			if size == 0 {
				_ = c.awaitTurn(ctx, turns[0]) // Its submission reports that error.
			} else if !turns[size].hasBegun() {
				break
			}
		}
		signed := make([]*format.Tx, size)
		if terms.InForce.Adopted() && ctx.Err() == nil {
			together, _ := c.SignAll(ts[first : first+size]) // If one is at fault, signing each alone tells which.
			copy(signed, together)
		}
		for i, turn := range turns[:size] {
			s, t := &all[first+i], ts[first+i]
			sending.Go(func() error {
				s.Receipt, s.Err = c.inTurn(ctx, turn, func() (*Receipt, error) { return c.submit(ctx, t, signed[i]) })
				return nil
			})
		}
		first, turns = first+size, turns[size:]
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

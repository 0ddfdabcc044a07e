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
		group, err := format.SignAllWith(sender, drafts, func(message []byte) ([]byte, error) { return t.sign(sender, message) })
		if err != nil {
			return nil, fmt.Errorf("counting from transaction %d, %w", len(signed), err)
		}
		signed, drafts = append(signed, group...), drafts[:0]
	}
	return signed, nil
}

// A wave counts each account's references that are under way. They settle in any order, and a row
// that had more ranges than it may would forget the lowest numbers, used or not.
type wave struct {
	client       *Client
	sent, ranges map[format.Address]int
}

// add counts a group's references, and reports whether the rows have room for them.
func (w *wave) add(ctx context.Context, group []Transaction) (fits bool) {
	fits = true
	for _, t := range group {
		if t.Reference == 0 {
			continue
		}
		holder, _ := t.sender()
		if t.Parties != nil {
			holder = t.Parties[0].Account
		}
		if w.sent[holder]++; w.sent[holder] <= format.DefaultRanges {
			continue
		}
		if w.ranges[holder] == 0 {
			w.ranges[holder] = format.DefaultRanges
			answer, agreement, _ := agreeOnRow(ctx, w.client, holder, ReadOptions{}, func(row format.Row) int { return row.MaxRanges })
			if agreement == OfAThird {
				w.ranges[holder] = max(answer.of(holder).MaxRanges, format.DefaultRanges)
			}
		}
		fits = fits && w.sent[holder] <= w.ranges[holder]
	}
	return fits
}

// A Submitted is what [Client.Submit] would have returned for one transaction.
type Submitted struct {
	Receipt *Receipt
	Err     error
}

// SubmitAll is [Client.Submit] for many transactions, which share signatures if the network allows. They are
// independent, and run in any order. It returns what became of each, and all their errors joined. One account's
// references should rise. Only as many of those are under way at once as its row has ranges.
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
	references := wave{c, map[format.Address]int{}, map[format.Address]int{}}
	for first := 0; first < len(ts); first += gathered {
		group := ts[first:min(first+gathered, len(ts))]
		if !references.add(ctx, group) {
			_ = sending.Wait()
			clear(references.sent)
			references.add(ctx, group)
		}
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

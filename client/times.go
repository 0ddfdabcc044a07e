package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
)

// ErrTimesNotKept means that the network could not hold a transaction to its NotAfter, so it was not sent. That is so for one leg in
// an application that takes only singles, and for any one leg before charter format 3. An idempotency key takes format 4.
var ErrTimesNotKept = errors.New("the transaction's times cannot be kept")

// CheckTimes fails with [ErrTimesNotKept] if the network would refuse a transaction for its times. Call it before gathering seals for a [Proposal].
func (c *Client) CheckTimes(ctx context.Context, t Transaction) error {
	if !t.HasTimes() {
		return nil
	}
	tx, err := c.draft(t).Blank(format.Address{})
	if err != nil {
		return err
	}
	return c.checkTimes(ctx, tx)
}

func (c *Client) checkTimes(ctx context.Context, tx *format.Tx) error {
	if c.verifier.book.At(c.Height()+1).CheckTimes(tx).Status == format.Applied {
		return nil
	}
	terms, err := c.Terms(ctx, ReadOptions{}) // The format may have risen.
	if err != nil {
		return fmt.Errorf("learn the network's format: %w", err)
	}
	if outcome := terms.InForce.CheckTimes(tx); outcome.Status != format.Applied {
		return fmt.Errorf("%w: %s", ErrTimesNotKept, outcome.Reason)
	}
	return nil
}

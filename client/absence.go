package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// searchWidth is how many cuts, of at most 32 MiB each, a search has under way.
const searchWidth = 4

var errOrdered = errors.New("a cut has the transaction")

// ProveLapse reports whether a transaction has expired without being in any cut, so that it
// is safe to sign anew. It takes nobody's word, and so decides what [Client.Lookup] cannot:
// when the validators have pruned the heights, or only followers can be reached.
//
// It fetches every batch that the transaction's window ordered, which is 370 MB for a minute
// at 30,000 transactions a second. Some endpoint, such as an archive, must still have them.
func (c *Client) ProveLapse(ctx context.Context, id format.ID, route Route) (bool, error) {
	last := id.Expiry()
	if c.Height() < last {
		if height, err := c.Sync(ctx); err != nil || height < last {
			return false, err
		}
	}
	tx, err := c.searchCuts(ctx, id, last, route)
	return tx == nil && err == nil, err
}

// TransactionOf returns the transaction that has a receipt, where [Client.Inspect] cannot since it waited and never ran.
// It searches the heights that could have ordered it, as [Client.ProveLapse] does. A member that may not
// read those gets it too, if it has run and is in its scope.
func (c *Client) TransactionOf(ctx context.Context, r *Receipt, route Route) (*format.Tx, error) {
	tx, err := c.searchCuts(ctx, r.ID, min(r.Height, r.ID.Expiry()), route)
	if IsOutOfScope(err) && r.Outcome.Status <= format.Rejected {
		return c.ownTransaction(ctx, r, route)
	}
	if tx == nil && err == nil {
		err = unverifiable("no height has ordered %s", r.ID)
	}
	return tx, err
}

// ownTransaction asks for a transaction beside its receipt. Its ID proves it.
func (c *Client) ownTransaction(ctx context.Context, r *Receipt, route Route) (*format.Tx, error) {
	request := &apiv1.GetReceiptsRequest{Ids: []string{r.ID.String()}, MinHeight: uint64(r.Height), WithTransactions: true}
	return ask(ctx, c, ReadOptions{Route: route}, func(ctx context.Context, l *link) (*format.Tx, error) {
		response, err := l.service.GetReceipts(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		for _, fate := range response.Msg.GetFates() {
			if tx, err := format.ParseTx(fate.GetTransaction()); err == nil && tx.ID == r.ID {
				return tx, nil
			}
			switch fate.GetState() {
			case apiv1.Fate_STATE_WITHHELD:
				return nil, errWithheld
			case apiv1.Fate_STATE_PRUNED:
				return nil, &Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Message: "the node has pruned the transaction"}
			default:
			}
		}
		return nil, unverifiable("a receipt without its transaction")
	})
}

// searchCuts returns a transaction if some height up to last has ordered it, or else nil.
func (c *Client) searchCuts(ctx context.Context, id format.ID, last format.Height, route Route) (*format.Tx, error) {
	var found atomic.Pointer[format.Tx]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchWidth)
	for height := last; height > 0 && id.Expiry()-height <= c.genesis.Window && found.Load() == nil; height-- {
		group.Go(func() error {
			batches, err := c.cut(ctx, ReadOptions{Height: height, Route: route})
			for _, batch := range batches {
				if i := slices.IndexFunc(batch.Txs, func(tx *format.Tx) bool { return tx.ID == id }); i >= 0 {
					found.Store(batch.Txs[i])
					return errOrdered
				}
			}
			return err
		})
	}
	if err := group.Wait(); found.Load() == nil {
		return nil, err
	}
	return found.Load(), nil
}

// cut returns the verified batches that a height ordered.
func (c *Client) cut(ctx context.Context, o ReadOptions) ([]*format.Batch, error) {
	r := c.newReading(o)
	o.large = true
	return ask(ctx, c, o, func(ctx context.Context, l *link) ([]*format.Batch, error) {
		response, err := l.bulk.GetMegablock(ctx, connect.NewRequest(&apiv1.GetMegablockRequest{
			Height: uint64(o.Height), WithCut: true, Paged: true, FirstPart: uint32(len(c.genesis.Applications)),
		}))
		if err != nil {
			return nil, err
		}
		block := response.Msg.GetMegablock()
		certificate, err := r.certificate(response.Msg.GetHeight(), block.GetCertificate())
		if err != nil {
			return nil, err
		}
		if certificate.Manifest.Height != o.Height {
			return nil, unverifiable("the cut of another height")
		}
		batches, err := certificate.Manifest.Cut.ParseBatches(block.GetBatches())
		if err != nil {
			return nil, unverifiable("cut: %w", err)
		}
		return batches, nil
	})
}

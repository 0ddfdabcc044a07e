package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Details are what a megablock shows of a transaction beyond its receipt. They are verified.
type Details struct {
	// Tx is set if it was asked for, unless it waited and never ran. Its signature is not checked again.
	Tx *format.Tx
	// Purses is what moved between a bundle's legs: the purse after each that its application
	// accepted. In a bundle that was rejected, all of that was undone.
	Purses []format.Purse
	// Ordered is the height that ordered a bundle, if it ran.
	Ordered format.Height
}

// Inspect returns the details behind a receipt, if asked with the transaction. It fetches the
// receipt's megablock from its sub-block on, so for many receipts use [Client.Megablocks].
// It ignores the heights of the options.
func (c *Client) Inspect(ctx context.Context, receipt *Receipt, transaction bool, o ReadOptions) (*Details, error) {
	request := &apiv1.GetMegablockRequest{
		Height: uint64(receipt.Height), WithTransactions: transaction,
		Paged: true, FirstPart: uint32(min(int(receipt.Part), len(receipt.Certificate.Manifest.Apps))),
	}
	o.Height, o.large = receipt.Height, true
	return ask(ctx, c, o, func(ctx context.Context, l *link) (*Details, error) {
		response, err := l.bulk.GetMegablock(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		details, err := receipt.details(response.Msg.GetMegablock(), transaction)
		if err == nil && transaction && details.Tx == nil {
			details.Tx, err = l.findInCut(ctx, receipt)
		}
		return details, err
	})
}

// findInCut returns a transaction that ordering ended, or nil if an earlier height ordered it.
func (l *link) findInCut(ctx context.Context, r *Receipt) (*format.Tx, error) {
	manifest := r.Certificate.Manifest
	request := &apiv1.GetMegablockRequest{Height: uint64(r.Height), WithCut: true, Paged: true, FirstPart: uint32(len(manifest.Apps))}
	response, err := l.bulk.GetMegablock(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	batches, err := manifest.Cut.ParseBatches(response.Msg.GetMegablock().GetBatches())
	if err != nil {
		return nil, unverifiable("the cut of height %d: %w", r.Height, err)
	}
	for _, batch := range batches {
		if i := slices.IndexFunc(batch.Txs, func(tx *format.Tx) bool { return tx.ID == r.ID }); i >= 0 {
			return batch.Txs[i], nil
		}
	}
	return nil, nil
}

func (r *Receipt) details(reply *apiv1.Megablock, transaction bool) (_ *Details, err error) {
	manifest := r.Certificate.Manifest
	var transcript format.Transcript
	if r.Part == format.NodePart {
		if transcript, err = verifyTranscript(manifest, reply.GetTranscript()); err != nil {
			return nil, err
		}
	}
	if len(reply.GetParts()) == 0 {
		return nil, unverifiable("a megablock without parts")
	}
	sub, _ := manifest.SubBlock(r.Part)
	settled, err := verifySubBlock(sub, reply.GetParts()[0], transaction, func(results int) (unrun int) {
		if r.Part == format.NodePart {
			unrun = max(results-len(transcript), 0)
		}
		return unrun
	})
	if err != nil {
		return nil, unverifiable("part %d of height %d: %w", r.Part, r.Height, err)
	}
	i := slices.IndexFunc(settled, func(s Settled) bool { return s.ID == r.ID })
	if i < 0 {
		return nil, unverifiable("height %d did not settle %s", r.Height, r.ID)
	}
	details := &Details{Tx: settled[i].Tx}
	if entry := i - (len(settled) - len(transcript)); entry >= 0 {
		details.Purses, details.Ordered = transcript[entry].Purses, transcript[entry].Bundle.Ordered
	}
	return details, nil
}

func verifyTranscript(manifest *format.Manifest, encoded []byte) (transcript format.Transcript, err error) {
	if len(encoded) > 0 {
		if transcript, err = format.ParseTranscript(encoded); err != nil {
			return nil, unverifiable("transcript: %w", err)
		}
	}
	if transcript.Digest() != manifest.Transcript {
		return nil, unverifiable("the transcript of height %d is not the certified one", manifest.Height)
	}
	return transcript, nil
}

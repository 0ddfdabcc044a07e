package cometrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	results "github.com/cometbft/cometbft/rpc/core/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/abci"
	"tidewater.example/megablock/internal/base/wait"
)

// resendAfter paces the attempts to send a transaction.
const resendAfter = time.Second

var errUnknown = errors.New("unknown")

// send returns once the fate of a transaction's envelope is known, however long its caller waits.
func (g *gateway) send(d *delivery) (*results.ResultTx, error) {
	if refusal, err := g.check(d); err != nil {
		return nil, fmt.Errorf("the transaction was not sent: %w", err)
	} else if refusal.IsErr() {
		return &results.ResultTx{Hash: d.tx.Hash(), Tx: d.tx, TxResult: refusal}, nil
	}
	receipt, err := g.deliver(d)
	if err != nil {
		return nil, err
	}
	d.screened = receipt.Outcome.Code == abci.CodeScreened
	return resultOf(d.tx, receipt), nil
}

// check stands in for CheckTx. A transaction whose sequence or fee has yet to come must not become public, or anyone could have it applied later.
// One that the application cannot simulate just now is sent all the same.
func (g *gateway) check(d *delivery) (refusal abcitypes.ExecTxResult, _ error) {
	ctx, cancel := context.WithTimeout(g.life, g.Timeout)
	defer cancel()
	refuse := func(code uint32, why string) (abcitypes.ExecTxResult, error) {
		return abcitypes.ExecTxResult{Code: code, Codespace: sdkCodespace, Log: why + ". It was not sent now, which says nothing of an earlier broadcast"}, nil
	}
	certificate, err := g.Network.Roots(ctx, client.ReadOptions{}) // The envelope needs a recent height too.
	if err != nil {
		return refusal, err
	}
	height := certificate.Manifest.Height
	if d.lastHeight != 0 && height >= d.lastHeight {
		return refuse(codeTimeoutHeight, fmt.Sprintf("block height: %d, timeout height: %d", height+1, d.lastHeight))
	}
	d.copies.next.CompareAndSwap(nil, &format.Cursor{Height: height + 1})
	if !d.isCosmos {
		return refusal, nil
	}
	ctx, cancel = context.WithTimeout(ctx, g.Timeout/4)
	defer cancel()
	simulated, err := g.ask(ctx, simulatePath, d.tx, 0)
	switch {
	case err != nil:
	case tookSequence(simulated):
		d.copies.fresh.Store(!d.unordered)
	case mayApplyLater(simulated):
		return refuse(simulated.Code, simulated.Log)
	default:
		d.foreseen = simulated.Code == codeWrongSequence
	}
	return refusal, nil
}

// deliver sends a transaction in a new envelope whenever the last can no longer run, for as long as a caller would wait.
func (g *gateway) deliver(d *delivery) (*client.Receipt, error) {
	for began := time.Now(); ; {
		envelope, err := g.Wrap(d.tx, d.lastHeight)
		if err != nil {
			return nil, err
		}
		receipt, err := g.follow(d, envelope)
		unrun := errors.Is(err, client.ErrLapsed) || err == nil && receipt.Outcome.Status != format.Applied && receipt.Outcome.Status != format.Rejected
		if !unrun || envelope.ID.Expiry() == d.lastHeight || time.Since(began) >= g.Timeout || !wait.Sleep(g.life, resendAfter) {
			return receipt, err
		}
	}
}

// follow sends an envelope again and again, until it has a receipt or can never get one.
func (g *gateway) follow(d *delivery, envelope *format.Tx) (*client.Receipt, error) {
	for {
		ctx, cancel := context.WithTimeout(g.life, g.Timeout/2) // The caller then hears why it is late.
		receipt, setback := g.Network.SubmitSigned(ctx, envelope)
		cancel()
		if sent, ok := errors.AsType[*client.SubmitError](setback); setback == nil || ok && !sent.MaySettle() {
			return receipt, setback
		}
		d.setback.Store(&setback)
		ctx, cancel = context.WithTimeout(g.life, g.Timeout/2)
		fate, err := g.Network.Lookup(ctx, envelope.ID, client.ReadOptions{})
		cancel()
		switch {
		case err != nil:
		case fate.State == client.Final:
			return fate.Receipt, nil
		case fate.State == client.Pruned:
			return nil, fmt.Errorf("the fate of envelope %s is %w: no node keeps its heights", envelope.ID, errUnknown)
		case fate.Lapsed(envelope.ID):
			return nil, fmt.Errorf("envelope %s: %w (%w)", envelope.ID, client.ErrLapsed, setback)
		}
		if !wait.Sleep(g.life, resendAfter) {
			return nil, setback
		}
	}
}

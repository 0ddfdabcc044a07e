package cometrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	results "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// lookupEvery paces the questions about an envelope whose receipt is late.
const lookupEvery = time.Second

var errUnknown = errors.New("unknown")

// send returns once the fate of a transaction's envelope is known, however long its caller waits.
func (g *gateway) send(tx types.Tx, t terms) (*results.ResultTx, error) {
	result := &results.ResultTx{Hash: tx.Hash(), Tx: tx}
	if refusal, err := g.check(tx, t); err != nil {
		return nil, fmt.Errorf("the transaction was not sent: %w", err)
	} else if refusal.IsErr() {
		result.TxResult = refusal
		return result, nil
	}
	ctx, cancel := context.WithTimeout(g.life, g.Timeout)
	defer cancel()
	receipt, err := g.Submit(ctx, tx, t.lastHeight)
	if sent, ok := errors.AsType[*client.SubmitError](err); ok {
		receipt, err = g.awaitFate(sent)
	}
	if err != nil {
		return nil, err
	}
	result.Height, result.TxResult.Log = int64(receipt.Height), fmt.Sprintf("envelope %s: %s", receipt.ID, receipt.Outcome)
	if receipt.Outcome.Status != format.Applied {
		result.TxResult.Code = codeIn(receipt.Outcome.Reason)
	}
	if t.isCosmos && result.TxResult.Code == codeWrongSequence {
		return nil, fmt.Errorf("the fate of %X is %w, since the same bytes may have applied in another envelope than %s", tx.Hash(), errUnknown, result.TxResult.Log)
	}
	return result, nil
}

// check stands in for CheckTx. A transaction whose sequence has yet to come must not become public, or anyone could have it applied later.
// One that the application cannot simulate just now is sent all the same.
func (g *gateway) check(tx types.Tx, t terms) (refusal abcitypes.ExecTxResult, _ error) {
	ctx, cancel := context.WithTimeout(g.life, g.Timeout)
	defer cancel()
	refuse := func(code uint32, why string) (abcitypes.ExecTxResult, error) {
		return abcitypes.ExecTxResult{Code: code, Codespace: sdkCodespace, Log: why + ". It was not sent now, which says nothing of an earlier broadcast"}, nil
	}
	if t.lastHeight != 0 {
		certificate, err := g.Network.Roots(ctx, client.ReadOptions{})
		if err != nil {
			return refusal, err
		}
		if height := certificate.Manifest.Height; height >= t.lastHeight {
			return refuse(codeTimeoutHeight, fmt.Sprintf("block height: %d, timeout height: %d", height+1, t.lastHeight))
		}
	}
	if t.isCosmos {
		ctx, cancel := context.WithTimeout(ctx, g.Timeout/4)
		defer cancel()
		if simulated, err := g.ask(ctx, simulatePath, tx, 0); err == nil && simulated.Code == codeWrongSequence {
			return refuse(codeWrongSequence, simulated.Log)
		}
	}
	return refusal, nil
}

// awaitFate follows an envelope until it has a receipt, or can never get one.
func (g *gateway) awaitFate(sent *client.SubmitError) (*client.Receipt, error) {
	for lapsed := errors.Is(sent, client.ErrLapsed); !lapsed; {
		if !wait.Sleep(g.life, lookupEvery) {
			return nil, sent
		}
		ctx, cancel := context.WithTimeout(g.life, g.Timeout)
		fate, err := g.Network.Lookup(ctx, sent.ID, client.ReadOptions{})
		cancel()
		switch {
		case err != nil:
		case fate.State == client.Final:
			return fate.Receipt, nil
		case fate.State == client.Pruned:
			return nil, fmt.Errorf("the fate of envelope %s is %w: no node keeps its heights", sent.ID, errUnknown)
		default:
			lapsed = fate.Lapsed(sent.ID)
		}
	}
	return nil, fmt.Errorf("its envelope expired without being ordered: %w", sent)
}

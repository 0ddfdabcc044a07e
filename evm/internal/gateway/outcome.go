package gateway

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// finish learns from the receipt of an envelope, and frees its senders. The index must have the receipt's
// height, so that what has run is gone already. An outcome that is expired stands for none at all.
func (p *pool) finish(e *envelope, outcome format.Outcome, output format.Output) {
	if e.unanswered != (format.ID{}) {
		for _, w := range e.txs {
			w.doubt(doubt{e.unanswered, e.unanswered.Expiry()})
		}
	}
	switch first := e.txs[0]; {
	case outcome.Status == format.Applied:
		_, messages, _ := machine.Report(output)
		for i, m := range messages[:min(len(messages), len(e.txs))] {
			if m.Skip != nil {
				p.skipped(e.txs[i], *m.Skip)
			}
		}
	case outcome.Status != format.Rejected && outcome.Code != format.CodeUnfunded:
	case outcome.Code == evm.CodePadding:
		p.skipped(first, machine.Skip{Why: outcome.Code, Number: uint64(evm.Needed(outcome))})
	case outcome.Code == machine.NonceLow, outcome.Code == machine.NonceHigh, outcome.Code == machine.Funds, outcome.Code == machine.Invalid:
		skip := machine.Skip{Why: outcome.Code}
		_, _ = fmt.Sscanf(outcome.Reason, machine.NonceReason, &skip.Number) // The last two have none.
		p.skipped(first, skip)
	case len(e.txs) > 1: // Any of them may be the cause.
		for _, w := range e.txs {
			w.alone = true
		}
	case outcome.Code == appkit.CodeFull && !first.growth:
		first.alone, first.growth = true, true
	default:
		if first.refusals++; first.refusals >= maxRefusals {
			p.remove(first, fmt.Errorf("the network has turned down the gateway's envelope: %s", outcome))
		}
	}
	for i, w := range e.txs {
		if i == 0 || w.From != e.txs[i-1].From {
			p.release(w.From)
		}
	}
}

func (p *pool) skipped(w *waiting, skip machine.Skip) {
	switch skip.Why {
	case evm.CodePadding:
		w.alone, w.size = true, max(w.size, int(skip.Number))
	case machine.NonceLow:
		p.advance(w.From, skip.Number)
	case machine.NonceHigh: // The one before it was skipped.
	case machine.Funds:
		p.remove(w, core.ErrInsufficientFunds)
	default:
		p.remove(w, errors.New("it breaks one of Ethereum's rules"))
	}
}

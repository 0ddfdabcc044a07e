package app

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// skipBytes bounds a [machine.Skip] in the output. It is less than a transaction takes of the call, so those always fit.
const skipBytes = 40

// sentIn returns the transactions among the arguments of send, or nil if those are malformed.
func sentIn(args format.Values) (raws [][]byte) {
	args = machine.Unpadded(args)
	for _, v := range args {
		if v.Kind != format.KindBytes || len(v.Data) < machine.MinTxBytes || len(args) > machine.MaxSent {
			return nil
		}
		raws = append(raws, []byte(v.Data))
	}
	return raws
}

func recoverAhead(encoded []byte) {
	if method, _, _ := format.CutMethod(encoded); method != "send" {
		return
	}
	call, _ := format.ParseCall(encoded)
	for _, raw := range sentIn(call.Args) {
		machine.ReadAhead(raw)
	}
}

// send runs signed Ethereum transactions in order, and skips those that cannot run. If none can, the first says why.
//
// Anyone can copy a transaction into an envelope of their own. So no transaction sees the purse, and what
// one does never depends on its envelope's padding: with too little it is skipped, and does not fail.
func send(leg *appkit.Leg) error {
	args, _ := leg.Args()
	raws := sentIn(args)
	if len(raws) == 0 {
		return machine.Malformed("send")
	}
	// Before charter format 4 a leg cannot see its bundle, and only a single knows that it has none.
	if c, known := leg.Context(); len(c.Legs) > 1 || !known && leg.Rules >= 2 {
		return appkit.Reject(appkit.CodeMalformed, "send cannot be part of a bundle, since anyone could take its transactions out: use eth_signed")
	}
	e := envelope{leg: leg, journal: state.NewJournal(state.Of(leg)), coinbase: actorOf(leg), gas: evm.Allowance(len(leg.Call()))}
	if e.gas > evm.MaxBundleGas && !leg.IsSingle() {
		return appkit.Reject(codeGas, "in a dry run, or with times, send may buy only %d gas", evm.MaxBundleGas)
	}
	e.head, e.room = open(leg)
	e.room -= skipBytes * len(raws)
	e.machine = e.head.Start(e.journal, e.coinbase)
	defer e.machine.Close()
	var first machine.Skip
	earlier := e.head.Receipts
	for i, raw := range raws {
		if skip := e.run(raw); skip.Why != "" {
			if machine.Skips.Emit(leg, skip); i == 0 {
				first = skip
			}
		}
	}
	if e.head.Receipts == earlier {
		return rejectionOf(first)
	}
	machine.Heads.Set(leg, e.head)
	return nil
}

func rejectionOf(skip machine.Skip) error {
	switch skip.Why {
	case evm.CodePadding:
		return needsPadding(int(skip.Number))
	case machine.NonceLow, machine.NonceHigh:
		return appkit.Reject(skip.Why, machine.NonceReason, skip.Number)
	case machine.Funds:
		return appkit.Reject(skip.Why, "the sender cannot pay its value and its gas")
	}
	return appkit.Reject(skip.Why, "the transaction is malformed, is for another chain, or breaks one of Ethereum's rules")
}

// An envelope is a send that is running, with what is left of its gas and of the room in its output.
type envelope struct {
	leg      *appkit.Leg
	head     machine.Head
	machine  machine.Machine
	journal  *state.Journal
	coinbase common.Address
	gas      uint64
	room     int
}

func (e *envelope) spend(gas uint64) { e.gas -= min(gas, e.gas) }

func lacking(size int) machine.Skip { return machine.Skip{Why: evm.CodePadding, Number: uint64(size)} }

// run runs one transaction and emits its receipt, or returns why it has not.
func (e *envelope) run(raw []byte) machine.Skip {
	tx, err := machine.Read(raw)
	if err != nil || tx.Chain != e.head.Chain {
		return machine.Skip{Why: machine.Invalid}
	}
	available := e.gas
	if available < max(tx.Gas, machine.RecoveryGas) {
		return lacking(evm.BytesFor(tx.Gas))
	}
	e.spend(machine.RecoveryGas)
	m, err := tx.Message()
	if err != nil {
		return machine.Skip{Why: machine.Invalid}
	}

	j := e.journal
	j.Reset()
	next := j.GetNonce(m.From)
	if e.leg.Rules >= 2 {
		m = waiveFee(j, m)
	}
	result, err := e.machine.Apply(m, available)
	switch {
	case errors.Is(err, core.ErrNonceTooLow):
		return machine.Skip{Why: machine.NonceLow, Number: next}
	case errors.Is(err, core.ErrNonceTooHigh):
		return machine.Skip{Why: machine.NonceHigh, Number: next}
	case errors.Is(err, core.ErrInsufficientFunds), errors.Is(err, core.ErrInsufficientFundsForTransfer):
		return machine.Skip{Why: machine.Funds}
	case err != nil:
		return machine.Skip{Why: machine.Invalid}
	}
	e.spend(max(result.Weight(), machine.RecoveryGas) - machine.RecoveryGas) // The least gas of a transaction covers its recovery.
	if result.Precompiles > available && available < evm.MaxGas {
		return lacking(evm.BytesFor(4 * max(available, evm.BaseGas)))
	}

	run := machine.Run{Gas: result.UsedGas, Succeeded: !result.Failed(), From: m.From, Nonce: m.Nonce, Logs: machine.PackLogs(j.Logs())}
	if result.Precompiles > available || len(run.Logs) > machine.MaxLogBytes || isBarred(e.leg, j.Logs()) {
		run = e.fail(m)
	}
	size := eventFrame + len(machine.Runs.Encode(run))
	if size > e.room+skipBytes {
		return lacking(max(size, evm.BytesFor(max(tx.Gas, result.Weight()))))
	}
	j.Flush(e.leg)
	machine.Runs.Emit(e.leg, run)
	e.head.Receipts, e.room = e.head.Receipts+1, e.room+skipBytes-size
	return machine.Skip{}
}

// fail ends a valid transaction that no envelope could ever hold, or that an order bars, as if it had run out of gas. Its sender would otherwise wait for ever.
func (e *envelope) fail(m *core.Message) machine.Run {
	j, fee := e.journal, new(uint256.Int).Mul(uint256.NewInt(m.GasLimit), m.GasPrice)
	j.Reset()
	j.SetNonce(m.From, m.Nonce+1, 0)
	j.SubBalance(m.From, fee, 0)
	j.AddBalance(e.coinbase, fee, 0)
	return machine.Run{Gas: m.GasLimit, From: m.From, Nonce: m.Nonce}
}

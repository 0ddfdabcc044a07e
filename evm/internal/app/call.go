package app

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// call runs one message that can reach the purse. It serves call, eth_signed, deposit and withdraw.
func call(leg *appkit.Leg) error {
	args, _ := leg.Args()
	request, ok := machine.ParseRequest(format.Call{Method: leg.Method, Args: args})
	if !ok {
		return machine.Malformed(leg.Method)
	}
	context, known := leg.Context()
	if !known { // The network's charter is older than format 4.
		if request.Signer != nil {
			return appkit.Reject(codeUnauthorized, "eth_signed in a bundle needs charter format 4")
		}
		context.Legs = []format.SignedLeg{{Leg: format.Leg{Call: leg.Call()}}}
	}
	budget, err := budgetOf(context)
	if err != nil {
		return err
	}
	head, room := open(leg)
	j := state.NewJournal(state.Of(leg))
	m := machine.FreeMessage(actorOf(leg), request.To, budget.gas, request.Data)
	if s := request.Signer; s != nil {
		if m.From, m.GasLimit = common.Address(s.From), s.Gas; s.Gas > budget.gas {
			return budget.askFor(s.Gas, s.Gas)
		}
		if err := authorize(request, context, head.Chain, j.GetNonce(m.From), leg.Now); err != nil {
			return err
		}
	}
	m.Nonce = j.GetNonce(m.From)
	target := crypto.CreateAddress(m.From, m.Nonce)
	if m.To != nil {
		target = *m.To
	}

	offerPurse(j, leg, target, context.Sources())
	result, err := head.Apply(j, m, actorOf(leg), budget.gas)
	var exchange exchange
	if leg.Rules >= 2 && leg.Method == "withdraw" && err == nil && result.Failed() {
		if exchange = exchangeCoins(leg, head, args[0].Data); exchange.gas > 0 {
			j.Reset()
			offerPurse(j, leg, target, context.Sources())
			result, err = head.Apply(j, m, actorOf(leg), budget.gas)
		}
	}
	if err := budget.judge(m, result, err, request.Signer != nil); err != nil {
		return err
	}
	run := machine.Run{Gas: exchange.gas + result.UsedGas, Succeeded: true, From: m.From, Nonce: m.Nonce, Logs: machine.PackLogs(append(exchange.logs, j.Logs()...))}
	values := format.Values{format.Bytes(target[:])}
	if m.To != nil {
		values = valuesOf(result.ReturnData)
	}
	if lack := eventFrame + len(machine.Runs.Encode(run)) + len(values) + len(values.Append(nil)) - room; lack > 0 {
		size := budget.bytes + lack
		if evm.Allowance(size) > budget.most {
			return appkit.Reject(appkit.CodeOutput, "its logs take %d bytes, which is more than a leg can pad for", len(run.Logs))
		}
		return needsPadding(size)
	}
	for o := range watchedPayers(leg, j.Logs()) {
		leg.Moves(o.Asset, o.Account)
	}
	if err := settlePurse(j, leg); err != nil {
		return err
	}
	j.Flush(leg)
	head.Receipts++
	machine.Heads.Set(leg, head)
	machine.Runs.Emit(leg, run)
	return leg.Return(values...)
}

// authorize checks that an Ethereum key has signed this whole bundle, so that nobody can move its leg into another.
func authorize(r machine.Request, c format.Context, chain, nonce, now uint64) error {
	switch signer, err := machine.Signer(evm.Digest(chain, c.Legs, c.Feeds), r.Signature); {
	case err != nil || evm.Address(signer) != r.Signer.From:
		return appkit.Reject(codeUnauthorized, "%s has not signed this bundle for chain %d", r.Signer.From, chain)
	case r.Signer.Nonce != nonce:
		return appkit.Reject(codeUnauthorized, machine.NonceReason, nonce)
	case now > r.Signer.Deadline:
		return appkit.Reject(codeUnauthorized, "the signature's deadline has passed")
	}
	return nil
}

// A budget is the gas that a leg has bought. Only its signed bytes count, since nobody has paid for fed ones.
type budget struct {
	bytes int
	gas   uint64
	most  uint64 // that more padding could buy, beside the bundle's other legs in this instance
}

func budgetOf(c format.Context) (budget, error) {
	own := c.Legs[c.Leg]
	b, sum := budget{bytes: len(own.Call), gas: evm.Allowance(len(own.Call))}, uint64(0)
	for _, l := range c.Legs {
		if l.App == own.App {
			sum += evm.Allowance(len(l.Call))
		}
	}
	if sum > evm.MaxBundleGas {
		return b, appkit.Reject(codeGas, "the legs in this instance buy %d gas, and the most is %d", sum, evm.MaxBundleGas)
	}
	const overshoot = 3 * evm.GasPerByte // of BytesFor and Padded together
	b.most = max(b.gas, b.gas+evm.MaxBundleGas-sum-overshoot)
	return b, nil
}

// askFor rejects a leg that needs at least some gas, and would rather have more.
func (b budget) askFor(least, rather uint64) error {
	if least > b.most {
		return appkit.Reject(codeGas, "it needs more than the %d gas that a leg can have here", b.most)
	}
	return needsPadding(evm.BytesFor(min(rather, b.most)))
}

// judge returns the rejection of a message that has not succeeded. If its limit is fixed, padding cannot raise that.
func (b budget) judge(m *core.Message, result machine.Result, err error, fixed bool) error {
	starved := errors.Is(err, core.ErrIntrinsicGas) || errors.Is(err, core.ErrFloorDataGas)
	switch {
	case result.Precompiles > b.gas:
		return b.askFor(b.gas+1, 2*b.gas)
	case err != nil && !starved:
		return appkit.Reject(machine.Invalid, "the message breaks one of Ethereum's rules")
	case err == nil && !result.Failed():
		return nil
	}
	// A contract usually reverts with a message of its own when a call that it makes has run out of gas.
	if starved = starved || result.MaxUsedGas > m.GasLimit/4*3; starved && !fixed && b.most > b.gas {
		return b.askFor(b.gas+1, 2*b.gas)
	}
	if err == nil && len(result.Revert()) > 0 {
		return reverted(result.Revert())
	}
	if starved {
		return appkit.Reject(codeGas, "it has used up its %d gas, or met an invalid instruction", m.GasLimit)
	}
	return appkit.Reject(codeReverted, "without a message")
}

var errorSelector = evm.Selector("Error(string)").Data

// reverted decodes the message by itself, since a reason is hashed and a library's rules may change.
func reverted(data []byte) error {
	const text = 4 + 2*common.HashLength // after the selector, an offset and a length
	if len(data) > text && string(data[:4]) == errorSelector {
		return appkit.Reject(codeReverted, "%+q", bytes.TrimRight(data[text:min(len(data), text+format.MaxReasonBytes)], "\x00"))
	}
	return appkit.Reject(codeReverted, "0x%x", data[:min(len(data), format.MaxReasonBytes/2-1)])
}

// valuesOf returns the first words of what a contract has returned. A whole word that fits is a number, which any application can be fed.
func valuesOf(data []byte) (values format.Values) {
	for word := range slices.Chunk(data[:min(len(data), format.MaxValues*common.HashLength)], common.HashLength) {
		if n := new(uint256.Int).SetBytes(word); n.IsUint64() && len(word) == common.HashLength {
			values = append(values, format.Uint(n.Uint64()))
		} else {
			values = append(values, format.Bytes(word))
		}
	}
	return values
}

package app

// This file has what rules 2 add for the native coin.

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
)

// coinOf returns the asset that backs the coin, as Port has it, or zero.
func coinOf(j *state.Journal) common.Hash {
	return j.GetState(common.Address(evm.Port), machine.Word(2))
}

// An exchange is what Port has done to change an account's coins into tokens. It is zero if there was none.
type exchange struct {
	gas  uint64
	logs []*types.Log
}

var fromNative = evm.Selector("fromNative(address)")

// exchangeCoins changes all whole units of the leg's account's coins into tokens, if those are of an asset. No
// leg can send value, and no Ethereum key has that account's address, so nothing else can spend its tips.
func exchangeCoins(leg *appkit.Leg, head machine.Head, asset string) exchange {
	const weiPerUnit = 1e12
	j, owner := state.NewJournal(state.Of(leg)), actorOf(leg)
	m := machine.FreeMessage(owner, new(common.Address(evm.Port)), evm.BaseGas, slices.Concat([]byte(fromNative.Data), common.BytesToHash(owner[:]).Bytes()))
	balance := j.GetBalance(owner)
	m.Nonce, m.Value = j.GetNonce(owner), new(uint256.Int).Sub(balance, new(uint256.Int).Mod(balance, uint256.NewInt(weiPerUnit)))
	if m.Value.IsZero() || coinOf(j) != machine.NameWord(asset) {
		return exchange{}
	}
	result, err := head.Apply(j, m, owner, evm.BaseGas)
	if err != nil || result.Failed() {
		return exchange{}
	}
	j.SetNonce(owner, m.Nonce, 0) // The leg has one receipt, and so uses one nonce.
	j.Flush(leg)
	return exchange{result.UsedGas, j.Logs()}
}

// waiveFee takes the price off the message of a sender without coins, in an instance whose coin has no
// backing. Foundry and Hardhat always offer a tip, which nobody could pay where there are no coins.
func waiveFee(j *state.Journal, m *core.Message) *core.Message {
	if m.GasFeeCap.IsZero() || m.GasTipCap.Gt(m.GasFeeCap) || !j.GetBalance(m.From).IsZero() || coinOf(j) != (common.Hash{}) {
		return m
	}
	free, zero := *m, new(uint256.Int)
	free.GasPrice, free.GasFeeCap, free.GasTipCap = zero, zero, zero
	return &free
}

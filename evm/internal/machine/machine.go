// Package machine runs one Ethereum message under Osaka's rules, and says how the result is written
// into a leg's output. The application and the gateway share it, so a call runs alike in both.
package machine

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// MaxLogBytes bounds one transaction's packed logs, so that the padding for them fits a Megablock transaction.
const MaxLogBytes = 120 << 10

// A Head is an instance's newest block. There is a block for each height at which the instance has run something.
type Head struct {
	Chain    uint64
	Number   uint64
	Height   uint64 // that the block's legs saw
	Time     uint64 `unit:"time"`
	Receipts uint64 // of all blocks so far
}

// Heads holds the head. It is state like any other, so a guess that is thrown away undoes it.
var (
	Heads   = appkit.NewCell[Head]("head")
	HeadKey = format.EncodeCall("head")
)

// At returns the head as a leg at some height and time sees it.
func (h Head) At(height format.Height, now uint64) Head {
	if uint64(height) > h.Height {
		h.Number, h.Height, h.Time = h.Number+1, uint64(height), max(h.Time, now)
	}
	return h
}

// BlockHash returns what stands for the hash of a block. It commits to nothing, and is no source of randomness.
func BlockHash(chain, number uint64) common.Hash {
	return crypto.Keccak256Hash([]byte("megablock block"), Word(chain).Bytes(), Word(number).Bytes())
}

// Word returns a number as the EVM holds it.
func Word(n uint64) common.Hash { return uint256.NewInt(n).Bytes32() }

// NameWord returns a name as Solidity holds it in a bytes32.
func NameWord(name string) (w common.Hash) {
	copy(w[:], name)
	return w
}

// FreeMessage returns a message without value, whose gas has no price.
func FreeMessage(from common.Address, to *common.Address, gas uint64, data []byte) *core.Message {
	zero := new(uint256.Int)
	return &core.Message{From: from, To: to, GasLimit: gas, Data: data, Value: zero, GasPrice: zero, GasFeeCap: zero, GasTipCap: zero}
}

// A Result is what a valid message did.
type Result struct {
	*core.ExecutionResult
	// Precompiles is the weight of its calls of slow precompiles. If that is over the allowance, the rest of the result means nothing.
	Precompiles uint64
}

// Weight returns what the message takes of a leg's allowance.
func (r Result) Weight() uint64 { return max(r.MaxUsedGas, r.Precompiles) }

// A Machine runs messages in one block, one after another, on one journal.
type Machine struct {
	vm    *vm.EVM
	scale *scale
}

// Start returns a machine for the head's block. The caller must close it.
func (h Head) Start(j *state.Journal, coinbase common.Address) Machine {
	m := Machine{scale: scales.Get().(*scale), vm: vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, GetHash: func(n uint64) common.Hash { return BlockHash(h.Chain, n) },
		Coinbase: coinbase, GasLimit: evm.MaxGas, BlockNumber: new(big.Int).SetUint64(h.Number), Time: h.Time,
		Random: new(common.Hash), Difficulty: common.Big0, BaseFee: common.Big0, BlobBaseFee: common.Big1,
	}, j, Rules(h.Chain), vm.Config{})}
	m.vm.SetPrecompiles(m.scale.precompiles)
	m.vm.SetJumpDestCache(jumps)
	return m
}

// Close gives the machine's memory to the next.
func (m Machine) Close() {
	m.vm.Release()
	scales.Put(m.scale)
}

// Apply runs a message. The journal must be reset before the next. An error means that the message is invalid, and
// the journal must then not be flushed. Its text is the library's, so it must never become part of a result.
func (m Machine) Apply(message *core.Message, allowance uint64) (Result, error) {
	m.scale.sum, m.scale.allowed = 0, allowance
	result, err := core.ApplyMessage(m.vm, message, nil)
	return Result{result, m.scale.sum}, err
}

// Apply runs a single message in the head's block, as [Machine.Apply] does.
func (h Head) Apply(j *state.Journal, message *core.Message, coinbase common.Address, allowance uint64) (Result, error) {
	m := h.Start(j, coinbase)
	defer m.Close()
	return m.Apply(message, allowance)
}

// Rules returns the rules of a chain, which has had Osaka's from its first block.
func Rules(chain uint64) *params.ChainConfig {
	zero := common.Big0
	return &params.ChainConfig{
		ChainID: new(big.Int).SetUint64(chain), HomesteadBlock: zero, EIP150Block: zero, EIP155Block: zero, EIP158Block: zero,
		ByzantiumBlock: zero, ConstantinopleBlock: zero, PetersburgBlock: zero, IstanbulBlock: zero, BerlinBlock: zero, LondonBlock: zero,
		TerminalTotalDifficulty: zero, ShanghaiTime: always, CancunTime: always, PragueTime: always, OsakaTime: always,
	}
}

var (
	always = new(uint64)
	// jumps is keyed by the hash of the code, so it may outlive a leg.
	jumps = core.NewJumpDestCache()
)

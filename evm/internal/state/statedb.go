package state

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	gethstate "github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/stateless"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// This file has the rest of the interface that the interpreter calls, which documents these methods.
var _ vm.StateDB = (*Journal)(nil)

func (j *Journal) CreateAccount(a common.Address)           { j.change(a) }
func (j *Journal) CreateContract(a common.Address)          { j.change(a).created = true }
func (j *Journal) IsNewContract(a common.Address) bool      { return j.read(a).created }
func (j *Journal) SelfDestruct(a common.Address)            { j.change(a).destroyed = true }
func (j *Journal) HasSelfDestructed(a common.Address) bool  { return j.read(a).destroyed }
func (j *Journal) Exist(a common.Address) bool              { return j.read(a).exists }
func (j *Journal) Empty(a common.Address) bool              { return j.read(a).empty() }
func (j *Journal) GetNonce(a common.Address) uint64         { return j.read(a).nonce }
func (j *Journal) GetBalance(a common.Address) *uint256.Int { return j.read(a).balance.Clone() }

func (j *Journal) SetNonce(a common.Address, n uint64, _ tracing.NonceChangeReason) {
	j.change(a).nonce = n
}

// AddBalance does not read the account for an amount of zero, and then returns zero, which only tracers would look at.
// On Ethereum that is a touch, which removes an empty account. Here none is ever stored.
func (j *Journal) AddBalance(a common.Address, amount *uint256.Int, _ tracing.BalanceChangeReason) (was uint256.Int) {
	if !amount.IsZero() {
		e := j.change(a)
		was = e.balance
		e.balance.Add(&was, amount)
	}
	return was
}

func (j *Journal) SubBalance(a common.Address, amount *uint256.Int, why tracing.BalanceChangeReason) uint256.Int {
	return j.AddBalance(a, new(uint256.Int).Neg(amount), why)
}

func (j *Journal) GetCode(a common.Address) []byte {
	hash := j.read(a).code
	if hash == (common.Hash{}) {
		return nil
	}
	if code, ok := j.newCode[hash]; ok {
		return code
	}
	return loadCode(j.source, hash)
}

func (j *Journal) GetCodeSize(a common.Address) int { return len(j.GetCode(a)) }

func (j *Journal) GetCodeHash(a common.Address) common.Hash {
	if e := j.read(a); e.code != (common.Hash{}) || !e.exists {
		return e.code
	}
	return types.EmptyCodeHash
}

func (j *Journal) SetCode(a common.Address, code []byte, _ tracing.CodeChangeReason) []byte {
	was, e := j.GetCode(a), j.change(a)
	if e.code = (common.Hash{}); len(code) > 0 {
		if j.newCode == nil {
			j.newCode = map[common.Hash][]byte{}
		}
		e.code = crypto.Keccak256Hash(code)
		j.newCode[e.code] = code
	}
	return was
}

func (j *Journal) GetState(a common.Address, key common.Hash) common.Hash {
	return j.storedCell(Slot{a, key}).now
}

func (j *Journal) GetStateAndCommittedState(a common.Address, key common.Hash) (now, first common.Hash) {
	c := j.storedCell(Slot{a, key})
	return c.now, c.first
}

func (j *Journal) SetState(a common.Address, key, word common.Hash) common.Hash {
	return j.put(j.storedCell(Slot{a, key}), word)
}

func (j *Journal) GetTransientState(a common.Address, key common.Hash) common.Hash {
	return j.transientCell(Slot{a, key}).now
}

func (j *Journal) SetTransientState(a common.Address, key, word common.Hash) {
	j.put(j.transientCell(Slot{a, key}), word)
}

func (j *Journal) Prepare(_ params.Rules, sender, coinbase common.Address, to *common.Address, precompiles []common.Address, list types.AccessList) {
	j.precompiles, j.entry(sender).warm, j.entry(coinbase).warm = precompiles, true, true
	if to != nil {
		j.entry(*to).warm = true
	}
	for _, tuple := range list {
		j.entry(tuple.Address).warm = true
		for _, key := range tuple.StorageKeys {
			j.cell(Slot{tuple.Address, key}).warm = true
		}
	}
}

func (j *Journal) AddressInAccessList(a common.Address) bool {
	return j.entry(a).warm || slices.Contains(j.precompiles, a)
}

func (j *Journal) SlotInAccessList(a common.Address, key common.Hash) (addressOK, slotOK bool) {
	return j.AddressInAccessList(a), j.cell(Slot{a, key}).warm
}

func (j *Journal) AddAddressToAccessList(a common.Address) { j.warmUp(&j.entry(a).warm) }

func (j *Journal) AddSlotToAccessList(a common.Address, key common.Hash) {
	j.AddAddressToAccessList(a)
	j.warmUp(&j.cell(Slot{a, key}).warm)
}

func (j *Journal) AddRefund(gas uint64) { j.refund += gas }
func (j *Journal) SubRefund(gas uint64) { j.refund -= gas }
func (j *Journal) GetRefund() uint64    { return j.refund }
func (j *Journal) AddLog(l *types.Log)  { j.logs = append(j.logs, l) }

// The rest serve witnesses, block access lists and debugging, none of which Osaka's rules have.

func (j *Journal) Touch(common.Address)                                   {}
func (j *Journal) AddPreimage(common.Hash, []byte)                        {}
func (j *Journal) SetTxContext(common.Hash, int, uint32)                  {}
func (j *Journal) Witness() *stateless.Witness                            { return nil }
func (j *Journal) AccessEvents() *gethstate.AccessEvents                  { return nil }
func (j *Journal) Finalise(params.Rules) *bal.ConstructionBlockAccessList { return nil }

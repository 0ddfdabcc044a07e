package gateway

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
)

// callArgs are those of eth_call and eth_estimateGas. A call's gas has no price.
type callArgs struct {
	From              common.Address
	To                *common.Address
	Gas               *hexutil.Uint64
	Value             *hexutil.U256
	Data, Input       *hexutil.Bytes
	AccessList        types.AccessList
	AuthorizationList []types.SetCodeAuthorization
}

func (a callArgs) limit() uint64 {
	if a.Gas == nil || *a.Gas == 0 {
		return evm.MaxGas
	}
	return min(uint64(*a.Gas), evm.MaxGas)
}

// A revertError has the form in which tools expect a revert.
type revertError []byte

func (r revertError) ErrorCode() int { return 3 }
func (r revertError) ErrorData() any { return hexutil.Bytes(r) }

func (r revertError) Error() string {
	if reason, err := abi.UnpackRevert(r); err == nil {
		return "execution reverted: " + reason
	}
	return "execution reverted"
}

// run executes a call here, on proven reads. So no validator runs a stranger's call for free, and no node's word is taken.
func (v *view) run(a callArgs, gas uint64) (result machine.Result, j *state.Journal, err error) {
	m := machine.FreeMessage(a.From, a.To, gas, *cmp.Or(a.Input, a.Data, new(hexutil.Bytes)))
	m.Value, m.AccessList = cmp.Or((*uint256.Int)(a.Value), m.Value), a.AccessList
	if len(a.AuthorizationList) > 0 {
		m.SetCodeAuthorizations = a.AuthorizationList
	}
	v.withoutGuesses(func() {
		j = state.NewJournal(v)
		result, err = v.head.Apply(j, m.SkipNonceCheck().SkipEOACheck(), common.Address{}, evm.MaxGas)
	})
	switch err = cmp.Or(v.err, err); {
	case err != nil:
	case result.Precompiles > evm.MaxGas:
		err = fmt.Errorf("its calls of ecrecover, KZG and BLS12-381 weigh over %d gas", evm.MaxGas)
	case errors.Is(result.Err, vm.ErrExecutionReverted):
		err = revertError(result.Revert())
	default:
		err = result.Err
	}
	return result, j, err
}

// newBlockGas allows for a call that costs more in a new block, as a swap on Uniswap does when it updates the pair's oracle.
const newBlockGas = 45_000

// estimate finds the least gas with which a call succeeds, to within a 64th, and adds some for a change of the state.
func (v *view) estimate(a callArgs) (uint64, error) {
	result, j, err := v.run(a, a.limit())
	if err != nil {
		return 0, err
	}
	if size := len(machine.PackLogs(j.Logs())); size > machine.MaxLogBytes {
		return 0, fmt.Errorf("its logs take %d bytes, and a transaction's may take %d", size, machine.MaxLogBytes)
	}
	fails, suffices := result.MaxUsedGas-1, a.limit()
	for try := fails + 1; suffices-fails > suffices/64 && v.err == nil; try = min((fails+suffices)/2, fails+fails/8) {
		if _, _, err := v.run(a, try); err == nil {
			suffices = try
		} else {
			fails = try
		}
	}
	if suffices == params.TxGas {
		return suffices, nil
	}
	return min(suffices+suffices/8+newBlockGas, a.limit()), nil
}

package machine

import (
	"errors"
	"maps"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
)

// RecoveryGas is what the recovery of a signer weighs against a leg's allowance.
const RecoveryGas = 16_000

// Ethereum prices its precompiles for libraries in C, and some are several times slower in Go. Contracts still pay the usual gas
// for those, but each call also has a weight, and a message's weights must fit its leg's allowance too. See journal/decisions/evm.md.
var weights = map[byte]func(gas uint64) uint64{
	0x01: func(uint64) uint64 { return RecoveryGas }, // ecrecover
	0x0a: times(3),                                   // KZG's point evaluation
	0x0c: times(3),                                   // BLS12-381: sums of products in G1
	0x0e: times(3),                                   // and in G2
	0x0f: times(2),                                   // the pairing
	0x10: times(2),                                   // the map to G1
	0x11: times(2),                                   // and to G2
}

// times cannot overflow, since a precompile runs only once its gas is paid.
func times(factor uint64) func(uint64) uint64 { return func(gas uint64) uint64 { return factor * gas } }

// A scale adds up the weights of one message at a time.
type scale struct {
	precompiles  vm.PrecompiledContracts
	sum, allowed uint64
}

var scales = sync.Pool{New: func() any {
	s := &scale{precompiles: maps.Clone(vm.PrecompiledContractsOsaka)}
	for last, weigh := range weights {
		address := common.Address{19: last}
		s.precompiles[address] = weighed{s.precompiles[address], s, weigh}
	}
	return s
}}

type weighed struct {
	vm.PrecompiledContract
	scale *scale
	weigh func(gas uint64) uint64
}

var errTooHeavy = errors.New("the precompiles weigh more than the leg's allowance")

func (w weighed) Run(input []byte) ([]byte, error) {
	if w.scale.sum += w.weigh(w.RequiredGas(input)); w.scale.sum > w.scale.allowed {
		return nil, errTooHeavy
	}
	return w.PrecompiledContract.Run(input)
}

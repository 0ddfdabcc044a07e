package gateway

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// A block is what the index keeps of one, beside its transactions.
type block struct {
	Number, Time uint64
	Height       format.Height // that settled it
	Count        uint64        // of its transactions
	GasUsed      uint64
	Bloom        []byte // empty without logs

	// While it is assembled it has these. Its receipts are counted with those of all earlier blocks.
	txs            []included
	logs, receipts uint64
}

// An included is a transaction in a block. A leg is shown as an unsigned transaction.
type included struct {
	Hash          common.Hash
	Tx            *types.Transaction
	Run           machine.Run
	CumulativeGas uint64
	FirstLog      uint64 // its index in the block
	Envelope      format.ID
}

// errGap means that the index lacks something that the instance has done.
var errGap = errors.New("the instance's history has a gap")

// An assembler makes blocks of the instance's verified history. The numbers in each leg's output show whether anything is missing.
type assembler struct {
	instance string
	chain    uint64
	// The last block and the count of receipts that it has seen. A new index may begin anywhere, since nodes prune.
	begun            bool
	number, receipts uint64

	blocks []*block // that have not been taken
}

// add takes the next transaction of the history.
func (a *assembler) add(tx *format.Tx, r format.Receipt) error {
	for i := 0; i < len(tx.Legs) && r.Outcome.Status == format.Applied; i++ {
		if tx.Legs[i].App != a.instance {
			continue
		}
		if err := a.addLeg(tx, r, i); err != nil {
			return fmt.Errorf("transaction %s at height %d: %w", tx.ID, r.Height, err)
		}
	}
	return nil
}

func (a *assembler) addLeg(tx *format.Tx, r format.Receipt, leg int) error {
	call, err := format.ParseCall(tx.Call(leg, r.Outputs))
	_, events := r.Outputs.Of(leg).Lists()
	if err != nil || len(events) == 0 {
		return errors.New("its leg is none of an EVM instance")
	}
	b, err := a.blockOf(events[0], r.Height)
	if err != nil {
		return err
	}
	request, isRequest := machine.ParseRequest(call)
	for i, event := range events[1:] {
		run, ran := machine.Runs.Parse(event)
		if !ran {
			continue
		}
		t := included{Run: run, Envelope: tx.ID, CumulativeGas: b.GasUsed + run.Gas, FirstLog: b.logs}
		if isRequest {
			t.Tx = types.NewTx(&types.DynamicFeeTx{ChainID: new(big.Int).SetUint64(a.chain), Nonce: run.Nonce, Gas: run.Gas, To: request.To, Data: request.Data})
			t.Hash = crypto.Keccak256Hash(tx.ID[:], []byte{byte(leg)})
		} else if i >= len(call.Args) {
			return errors.New("it has more receipts than transactions")
		} else if t.Tx, err = machine.Decode([]byte(call.Args[i].Data)); err != nil {
			return err
		} else {
			t.Hash = t.Tx.Hash()
		}
		logs, err := machine.UnpackLogs(run.Logs)
		if err != nil {
			return err
		}
		b.include(t, logs)
		a.receipts++
		b.receipts++
	}
	return nil
}

// blockOf returns the block that a leg's first event names, which may be a new one.
func (a *assembler) blockOf(event []byte, height format.Height) (*block, error) {
	named, ok := machine.Blocks.Parse(event)
	if !ok {
		return nil, errors.New("its output names no block")
	}
	if !a.begun {
		a.begun, a.number, a.receipts = true, named.Number-1, named.Earlier
	}
	switch {
	case named.Earlier == a.receipts && named.Number == a.number+1:
		a.number, a.blocks = named.Number, append(a.blocks, &block{Number: named.Number, Time: named.Time, Height: height, receipts: a.receipts})
	case named.Earlier != a.receipts || named.Number != a.number || len(a.blocks) == 0:
		return nil, fmt.Errorf("%w: block %d and receipt %d come after block %d and receipt %d", errGap, named.Number, named.Earlier+1, a.number, a.receipts)
	}
	return a.blocks[len(a.blocks)-1], nil
}

func (b *block) include(t included, logs []*types.Log) {
	b.txs, b.Count, b.GasUsed, b.logs = append(b.txs, t), b.Count+1, t.CumulativeGas, b.logs+uint64(len(logs))
	if len(logs) > 0 {
		bloom := types.CreateBloom(&types.Receipt{Logs: logs})
		for i, bits := range b.Bloom {
			bloom[i] |= bits
		}
		b.Bloom = bloom[:]
	}
}

// take returns the blocks that were settled below a height. A block is settled whole, so those are complete.
func (a *assembler) take(below format.Height) (whole []*block) {
	for len(a.blocks) > 0 && a.blocks[0].Height < below {
		whole, a.blocks = append(whole, a.blocks[0]), a.blocks[1:]
	}
	return whole
}

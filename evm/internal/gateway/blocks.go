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

// addLeg goes by the leg's events, which only the instance writes. Its call is the sender's, and may be anything.
func (a *assembler) addLeg(tx *format.Tx, r format.Receipt, leg int) error {
	named, messages, ok := machine.Report(r.Outputs.Of(leg))
	if !ok { // The kit's own methods, such as heed, make no block.
		return nil
	}
	b, err := a.blockOf(named, r.Height)
	if err != nil {
		return err
	}
	call := tx.Call(leg, r.Outputs)
	parsed, _ := format.ParseCall(call)
	for i, m := range messages {
		if m.Run == nil {
			continue
		}
		t := included{Run: *m.Run, Envelope: tx.ID, CumulativeGas: b.GasUsed + m.Run.Gas, FirstLog: b.logs}
		if t.Tx = sentAt(parsed, i); t.Tx != nil {
			t.Hash = t.Tx.Hash()
		} else {
			request, ok := machine.ParseRequest(parsed)
			if !ok { // It is a method of a later release.
				request = machine.Request{To: new(common.Address), Data: call}
			}
			t.Tx = types.NewTx(&types.DynamicFeeTx{ChainID: new(big.Int).SetUint64(a.chain), Nonce: t.Run.Nonce, Gas: t.Run.Gas, To: request.To, Data: request.Data})
			t.Hash = crypto.Keccak256Hash(tx.ID[:], []byte{byte(leg)})
		}
		logs, err := machine.UnpackLogs(t.Run.Logs)
		if err != nil {
			return err
		}
		b.include(t, logs)
		a.receipts++
		b.receipts++
	}
	return nil
}

// sentAt returns one of an envelope's transactions, or nil if the call is no envelope.
func sentAt(call format.Call, i int) *types.Transaction {
	if call.Method != "send" || i >= len(call.Args) {
		return nil
	}
	tx, _ := machine.Decode([]byte(call.Args[i].Data)) // It has run, so it decodes.
	return tx
}

// blockOf returns the block that a leg names, which may be a new one.
func (a *assembler) blockOf(named machine.Block, height format.Height) (*block, error) {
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

// lastHeight returns the height of the last block that has not been taken, or zero.
func (a *assembler) lastHeight() format.Height {
	if len(a.blocks) == 0 {
		return 0
	}
	return a.blocks[len(a.blocks)-1].Height
}

// take returns the blocks that were settled below a height. A block is settled whole, so those are complete.
func (a *assembler) take(below format.Height) (whole []*block) {
	for len(a.blocks) > 0 && a.blocks[0].Height < below {
		whole, a.blocks = append(whole, a.blocks[0]), a.blocks[1:]
	}
	return whole
}

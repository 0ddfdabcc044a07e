package gateway

import (
	"cmp"
	"encoding/json"
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
)

// This file gives blocks, transactions and receipts the form that Ethereum's JSON-RPC has for them.

type (
	object   = map[string]any
	quantity = hexutil.Uint64
)

func showWaiting(tx *types.Transaction, from common.Address) (o object, _ error) {
	encoded, err := tx.MarshalJSON()
	if err == nil {
		err = json.Unmarshal(encoded, &o)
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(o, func(key string, value any) bool { return value == nil && key != "to" })
	o["from"], o["gasPrice"], o["blockHash"], o["blockNumber"], o["transactionIndex"] = from, (*hexutil.Big)(tx.GasTipCap()), nil, nil, nil
	return o, nil
}

func (g *Gateway) placed(o object, at place) object {
	o["blockHash"], o["blockNumber"], o["transactionIndex"] = machine.BlockHash(g.chain, at.Number), quantity(at.Number), quantity(at.Index)
	return o
}

func (g *Gateway) showTransaction(t *included, at place) (object, error) {
	o, err := showWaiting(t.Tx, t.Run.From)
	if err != nil {
		return nil, err
	}
	o["hash"] = t.Hash
	return g.placed(o, at), nil
}

func (g *Gateway) logsOf(t *included, b *block, index uint64) ([]*types.Log, error) {
	logs, err := machine.UnpackLogs(t.Run.Logs)
	hash := machine.BlockHash(g.chain, b.Number)
	for i, l := range logs {
		l.BlockNumber, l.BlockHash, l.BlockTimestamp, l.TxHash, l.TxIndex, l.Index = b.Number, hash, b.Time, t.Hash, uint(index), uint(t.FirstLog)+uint(i)
	}
	return logs, err
}

func (g *Gateway) showReceipt(size *answer, t *included, b *block, index uint64) (object, error) {
	logs, err := g.logsOf(t, b, index)
	if err := cmp.Or(err, size.grow(receiptBytes+sizeOf(logs))); err != nil {
		return nil, err
	}
	o := object{
		"transactionHash": t.Hash, "type": quantity(t.Tx.Type()), "from": t.Run.From, "to": t.Tx.To(), "contractAddress": nil, "status": quantity(0),
		"gasUsed": quantity(t.Run.Gas), "cumulativeGasUsed": quantity(t.CumulativeGas), "effectiveGasPrice": (*hexutil.Big)(t.Tx.GasTipCap()),
		"logs": logs, "logsBloom": types.CreateBloom(&types.Receipt{Logs: logs}),
		"megablockTransaction": t.Envelope.String(), "megablockHeight": quantity(b.Height),
	}
	if g.coinless {
		o["effectiveGasPrice"] = quantity(0)
	}
	if t.Run.Succeeded {
		o["status"] = quantity(1)
	}
	if t.Tx.To() == nil {
		o["contractAddress"] = crypto.CreateAddress(t.Run.From, t.Run.Nonce)
	}
	return g.placed(o, place{b.Number, index}), nil
}

// showHeader has placeholders for the roots. Libraries hold an empty root against the list of transactions, so a block with some has another.
func (g *Gateway) showHeader(b *block) object {
	hash, parent, root := machine.BlockHash(g.chain, b.Number), common.Hash{}, types.EmptyRootHash
	if b.Number > 0 {
		parent = machine.BlockHash(g.chain, b.Number-1)
	}
	if b.Count > 0 {
		root = hash
	}
	return object{
		"number": quantity(b.Number), "hash": hash, "parentHash": parent, "timestamp": quantity(b.Time), "megablockHeight": quantity(b.Height),
		"gasLimit": quantity(evm.MaxGas), "gasUsed": quantity(b.GasUsed), "baseFeePerGas": quantity(0), "logsBloom": types.BytesToBloom(b.Bloom),
		"stateRoot": common.Hash{}, "transactionsRoot": root, "receiptsRoot": root, "withdrawalsRoot": types.EmptyRootHash, "sha3Uncles": types.EmptyUncleHash,
		"miner": common.Address{}, "difficulty": quantity(0), "nonce": types.BlockNonce{}, "mixHash": common.Hash{}, "extraData": hexutil.Bytes{},
		"blobGasUsed": quantity(0), "excessBlobGas": quantity(0), "parentBeaconBlockRoot": common.Hash{}, "requestsHash": types.EmptyRequestsHash,
	}
}

func (g *Gateway) showBlock(size *answer, b *block, full bool) (object, error) {
	txs, err := eachIn(g, b, func(t *included, index uint64) (any, error) {
		if !full {
			return t.Hash, nil
		}
		if err := size.grow(receiptBytes + 2*int(t.Tx.Size())); err != nil {
			return nil, err
		}
		return g.showTransaction(t, place{b.Number, index})
	})
	o := g.showHeader(b)
	o["transactions"], o["uncles"], o["withdrawals"], o["size"] = txs, []any{}, []any{}, quantity(0)
	return o, err
}

// eachIn returns what show makes of each of a block's transactions.
func eachIn[T any](g *Gateway, b *block, show func(t *included, index uint64) (T, error)) ([]T, error) {
	all := []T{}
	for t, err := range g.index.transactions(b.Number) {
		var shown T
		if err == nil {
			shown, err = show(t, uint64(len(all)))
		}
		if err != nil {
			return nil, err
		}
		all = append(all, shown)
	}
	return all, nil
}

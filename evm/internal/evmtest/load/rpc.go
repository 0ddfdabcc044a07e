package main

import (
	"log"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/internal/base/must"
)

type endpoint struct{ *rpc.Client }

func ask[T any](e endpoint, method string, args ...any) (result T) {
	must.Do(e.Call(&result, method, args...))
	return result
}

// overRPC sends the same transfers to anything that speaks Ethereum's JSON-RPC. If that has an account of its own, as geth --dev does, it pays for gas.
func overRPC() {
	e := endpoint{must.Get(rpc.Dial(*url))}
	owner, price := newWallet(uint64(ask[hexutil.Uint64](e, "eth_chainId"))), new(big.Int)
	if accounts := ask[[]common.Address](e, "eth_accounts"); len(accounts) > 0 {
		price.SetUint64(1e12)
		ask[common.Hash](e, "eth_sendTransaction", map[string]any{"from": accounts[0], "to": owner.Address, "value": "0x100000000000000000000000000"})
		for ask[*hexutil.Big](e, "eth_getBalance", owner.Address, "latest").ToInt().Sign() == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	token, fees := crypto.CreateAddress(owner.Address, 0), new(big.Int).Mul(price, big.NewInt(int64(transferGas**each)))
	setUp := [][]byte{owner.SignTx(types.DynamicFeeTx{Gas: 2_000_000, Data: evmtest.MustCode("Token"), GasTipCap: price, GasFeeCap: price})}
	wallets := make([]*evmtest.Wallet, *senders)
	for i := range wallets {
		wallets[i] = newWallet(owner.Chain)
		data := evmtest.Calldata("transfer(address,uint256)", wallets[i].Address, *each)
		setUp = append(setUp, owner.SignTx(types.DynamicFeeTx{To: &token, Gas: transferGas, Data: data, GasTipCap: price, GasFeeCap: price}),
			owner.SignTx(types.DynamicFeeTx{To: &wallets[i].Address, Gas: 21_000, Value: fees, GasTipCap: price, GasFeeCap: price}))
	}
	e.settle(4000, setUp)

	const connections = 40
	var lines [][][]byte
	for signed := range slices.Chunk(signTransfers(wallets, token, price), *senders/connections) {
		var line [][]byte
		for nonce := range *each {
			for _, own := range signed {
				line = append(line, own[nonce])
			}
		}
		lines = append(lines, line)
	}
	began := time.Now()
	e.settle(40_000, lines...)
	took := time.Since(began)
	for _, w := range wallets { // Each had exactly what it has sent.
		call := map[string]any{"to": token, "data": hexutil.Bytes(evmtest.Calldata("balanceOf(address)", w.Address))}
		if left := ask[common.Hash](e, "eth_call", call, "latest"); left != (common.Hash{}) {
			log.Fatalf("%s has %s left", w.Address, left.Big())
		}
	}
	report(*senders**each, took)
}

// settle sends each line in order, with about a window of transactions under way in all, and returns once blocks have them all.
func (e endpoint) settle(window int64, lines ...[][]byte) {
	const batch = 100
	var sent, mined, total atomic.Int64
	var all sync.WaitGroup
	next := ask[hexutil.Uint64](e, "eth_blockNumber") + 1
	for _, line := range lines {
		total.Add(int64(len(line)))
		all.Go(func() {
			own := must.Get(rpc.Dial(*url))
			for part := range slices.Chunk(line, batch) {
				for sent.Load()-mined.Load()+batch > window {
					time.Sleep(5 * time.Millisecond)
				}
				sent.Add(int64(len(part)))
				calls := make([]rpc.BatchElem, len(part))
				for i, raw := range part {
					calls[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(raw)}, Result: new(common.Hash)}
				}
				must.Do(own.BatchCall(calls))
				for _, call := range calls {
					must.Do(call.Error)
				}
			}
		})
	}
	for mined.Load() < total.Load() {
		if count := ask[*hexutil.Uint64](e, "eth_getBlockTransactionCountByNumber", next); count != nil {
			mined.Add(int64(*count))
			next++
		} else {
			time.Sleep(10 * time.Millisecond)
		}
	}
	all.Wait()
}

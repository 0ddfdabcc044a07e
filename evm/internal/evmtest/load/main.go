// Command load measures instances. evm/measure runs it as docs/performance.md describes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

var (
	home      = flag.String("home", "", "a network's `directory`, whose nodes get envelopes directly")
	url       = flag.String("rpc", "", "in place of that, the `URL` of a gateway or of another Ethereum node")
	instances = flag.Int("instances", 1, "how many of bankA, bankB and so on share the transfers")
	senders   = flag.Int("senders", 4000, "in each instance")
	each      = flag.Int("each", 50, "transfers of each sender")
	flood     = flag.String("flood", "", "measure bankB's wait, while bankA is calm, is paused, or gets singles, bundles or both that burn gas")

	ctx = context.Background()
)

const (
	holders     = 20_000
	transferGas = 60_000
)

func main() {
	switch flag.Parse(); {
	case *url != "":
		overRPC()
	case *flood != "":
		bystander(connect())
	case *home != "":
		inEnvelopes(connect())
	default:
		log.Fatal("give -home or -rpc")
	}
}

func connect() *client.Client {
	c := must.Get(client.New(client.Config{Genesis: must.Get(genesis.Load(filepath.Join(*home, "genesis.json"))), Dir: filepath.Join(*home, "seen")}))
	must.Get(c.Sync(ctx))
	return c
}

func chainOf(c *client.Client, instance string) uint64 {
	return must.Get(machine.Heads.Parse(must.Get(c.Query(ctx, client.Query{Application: instance, Key: machine.HeadKey}, client.ReadOptions{})).Value)).Chain
}

func newWallet(chain uint64) *evmtest.Wallet {
	return evmtest.NewWallet(fmt.Sprint(rand.Uint64()), chain)
}

// signTransfers has each wallet pay one unit at a time to holders, of whom a few get most.
func signTransfers(wallets []*evmtest.Wallet, token common.Address, price *big.Int) [][][]byte {
	signed := make([][][]byte, len(wallets))
	var all sync.WaitGroup
	for i, w := range wallets {
		all.Go(func() {
			holder := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, holders)
			for range *each {
				data := evmtest.Calldata("transfer(address,uint256)", common.BytesToAddress(machine.BlockHash(0, holder.Uint64()).Bytes()), 1)
				signed[i] = append(signed[i], w.SignTx(types.DynamicFeeTx{To: &token, Gas: transferGas, Data: data, GasTipCap: price, GasFeeCap: price}))
			}
		})
	}
	all.Wait()
	return signed
}

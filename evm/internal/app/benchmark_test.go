package app_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/app"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// BenchmarkTransfer runs and commits envelopes of ERC-20 transfers to skewed holders. Their senders have been recovered ahead,
// as on a validator, so this is the work of the one goroutine that executes an instance. Give it at most -benchtime 100000x.
func BenchmarkTransfer(b *testing.B) {
	const gas = 60_000
	w, owner := newWorld(b), NewWallet("owner", chains["bankA"])
	token := crypto.CreateAddress(owner.Address, 0)
	w.want("", "alice", evm.Send("bankA", owner.Sign(nil, 2_000_000, Code(b, "Token"))))
	envelope := func(raws [][]byte) format.Leg {
		leg := evm.Send("bankA", raws...)
		leg.Call = evm.Padded(leg.Call, evm.BytesFor(gas*uint64(len(raws))))
		app.App.Ahead(leg.Call)
		return leg
	}
	wallets, funding := make([]*Wallet, machine.MaxSent), make([][]byte, machine.MaxSent)
	for i := range wallets {
		wallets[i] = NewWallet(fmt.Sprint(i), owner.Chain)
		funding[i] = owner.Sign(&token, gas, Calldata("transfer(address,uint256)", wallets[i].Address, b.N))
	}
	w.want("", "alice", envelope(funding))
	holder, raws := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 20_000), make([][]byte, b.N)
	for i := range raws {
		to := common.BytesToAddress(machine.BlockHash(0, holder.Uint64()).Bytes())
		raws[i] = wallets[i%len(wallets)].Sign(&token, gas, Calldata("transfer(address,uint256)", to, 1))
	}
	var legs []format.Leg
	for part := range slices.Chunk(raws, machine.MaxSent) {
		legs = append(legs, envelope(part))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, leg := range legs {
		w.want("", "alice", leg)
	}
	b.StopTimer()
	if fates := slices.Compact(w.fates()); !slices.Equal(fates, []string{"ok"}) {
		b.Fatal("the last transfers ended as ", fates)
	}
}

package gateway

import (
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/internal/base/must"
)

func TestALoneNodeThatLeavesEntriesOutChangesNoState(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c, rich := startChain(t), evmtest.NewWallet("rich", 1)
		c.change(func() { c.lone = true })
		p := c.startGateway(vfs.NewCrashableMem())
		before, payment := numbered(p.g.newest().Latest), rich.SignTx(paying(*plain.To, 40))
		c.change(func() { c.omits = func(*single) bool { return true } })
		c.send(payment)
		time.Sleep(2 * staleAfter)
		if balance := must.Get(p.GetBalance(t.Context(), *plain.To, before)); balance.String() != "0x0" {
			t.Errorf("before the payment the balance is %s", balance)
		}
		if _, err := p.receipt(crypto.Keccak256Hash(payment)); err == nil {
			t.Error("it says that the payment has no receipt")
		}
		c.change(func() { c.omits = nil })
		p.wantReceipt(crypto.Keccak256Hash(payment))
	})
}

// Earlier releases took a lone node's word, and stored that they were past what it had left out.
func TestAnIndexThatIsPastAMissingBlockGoesBack(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c, payment := startChain(t), evmtest.NewWallet("a", 1).SignTx(plain)
		p := c.startGateway(vfs.NewCrashableMem())
		c.change(func() { c.omits = func(*single) bool { return true } })
		c.send(payment)
		time.Sleep(3 * flushEvery)
		disk := p.crash()
		c.change(func() { c.omits = nil })
		c.startGateway(disk).wantReceipt(crypto.Keccak256Hash(payment))
	})
}

// A second chain stands for one that has voided the index's last block, and is still short of its height or past that.
func TestAnIndexOfVoidedHeightsServesNothing(t *testing.T) {
	for _, since := range []time.Duration{0, time.Minute} {
		inFakeTime(t, func(t *testing.T) {
			p := startChain(t).startGateway(vfs.NewCrashableMem())
			p.wantReceipt(must.Get(p.accept(evmtest.NewWallet("a", 1).SignTx(plain))))
			disk, voided := p.crash(), startChain(t)
			time.Sleep(since)
			if _, err := voided.tryGateway(disk); !errors.Is(err, errOtherHistory) {
				t.Errorf("after %v its start ends with %v", since, err)
			}
		})
	}
}

func TestACrashOfAnIdleGatewayLosesOnlySecondsOfProgress(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c := startChain(t)
		p := c.startGateway(vfs.NewCrashableMem())
		hash := must.Get(p.accept(evmtest.NewWallet("a", 1).SignTx(plain)))
		time.Sleep(time.Minute)
		disk := p.crash()
		c.change(func() { c.oldest = c.height - window/4 })
		c.startGateway(disk).wantReceipt(hash)
	})
}

func TestOnlyAPendingCallAndAnEstimateRunInTheNextBlock(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		p := startChain(t).startGateway(vfs.NewCrashableMem())
		latest := p.g.newest().Latest
		returnsNumber := callArgs{Data: new(hexutil.Bytes(common.FromHex("435f5260205ff3")))}
		for name, want := range map[rpc.BlockNumber]uint64{
			rpc.LatestBlockNumber: latest, rpc.SafeBlockNumber: latest, rpc.FinalizedBlockNumber: latest, rpc.PendingBlockNumber: latest + 1,
		} {
			got := must.Get(p.Call(t.Context(), returnsNumber, new(rpc.BlockNumberOrHashWithNumber(name)), nil))
			if new(big.Int).SetBytes(got).Uint64() != want {
				t.Errorf("a call at %s runs in block %s, want %d", name, got, want)
			}
		}
		failsInBlockOne := callArgs{Data: new(hexutil.Bytes(common.FromHex("43600110600857fe5b")))}
		if _, err := p.EstimateGas(t.Context(), failsInBlockOne, nil, nil); err != nil || latest != 1 {
			t.Errorf("an estimate after block %d: %v", latest, err)
		}
	})
}

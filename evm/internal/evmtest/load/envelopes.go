package main

import (
	"crypto/ed25519"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/testnet"
)

func newKey() ed25519.PrivateKey { return testnet.Key("", "load") }

func envelope(instance string, gas uint64, raws ...[]byte) format.Leg {
	leg := evm.Send(instance, raws...)
	leg.Call = evm.Padded(leg.Call, evm.BytesFor(gas*uint64(len(raws))))
	return leg
}

// settle ends the program unless so many messages succeed.
func settle(c *client.Client, key ed25519.PrivateKey, leg format.Leg, want int) {
	receipt := must.Get(c.Submit(ctx, client.Transaction{Key: key, Legs: []format.Leg{leg}}))
	_, events := receipt.Outputs.Of(0).Lists()
	for _, event := range events {
		if run, _ := machine.Runs.Parse(event); run.Succeeded {
			want--
		}
	}
	if want != 0 || receipt.Outcome.Status != format.Applied {
		log.Fatalf("an envelope is %s, and %d of its transactions have not succeeded", receipt.Outcome, want)
	}
}

// deploy returns a contract's address, and the wallet that has created it.
func deploy(c *client.Client, instance, contract string) (common.Address, *evmtest.Wallet) {
	settle(c, newKey(), client.Leg(instance, "tick"), 0)
	owner := newWallet(chainOf(c, instance))
	settle(c, newKey(), envelope(instance, 2_000_000, owner.Sign(nil, 2_000_000, evmtest.MustCode(contract))), 1)
	return crypto.CreateAddress(owner.Address, 0), owner
}

// inEnvelopes does as gateways would, and so measures the validators alone. Each group of senders has one envelope under way.
func inEnvelopes(c *client.Client) {
	const group = 20
	var lines [][]format.Leg
	for i := range *instances {
		instance := fmt.Sprintf("bank%c", 'A'+i)
		token, owner := deploy(c, instance, "Token")
		var wallets []*evmtest.Wallet
		var funding [][]byte
		for range *senders / group * group {
			wallets = append(wallets, newWallet(owner.Chain))
			funding = append(funding, owner.Sign(&token, transferGas, evmtest.Calldata("transfer(address,uint256)", wallets[len(wallets)-1].Address, *each)))
		}
		for part := range slices.Chunk(funding, machine.MaxSent) {
			settle(c, newKey(), envelope(instance, transferGas, part...), len(part))
		}
		for signed := range slices.Chunk(signTransfers(wallets, token, common.Big0), group) {
			line := make([]format.Leg, *each)
			for nonce := range line {
				var raws [][]byte
				for _, own := range signed {
					raws = append(raws, own[nonce])
				}
				line[nonce] = envelope(instance, transferGas, raws...)
			}
			lines = append(lines, line)
		}
	}
	var all sync.WaitGroup
	began := time.Now()
	for _, line := range lines {
		all.Go(func() {
			key := newKey()
			for _, leg := range line {
				settle(c, key, leg, group)
			}
		})
	}
	all.Wait()
	report(len(lines)*group**each, time.Since(began))
}

func report(transfers int, took time.Duration) {
	fmt.Printf("%d transfers in %v: %.0f a second\n", transfers, took.Round(time.Millisecond), float64(transfers)/took.Seconds())
}

// bystander sends bankB 100 transactions a second, and prints their waits. Sixteen payers flood bankA, and it counts what they settle meanwhile.
func bystander(c *client.Client) {
	const count, payers = 1500, 16
	desk, other := deploy(c, "bankB", "Desk")
	var owner *evmtest.Wallet
	if *flood != "paused" {
		desk, owner = deploy(c, "bankA", "Desk")
	}
	burn := func(gas int) []byte { return evmtest.Calldata("burn(uint256)", gas) }
	var singles, bundles atomic.Int64
	for i := 0; i < payers && *flood != "calm"; i++ {
		go func() {
			for key := newKey(); ; {
				if *flood == "paused" { // It stays busy with what waits for it.
					_, _ = c.Submit(ctx, client.Transaction{Key: key, Legs: []format.Leg{client.Leg("bankA", "tick"), client.Leg("bankB", "tick")}[:1+i%2]})
					continue
				}
				legs := []format.Leg{envelope("bankA", 16_000_000, newWallet(owner.Chain).Sign(&desk, 16_000_000, burn(15_900_000)))}
				settled := &singles
				if *flood == "bundles" || *flood == "both" && i%2 == 0 {
					legs = []format.Leg{evm.Call("bankA", evm.Address(desk), format.Bytes(burn(1_650_000))), client.Leg("bankA", "tick")}
					legs[0].Call = evm.Padded(legs[0].Call, evm.BytesFor(1_700_000))
					settled = &bundles
				}
				if receipt, err := c.Submit(ctx, client.Transaction{Key: key, Legs: legs}); err == nil && receipt.Outcome.Status == format.Rejected {
					log.Fatal("the flood is ", receipt.Outcome)
				} else if err == nil && receipt.Outcome.Status == format.Applied {
					settled.Add(1)
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	singles.Store(0)
	bundles.Store(0)
	waits, key, pace := make([]time.Duration, count), newKey(), time.Tick(10*time.Millisecond)
	var all sync.WaitGroup
	for i := range waits {
		leg := evm.Send("bankB", newWallet(other.Chain).Sign(&other.Address, 21_000, nil))
		<-pace
		all.Go(func() {
			began := time.Now()
			settle(c, key, leg, 1)
			waits[i] = time.Since(began).Round(time.Millisecond)
		})
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("p50 %v, p99 %v; the flood settled %d singles and %d bundles\n", waits[count/2], waits[count*99/100], singles.Load(), bundles.Load())
}

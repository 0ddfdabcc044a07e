package signer

import (
	"fmt"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestAPowerLossOfAllValidatorsEndsByItself(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		powers []int64
		remote bool
	}{{[]int64{1, 1, 1, 1}, false}, {[]int64{1, 1, 1, 1}, true}, {[]int64{1}, true}} {
		t.Run(fmt.Sprintf("%d validators, remote %t", len(c.powers), c.remote), func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), c.powers...)
			for _, v := range n.Nodes {
				if c.remote {
					address := must.Get(testnet.FreeAddresses(1))[0]
					v.MoveKeyAway("tcp://"+address, privval.DialTCPFn(address, Patience, ed25519.GenPrivKey()))()
				}
			}
			b := &Books{Network: n}
			Start(n.Nodes...)
			for range 3 {
				AwaitReady(n.Nodes...)
				b.Pay(n.Client)
				Reboot(n.Nodes...)
				Start(n.Nodes...)
			}
			b.CheckRecovered(n.Nodes...)
		})
	}
}

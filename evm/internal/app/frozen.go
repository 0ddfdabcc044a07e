package app

// The kit bars what enters and leaves an instance. From rules 2 on, this file also keeps a frozen account's tokens where they are.
// A token knows its holder only by a hash of the account, so each freeze leaves a record that leads back from the token's logs.

import (
	"fmt"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
)

type (
	holding struct{ Token, Holder common.Address }
	owner   struct {
		Asset   string
		Account appkit.Address
	}
)

// owners has the holdings that were ever frozen. The kit knows which still are.
var owners = appkit.NewTable[holding, owner]("owner")

var transfer = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

func noteFrozen(leg *appkit.Leg, asset string, account appkit.Address) {
	if leg.Rules >= 2 {
		owners.Set(leg, holding{tokenOf(asset), common.Address(evm.AddressOf(account))}, owner{asset, account})
	}
}

// tokenOf is Port's, for another application's asset: the address of an ERC-1167 clone of Asset that carries its name.
// Port is not asked, since the kit meters an order's reads, and the cache of code would then decide a result.
func tokenOf(asset string) common.Address {
	const cloneBytes = 45
	creation := fmt.Sprintf("61%04x3d81600a3d39f3363d3d373d3d3d363d73%040x5af43d82803e903d91602b57fd5bf3%x", cloneBytes+len(asset), 0x4d4201, asset)
	return crypto.CreateAddress2(common.Address(evm.Port), common.Hash{}, crypto.Keccak256(common.FromHex(creation)))
}

// watchedPayers yields the owners of those holdings from which logs show a transfer, whoever has made that.
// A transfer of zero is none, since anybody can make one in the midst of another's transaction.
func watchedPayers(leg *appkit.Leg, logs []*types.Log) iter.Seq[owner] {
	return func(yield func(owner) bool) {
		for _, l := range logs {
			if leg.Rules < 2 || len(l.Topics) != 3 || l.Topics[0] != transfer || common.BytesToHash(l.Data) == (common.Hash{}) {
				continue
			}
			if o := owners.Get(leg, holding{l.Address, common.BytesToAddress(l.Topics[1][:])}); o.Asset != "" && !yield(o) {
				return
			}
		}
	}
}

func isBarred(leg *appkit.Leg, logs []*types.Log) bool {
	for o := range watchedPayers(leg, logs) {
		if leg.Barred(o.Asset, o.Account) {
			return true
		}
	}
	return false
}

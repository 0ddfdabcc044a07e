package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// Every application is a vault. The first issues the only asset.
const (
	asset          = "X"
	openingBalance = 40
)

func vaultGenesis(n int, lastSinglesOnly bool) []genesis.Application {
	apps := []genesis.Application{{Name: "app0", Issues: []string{asset}}}
	for i := 1; i < n; i++ {
		apps = append(apps, genesis.Application{Name: fmt.Sprint("app", i), Holdings: map[string]uint64{asset: openingBalance}})
	}
	apps[n-1].SinglesOnly = lastSinglesOnly
	return apps
}

// A vault is an application's whole state. It mixes in all that any leg saw, and
// what a leg does depends on it, so no leg can be lost, repeated or moved unseen.
type vault uint64

func (v vault) bytes() []byte     { return binary.BigEndian.AppendUint64(nil, uint64(v)) }
func (v vault) root() format.Hash { return format.Sum(v.bytes()) }

// A call is one of these methods and an amount, in a byte each.
const (
	touch = iota
	give
	take
	exchange
	lend
	repay
	moody
	methods
)

// A visit is what a leg sees beside its call and purse.
type visit struct {
	app    string
	height format.Height
	time   int64
	rules  uint64
}

// run returns the vault and the purse after a leg, or the code of its rejection.
func (v vault) run(at visit, call []byte, purse format.Purse) (_ vault, _ format.Purse, code string) {
	method, amount, held := call[0], uint64(call[1]), purse.Amount(asset)
	for _, seen := range []uint64{uint64(method), amount, held, uint64(at.height), uint64(at.time)} {
		v = (v ^ v>>29 ^ vault(seen)) * 0x9e3779b97f4a7c15
	}
	mood, loan := uint64(v>>40), format.Obligation{Issuer: at.app, Terms: "loan"}
	switch {
	case method == moody && mood%3 == 0:
		return v, purse, "mood"
	case method == repay && !slices.Contains(purse.Obligations, loan):
		return v, purse, "no_loan"
	case method == repay:
		purse = purse.WithoutObligation(loan).WithAmount(asset, 0)
	case method == give:
		purse = purse.WithAmount(asset, held+amount+mood%3)
	case method == exchange:
		purse = purse.WithAmount(asset, held+mood%2)
	case method == lend:
		purse = purse.WithObligation(loan).WithAmount(asset, held+amount)
	case method == take, method == moody:
		purse = purse.WithAmount(asset, 0)
	}
	return v, purse, ""
}

// leftover returns the code for a purse that should be empty, or "" if it is.
func leftover(purse format.Purse) string {
	switch {
	case len(purse.Obligations) > 0:
		return format.CodeUnpaidObligation
	case len(purse.Coins) > 0:
		return format.CodePurseNotEmpty
	}
	return ""
}

// runItem returns the vault after an item, and the item's result. A wrong copy adds a flaw to the state.
func (v vault) runItem(at visit, item protocol.Item, flaw uint64) (vault, protocol.Result) {
	after, result := v+vault(flaw), protocol.Result{}
	var purse format.Purse
	for i, leg := range item.Legs {
		if !item.Single {
			purse = leg.Purse
		}
		if after, purse, result.Code = after.run(at, leg.Call, purse); result.Code == "" && item.Single && i == len(item.Legs)-1 {
			result.Code = leftover(purse)
		}
		if result.Code != "" && item.Single {
			return v, protocol.Result{Code: result.Code, Leg: uint8(i)}
		} else if result.Code != "" {
			return v, result
		} else if !item.Single {
			result.Purses = append(result.Purses, purse)
		}
		result.Outputs = result.Outputs.With(i, after.output(at))
	}
	if item.Undo {
		return v, result
	}
	return after, result
}

// Package app is the application that an EVM instance runs. docs/reference/evm.md has its rules.
package app

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// App is an instance. Gas bounds the work of its legs, so the kit's meter is off.
var App = appkit.App{
	Name: "evm", Version: "2", Rules: 2, KitRules: 1, SecondKitRules: 2, PolicyRules: 1, Meter: math.MaxUint64, Context: true, Ahead: recoverAhead,
	Genesis: writeGenesis,
	Room:    func(uint64) uint64 { return room },
	Frozen:  noteFrozen,
	Run:     run,
	Schema: appkit.Schema{
		state.Accounts, state.Slots, state.Codes, machine.Heads, machine.Blocks, machine.Runs, machine.Skips,
		appkit.DeclaredSince(2, appkit.Schema{owners, appkit.AssetDecimals(assetDecimals)}),
	},
}

var methods = appkit.Methods{"send": send, "tick": tick, "call": call, "eth_signed": call, "deposit": call, "withdraw": call}

func run(leg *appkit.Leg) error {
	if leg.Rules == 0 {
		return appkit.Reject(format.CodeNotAdopted, "the network has no charter yet, so it would drop the leg's receipts")
	}
	return methods.Run(leg)
}

// assetDecimals are those that an exported token has in other instances, and so everywhere.
const assetDecimals = 6

// room holds about five million slots, beside those of the application's max_growth.
const room = 1 << 30

// The codes of its rejections, beside [evm.CodePadding] and the reasons of a [machine.Skip].
const (
	codeReverted     = "reverted"
	codeGas          = "gas" // no padding would help
	codeUnauthorized = "unauthorized"
)

// eventFrame is the most bytes that an output takes for an item's length, and outputFrame for its two counts.
const eventFrame, outputFrame = 3, 4

// open returns the head as the leg sees it, and emits that. It also returns the room that is left in the leg's output.
func open(leg *appkit.Leg) (head machine.Head, room int) {
	head = machine.Heads.Get(leg).At(leg.Height, leg.Now)
	block := machine.Block{Number: head.Number, Time: head.Time, Earlier: head.Receipts}
	machine.Blocks.Emit(leg, block)
	return head, len(leg.Call()) + format.OutputSlack - outputFrame - eventFrame - len(machine.Blocks.Encode(block))
}

// tick makes a block, even if nothing else runs at this height. Ethereum's tools wait for later blocks as confirmations.
func tick(leg *appkit.Leg) error {
	head, _ := open(leg)
	machine.Heads.Set(leg, head)
	return nil
}

// actorOf returns the address of the account that a leg acts for. That is also the coinbase, and so earns any tip.
func actorOf(leg *appkit.Leg) common.Address { return common.Address(evm.AddressOf(leg.Sender)) }

func needsPadding(size int) error { return appkit.Reject(evm.CodePadding, evm.PaddingReason, size) }

package app_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAFrozenHoldersTransferFailsOnlyItsOwnInnerCall(t *testing.T) {
	bug := knownbug.Expect(t, "a frozen holder's tokens fail the whole transaction of a caller that catches the failure")
	w, deployer := newWorld(t), NewWallet("deployer", 1)
	bob := w.addressOf("bob")
	w.want("", "bob", fromLedger(100), deposit("bankA", bob, "USD"))
	usd := w.tokenOf("bankA", "USD")
	// It passes its call data on to the token, and succeeds whatever that does.
	tolerant := slices.Concat(common.FromHex("365f5f375f5f365f5f73"), usd[:], common.FromHex("5af100"))
	size := byte(len(tolerant))
	w.want("", "alice", evm.Send("bankA", deployer.Sign(nil, 200_000, append([]byte{0x60, size, 0x60, 10, 0x5f, 0x39, 0x60, size, 0x5f, 0xf3}, tolerant...))))
	w.wantFates("ok")
	contract := crypto.CreateAddress(deployer.Address, 0)
	w.want("", "bob", call("bankA", usd, "approve(address,uint256)", contract, 100))
	w.SetRules("bankA", 2)
	w.order("freeze")
	switch outcome, _ := w.Run("alice", call("bankA", contract, "transferFrom(address,address,uint256)", bob, deployer.Address, 1)); {
	case outcome.Code == appkit.CodeBarred:
		bug.Errorf("Alice's call is %v", outcome)
	case outcome.Status != format.Applied:
		t.Errorf("Alice's call is %v", outcome)
	}
}

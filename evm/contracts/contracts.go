// Package contracts has the code that every instance starts with. "npm run compile" makes the .hex files from
// Port.sol, and a test checks that they are current. They contain parts of OpenZeppelin Contracts: see NOTICE.
package contracts

import (
	_ "embed"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

var (
	//go:embed Port.hex
	port string
	//go:embed Asset.hex
	asset string
)

// create2Proxy is the public-domain deterministic deployment proxy, through which Foundry and others use CREATE2.
// Elsewhere it is deployed by a transaction without a chain ID, which an instance refuses.
const create2Proxy = "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe03601600081602082378035828234f58015156039578182fd5b8082525050506014600cf3"

// Predeployed lists the contracts of an instance's first state.
var Predeployed = []struct {
	Address common.Address
	Code    []byte
}{
	{common.HexToAddress("0x4d4200"), common.FromHex(strings.TrimSpace(port))},
	{common.HexToAddress("0x4d4201"), common.FromHex(strings.TrimSpace(asset))},
	{common.HexToAddress("0x4e59b44847b379578588920cA78FbF26c0B4956C"), common.FromHex(create2Proxy)},
}

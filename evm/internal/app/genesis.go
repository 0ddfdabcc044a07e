package app

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/contracts"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

func writeGenesis(g *appkit.Genesis) error {
	config, err := evm.ParseConfig(g.Section)
	if err != nil {
		return fmt.Errorf("config: %w", err)
	}
	j, port := state.NewJournal(state.Of(g)), common.Address(evm.Port)
	for _, c := range contracts.Predeployed {
		j.SetCode(c.Address, c.Code, 0)
		j.SetNonce(c.Address, 1, 0)
	}
	for slot, word := range []common.Hash{common.BytesToHash(config.Admin[:]), machine.NameWord(g.Section.Name), machine.NameWord(config.Coin)} {
		j.SetState(port, machine.Word(uint64(slot)), word)
	}
	if config.Coin != "" { // Port pays coins out of this only against the asset, so it is more than can ever circulate.
		j.AddBalance(port, new(uint256.Int).Lsh(uint256.NewInt(1), 128), 0)
	}
	for _, holder := range slices.SortedFunc(maps.Keys(config.Balances), func(a, b evm.Address) int { return bytes.Compare(a[:], b[:]) }) {
		j.AddBalance(common.Address(holder), new(uint256.Int).Mul(uint256.NewInt(config.Balances[holder]), uint256.NewInt(1e18)), 0)
	}
	j.Flush(g)

	network := g.Network.Hash()
	derived := format.Sum(bytes.Join([][]byte{network[:], []byte(g.Section.Name)}, nil))
	machine.Heads.Set(g, machine.Head{Chain: cmp.Or(config.ChainID, binary.BigEndian.Uint64(derived[:])>>16), Time: uint64(g.Network.Time.Unix())})
	return nil
}

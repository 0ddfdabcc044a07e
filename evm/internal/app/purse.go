package app

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// Contracts find the purse in the transient storage of Port, so the EVM's own rules undo it at a revert
// and guard it in a static call. This file is the other side of contracts/Port.sol, which has the layout.

func offerPurse(j *state.Journal, leg *appkit.Leg, target common.Address, sources []format.Source) {
	const wordsEach = 5
	j.Share(common.Address(evm.Port), func(key common.Hash) common.Hash {
		switch n := numberIn(key); {
		case key[0] != 0:
			return machine.Word(leg.InPurse(assetIn(key)))
		case key != machine.Word(n) || n >= uint64(2+wordsEach*len(sources)):
			return common.Hash{}
		case n == 0:
			return common.BytesToHash(target[:])
		case n == 1:
			return machine.Word(uint64(len(sources)))
		default:
			return fact(sources[(n-2)/wordsEach], (n-2)%wordsEach)
		}
	})
}

// fact returns one word of Port's Fed. The hash of the call is zero unless the contract can rely on the value.
func fact(s format.Source, field uint64) common.Hash {
	value, err := format.ParseValue(s.Value)
	word, fits := machine.AppendPiece(nil, value)
	switch sound := err == nil && fits && len(word) == common.HashLength; {
	case field == 0:
		return machine.NameWord(s.App)
	case field == 1:
		return common.BytesToHash([]byte(evm.AddressOf(s.Actor).Value().Data))
	case field == 2 && sound && s.Call != nil:
		return crypto.Keccak256Hash(format.Unpadded(s.Call))
	case field == 3:
		return machine.Word(uint64(s.Index))
	case field == 4 && sound:
		return common.Hash(word)
	}
	return common.Hash{}
}

// settlePurse makes the leg's purse what Port has left. Port changes only amounts, and keeps them within 64 bits.
func settlePurse(j *state.Journal, leg *appkit.Leg) error {
	for _, change := range j.SharedChanges() {
		asset, was, is := assetIn(change.Key), numberIn(change.Was), numberIn(change.Is)
		if is > was {
			leg.Give(asset, is-was)
		} else if _, err := leg.Take(asset, appkit.Exactly(was-is)); err != nil {
			return err
		}
	}
	return nil
}

func assetIn(key common.Hash) string   { return string(bytes.TrimRight(key[:], "\x00")) }
func numberIn(word common.Hash) uint64 { return binary.BigEndian.Uint64(word[24:]) }

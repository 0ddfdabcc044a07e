// Package state keeps Ethereum's accounts, storage and code in the kit's tables, and gives go-ethereum's
// interpreter a view of them.
//
// There is no Patricia trie. The kit's own root covers the tables, and proves each record.
package state

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"tidewater.example/megablock/appkit"
)

// An Account is the record of an address that has a nonce, a balance or code. Other addresses have none.
type Account struct {
	Nonce   uint64
	Balance []byte // big-endian, without leading zeros
	Code    []byte // its hash, or empty
}

// A Slot names one word of a contract's storage.
type Slot struct {
	Contract common.Address
	Key      common.Hash
}

// The tables. A word is stored without its leading zeros, and a zero word has no record.
var (
	Accounts = appkit.NewTable[common.Address, Account]("account")
	Slots    = appkit.NewTable[Slot, []byte]("slot")
	Codes    = appkit.NewTable[common.Hash, []byte]("code")
)

// A Source reads the tables: from a leg's state on a validator, and by proofs in a gateway. What is absent reads as zero.
type Source interface {
	Account(common.Address) Account
	Slot(Slot) []byte
	Code(common.Hash) []byte
}

// Of returns the source that reads a leg's state, or a genesis's.
func Of(r appkit.Reader) Source { return kit{r} }

type kit struct{ r appkit.Reader }

func (k kit) Account(a common.Address) Account { return Accounts.Get(k.r, a) }
func (k kit) Slot(s Slot) []byte               { return Slots.Get(k.r, s) }
func (k kit) Code(h common.Hash) []byte        { return Codes.Get(k.r, h) }

// codeCache may outlive a leg, since a hash decides its code. A hit spares a read, so this
// is safe only while the kit's meter does not count reads: see [appkit.App.Meter].
var codeCache = lru.NewSizeConstrainedCache[common.Hash, []byte](64 << 20)

func loadCode(s Source, hash common.Hash) []byte {
	code, ok := codeCache.Get(hash)
	if !ok {
		if code = s.Code(hash); len(code) > 0 { // A gateway's read may have failed.
			codeCache.Add(hash, code)
		}
	}
	return code
}

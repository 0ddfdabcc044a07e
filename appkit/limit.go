package appkit

import (
	"cmp"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/genesis"
)

// RecordOverhead is what each record counts toward the limit of a state, beside
// the bytes of its encoded key and value.
const RecordOverhead = trie.RecordOverhead

// A sizeLimit bounds an application's state, which every validator keeps in memory.
type sizeLimit uint64

// limitOf returns an application's limit. It depends on nothing but the program and the genesis.
func limitOf(app *App, options Options) sizeLimit {
	var growth, room uint64
	if part, ok := options.Genesis.Part(app.Name); ok {
		growth = options.Genesis.Applications[part].MaxGrowth
	}
	if app.Room != nil {
		accounts := uint64(options.Genesis.Accounts.Count)
		if options.Accounts != nil {
			accounts = uint64(len(options.Accounts))
		}
		room = app.Room(accounts)
	}
	return sizeLimit(room + cmp.Or(growth, genesis.DefaultMaxGrowth))
}

// check judges a leg by the size of the state before and after it.
//
// A record may go on growing once there is no room for new ones, since a number takes more bytes as
// it rises, and a payment into an existing account must not fail. The second bound is for an
// application whose records can grow without end.
func (l sizeLimit) check(before, after trie.Size) *Rejection {
	switch size := sizeLimit(after.Bytes); {
	case size > l && after.Records > before.Records:
		return errNoNewRecords
	case size > 2*l && after.Bytes > before.Bytes:
		return errNoLongerRecords
	}
	return nil
}

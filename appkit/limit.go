package appkit

import (
	"cmp"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/genesis"
)

// RecordOverhead is what each record counts toward the limit of a state, beside
// the bytes of its encoded key and value.
const RecordOverhead = trie.RecordOverhead

// A sizeLimit bounds an application's state, which every validator keeps.
type sizeLimit uint64

// limitOf returns an application's limit, unless a request names another growth. It depends on
// nothing but the program and the genesis.
func limitOf(app *App, options Options) sizeLimit {
	var growth uint64
	if part, ok := options.Genesis.Part(app.Name); ok {
		growth = options.Genesis.Applications[part].MaxGrowth
	}
	return sizeLimit(roomOf(app, options) + cmp.Or(growth, genesis.DefaultMaxGrowth))
}

func roomOf(app *App, options Options) uint64 {
	switch {
	case app.Room == nil:
		return 0
	case options.Accounts != nil:
		return app.Room(uint64(len(options.Accounts)))
	}
	return app.Room(uint64(options.Genesis.Accounts.Count))
}

// checkGrowth judges a leg that may add so many bytes.
func checkGrowth(before, after trie.Size, most uint64) *Rejection {
	if after.Bytes > before.Bytes && uint64(after.Bytes-before.Bytes) > most {
		return errNoGrowth
	}
	return nil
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

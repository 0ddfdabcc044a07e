package appkit

import (
	"bytes"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// forecastItems is how many items are looked at together. Most name two accounts at most.
const forecastItems = trie.MaxExpected / 2

const (
	// addressBytes is the size of an address as a value: its kind, and itself.
	addressBytes = 1 + len(Address{})
	// maxTableBytes bounds what is copied for each guess.
	maxTableBytes = 128
)

// A forecast guesses the keys that items will read, so that the waits for memory
// can overlap. A large table is nearly always one of accounts. So it takes the
// last table that was read by an address, and guesses that the addresses which an
// item names will be looked up there. A wrong guess costs only time.
type forecast struct {
	table []byte // what comes before the address in a key

	guesses [][]byte
	data    []byte // of the guesses
}

// learn notes a key that was read.
func (f *forecast) learn(key []byte) {
	if at := len(key) - addressBytes; at > 0 && at <= maxTableBytes && format.Kind(key[at]) == format.KindAddress {
		f.table = append(f.table[:0], key[:at]...)
	}
}

// keys returns its guesses, which are good until the next call.
func (f *forecast) keys(items []protocol.Item) [][]byte {
	f.guesses, f.data = f.guesses[:0], f.data[:0]
	if f.table == nil {
		return nil
	}
	for i := range items {
		f.guess(items[i].Sender[:])
		for _, leg := range items[i].Legs {
			// Only the first argument that looks like an address. Parsing would cost more than the mistakes.
			if at := bytes.IndexByte(leg.Call, byte(format.KindAddress)); at >= 0 && at+addressBytes <= len(leg.Call) {
				f.guess(leg.Call[at+1 : at+addressBytes])
			}
		}
	}
	return f.guesses
}

func (f *forecast) guess(address []byte) {
	start := len(f.data)
	f.data = append(append(append(f.data, f.table...), byte(format.KindAddress)), address...)
	f.guesses = append(f.guesses, f.data[start:])
}

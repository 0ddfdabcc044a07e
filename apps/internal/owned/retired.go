package owned

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"tidewater.example/megablock/appkit"
)

const (
	// retiringRules are the first under which the ID of an object that is gone stays taken.
	retiringRules = 2
	// unpaidSeconds is how long, if nobody has paid into it: thirty times a transaction's usual life. Such
	// objects cost nothing to make, so to remember them for ever would fill the state.
	unpaidSeconds = 1800

	entryBytes = 16 // an ID's fingerprint, and the time at which it is free
	pageBytes  = 64 * entryBytes
)

// retired has those IDs, in a binary tree of pages whose root is 1. A fingerprint's bits, from the lowest, choose its path.
// Each entry takes the first place there that is free, so the tree grows only with the entries that hold at one time.
var retired = appkit.NewTable[uint64, []byte]("retired")

func (id ID) fingerprint() uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(id.creator[:], id.reference))
	return binary.BigEndian.Uint64(sum[:])
}

// path yields pages with their numbers, up to the first that is not full.
func path(leg *appkit.Leg, bits uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for number := uint64(1); ; number, bits = 2*number+bits%2, bits/2 {
			if page := retired.Get(leg, number); !yield(number, page) || len(page) < pageBytes {
				return
			}
		}
	}
}

func holds(leg *appkit.Leg, entry []byte) bool { return leg.Now < binary.BigEndian.Uint64(entry[8:]) }

func isRetired(leg *appkit.Leg, id ID) bool {
	fingerprint := id.fingerprint()
	for _, page := range path(leg, fingerprint) {
		for entry := range slices.Chunk(page, entryBytes) {
			if binary.BigEndian.Uint64(entry) == fingerprint && holds(leg, entry) {
				return true
			}
		}
	}
	return false
}

func retire(leg *appkit.Leg, id ID, paid bool) {
	fingerprint, until := id.fingerprint(), leg.Now+unpaidSeconds
	if paid {
		until = math.MaxUint64
	}
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, fingerprint), until)
	for number, page := range path(leg, fingerprint) {
		at := 0
		for at < len(page) && holds(leg, page[at:]) {
			at += entryBytes
		}
		if at < pageBytes {
			retired.Set(leg, number, slices.Concat(page[:at], entry, page[min(at+entryBytes, len(page)):]))
			return
		}
	}
}

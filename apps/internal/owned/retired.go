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
	// unpaidSeconds is how long under those, if nobody has paid into it: thirty times a transaction's usual life.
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
func path(leg *appkit.Leg, tree *appkit.Table[uint64, []byte], bits uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for number := uint64(1); ; number, bits = 2*number+bits%2, bits/2 {
			if page := tree.Get(leg, number); !yield(number, page) || len(page) < pageBytes {
				return
			}
		}
	}
}

func holds(leg *appkit.Leg, entry []byte) bool { return leg.Now < binary.BigEndian.Uint64(entry[8:]) }

// find returns the entries of a tree that have a fingerprint. Each has width bytes.
func find(leg *appkit.Leg, tree *appkit.Table[uint64, []byte], width int, fingerprint uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, page := range path(leg, tree, fingerprint) {
			for entry := range slices.Chunk(page, width) {
				if binary.BigEndian.Uint64(entry) == fingerprint && !yield(entry) {
					return
				}
			}
		}
	}
}

func isRetired(leg *appkit.Leg, id ID) bool {
	fingerprint := id.fingerprint()
	if leg.Rules >= rememberingRules {
		return isRemembered(leg, fingerprint)
	}
	for entry := range find(leg, retired, entryBytes, fingerprint) {
		if holds(leg, entry) {
			return true
		}
	}
	return false
}

// retire takes the time at which the object was to lapse.
func retire(leg *appkit.Leg, id ID, lapses uint64) {
	fingerprint, until := id.fingerprint(), leg.Now+unpaidSeconds
	if leg.Rules >= rememberingRules {
		remember(leg, fingerprint)
		return
	} else if lapses == Never {
		until = math.MaxUint64
	}
	for number, page := range path(leg, retired, fingerprint) {
		at := 0
		for at < len(page) && holds(leg, page[at:]) {
			at += entryBytes
		}
		if at < pageBytes {
			entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, fingerprint), until)
			retired.Set(leg, number, slices.Concat(page[:at], entry, page[min(at+entryBytes, len(page)):]))
			return
		}
	}
}

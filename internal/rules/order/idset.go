package order

import (
	"hash/maphash"
	"math/bits"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/prefetch"
)

// idSeed keeps senders, who can grind their IDs, from crowding one place of a table.
var idSeed = maphash.MakeSeed()

func hashID(id *format.ID) uint32 { return uint32(maphash.Bytes(idSeed, id[:])) }

// An idSet has some of a cut's IDs. Once it is filled it never changes.
//
// Every transaction passes through here on one goroutine, before any application can start. So the IDs and their hashes are
// gathered beforehand on all cores, and that goroutine only writes a word for each into a table that has no pointers.
type idSet struct {
	ids []format.ID // by index in the cut
	// slots is a table with linear probing, at most half full. Each has a hash above one more than an index, or is zero.
	slots []uint64
}

func newIDSet(size int) *idSet {
	return &idSet{ids: make([]format.ID, size), slots: make([]uint64, 1<<bits.Len(uint(2*size)))}
}

// slotOf returns the slot that has an ID, or the vacant one that it would take.
func (s *idSet) slotOf(id *format.ID, hash uint32) *uint64 {
	for i := int(hash); ; i++ {
		slot := &s.slots[i&(len(s.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == hash && s.ids[uint32(*slot)-1] == *id {
			return slot
		}
	}
}

func (s *idSet) expect(hash uint32) { prefetch.At(&s.slots[int(hash)&(len(s.slots)-1)], 1) }

// add adds the ID at an index, and reports whether it is new.
func (s *idSet) add(index int, hash uint32) bool {
	slot := s.slotOf(&s.ids[index], hash)
	if *slot != 0 {
		return false
	}
	*slot = uint64(hash)<<32 | uint64(index+1)
	return true
}

func (s *idSet) has(id *format.ID, hash uint32) bool { return *s.slotOf(id, hash) != 0 }

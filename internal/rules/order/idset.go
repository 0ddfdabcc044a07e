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

// idSlots find IDs that lie elsewhere, by linear probing. Each has a hash above one more than an index, or is zero.
// They have no pointers, and a search for a new ID reads one line of the cache, which can be fetched beforehand.
type idSlots []uint64

// newIDSlots returns slots that so many IDs fill by half at most.
func newIDSlots(ids int) idSlots { return make(idSlots, 1<<bits.Len(uint(2*ids))) }

func slotFor(index int, hash uint32) uint64 { return uint64(hash)<<32 | uint64(index+1) }

// home scales the hash to the table, so that doubling reads and writes the slots in order.
func (s idSlots) home(hash uint32) int { return int(uint64(hash) * uint64(len(s)) >> 32) }

// find returns the slot whose index has the ID that is sought, or the vacant one that it would take.
func (s idSlots) find(hash uint32, isAt func(index int) bool) *uint64 {
	for i := s.home(hash); ; i++ {
		if slot := &s[i&(len(s)-1)]; *slot == 0 || uint32(*slot>>32) == hash && isAt(int(uint32(*slot)-1)) {
			return slot
		}
	}
}

func (s idSlots) expect(hash uint32) { prefetch.At(&s[s.home(hash)], 16) }

func (s idSlots) doubled() idSlots {
	larger := make(idSlots, 2*len(s))
	clear(larger) // A fresh page that is read before it is written faults twice.
	for _, slot := range s {
		if slot != 0 {
			*larger.find(uint32(slot>>32), func(int) bool { return false }) = slot
		}
	}
	return larger
}

// An idSet has some of a cut's IDs. Once it is filled it never changes.
//
// Every transaction passes through here on one goroutine, before any application can start. So the IDs and their hashes are
// gathered beforehand on all cores, and that goroutine only writes a word for each.
type idSet struct {
	ids   []format.ID // by index in the cut
	slots idSlots
}

func newIDSet(size int) *idSet { return &idSet{make([]format.ID, size), newIDSlots(size)} }

func (s *idSet) slotOf(id *format.ID, hash uint32) *uint64 {
	return s.slots.find(hash, func(index int) bool { return s.ids[index] == *id })
}

// add adds the ID at an index, and reports whether it is new.
func (s *idSet) add(index int, hash uint32) bool {
	slot := s.slotOf(&s.ids[index], hash)
	if *slot != 0 {
		return false
	}
	*slot = slotFor(index, hash)
	return true
}

func (s *idSet) has(id *format.ID, hash uint32) bool { return *s.slotOf(id, hash) != 0 }

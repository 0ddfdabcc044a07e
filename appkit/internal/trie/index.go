package trie

import (
	"bytes"
	"hash/maphash"
	"unsafe"

	"tidewater.example/megablock/internal/base/prefetch"
)

// An index finds a key's leaf in two cache misses, where the trie takes ten. It
// is a hash table with linear probing. A key's tag is seeded anew in each
// process, so nobody can choose keys that cluster.
type index struct {
	seed   maphash.Seed
	memory []byte
	slots  []slot // a power of two of them, at most three quarters full
	count  int
}

type slot struct {
	tag  uint32
	leaf ref
}

// An edit says that the key with a tag moved from one leaf to another. A zero
// ref stands for absence.
type edit struct {
	tag      uint32
	from, to ref
}

const minSlots = 512

func newIndex() index {
	x := index{seed: maphash.MakeSeed()}
	x.resize(minSlots)
	return x
}

func (x *index) tag(key []byte) uint32 { return uint32(maphash.Bytes(x.seed, key)) }

// home scales the tag to the table, so that growing copies slots in order.
func (x *index) home(tag uint32) int { return int(uint64(tag) * uint64(len(x.slots)) >> 32) }

func (x *index) after(i int) int { return (i + 1) & (len(x.slots) - 1) }

func (x *index) find(a *arena, tag uint32, key []byte) *node {
	for i := x.home(tag); x.slots[i].leaf != 0; i = x.after(i) {
		if x.slots[i].tag != tag {
			continue
		}
		a.expect(x.slots[i].leaf)
		if n := a.node(x.slots[i].leaf); bytes.Equal(n.key(), key) {
			return n
		}
	}
	return nil
}

// expect prefetches the slots of keys, and then the leaves that those name.
func (x *index) expect(a *arena, keys [][]byte) {
	tags, slots, leaves := make([]uint32, 0, MaxExpected), make([]*slot, 0, MaxExpected), make([]*node, 0, 2*MaxExpected)
	for _, key := range keys {
		tag := x.tag(key)
		tags, slots = append(tags, tag), append(slots, &x.slots[x.home(tag)])
	}
	prefetch.Each(slots, 32) // A probe may run on into the next line.
	for _, tag := range tags {
		for i := x.home(tag); x.slots[i].leaf != 0; i = x.after(i) {
			if x.slots[i].tag == tag {
				n := a.node(x.slots[i].leaf)
				leaves = append(leaves, n, n.beyond())
				break
			}
		}
	}
	prefetch.Each(leaves, typicalLeafBytes-nodeBytes)
}

func (x *index) apply(edits []edit) {
	const ahead = 16
	for at, e := range edits {
		prefetch.At(&x.slots[x.home(edits[min(at+ahead, len(edits)-1)].tag)], 1)
		if e.from == 0 && 4*(x.count+1) > 3*len(x.slots) {
			x.resize(2 * len(x.slots))
		}
		i := x.seek(e.tag, e.from)
		switch {
		case e.to == 0:
			x.remove(i)
			x.count--
		case e.from == 0:
			x.slots[i] = slot{e.tag, e.to}
			x.count++
		default:
			x.slots[i].leaf = e.to
		}
	}
}

// seek returns the first slot from the tag's home on that holds leaf, which
// may be zero to ask for a vacancy.
func (x *index) seek(tag uint32, leaf ref) int {
	i := x.home(tag)
	for ; x.slots[i].leaf != leaf; i = x.after(i) {
		if x.slots[i].leaf == 0 {
			panic("trie: a leaf is missing from the index")
		}
	}
	return i
}

// remove empties a slot, and moves back the later ones that probed past it.
func (x *index) remove(hole int) {
	mask := len(x.slots) - 1
	for i := x.after(hole); x.slots[i].leaf != 0; i = x.after(i) {
		if (i-x.home(x.slots[i].tag))&mask >= (i-hole)&mask {
			x.slots[hole], hole = x.slots[i], i
		}
	}
	x.slots[hole] = slot{}
}

func (x *index) resize(slots int) {
	oldMemory, oldSlots := x.memory, x.slots
	x.memory = mapMemory(slots * int(unsafe.Sizeof(slot{})))
	preferHugePages(x.memory)
	x.slots = unsafe.Slice((*slot)(unsafe.Pointer(&x.memory[0])), slots)
	for _, s := range oldSlots {
		if s.leaf != 0 {
			x.slots[x.seek(s.tag, 0)] = s
		}
	}
	if oldMemory != nil {
		unmapMemory(oldMemory)
	}
}

func (x *index) unmap() {
	unmapMemory(x.memory)
	x.memory, x.slots = nil, nil
}

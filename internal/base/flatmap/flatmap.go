// Package flatmap is a hash table whose slots can be fetched before they are needed.
//
// A table of a hundred thousand random keys misses the processor's cache at every step, and Go's map gives no way to overlap
// those misses. A loop that calls [Map.Expect] for the key [Ahead] places on takes under half the time. Without that, use a map.
package flatmap

import (
	"hash/maphash"
	"unsafe"

	"tidewater.example/megablock/internal/base/prefetch"
)

// Ahead is about how many steps of a loop a fetch from memory takes.
const Ahead = 12

const (
	// A map is split into shards, each of which grows by itself, so that no step moves more than a small part of it.
	shardBits = 6
	// A shard has at least leastSlots. It doubles when half of them are used, and halves when under one in sparse is.
	leastSlots, sparse = 8, 16
)

// seed is secret, or those who choose the keys could make them pile up.
var seed = maphash.MakeSeed()

// A Map is not safe for concurrent use. The zero value is empty. A pointer to a value lasts until a key is next added or deleted.
type Map[K comparable, V any] struct {
	shards [1 << shardBits]shard[K, V]
	count  int
}

// A shard is probed linearly.
type shard[K comparable, V any] struct {
	slots []slot[K, V] // a power of two, or none
	used  int
}

type slot[K comparable, V any] struct {
	value V
	hash  uint32 // zero if it is free
	key   K
}

func (m *Map[K, V]) locate(key *K) (*shard[K, V], uint32) {
	hash := maphash.Comparable(seed, *key)
	return &m.shards[hash>>(64-shardBits)], uint32(hash) | 1<<31
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

// Expect starts to fetch a key's slot.
func (m *Map[K, V]) Expect(key *K) {
	if s, hash := m.locate(key); len(s.slots) > 0 {
		at := &s.slots[hash&s.mask()]
		prefetch.At(at, 2*int(unsafe.Sizeof(*at))) // A search or a deletion mostly looks at the next too.
	}
}

// Get returns a key's value, or nil.
func (m *Map[K, V]) Get(key *K) *V {
	if s, hash := m.locate(key); s.used > 0 {
		if at := &s.slots[s.find(key, hash)]; at.hash != 0 {
			return &at.value
		}
	}
	return nil
}

// Put returns a key's value, which is zero if the key is new.
func (m *Map[K, V]) Put(key *K) (value *V, isNew bool) {
	s, hash := m.locate(key)
	if 2*s.used >= len(s.slots) {
		s.resize(max(2*len(s.slots), leastSlots))
	}
	at := &s.slots[s.find(key, hash)]
	if isNew = at.hash == 0; isNew {
		at.hash, at.key = hash, *key
		s.used++
		m.count++
	}
	return &at.value, isNew
}

// Delete removes a key, and returns the value that it had.
func (m *Map[K, V]) Delete(key *K) (value V, found bool) {
	s, hash := m.locate(key)
	if s.used == 0 {
		return value, false
	}
	at := s.find(key, hash)
	if s.slots[at].hash == 0 {
		return value, false
	}
	value = s.slots[at].value
	s.remove(at)
	s.shrink()
	m.count--
	return value, true
}

// DeleteFunc calls drop once for each key, in no order, and deletes those for which it says so. It must not use the map.
func (m *Map[K, V]) DeleteFunc(drop func(*K, *V) bool) {
	for i := range m.shards {
		s := &m.shards[i]
		if s.used == 0 {
			continue
		}
		free := uint32(0) // No key moves past a free slot, so a round that begins at one meets each once.
		for s.slots[free].hash != 0 {
			free++
		}
		for at := (free + 1) & s.mask(); at != free; {
			if entry := &s.slots[at]; entry.hash != 0 && drop(&entry.key, &entry.value) {
				s.remove(at)
				m.count--
			} else {
				at = (at + 1) & s.mask()
			}
		}
		s.shrink()
	}
}

func (s *shard[K, V]) mask() uint32 { return uint32(len(s.slots) - 1) }

// find returns the place of a key, or else the free one that it would get.
func (s *shard[K, V]) find(key *K, hash uint32) uint32 {
	for at := hash & s.mask(); ; at = (at + 1) & s.mask() {
		if entry := &s.slots[at]; entry.hash == 0 || entry.hash == hash && entry.key == *key {
			return at
		}
	}
}

// remove frees a slot, and moves back the keys whose search would now end there.
func (s *shard[K, V]) remove(hole uint32) {
	mask := s.mask()
	for at := (hole + 1) & mask; s.slots[at].hash != 0; at = (at + 1) & mask {
		if (at-s.slots[at].hash)&mask >= (at-hole)&mask {
			s.slots[hole], hole = s.slots[at], at
		}
	}
	s.slots[hole] = slot[K, V]{}
	s.used--
}

func (s *shard[K, V]) shrink() {
	if len(s.slots) > sparse*max(s.used, leastSlots) {
		s.resize(len(s.slots) / 2)
	}
}

func (s *shard[K, V]) resize(slots int) {
	old := s.slots
	s.slots = make([]slot[K, V], slots)
	for i := range old {
		if entry := &old[i]; entry.hash != 0 {
			s.slots[s.find(&entry.key, entry.hash)] = *entry
		}
	}
}

package keyset

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/prefetch"
)

const (
	// tableShards keeps a shard of a full table at under a megabyte, so that no height waits long for one to be rebuilt.
	tableShards = 4096
	// Changes of over jobEntries are put by writers side by side, each into shards of its own.
	jobEntries, writers = 2048, 4
	// lookAhead is how many entries early the memory is asked for.
	lookAhead = 12
)

// seed keeps anyone from choosing keys that crowd one place. No result depends on it.
var seed = maphash.MakeSeed()

// A table has the ends of keys, at about 35 bytes each, where Go's map would take over 50. A key whose end has passed
// stays until its shard is next rebuilt, and counts as absent meanwhile. So no result depends on when that is. Nil is empty.
type table struct {
	shards [tableShards]shard
	swept  int // the last shard that was looked at for keys that have ended
}

// An entry with the zero tag is a vacant slot.
type entry struct {
	tag format.KeyTag
	end Minute
}

type shard struct {
	slots []entry // probed in turn
	room  int     // the vacant slots that may still be taken
}

func newTable() *table { return new(table) }

func hashOf(tag format.KeyTag) uint64 { return maphash.Comparable(seed, tag) }

func (s *shard) home(hash uint64) int {
	at, _ := bits.Mul64(hash, uint64(len(s.slots)))
	return int(at)
}

// find returns a tag's slot, or else the vacant one that it would take.
func (s *shard) find(hash uint64, tag format.KeyTag) *entry {
	for at := s.home(hash); ; at++ {
		if at == len(s.slots) {
			at = 0
		}
		if e := &s.slots[at]; e.tag == tag || e.tag == (format.KeyTag{}) {
			return e
		}
	}
}

func (t *table) expect(tag format.KeyTag) {
	if t != nil {
		t.expectHash(hashOf(tag))
	}
}

func (t *table) expectHash(hash uint64) {
	if s := &t.shards[hash%tableShards]; s.slots != nil {
		prefetch.At(&s.slots[s.home(hash)], 128)
	}
}

func (t *table) end(tag format.KeyTag) Minute {
	if t == nil {
		return 0
	}
	hash := hashOf(tag)
	if s := &t.shards[hash%tableShards]; s.slots != nil {
		return s.find(hash, tag).end
	}
	return 0
}

// put sets the end of a tag, at a time that never falls.
func (t *table) put(e entry, time int64) { t.putHashed(hashOf(e.tag), e, time) }

func (t *table) putHashed(hash uint64, e entry, time int64) {
	s := &t.shards[hash%tableShards]
	if s.room == 0 {
		s.rebuild(s.countLive(time), hash, time)
	}
	slot := s.find(hash, e.tag)
	if slot.tag != e.tag {
		s.room--
	}
	*slot = e
}

// putAll is put for many entries, of which no two have one tag.
func (t *table) putAll(count int, at func(int) entry, time int64) {
	write := func(writer, of uint64) {
		type hashed struct {
			hash uint64
			entry
		}
		own := make([]hashed, 0, min(count, jobEntries))
		for next := 0; next < count; own = own[:0] {
			for ; next < count && len(own) < cap(own); next++ {
				e := at(next)
				if hash := hashOf(e.tag); hash%tableShards*of/tableShards == writer {
					own = append(own, hashed{hash, e})
				}
			}
			for i, h := range own {
				t.expectHash(own[min(i+lookAhead, len(own)-1)].hash)
				t.putHashed(h.hash, h.entry, time)
			}
		}
	}
	if count <= jobEntries {
		write(0, 1)
		return
	}
	var all sync.WaitGroup
	for writer := range uint64(writers) {
		all.Go(func() { write(writer, writers) })
	}
	all.Wait()
}

func (s *shard) countLive(time int64) (live int) {
	for i := range s.slots {
		if s.slots[i].end.Lasts(time) {
			live++
		}
	}
	return live
}

// rebuild leaves a shard about 60% full, with room up to 85%. The lot keeps the shards from all coming due at one height.
func (s *shard) rebuild(live int, lot uint64, time int64) {
	old := s.slots
	s.slots = make([]entry, 8+live*(145+int(lot/tableShards%45))/100)
	s.room = len(s.slots)*85/100 - live
	for _, e := range old {
		if e.end.Lasts(time) {
			*s.find(hashOf(e.tag), e.tag) = e
		}
	}
}

// sweep looks at the next shard, and shrinks it if it is mostly dead. So the memory of a rush comes back even if few keys follow.
func (t *table) sweep(time int64) {
	t.swept = (t.swept + 1) % tableShards
	s := &t.shards[t.swept]
	if live := s.countLive(time); len(s.slots) > 16+4*live {
		s.rebuild(live, 0, time)
	}
}

func (t *table) clone() *table {
	c := newTable()
	if t != nil {
		for i, s := range &t.shards {
			c.shards[i] = shard{slices.Clone(s.slots), s.room}
		}
	}
	return c
}

package trie

import (
	"bytes"
	"sync/atomic"
)

const (
	// coldSlots is several times the keys that are read from pages between two commits at full load.
	coldSlots = 1 << 16
	// maxColdBytes bounds what is copied into one.
	maxColdBytes = 256
)

// A coldIndex remembers what the head has for keys that were lately read from its pages. A key is read several times
// before it is written, and each search for its stub would take twenty cache misses. A key takes its slot from any other.
//
// A write puts a key in the [index], which is asked first. So a slot is cleared only when its key leaves that.
type coldIndex struct {
	slots atomic.Pointer[[coldSlots]coldSlot] // nil until there is one to fill
}

// A coldSlot's tag only spares a look at most entries of other keys, so it need not change with its entry.
type coldSlot struct {
	tag   atomic.Uint32
	entry atomic.Pointer[coldEntry]
}

type coldEntry struct{ key, value []byte }

func (c *coldIndex) find(tag uint32, key []byte) (value []byte, found bool) {
	if slots := c.slots.Load(); slots != nil && slots[tag%coldSlots].tag.Load() == tag {
		if e := slots[tag%coldSlots].entry.Load(); e != nil && bytes.Equal(e.key, key) {
			return e.value, true
		}
	}
	return nil, false
}

func (c *coldIndex) add(tag uint32, key, value []byte) {
	if len(key)+len(value) > maxColdBytes {
		return
	}
	if c.slots.Load() == nil {
		c.slots.CompareAndSwap(nil, new([coldSlots]coldSlot))
	}
	data := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	e := &coldEntry{key: data[:len(key)]}
	if len(value) > 0 {
		e.value = data[len(key):]
	}
	slot := &c.slots.Load()[tag%coldSlots]
	slot.entry.Store(e)
	slot.tag.Store(tag)
}

func (c *coldIndex) apply(edits []edit) {
	slots := c.slots.Load()
	for i := 0; slots != nil && i < len(edits); i++ {
		if edits[i].to == 0 {
			slots[edits[i].tag%coldSlots].entry.Store(nil)
		}
	}
}

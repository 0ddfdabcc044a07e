package appkit

import (
	"fmt"
	"iter"
	"slices"

	"tidewater.example/megablock/format/schema"
)

// fanOut is the most keys in a page of a [SortedTable]'s index. With addresses as keys, a new one
// among 100,000 then costs about 8,000 on the meter, and a scan about 200 a record.
const fanOut = 32

// A SortedTable is a [Table] that can be scanned in the order of its keys: by their first field that
// differs, numbers by size and the rest by their bytes. Its records are read and proved like any other's.
//
// The state is ordered by hashes, so it keeps its keys once more, as a B+ tree in the table NAME_index.
type SortedTable[K, R any] struct {
	records *Table[K, R]
	pages   *Table[uint64, page[K]] // the root is number 0
}

// A page without children is a leaf. Otherwise child i has the keys below keys[i], and the last has the rest.
// A page goes when it is empty, and is never merged.
type page[K any] struct {
	made     uint64 // in the root: how many pages there have been
	children []uint64
	keys     []K
}

// Sorted returns a table with an index. It must be empty or have had one all along, and from then on is used only
// through the result. Sorted panics if its name has over 26 bytes, or its key no field, a list or a portion.
func Sorted[K, R any](t *Table[K, R]) *SortedTable[K, R] {
	if len(t.key) == 0 || slices.ContainsFunc(t.key, func(f field) bool { return f.shape == shapeList || f.shape == shapePortion }) {
		panic(fmt.Sprintf("appkit: table %s cannot be sorted by%s", t.name, t.key))
	}
	return &SortedTable[K, R]{t, NewTable[uint64, page[K]](t.name + "_index")}
}

func (t *SortedTable[K, R]) declare(s *schema.Schema) { Schema{t.records, t.pages}.declare(s) }

// Get is [Table.Get].
func (t *SortedTable[K, R]) Get(r Reader, key K) R { return t.records.Get(r, key) }

// Lookup is [Table.Lookup].
func (t *SortedTable[K, R]) Lookup(r Reader, key K) (R, bool) { return t.records.Lookup(r, key) }

// Set is [Table.Set].
func (t *SortedTable[K, R]) Set(w Writer, key K, record R) {
	if _, stored := t.records.Lookup(w, key); !stored {
		t.insert(w, key)
	}
	t.records.Set(w, key, record)
}

// Delete is [Table.Delete].
func (t *SortedTable[K, R]) Delete(w Writer, key K) {
	if _, stored := t.records.Lookup(w, key); stored {
		t.remove(w, key)
		t.records.Delete(w, key)
	}
}

// setUnread and deleteUnread ask the index whether there is a record, which for a large one costs less than reading it.
func (t *SortedTable[K, R]) setUnread(w Writer, key K, record R) {
	if !t.indexed(w, key) {
		t.insert(w, key)
	}
	t.records.Set(w, key, record)
}

func (t *SortedTable[K, R]) deleteUnread(w Writer, key K) {
	if t.indexed(w, key) {
		t.remove(w, key)
		t.records.Delete(w, key)
	}
}

func (t *SortedTable[K, R]) indexed(r Reader, key K) bool {
	path := t.descend(r, key)
	_, found := slices.BinarySearchFunc(path[len(path)-1].keys, key, t.records.key.compare)
	return found
}

// From yields the records from a key on, in order. The meter bounds a scan, so keep the key at which to go on.
// The loop may change the table: it then skips what it has deleted, and may or may not see what it has added.
func (t *SortedTable[K, R]) From(r Reader, first K) iter.Seq2[K, R] {
	return func(yield func(K, R) bool) {
		for from, more := first, true; more; {
			path := t.descend(r, from)
			leaf := path[len(path)-1]
			for _, key := range leaf.keys[leaf.at:] {
				if record, ok := t.records.Lookup(r, key); ok && !yield(key, record) {
					return
				}
			}
			more = false
			for _, s := range path[:len(path)-1] {
				if s.at < len(s.keys) {
					from, more = s.keys[s.at], true
				}
			}
		}
	}
}

// A step is a page on the way to a key, and the child that leads on, or in the leaf the key's place.
type step[K any] struct {
	page[K]
	number uint64
	at     int
}

func (t *SortedTable[K, R]) descend(r Reader, key K) (path []step[K]) {
	for number := uint64(0); ; {
		s := step[K]{page: t.pages.Get(r, number), number: number}
		at, found := slices.BinarySearchFunc(s.keys, key, t.records.key.compare)
		if s.at = at; s.children == nil {
			return append(path, s)
		}
		if found {
			s.at++
		}
		path, number = append(path, s), s.children[s.at]
	}
}

func (t *SortedTable[K, R]) insert(w Writer, key K) {
	path := t.descend(w, key)
	root, depth := &path[0], len(path)-1
	path[depth].keys = slices.Insert(path[depth].keys, path[depth].at, key)
	made := root.made
	add := func(p page[K]) uint64 {
		root.made++
		t.pages.Set(w, root.made, p)
		return root.made
	}
	for ; len(path[depth].keys) > fanOut; depth-- {
		low, between, high := path[depth].split()
		if depth == 0 {
			root.children, root.keys = []uint64{add(low), add(high)}, []K{between}
			break
		}
		t.pages.Set(w, path[depth].number, low)
		parent := &path[depth-1]
		parent.keys, parent.children = slices.Insert(parent.keys, parent.at, between), slices.Insert(parent.children, parent.at+1, add(high))
	}
	t.pages.Set(w, path[depth].number, path[depth].page)
	if depth > 0 && root.made != made {
		t.pages.Set(w, 0, root.page)
	}
}

func (p page[K]) split() (low page[K], between K, high page[K]) {
	half := len(p.keys) / 2
	if p.children == nil {
		return page[K]{keys: p.keys[:half]}, p.keys[half], page[K]{keys: p.keys[half:]}
	}
	return page[K]{keys: p.keys[:half], children: p.children[:half+1]}, p.keys[half], page[K]{keys: p.keys[half+1:], children: p.children[half+1:]}
}

func (t *SortedTable[K, R]) remove(w Writer, key K) {
	for _, s := range slices.Backward(t.descend(w, key)) {
		if s.children != nil {
			s.children = slices.Delete(s.children, s.at, s.at+1)
			s.at = max(s.at-1, 0)
		}
		if len(s.keys) > 0 {
			s.keys = slices.Delete(s.keys, s.at, s.at+1)
		}
		if len(s.keys)+len(s.children) > 0 {
			t.pages.Set(w, s.number, s.page)
			return
		}
		t.pages.Delete(w, s.number)
	}
}

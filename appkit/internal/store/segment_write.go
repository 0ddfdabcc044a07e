package store

import (
	"bytes"
	"math/bits"
	"slices"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/prefetch"
)

// A segmentWriter sorts the entries of some steps by region, without moving their bytes.
type segmentWriter struct {
	pieces  []piece
	entries []entry // by falling step, and within one as they were written
	counts  [trie.Regions]int
	keys    [locatedKeys]trie.Change // scratch

	records []record   // of the current region
	seen    []position // a hash table of each key's last one among those

	changed []trie.Change // each key once
}

// A piece is entries of one step.
type piece struct {
	step int
	data []byte
}

// An entry is where a record will come from.
type entry struct {
	offset int
	piece  uint32
	region trie.Region
}

// A writtenSegment awaits its place in the log.
type writtenSegment struct {
	*segment
	paths []string // of its tables
	// changed has the keys that its steps have changed, sorted and without values. Finding them apart would sort each write once more.
	changed []trie.Change
}

// writeSegment writes the cells of the steps that lead to a height.
func (d *disk) writeSegment(steps []wayBack, to format.Height) (writtenSegment, error) {
	table := &tableWriter{disk: d, cells: "segment"}
	const leastEntryBytes = 40
	s, size := &segment{to: to}, 0
	for _, back := range steps {
		s.steps, size = append(s.steps, back.step), size+back.undo.Bytes()+len(back.summaries)
	}
	w := &segmentWriter{entries: make([]entry, 0, size/leastEntryBytes)}
	for step, back := range slices.Backward(steps) {
		for _, data := range back.undo {
			if err := w.add(piece{step, data}, bucketsOf); err != nil {
				return writtenSegment{}, err
			}
		}
		if err := w.add(piece{step, back.summaries}, parentsOf); err != nil {
			return writtenSegment{}, err
		}
	}

	write := func(kind byte, region trie.Region, cell []byte) {
		if s.bytes += int64(len(cell)); len(cell) > 0 {
			s.regions[region/8] |= 1 << (region % 8)
			table.write(cellKey(s.from(), kind, region), cell)
		}
	}
	// The table takes all first cells before the later ones.
	var later [trie.Regions][]byte
	var cells [shortcutCell][]byte
	sorted := w.sorted()
	w.changed = make([]trie.Change, 0, len(sorted)/3)
	for region := range trie.Regions {
		w.fill(&cells, sorted[:w.counts[region]])
		write(firstCell, region, cells[firstCell])
		later[region], sorted = bytes.Clone(cells[laterCell]), sorted[w.counts[region]:]
	}
	for region := range trie.Regions {
		write(laterCell, region, later[region])
	}
	trie.SetPaths(w.changed)
	err := table.finish()
	return writtenSegment{s, table.paths, trie.Sorted(w.changed)}, err
}

// locatedKeys is how many keys are hashed together.
const locatedKeys = 64

// A locator gives each entry the region of its key.
type locator func(entries []entry, keys []trie.Change)

func bucketsOf(entries []entry, keys []trie.Change) {
	trie.SetPaths(keys)
	for i := range keys {
		entries[i].region = keys[i].Path.Bucket()
	}
}

func parentsOf(entries []entry, keys []trie.Change) {
	for i := range keys {
		entries[i].region = trie.Region(keys[i].Key[0])
	}
}

func (w *segmentWriter) add(p piece, locate locator) error {
	w.pieces = append(w.pieces, p)
	for rest := p.data; len(rest) > 0; {
		first, keys := len(w.entries), w.keys[:0]
		for len(rest) > 0 && len(keys) < locatedKeys {
			key, _, after, err := trie.CutPair(rest)
			if err != nil {
				return err
			}
			w.entries = append(w.entries, entry{offset: len(p.data) - len(rest), piece: uint32(len(w.pieces) - 1)})
			keys, rest = append(keys, trie.Change{Key: key}), after
		}
		locate(w.entries[first:], keys)
	}
	return nil
}

// sorted returns the entries by region, and counts them. Within a region their order
// is reversed, so the steps rise, and an entry comes before those that it overrides.
func (w *segmentWriter) sorted() []entry {
	for _, e := range w.entries {
		w.counts[e.region]++
	}
	ends, sorted := w.counts, make([]entry, len(w.entries))
	for region := 1; region < len(ends); region++ {
		ends[region] += ends[region-1]
	}
	for _, e := range w.entries {
		ends[e.region]--
		sorted[ends[e.region]] = e
	}
	return sorted
}

// fill makes the cells of one region.
func (w *segmentWriter) fill(cells *[shortcutCell][]byte, entries []entry) {
	for _, e := range entries {
		prefetch.At(&w.pieces[e.piece].data[e.offset], typicalWriteBytes)
	}
	cells[firstCell], cells[laterCell], w.records = cells[firstCell][:0], cells[laterCell][:0], w.records[:0]
	w.seen = append(w.seen[:0], make([]position, 1<<bits.Len(uint(2*len(entries))))...)
	for _, e := range entries {
		p := &w.pieces[e.piece]
		r := record{step: p.step}
		if r.key, r.value, _, _ = trie.CutPair(p.data[e.offset:]); e.region < trie.FirstBucket {
			r.key = r.key[1:]
		}
		last := w.lastOf(r.key)
		if *last == 0 {
			if cells[firstCell] = r.append(cells[firstCell]); e.region >= trie.FirstBucket {
				w.changed = append(doubled(w.changed, 1), trie.Change{Key: r.key})
			}
		} else if w.records[*last-1].step < r.step {
			cells[laterCell] = r.append(cells[laterCell])
		}
		w.records = append(w.records, r)
		*last = position(len(w.records))
	}
}

// lastOf returns the slot with a key's last record, or the vacant one for it.
func (w *segmentWriter) lastOf(key []byte) *position {
	for i := int(hashKey(key)); ; i++ {
		if p := &w.seen[i&(len(w.seen)-1)]; *p == 0 || bytes.Equal(w.records[*p-1].key, key) {
			return p
		}
	}
}

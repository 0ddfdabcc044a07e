package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// shortcutSegments is how many segments a shortcut spans: about ten minutes. It is made once as many
	// more have followed, so the default reach needs none, and a read of yesterday visits 400 cells for 17,000.
	shortcutSegments = 128
	// maxRecalledBytes bounds what one region of a past height takes in memory. An honest bucket
	// has a 4,096th of the state, but keys can be ground into one.
	maxRecalledBytes = 32 << 20
)

// A leafLog is the saved part of the log of changed leaves: see [segment]. It is safe for concurrent use.
type leafLog struct {
	dbMu sync.RWMutex // keeps readers from a closed database
	db   *pebble.DB

	mu       sync.Mutex
	segments []*segment // by rising height, each leading to the next; replaced, never changed
	end      state      // where the last leads; held
}

// set replaces the log's contents with what has just been saved or loaded.
func (l *leafLog) set(segments []*segment, end state) {
	end.tree.Hold()
	l.mu.Lock()
	old := l.end.tree
	l.segments, l.end = segments, end
	l.mu.Unlock()
	if old != nil {
		old.Release()
	}
}

// endTree returns the saved tree, only to be compared.
func (l *leafLog) endTree() *trie.Tree {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end.tree
}

func (l *leafLog) close() {
	l.dbMu.Lock()
	defer l.dbMu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.end.tree != nil {
		l.end.tree.Release()
	}
	l.db, l.segments, l.end = nil, nil, state{}
}

// A trail is the log from one step on. It holds the state at its end until it is released.
type trail struct {
	step
	log      *leafLog
	segments []*segment
	index    int // of the step, in the first segment
	end      state
	allowed  *allowance // or nil
}

// since returns the trail of the first step at a height or above it, if there is one.
func (l *leafLog) since(height format.Height) (*trail, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	segments, index := stepsSince(l.segments, height)
	if len(segments) == 0 {
		return nil, false
	}
	return &trail{segments[0].steps[index], l, segments, index, state{l.end.height, l.end.tree.Hold()}, nil}, true
}

// stepsSince returns the segments from the first step at a height or above it, and the index of that step.
func stepsSince(segments []*segment, height format.Height) (_ []*segment, index int) {
	first, _ := slices.BinarySearchFunc(segments, height, func(s *segment, height format.Height) int {
		return cmp.Compare(s.steps[len(s.steps)-1].height, height)
	})
	if first < len(segments) {
		index, _ = slices.BinarySearchFunc(segments[first].steps, height, func(s step, height format.Height) int { return cmp.Compare(s.height, height) })
	}
	return segments[first:], index
}

func (t *trail) release() { t.end.tree.Release() }

// past is the [trie.Past] of the trail's step, as seen from its end.
func (t *trail) past(region trie.Region) (map[string][]byte, error) {
	values, scanned, err := t.log.firstRecords(t.segments, t.index, region)
	if pruned := t.log.checkUnpruned(t.height); pruned != nil {
		return nil, pruned
	}
	if err == nil && t.allowed != nil && region >= trie.FirstBucket {
		err = t.allowed.spend(scanned + len(values)*trie.RecordOverhead)
	}
	return values, err
}

// checkUnpruned follows a reading of the cells from a height on. A save prunes
// the list before the cells, so if the list still has them, none was missed.
func (l *leafLog) checkUnpruned(height format.Height) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 || l.segments[0].from() > height {
		return fmt.Errorf("%w: %d has just been pruned", protocol.ErrHeightNotKept, height)
	}
	return nil
}

// A cellRow is a segment's cells of one kind, whose records count from a step on.
type cellRow struct {
	*segment
	kind byte
	step int
}

// cellsSince yields, oldest first, the cells that have each key's first record from a step of the first segment on.
func cellsSince(segments []*segment, step int) iter.Seq[cellRow] {
	return func(yield func(cellRow) bool) {
		for rest, step := segments, step; len(rest) > 0; step = 0 {
			s, kind, spanned := rest[0], byte(firstCell), 1
			if step == 0 && s.shortcut > 0 {
				kind, spanned = shortcutCell, shortcutSegments
			}
			if !yield(cellRow{s, kind, step}) || step > 0 && !yield(cellRow{s, laterCell, step}) {
				return
			}
			rest = rest[spanned:]
		}
	}
}

var errCrowded = fmt.Errorf("%w: too much has changed beside that key", protocol.ErrHeightNotKept)

// firstRecords returns the value in each key's first record in a region, from a step of the first segment on, and the bytes of all that it has read.
func (l *leafLog) firstRecords(segments []*segment, step int, region trie.Region) (_ map[string][]byte, scanned int, _ error) {
	l.dbMu.RLock()
	defer l.dbMu.RUnlock()
	if l.db == nil {
		return nil, 0, errClosed
	}
	values, size := map[string][]byte{}, int64(0)
	take := func(r record) {
		scanned += len(r.key) + len(r.value)
		if _, known := values[string(r.key)]; !known && r.step >= step && size <= maxRecalledBytes {
			values[string(r.key)] = bytes.Clone(r.value)
			size += int64(trie.RecordOverhead + len(r.key) + len(r.value))
		}
	}
	for c := range cellsSince(segments, step) {
		if region < trie.FirstBucket && len(values) == trie.Fanout {
			break
		}
		if step = c.step; c.kind != shortcutCell && !c.changes(region) {
			continue
		}
		if err := l.readCell(cellKey(c.from(), c.kind, region), take); err != nil {
			return nil, 0, fmt.Errorf("read the changes after height %d: %w", c.from(), err)
		}
		if size > maxRecalledBytes {
			return nil, 0, errCrowded
		}
	}
	return values, scanned, nil
}

func (l *leafLog) readCell(key []byte, yield func(record)) error {
	cell, closer, err := l.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	return eachRecord(cell, yield)
}

// A Reach says how far the log goes back: so many Heights, unless those take more than so many Bytes, and the disk is short.
type Reach struct {
	Heights int
	Bytes   int64
	rounded float64 // by how much Heights is above the exact number: see [Reach.towards]
	spare   int64   // zero for spareBytes; only tests with tiny disks set it
}

// outOfReach returns how many of the first segments may go. Those with any of the last least heights may not.
func outOfReach(segments []*segment, reach Reach, least int) int {
	newest, size := segments[len(segments)-1].to, int64(0)
	for i, s := range slices.Backward(segments) {
		size += s.bytes
		age := newest - s.steps[len(s.steps)-1].height
		if age > format.Height(least) && (age > format.Height(reach.Heights) || size > reach.Bytes) {
			return i + 1
		}
	}
	return 0
}

// shortcutDue returns the index of the segment that should now get a shortcut, if any should.
func shortcutDue(segments []*segment) (index int, due bool) {
	index = len(segments) - 2*shortcutSegments
	if index < 0 {
		return 0, false
	}
	spanning := segments[max(index+1-shortcutSegments, 0) : index+1]
	return index, !slices.ContainsFunc(spanning, func(s *segment) bool { return s.shortcut > 0 })
}

// writeShortcut writes the shortcut across some segments, and returns the first with it.
func (l *leafLog) writeShortcut(w *tableWriter, across []*segment) (*segment, error) {
	first := *across[0]
	first.shortcut = across[len(across)-1].to
	var cell []byte
	changed := [trie.Regions]bool{0: true}
	for region := range trie.Regions {
		if !changed[region] {
			continue
		}
		values, _, err := l.firstRecords(across, 0, region)
		if err != nil {
			return nil, err
		}
		cell = cell[:0]
		for key, value := range values {
			cell = record{key: []byte(key), value: value}.append(cell)
			if region < trie.FirstBucket {
				changed[region.Child(int(key[0]))] = true
			}
		}
		if first.bytes += int64(len(cell)); len(cell) > 0 {
			w.write(cellKey(first.from(), shortcutCell, region), cell)
		}
	}
	return &first, nil
}

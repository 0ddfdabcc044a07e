package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// This file merges the net writes between two heights, for a copy that leaps. Whoever serves
// them is keeping the chain going, so they must cost far less than running those heights did.

const (
	groupsEachPage = trie.Fanout / protocol.WritesPages
	// maxMergedBytes bounds the memory for the records of one group. A copy that has missed more leaps in parts.
	maxMergedBytes = 64 << 20
	// maxScannedBytes bounds the work of finding one group's later records. All groups have about 4 GiB: the default reach at its highest rate.
	maxScannedBytes = 4 * maxMergedBytes
)

// Writes lends yield one of the [protocol.WritesPages] pages of the net writes that lead from one committed
// height to a later one, in pieces and in the order of their paths. Whoever applies them must check the root.
// Run is given the bulk of the work, which takes no lock that a commit needs.
func (s *Store) Writes(from, to format.Height, page int, run func(work func()), yield func([]trie.Change) error) (err error) {
	if page < 0 || page >= protocol.WritesPages {
		return fmt.Errorf("no page %d among %d", page, protocol.WritesPages)
	}
	m := s.beginMerge(from)
	if m != nil {
		defer m.end.tree.Release()
	}
	if m == nil || from >= to || !m.has(from) || !m.has(to) {
		return fmt.Errorf("%w: the writes from %d to %d", protocol.ErrHeightNotKept, from, to)
	}
	run(func() { err = m.page(from, to, page, yield) })
	return err
}

func (m *merge) page(from, to format.Height, page int, yield func([]trie.Change) error) error {
	if err := m.readUnsaved(page); err != nil {
		return err
	}
	for group := page * groupsEachPage; group < (page+1)*groupsEachPage; group++ {
		writes, err := m.writes(from, to, group)
		if err == nil {
			err = yield(writes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A merge has the steps from one height on, whether or not they are saved.
type merge struct {
	log      *leafLog
	segments []*segment
	unsaved  []wayBack
	end      state // where the last leads; held
	room     int   // see [maxMergedBytes]

	undone [][groupsEachPage][]trie.Change // by unsaved step: what the page's keys held before it

	// Each group uses these anew, since fresh memory would cost more than the merge.
	cells                 []byte
	records, olds, laters []trie.Change
}

func (s *Store) beginMerge(from format.Height) *merge {
	s.commitMu.Lock() // A commit queues its step last.
	defer s.commitMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.committed == nil || from < s.logFloor() {
		return nil
	}
	log := &s.saver.disk.log
	s.saver.mu.Lock()
	defer s.saver.mu.Unlock()
	log.mu.Lock()
	defer log.mu.Unlock()
	m := &merge{log: log, end: log.end, room: cmp.Or(s.options.mergedBytes, maxMergedBytes)}
	m.segments, _ = stepsSince(log.segments, from)
	// A save puts its steps in the log before it lets go of them.
	m.unsaved = slices.DeleteFunc(slices.Clone(s.saver.steps), func(back wayBack) bool { return back.height < max(from, log.end.height) })
	if len(m.unsaved) > 0 {
		m.end = state{s.height(), s.committed.tree}
	}
	m.end.tree.Hold()
	return m
}

func (m *merge) has(height format.Height) bool {
	segments, index := stepsSince(m.segments, height)
	return height == m.end.height || len(segments) > 0 && segments[0].steps[index].height == height ||
		slices.ContainsFunc(m.unsaved, func(back wayBack) bool { return back.height == height })
}

func (m *merge) readUnsaved(page int) error {
	m.undone = make([][groupsEachPage][]trie.Change, len(m.unsaved))
	for i, back := range m.unsaved {
		var err error
		if m.records, err = back.undo.AppendEntries(m.records[:0]); err != nil {
			return err
		}
		for _, c := range slices.Backward(m.records) {
			if group := int(c.Path.Bucket()-trie.FirstBucket) / trie.Fanout; group/groupsEachPage == page {
				m.undone[i][group%groupsEachPage] = append(m.undone[i][group%groupsEachPage], c)
			}
		}
	}
	return nil
}

// writes returns the net writes in one group of buckets.
func (m *merge) writes(from, to format.Height, group int) (_ []trie.Change, err error) {
	m.cells = m.cells[:0]
	if m.olds, err = m.appendHeld(m.olds[:0], from, to, group, nil); err != nil {
		return nil, err
	}
	if m.laters, err = m.appendHeld(m.laters[:0], to, m.end.height, group, firstOfEach(m.olds)); err != nil {
		return nil, err
	}
	news, changedLater := append(m.records[:0], m.olds...), m.laters
	if err := m.end.tree.Fill(news); err != nil {
		return nil, err
	}
	writes := news[:0]
	for i, c := range news {
		for len(changedLater) > 0 && bytes.Compare(changedLater[0].Path[:], c.Path[:]) < 0 {
			changedLater = changedLater[1:]
		}
		if len(changedLater) > 0 && changedLater[0].Path == c.Path {
			c, changedLater = changedLater[0], changedLater[1:]
		}
		if !bytes.Equal(c.Value, m.olds[i].Value) {
			writes = append(writes, c)
		}
	}
	return writes, nil
}

// firstOfEach returns a function that accepts the key of each of some changes once.
func firstOfEach(changes []trie.Change) func(key []byte) bool {
	var left map[string]bool
	return func(key []byte) bool {
		if left == nil {
			left = make(map[string]bool, len(changes))
			for _, c := range changes {
				left[string(c.Key)] = true
			}
		}
		first := left[string(key)]
		if first {
			delete(left, string(key))
		}
		return first
	}
}

// appendHeld appends, sorted, what those keys of a group held at a height that have changed from there until
// another, and perhaps some that have changed later. Unless wanted is nil, it may leave out the keys which that refuses.
func (m *merge) appendHeld(to []trie.Change, height, until format.Height, group int, wanted func(key []byte) bool) (_ []trie.Change, err error) {
	records := m.records[:0]
	if segments, index := stepsSince(m.segments, height); len(segments) > 0 {
		records, err = m.appendRecords(records, segments, index, until, trie.FirstBucket+trie.Region(group*trie.Fanout), wanted)
		if err := errors.Join(err, m.log.checkUnpruned(height)); err != nil {
			return nil, err
		}
		trie.SetPaths(records)
	}
	for i, back := range m.unsaved {
		if height <= back.height && back.height < until {
			records = append(records, m.undone[i][group%groupsEachPage]...)
		}
	}
	m.records = records
	slices.Reverse(records) // Each key's first record counts.
	return trie.AppendSorted(slices.Grow(to, len(records)), records), nil
}

// appendRecords appends the records in [trie.Fanout] buckets from a step of the first segment on, each key's first before its others.
// Their cells are neighbours on the disk, and to look up each by itself would read a whole block for it.
func (m *merge) appendRecords(records []trie.Change, segments []*segment, step int, until format.Height, first trie.Region, wanted func(key []byte) bool) (_ []trie.Change, err error) {
	l := m.log
	l.dbMu.RLock()
	defer l.dbMu.RUnlock()
	if l.db == nil {
		return nil, errClosed
	}
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{cellPrefix}, UpperBound: []byte{cellPrefix + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	scanned := 0
	for c := range cellsSince(segments, step) {
		if c.from() >= until {
			break
		}
		it.SetBounds(cellKey(c.from(), c.kind, first), cellKey(c.from(), c.kind, first+trie.Fanout))
		for it.First(); it.Valid() && err == nil; it.Next() {
			if scanned += len(it.Value()); scanned > maxScannedBytes || len(m.cells)+len(it.Value())+len(records)*trie.RecordOverhead > m.room {
				return nil, fmt.Errorf("%w: too much has changed since height %d", protocol.ErrBadQuery, segments[0].from())
			}
			err = eachRecord(it.Value(), func(r record) {
				if r.step >= c.step && (wanted == nil || wanted(r.key)) {
					records = append(records, trie.Change{Key: m.keep(r.key), Value: m.keep(r.value)})
				}
			})
		}
		if err := errors.Join(err, it.Error()); err != nil {
			return nil, fmt.Errorf("read the changes after height %d: %w", c.from(), err)
		}
	}
	return records, nil
}

// keep copies bytes of a cell, since the iterator moves on.
func (m *merge) keep(b []byte) []byte {
	m.cells = append(m.cells, b...)
	return slices.Clip(m.cells[len(m.cells)-len(b):])
}

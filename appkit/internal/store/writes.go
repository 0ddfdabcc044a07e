package store

// This file merges the net writes to a range between two heights from the log of changed leaves. Whoever serves
// them is keeping the chain going, so they must cost far less than running those heights did.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
)

// groupBits is the length of the prefix of the keys that are merged together.
const groupBits = trie.BucketBits / 2

// maxLookups take about as long as a reply's share of the log.
const maxLookups = 1024

// A merge has the steps from one height on, whether or not they are saved.
type merge struct {
	ranges.Want
	allowance
	log      *leafLog
	segments []*segment
	unsaved  []wayBack
	end      state // where the last leads; held

	wanted *trie.Reader // of that height
	// See [merge.appendLaters]: the bytes of the log that it has read in vain, and the keys that it has looked up since.
	wasted, lookups int

	// Each group uses these anew, since fresh memory would cost more than the merge.
	cells                 []byte
	records, olds, laters []trie.Change
}

// begin reports whether the log has both heights of a want. If so, the caller must release the merge's end.
func (m *merge) begin(s *Store, want ranges.Want) bool {
	s.commitMu.Lock() // A commit queues its step last.
	defer s.commitMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.committed == nil || want.Since < s.logFloor() || want.Since > want.Height {
		return false
	}
	log := &s.saver.disk.log
	s.saver.mu.Lock()
	defer s.saver.mu.Unlock()
	log.mu.Lock()
	defer log.mu.Unlock()
	m.Want, m.log, m.end = want, log, log.end
	m.segments, _ = stepsSince(log.segments, want.Since)
	// A save puts its steps in the log before it lets go of them.
	m.unsaved = slices.DeleteFunc(slices.Clone(s.saver.steps), func(back wayBack) bool { return back.height < max(want.Since, log.end.height) })
	if s.height() > log.end.height {
		m.end = state{s.height(), s.committed.tree}
	}
	if !m.has(want.Since) || !m.has(want.Height) {
		return false
	}
	m.end.tree.Hold()
	return true
}

func (m *merge) has(height format.Height) bool {
	segments, index := stepsSince(m.segments, height)
	return height == m.end.height || len(segments) > 0 && segments[0].steps[index].height == height ||
		slices.ContainsFunc(m.unsaved, func(back wayBack) bool { return back.height == height })
}

// appendWrites appends the net writes, a group at a time. Writes spread evenly, so it gives up as soon as
// the first groups show that all would be too many. The asker then takes the halves of the range.
func (m *merge) appendWrites(b []byte) (_ []byte, err error) {
	groups := 1 << max(groupBits-m.Bits, 0)
	for i := range groups {
		group := ranges.Range{Prefix: m.Prefix, Bits: max(m.Bits, groupBits)}
		group.Prefix[0] |= byte(i << (8 - groupBits))
		m.limit = sinceBytes * min(i+2, groups) / groups
		if b, err = m.appendGroup(b, group); err != nil {
			return nil, err
		} else if len(b) > trie.MaxRangeBytes*min(i+2, groups)/groups {
			return nil, trie.ErrNoRoom
		}
	}
	return b, nil
}

// appendGroup appends the net writes to a range within one group.
func (m *merge) appendGroup(b []byte, r ranges.Range) (_ []byte, err error) {
	m.cells = m.cells[:0]
	if m.olds, err = m.appendHeld(m.olds[:0], m.Since, m.Height, r); err != nil {
		return nil, err
	}
	if m.laters, err = m.appendLaters(m.laters[:0], r); err != nil {
		return nil, err
	}
	news, changedLater := append(m.records[:0], m.olds...), m.laters
	if err := m.end.tree.Fill(news); err != nil {
		return nil, err
	}
	for i, c := range news {
		for len(changedLater) > 0 && bytes.Compare(changedLater[0].Path[:], c.Path[:]) < 0 {
			changedLater = changedLater[1:]
		}
		if len(changedLater) > 0 && changedLater[0].Path == c.Path {
			c, changedLater = changedLater[0], changedLater[1:]
		}
		if !bytes.Equal(c.Value, m.olds[i].Value) {
			b = trie.AppendEntry(b, c.Key, c.Value)
		}
	}
	return b, nil
}

// appendLaters appends, sorted, what some keys held at the wanted height: at least those of the olds that have changed since.
// Once the log from there on has proved too long it looks up each, so that few writes are served however much has followed them.
func (m *merge) appendLaters(to []trie.Change, r ranges.Range) (_ []trie.Change, err error) {
	if before := m.spent; m.wasted == 0 {
		laters, err := m.appendHeld(to, m.Height, m.end.height, r)
		if !errors.Is(err, trie.ErrNoRoom) {
			return laters, err
		}
		m.spent, m.wasted = before, m.spent-before
	}
	if m.lookups += len(m.olds); m.lookups > maxLookups {
		return nil, trie.ErrNoRoom
	}
	for _, c := range m.olds {
		if c.Value, err = m.wanted.Get(c.Key); err != nil {
			return nil, err
		}
		to = append(to, c)
	}
	return to, nil
}

// appendHeld appends, sorted, what those keys of a range held at a height that have changed from there until
// another, and perhaps some that have changed later.
func (m *merge) appendHeld(to []trie.Change, height, until format.Height, r ranges.Range) (_ []trie.Change, err error) {
	records := m.records[:0]
	if segments, index := stepsSince(m.segments, height); len(segments) > 0 {
		records, err = m.appendRecords(records, segments, index, until, r)
		if err := errors.Join(err, m.log.checkUnpruned(height)); err != nil {
			return nil, err
		}
		if trie.SetPaths(records); r.Bits > trie.BucketBits {
			records = slices.DeleteFunc(records, func(c trie.Change) bool { return !r.Has(c.Path) })
		}
	}
	for _, back := range m.unsaved {
		if height <= back.height && back.height < until {
			undone, err := back.sorted()
			undone = within(undone, r)
			if err := errors.Join(err, m.spend(len(undone)*typicalWriteBytes)); err != nil {
				return nil, err
			}
			records = append(records, undone...)
		}
	}
	m.records = records
	slices.Reverse(records) // Each key's first record counts.
	return trie.AppendSorted(slices.Grow(to, len(records)), records), nil
}

// appendRecords appends the records in the buckets of a range from a step of the first segment on, each key's first before its others.
// Their cells are neighbours on the disk, and to look up each by itself would read a whole block for it.
func (m *merge) appendRecords(records []trie.Change, segments []*segment, step int, until format.Height, r ranges.Range) (_ []trie.Change, err error) {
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
	first := (*trie.Path)(&r.Prefix).Bucket()
	for c := range cellsSince(segments, step) {
		if c.from() >= until {
			break
		}
		it.SetBounds(cellKey(c.from(), c.kind, first), cellKey(c.from(), c.kind, first+1<<max(trie.BucketBits-r.Bits, 0)))
		for it.First(); it.Valid() && err == nil; it.Next() {
			if err := m.spend(len(it.Value())); err != nil {
				return nil, err
			}
			err = eachRecord(it.Value(), func(r record) {
				if r.step >= c.step {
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

package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/base/codec"
)

// This file saves and loads the log of changed leaves.

// extendLog adds the segment that leads to a state, prunes the log, and ingests all
// that together with w and the tables of the redo log. It also deletes some keys that lie above the segments.
func (d *disk) extendLog(w *tableWriter, redo []string, to state, added writtenSegment, obsolete [][]byte) (err error) {
	segments := append(slices.Clip(d.log.segments), added.segment)
	pruned := min(outOfReach(segments, d.currentReach(), d.keep), len(segments)-1)
	for _, s := range segments[:pruned] {
		w.write(heightKey(segmentPrefix, s.from()), nil)
	}
	d.log.set(d.log.segments[pruned:], d.log.end) // See [trail.past].
	segments = segments[pruned:]

	shortcuts := d.addShortcut(w, segments)
	w.write(heightKey(segmentPrefix, added.from()), added.encode())
	for _, key := range obsolete {
		w.write(key, nil)
	}
	if err := w.finish(); err != nil {
		return err
	}
	if paths := slices.Concat(w.paths, redo, shortcuts, added.paths); pruned == 0 {
		err = d.db.Ingest(context.Background(), paths)
	} else {
		old := pebble.KeyRange{Start: []byte{cellPrefix}, End: heightKey(cellPrefix, segments[0].from())}
		_, err = d.db.IngestAndExcise(context.Background(), paths, nil, nil, old)
	}
	if err == nil {
		d.log.set(segments, to)
	}
	return err
}

// Beyond its own bytes, a log may take all of its disk but for one part in spareShare, or spareBytes if that is more.
// A node stops admitting below 3 GiB, and stops fetching history for others below a quarter of that history's size,
// which a fifth of the disk exceeds. Of less, a log may take one part in roomShare.
const (
	spareShare, spareBytes = 5, 4 << 30
	roomShare              = 8
)

// SetReach is told at each commit how many heights the time of [Options.Reach] holds at the present block interval.
func (s *Store) SetReach(heights int) {
	reach := s.saver.disk.reach.Load().towards(heights)
	s.saver.disk.reach.Store(&reach)
}

// towards returns the reach after one more height, of which so many would fill its time. If that is fewer than
// it has, the log's older heights were shorter, and it gives up only as many as took the time of the new one.
func (r Reach) towards(heights int) Reach {
	exact := float64(heights)
	if had := float64(r.Heights) - r.rounded; had > exact && heights > 0 {
		exact = had + 1 - had/exact
	}
	r.Heights = int(math.Round(exact))
	r.rounded = float64(r.Heights) - exact
	return r
}

// A savedReach lets a start go on with the heights that [Store.SetReach] had come to, unless the operator has changed the time.
type savedReach struct{ Heights, Bytes int64 }

func (d *disk) loadReach() error {
	b, closer, err := d.db.Get([]byte(reachKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return explain(err)
	}
	defer closer.Close()
	var saved savedReach
	if _, err := binary.Decode(b, binary.BigEndian, &saved); err != nil {
		return errDamaged
	}
	if reach := *d.reach.Load(); saved.Bytes == reach.Bytes {
		reach.Heights = int(saved.Heights)
		d.reach.Store(&reach)
	}
	return nil
}

func (d *disk) currentReach() Reach {
	reach := *d.reach.Load()
	if usage, err := d.pages.fs.GetDiskUsage(d.scratch); err == nil {
		room := int64(usage.AvailBytes) - max(int64(usage.TotalBytes/spareShare), cmp.Or(reach.spare, spareBytes))
		for _, s := range d.log.segments {
			room += s.bytes
		}
		reach.Bytes = max(reach.Bytes, room, int64(usage.AvailBytes/roomShare))
	}
	return reach
}

// addShortcut gives one of the segments a shortcut if that is due, and returns its tables.
// Reads are only slower without one, so a failure stops nothing.
func (d *disk) addShortcut(w *tableWriter, segments []*segment) (paths []string) {
	index, due := shortcutDue(segments)
	if !due || segments[index].from() < d.noShortcutBelow {
		return nil
	}
	across, cells := segments[index:][:shortcutSegments], tableWriter{disk: d, cells: "shortcut"}
	first, err := d.log.writeShortcut(&cells, across)
	if err := errors.Join(err, cells.finish()); err != nil {
		d.noShortcutBelow = across[len(across)-1].to
		d.logger.Warn("reads of some past heights will be slower", "below", d.noShortcutBelow, "error", err)
		return nil
	}
	segments[index] = first
	w.write(heightKey(segmentPrefix, first.from()), first.encode())
	return cells.paths
}

// scan passes yield a copy of each key with a prefix, and of its value.
func (d *disk) scan(prefix byte, yield func(key, value []byte) error) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = yield(bytes.Clone(it.Key()), bytes.Clone(it.Value()))
	}
	return errors.Join(err, it.Close())
}

// loadLog reads the list of the segments that lead to the saved state without a gap.
func (d *disk) loadLog(saved state) error {
	if err := d.loadReach(); err != nil {
		return err
	}
	var segments []*segment
	err := d.scan(segmentPrefix, func(_, value []byte) error {
		s, err := codec.Parse(value, readSegment)
		segments = append(segments, s)
		return err
	})
	if err != nil {
		return explain(err)
	}
	first := len(segments)
	for to := saved.height; first > 0 && segments[first-1].to == to; to = segments[first].from() {
		first--
	}
	if d.log.set(segments[first:], saved); first < len(segments) {
		return nil
	}
	return d.convertUndos(saved)
}

// convertUndos makes a segment of the recent heights that the first release saved, each as its root and its undo.
func (d *disk) convertUndos(saved state) error {
	var keys, values [][]byte
	err := d.scan(undoPrefix, func(key, value []byte) error {
		if len(key) != len(heightKey(undoPrefix, 0)) || len(value) < len(trie.Hash{}) {
			return errDamaged
		}
		keys, values = append(keys, key), append(values, value)
		return nil
	})
	if err != nil || keys == nil {
		return err
	}
	steps, later := make([]wayBack, len(keys)), saved.tree
	for i, value := range slices.Backward(values) {
		undo := trie.Undo{value[len(trie.Hash{}):]}
		changes, err := undo.Changes()
		if err != nil {
			return explain(err)
		}
		earlier := later.Apply(changes)
		defer earlier.Release()
		if earlier.Hash() != trie.Hash(value) {
			return errDamaged
		}
		steps[i], later = newWayBack(state{heightOf(keys[i]), earlier}, later, undo), earlier
	}
	added, err := d.writeSegment(steps, saved.height)
	if err != nil {
		return err
	}
	return d.extendLog(&tableWriter{disk: d}, nil, saved, added, keys)
}

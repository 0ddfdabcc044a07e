package store

// This file gives a builder the saved state.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// The shards are read in groups, since a segment's cells of neighbours lie together.
	groupShards = 16
	// groupReaders is how many groups are read at once.
	groupReaders = 4
)

// A savedShard is a shard's tips, and the file and the patch in which their stubs are found, if it has any.
type savedShard struct {
	shard *trie.Shard
	tips  []trie.Change
}

type shardGroup [groupShards]savedShard

// load gives a builder the saved state. It reads no page, unless an earlier release has saved it.
func (d *disk) load(b *builder) error {
	extent, closer, err := d.db.Get([]byte(redoExtentKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return d.loadTips(b)
	} else if err != nil {
		return err
	}
	size, err := codec.Parse(extent, d.redo.read)
	if err := errors.Join(err, closer.Close()); err != nil {
		return explain(err)
	}
	b.savedSize = &size
	return loadGroups(b, explained(d.readCells))
}

// explained has a reader of the saved state name the remedy for its failures.
func explained(read func(int, *shardGroup) error) func(int, *shardGroup) error {
	return func(first int, into *shardGroup) error {
		if err := read(first, into); err != nil {
			return explain(err)
		}
		return nil
	}
}

// loadGroups gives a builder the shards in order, and reads some groups ahead. Read is given the index of a group's first shard.
func loadGroups(b *builder, read func(first int, into *shardGroup) error) error {
	var ahead [groupReaders]struct {
		group shardGroup
		err   error
		done  sync.WaitGroup
	}
	defer func() {
		for i := range ahead {
			ahead[i].done.Wait()
		}
	}()
	for next := range trie.Shards/groupShards + groupReaders {
		reader := &ahead[next%groupReaders]
		if reader.done.Wait(); reader.err != nil {
			return reader.err
		}
		group := reader.group
		if reader.group = (shardGroup{}); next*groupShards < trie.Shards {
			reader.done.Go(func() { reader.err = read(next*groupShards, &reader.group) })
		}
		for i := 0; next >= groupReaders && i < groupShards; i++ {
			if err := b.addSaved((next-groupReaders)*groupShards+i, group[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// A shardCells is what the redo log has of a shard, from its last whole cell on.
type shardCells struct {
	pages   [][]byte
	entries trie.Undo
}

// readCells reads a group from the redo log.
func (d *disk) readCells(first int, into *shardGroup) (err error) {
	r := &d.redo
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: redoKey(r.first, 0), UpperBound: redoKey(r.next(), 0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	var cells [groupShards]shardCells
	for segment := r.first; segment < r.next() && it.Error() == nil; segment++ {
		end := redoKey(segment, first+groupShards)
		for it.SeekGE(redoKey(segment, first)); it.Valid() && bytes.Compare(it.Key(), end) < 0; it.Next() {
			index, cell := int(binary.BigEndian.Uint16(it.Key()[len(it.Key())-2:])), codec.NewReader(bytes.Clone(it.Value()))
			c, size := &cells[index-first], cell.Len()
			if kind := cell.Uint(); kind > 0 {
				*c, r.shards[index] = shardCells{}, shardLog{whole: segment, wholeBytes: int64(size), file: kind - 1}
			}
			c.pages = append(c.pages, cell.Bytes(size, "pages"))
			if c.entries = append(c.entries, cell.Rest()); cell.Err() != nil {
				return cell.Err()
			}
		}
	}
	for i := 0; i < groupShards && err == nil && it.Error() == nil; i++ { // Close returns the iterator's error.
		into[i], err = d.replay(first+i, cells[i])
	}
	return err
}

// replay makes a shard of its cells. What was in memory above a file becomes its patch.
func (d *disk) replay(index int, cells shardCells) (s savedShard, _ error) {
	changes, err := cells.entries.Changes()
	file := d.redo.shards[index].file
	if err != nil || file == 0 {
		return savedShard{tips: trie.WithoutDeletions(changes)}, err
	}
	if s.shard, err = d.pages.open(index, file); err != nil {
		return s, err
	}
	if len(changes) > 0 {
		s.shard = s.shard.Patched(changes)
	}
	s.tips, err = trie.ReplayPages(cells.pages)
	return s, err
}

// A paging is what earlier releases saved beside the tips of a tree with pages.
type paging struct {
	Size   trie.Size
	Shards shardIDs
}

// loadTips loads a state as the releases up to ee4f8228 saved it: with an entry for each of its tree's tips, under its path.
func (d *disk) loadTips(b *builder) error {
	var saved paging
	err := d.scan(pagingPrefix, func(_, value []byte) error {
		b.savedSize = &saved.Size
		if _, err := binary.Decode(value, binary.BigEndian, &saved); err != nil {
			return errDamaged
		}
		return nil
	})
	if err != nil {
		return err
	}
	d.pages.reserve(slices.Max(saved.Shards[:]))
	return loadGroups(b, explained(func(first int, into *shardGroup) error {
		err := d.readTips(first, into)
		for i := 0; i < groupShards && err == nil; i++ {
			if s := &into[i]; slices.ContainsFunc(s.tips, func(tip trie.Change) bool { return tip.IsStub() }) {
				if s.shard, err = d.pages.open(first+i, saved.Shards[first+i]); err == nil {
					s.shard, err = s.shard.Covered(s.tips)
				}
			}
		}
		return err
	}))
}

func (d *disk) readTips(first int, into *shardGroup) (err error) {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tipPrefix, byte(first * 256 / trie.Shards)}, UpperBound: []byte{tipPrefix + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for it.First(); it.Valid(); it.Next() {
		tip, err := trie.ParseTip(it.Key()[1:], bytes.Clone(it.Value()))
		if err != nil || tip.Path.Shard() >= first+groupShards {
			return err
		}
		s := &into[tip.Path.Shard()-first]
		s.tips = append(s.tips, tip)
	}
	return nil
}

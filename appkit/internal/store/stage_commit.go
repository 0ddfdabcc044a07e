package store

// This file makes the ranges on the stage the committed state.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
)

var errMisshapen = errors.New("the ranges are not a well-formed state with that root")

// CommitRanges is [protocol.Ranges.CommitRanges]. After a short leap it is an ordinary commit, and past heights stay readable.
// Otherwise it builds the state anew, and returns once that has durably replaced all others.
func (s *Store) CommitRanges(ctx context.Context, height format.Height, root trie.Hash) error {
	g := &s.stage
	g.use.Lock()
	defer g.use.Unlock()
	head, err := s.rebaseStage()
	if err != nil {
		return err
	}
	head.tree.Release()
	if g.base.tree == nil || slices.ContainsFunc(g.parcels, func(part ranges.Part[*parcel]) bool { return g.heightOf(part.Value) != height }) {
		return errNotHeld
	}
	switch {
	case g.branch == nil:
		err = s.install(height, root)
	case g.branch.Hash() != root:
		err = errMisshapen
	default:
		err = s.commitBranch(ctx, height)
	}
	if err == nil || errors.Is(err, errMisshapen) { // Nothing tells which parcel is wrong.
		g.release()
		g.drop(func(*parcel) bool { return true })
		_ = g.fs.RemoveAll(g.dir) // Should that fail, the next start tries again.
	}
	if err != nil {
		return fmt.Errorf("commit the ranges of height %d: %w", height, err)
	}
	return nil
}

func (s *Store) commitBranch(ctx context.Context, height format.Height) error {
	s.mu.Lock()
	if s.committed.tree != s.stage.base.tree {
		s.mu.Unlock()
		return errNotHeld
	}
	s.committed.holds++
	id := s.name(&version{parent: s.committed, writes: newLayer(0, 0), tree: s.stage.branch.Hold(), holds: 1})
	s.mu.Unlock()
	_, err := s.Commit(ctx, id, height)
	s.Release(id)
	return err
}

// install builds a state of the parcels and the base, and puts it in the place of all others.
func (s *Store) install(height format.Height, root trie.Hash) error {
	s.founding.end()
	defer s.beginFounding() // In case it fails.
	defer s.sweeper.pause()()
	b := s.saver.newBuilder(s.options)
	forest, err := b.finish(s.stage.build(b))
	if err != nil {
		return err
	}
	return s.supplant(forest, height, func(head *trie.Tree) error {
		if anchor := trie.Anchor(); head.Hash() != root || !bytes.Equal(forest.Get(anchor.Key), anchor.Value) {
			return errMisshapen
		}
		return nil
	})
}

// build gives a builder every shard, and makes several at once.
func (g *stage) build(b *builder) error {
	var mu sync.Mutex
	parcels := slices.Clone(g.parcels) // A failed read changes those.
	b.savedSize = new(trie.Size)
	return loadGroups(b, func(first int, into *shardGroup) error {
		g.makeRoom(first - groupReaders*groupShards)
		r := parcelReader{stage: g}
		for i := range into {
			shard, entries := shardRange(first+i), []trie.Change(nil)
			for _, part := range parcels.Over(shard) {
				if part.Bits < shard.Bits {
					part.Range = shard
				}
				more, err := r.entries(part)
				if err != nil {
					return err
				}
				entries = append(entries, more...)
			}
			laid, size, err := b.lay(first+i, entries)
			if into[i] = laid; err != nil {
				return err
			}
			mu.Lock()
			*b.savedSize = b.savedSize.Plus(size)
			mu.Unlock()
		}
		return nil
	})
}

// makeRoom removes the parcels below a shard, which have been built, if under a quarter of the disk is free.
// The ranges and the new state would otherwise need room at once. A crash then costs those ranges.
func (g *stage) makeRoom(built int) {
	if usage, err := g.fs.GetDiskUsage(g.dir); err == nil && built > 0 && usage.AvailBytes < usage.TotalBytes/4 {
		next := shardRange(built).Prefix
		g.drop(func(p *parcel) bool { return bytes.Compare(p.Prefix[:], next[:]) < 0 && !p.Has(next) })
	}
}

func shardRange(index int) (r ranges.Range) {
	r.Bits = trie.ShardBits
	binary.BigEndian.PutUint16(r.Prefix[:], uint16(index<<(16-r.Bits)))
	return r
}

// A parcelReader remembers the last parcel, which may span many shards.
type parcelReader struct {
	stage *stage
	last  *parcel
	all   []trie.Change
}

// entries returns all that the stage has in a part.
func (r *parcelReader) entries(part ranges.Part[*parcel]) (_ []trie.Change, err error) {
	if part.Value != r.last {
		if r.all, err = r.stage.read(part.Value); err != nil {
			return nil, err
		}
		r.last = part.Value
	}
	if part.Value != nil && !part.Value.writes {
		return within(r.all, part.Range), nil
	}
	own, err := r.stage.base.tree.Reader().RangeEntries(part.Range)
	own, _ = trie.Merged(own, within(r.all, part.Range))
	return trie.WithoutDeletions(own), err
}

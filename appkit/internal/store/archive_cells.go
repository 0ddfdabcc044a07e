package store

// This file writes an archive's states, and reads them.
//
// A line is a run of states, each of which is kept as the cells that lead to it from the one before: see [trie.Tree.Cells].
// Its first is kept whole. Usually an archive has one line. Another begins where it has missed the state before, as after an import.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
)

// A line's number counts from 1. Zero stands for the nodes that the releases up to ee4f8228 wrote.
type line uint32

// lineKey has the height of a line's last state, once its first is whole.
func lineKey(l line) []byte { return binary.BigEndian.AppendUint32([]byte{linePrefix}, uint32(l)) }

func cellsKey(l line) []byte { return binary.BigEndian.AppendUint32([]byte{cellsPrefix}, uint32(l)) }

// rangeKey comes before the height in the keys of a range's cells. So those lie together, and their repeated keys compress.
func rangeKey(l line, r trie.Range) []byte {
	return append(append(cellsKey(l), byte(r.Bits)), r.Prefix[:(r.Bits+7)/8]...)
}

func appendHeight(b []byte, height format.Height) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(height))
}

// find returns the root of a height, and which line has it. The root is zero if the archive lacks the height.
func (a *archive) find(height format.Height) (root trie.Hash, l line, _ error) {
	value, err := a.get(heightKey(heightPrefix, height))
	if rest := value[copy(root[:], value):]; len(rest) == 4 {
		l = line(binary.BigEndian.Uint32(rest))
	}
	return root, l, err
}

// follow makes a state the last, from which the next may be written.
func (a *archive) follow(s state, l line) {
	if s.tree != nil {
		s.tree.Hold()
	}
	if a.last.tree != nil {
		a.last.tree.Release()
	}
	a.last, a.line = s, l
}

// add durably writes states that follow the last one, each with the step that leads to it. Only a [archive.restart] has no steps.
func (a *archive) add(states []state, steps []wayBack) error {
	for i, s := range states {
		root, l, err := a.find(s.height)
		// A replay brings heights that are here already.
		if err == nil && (root != s.tree.Hash() || l == 0 && steps == nil) {
			l, err = a.write(s, steps[min(i, len(steps)):min(i+1, len(steps))])
		}
		if err != nil {
			return err
		}
		a.follow(s, l)
	}
	batch := a.db.NewBatch()
	defer batch.Close()
	if err := a.sequence.Commit(batch, pebble.Sync); err != nil {
		return err
	}
	return a.sequence.Pin(a.fs, a.dir, a.sequence.Last()) // The saved state will be above these heights, so no replay brings them back.
}

// write adds a state to the last one's line if that ends there, and otherwise begins a line with it.
//
// A step is one batch, so a crash leaves no cell beyond the end of a line. A line's first state takes many, and counts only with the last.
func (a *archive) write(s state, step []wayBack) (_ line, err error) {
	batch := a.db.NewBatch()
	defer batch.Close()
	l, older := a.line, a.last.tree
	end, err := a.get(lineKey(l))
	if err != nil {
		return 0, err
	}
	var changes []trie.Change
	if len(step) > 0 && bytes.Equal(end, appendHeight(nil, a.last.height)) {
		changes, err = changesOf(step, s.tree)
	} else if l, err = a.nextLine(); err == nil {
		older, err = nil, batch.DeleteRange(cellsKey(l), cellsKey(l+1), nil)
	}
	if err != nil {
		return 0, err
	}
	err = s.tree.Cells(older, changes, func(r trie.Range, cell []byte) error {
		if older == nil && batch.Len() >= archiveBatchBytes {
			if err := a.sequence.Commit(batch, pebble.NoSync); err != nil {
				return err
			}
			batch.Reset()
		}
		return batch.Set(appendHeight(rangeKey(l, r), s.height), cell, nil)
	})
	root := s.tree.Hash()
	err = errors.Join(err, s.tree.Err(),
		batch.Set(heightKey(heightPrefix, s.height), binary.BigEndian.AppendUint32(root[:], uint32(l)), nil),
		batch.Set(lineKey(l), appendHeight(nil, s.height), nil))
	if err != nil {
		return 0, err
	}
	return l, a.sequence.Commit(batch, pebble.NoSync)
}

func (a *archive) nextLine() (next line, _ error) {
	it, err := a.db.NewIter(&pebble.IterOptions{LowerBound: lineKey(0), UpperBound: lineKey(math.MaxUint32)})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		next = line(binary.BigEndian.Uint32(it.Key()[1:]))
	}
	return next + 1, it.Close()
}

// read returns a reader of a height, or false if the archive lacks it. The allowance may be nil.
func (a *archive) read(height format.Height, allowed *allowance) (reader *trie.Reader, found bool, _ error) {
	root, l, err := a.find(height)
	switch {
	case err != nil || root == trie.Hash{}:
		return nil, false, err
	case l == 0:
		reader, err = trie.NewReader(root, a.node)
	default:
		reader, err = trie.ReadCells(root, func(r trie.Range) ([][]byte, error) {
			cells, size, err := a.cells(rangeKey(l, r), height)
			if err == nil && allowed != nil {
				err = allowed.spend(size)
			}
			return cells, err
		})
	}
	return reader, true, err
}

// cells returns copies of a range's cells, from a height back to the last whole one, and their size.
func (a *archive) cells(key []byte, height format.Height) (cells [][]byte, size int, _ error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.db == nil {
		return nil, 0, errClosed
	}
	it, err := a.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: appendHeight(bytes.Clone(key), height+1)})
	if err != nil {
		return nil, 0, err
	}
	for it.Last(); it.Valid(); it.Prev() {
		if cells, size = append(cells, bytes.Clone(it.Value())), size+len(it.Value()); trie.IsWholeCell(it.Value()) {
			break
		}
	}
	if err = it.Close(); pebble.IsCorruptionError(err) {
		a.halt(err)
	}
	return cells, size, err
}

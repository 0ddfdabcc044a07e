package store

// This file keeps the ranges of a newer state until all have come. The committed state goes on serving meanwhile.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/durable"
)

// A stage has a parcel for each range that has been imported. The base supplies the others.
type stage struct {
	fs  vfs.FS
	dir string
	// busy says that it holds trees or files, which a commit may make useless.
	busy atomic.Bool

	// use is taken before the store's locks. It is shared while a range is imported, and otherwise exclusive.
	use  sync.RWMutex
	base state // held: the committed state when the ranges were last listed. Its tree is nil after a commit.

	mu      sync.Mutex
	parcels ranges.Map[*parcel]
	taking  []ranges.Range // those that are being imported
	serial  int

	// A short leap should cost only its writes. So while all parcels are writes, and those are few, they are also applied to a branch of the base.
	branchMu sync.Mutex
	branch   *trie.Tree // held, or nil
	written  int64      // keys, in that
}

// A parcel is a file with a range's sorted entries, and then their checksum. It never changes. It may have been replaced in a part of its range.
type parcel struct {
	ranges.Range
	height format.Height
	// writes says that the entries are only those that differ from the base's. Such a parcel is not synced, and ends with the base.
	writes bool
	serial int
}

const parcelName = "%x-%d-%d-%t-%d"

func (g *stage) path(p *parcel) string {
	return g.fs.PathJoin(g.dir, fmt.Sprintf(parcelName, p.Prefix[:], p.Bits, p.height, p.writes, p.serial))
}

// open finds the whole ranges that an earlier run has imported, unless the saved state has overtaken them.
func (g *stage) open(fs vfs.FS, dir string, saved format.Height) {
	g.fs, g.dir, g.parcels = fs, fs.PathJoin(dir, "import"), ranges.Uniform[*parcel](nil)
	names, _ := fs.List(g.dir) // There is none before the first import.
	var found []*parcel
	for _, name := range names {
		var p parcel
		var prefix []byte
		_, err := fmt.Sscanf(name, parcelName, &prefix, &p.Bits, &p.height, &p.writes, &p.serial)
		if copy(p.Prefix[:], prefix); err != nil || !p.Valid() || p.writes || p.height <= saved || fs.PathBase(g.path(&p)) != name {
			_ = fs.RemoveAll(fs.PathJoin(g.dir, name)) // Should that fail, the next start tries again.
			continue
		}
		found, g.serial = append(found, &p), max(g.serial, p.serial)
	}
	slices.SortFunc(found, func(a, b *parcel) int { return cmp.Compare(a.serial, b.serial) })
	for _, p := range found {
		g.put(p)
	}
	g.busy.Store(len(found) > 0)
}

// begin returns the parts that a range overlaps, which stay as they are until end is called. It fails if another call has any of them.
func (g *stage) begin(r ranges.Range) (parts []ranges.Part[*parcel], end func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.ContainsFunc(g.taking, func(other ranges.Range) bool { return other.Contains(r) || r.Contains(other) }) {
		return nil, nil, false
	}
	g.taking = append(g.taking, r)
	return slices.Clone(g.parcels.Over(r)), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.taking = slices.DeleteFunc(g.taking, func(other ranges.Range) bool { return other == r })
	}, true
}

// put makes a parcel supply its range, and removes those that are then left with none.
func (g *stage) put(p *parcel) {
	g.mu.Lock()
	defer g.mu.Unlock()
	replaced := slices.Clone(g.parcels.Over(p.Range))
	g.parcels.Set(p.Range, p)
	for _, part := range replaced {
		if old := part.Value; old != nil && !slices.ContainsFunc(g.parcels.Over(old.Range), func(part ranges.Part[*parcel]) bool { return part.Value == old }) {
			_ = g.fs.Remove(g.path(old)) // What stays goes with the last parcel.
		}
	}
}

// drop gives the ranges of some parcels back to the base.
func (g *stage) drop(useless func(*parcel) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	left := false
	for i, part := range g.parcels {
		if p := part.Value; p != nil && useless(p) {
			g.parcels[i].Value = nil
			_ = g.fs.Remove(g.path(p)) // as in put
		} else if p != nil {
			left = true
		}
	}
	if !left {
		g.parcels = ranges.Uniform[*parcel](nil)
	}
}

// isEmpty reports whether no range has a parcel.
func (g *stage) isEmpty() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.parcels) == 1 && g.parcels[0].Value == nil
}

// heightOf returns the height at which the stage has the range of a parcel, which may be nil.
func (g *stage) heightOf(p *parcel) format.Height {
	if p == nil {
		return g.base.height
	}
	return p.height
}

// release lets go of the trees. [stage.use] is held exclusively.
func (g *stage) release() {
	g.endBranch()
	if g.base.tree != nil {
		g.base.tree.Release()
	}
	g.base = state{}
}

func (g *stage) endBranch() {
	g.branchMu.Lock()
	defer g.branchMu.Unlock()
	if g.branch != nil {
		g.branch.Release()
	}
	g.branch, g.written = nil, 0
}

// keep writes a parcel, and makes it supply its range.
func (g *stage) keep(p *parcel, entries []trie.Change) error {
	g.mu.Lock()
	g.serial++
	p.serial = g.serial
	g.mu.Unlock()
	data := trie.AppendEntries(nil, entries)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	unfinished := g.path(p) + ".new"
	file, err := g.fs.Create(unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && !p.writes {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = g.fs.Rename(unfinished, g.path(p))
	}
	if err == nil && !p.writes {
		err = durable.SyncDir(g.fs, g.dir)
	}
	if err != nil {
		return errors.Join(err, g.fs.RemoveAll(unfinished))
	}
	g.put(p)
	return nil
}

// read returns all the entries of a parcel, which may be nil. One that cannot be read is dropped, so that its range is fetched again.
func (g *stage) read(p *parcel) ([]trie.Change, error) {
	if p == nil {
		return nil, nil
	}
	data, err := g.readFile(g.path(p))
	end := len(data) - crc32.Size
	if err == nil && (end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:])) {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		g.drop(func(other *parcel) bool { return other == p })
		return nil, fmt.Errorf("read an imported range: %w", err)
	}
	return trie.Undo{data[:end]}.AppendEntries(nil)
}

func (g *stage) readFile(path string) ([]byte, error) {
	file, err := g.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// within returns those of some sorted entries that are in a range.
func within(entries []trie.Change, r ranges.Range) []trie.Change {
	first, _ := slices.BinarySearchFunc(entries, r, func(c trie.Change, r ranges.Range) int { return bytes.Compare(c.Path[:], r.Prefix[:]) })
	count, _ := slices.BinarySearchFunc(entries[first:], r, func(c trie.Change, r ranges.Range) int {
		if r.Has(c.Path) {
			return -1
		}
		return 1
	})
	return slices.Clip(entries[first : first+count])
}

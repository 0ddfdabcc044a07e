package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
)

// genesisWrites is how many writes of a genesis are sorted together. They take about 150 MB while they wait.
const genesisWrites = 1 << 19

// The sorted writes lie in a file for each spillShards shards, which goes once those are built.
// So they take little disk beside the state that they become.
const spillShards = 64

// A Genesis is the state at height zero, being written. Its methods are those of a [Draft], but it has no undo
// and is for one goroutine. It sorts on the disk, so it may be far larger than the memory.
type Genesis struct {
	writes *layer
	limit  int // of those
	// yield is called between steps of about a second. It may wait, and its error ends the genesis.
	yield func() error

	fs      vfs.FS
	scratch string
	files   [trie.Shards / spillShards]vfs.File // nil until there is a run
	sizes   [trie.Shards / spillShards]int64
	runs    []*run
	err     error // of the files
}

// A run is some writes that have gone to the files, as entries in the order of their paths.
type run struct {
	spans  [trie.Shards]struct{ offset, bytes int64 }
	filter []uint64 // a Bloom filter of the paths, in which each has four bits of one word
}

func (r *run) probe(path *trie.Path) (word *uint64, bits uint64) {
	for _, b := range path[8:12] {
		bits |= 1 << (b % 64)
	}
	return &r.filter[binary.BigEndian.Uint32(path[4:])%uint32(len(r.filter))], bits
}

// Get returns a copy of the key's value, or nil if it has none.
func (g *Genesis) Get(key []byte) []byte {
	if value, written := g.writes.find(hashKey(key), key); written {
		return bytes.Clone(value)
	}
	path := trie.PathOf(key)
	for _, r := range slices.Backward(g.runs) {
		if word, bits := r.probe(&path); *word&bits != bits {
			continue
		}
		for _, c := range g.read(nil, r, path.Shard()) {
			if bytes.Equal(c.Key, key) {
				return append([]byte(nil), c.Value...)
			}
		}
	}
	return nil
}

// Set is like [Draft.Set].
func (g *Genesis) Set(key, value []byte) {
	mustFit(key, value)
	g.writes.add(hashKey(key), key, value)
	if len(g.writes.log) >= g.limit || len(g.writes.data) >= 2*typicalWriteBytes*g.limit {
		if err := g.yield(); err != nil {
			panic(errAbandoned) // The author's code has no other way to be stopped.
		}
		g.spill()
	}
}

// spill makes a run of the writes in memory.
func (g *Genesis) spill() {
	changes, data := stack{g.writes}.changes(), make([]byte, 0, len(g.writes.data)/8)
	g.writes = newLayer(len(g.writes.log), len(g.writes.data))
	r := &run{filter: make([]uint64, len(changes)/4+1)}
	for index := range trie.Shards {
		file, before := index/spillShards, len(data)
		for ; len(changes) > 0 && changes[0].Path.Shard() == index; changes = changes[1:] {
			changes[min(16, len(changes)-1)].Prefetch()
			data = trie.AppendEntry(data, changes[0].Key, changes[0].Value)
			word, bits := r.probe(&changes[0].Path)
			*word |= bits
		}
		r.spans[index].offset, r.spans[index].bytes = g.sizes[file]+int64(before), int64(len(data)-before)
		if (index+1)%spillShards == 0 {
			g.extend(file, data)
			data = data[:0]
		}
	}
	g.runs = append(g.runs, r)
}

func (g *Genesis) path(file int) string { return g.fs.PathJoin(g.scratch, fmt.Sprint("genesis", file)) }

func (g *Genesis) extend(file int, data []byte) {
	if g.files[file] == nil && g.err == nil {
		var created vfs.File
		if created, g.err = g.fs.Create(g.path(file), vfs.WriteCategoryUnspecified); g.err == nil {
			g.files[file] = created
		}
	}
	if g.sizes[file] += int64(len(data)); g.err == nil {
		_, g.err = g.files[file].Write(data)
	}
}

func (g *Genesis) remove(file int) error {
	open := g.files[file]
	if g.files[file] = nil; open == nil {
		return nil
	}
	return errors.Join(open.Close(), g.fs.Remove(g.path(file)))
}

// read appends a run's writes to one shard, without their paths.
func (g *Genesis) read(changes []trie.Change, r *run, shard int) []trie.Change {
	data := make([]byte, r.spans[shard].bytes)
	if g.err == nil && len(data) > 0 {
		_, g.err = g.files[shard/spillShards].ReadAt(data, r.spans[shard].offset)
	}
	for len(data) > 0 && g.err == nil {
		var c trie.Change
		c.Key, c.Value, data, g.err = trie.CutPair(data)
		changes = append(changes, c)
	}
	return changes
}

// build gives a builder the effect of all the writes.
func (g *Genesis) build(b *builder) error {
	add := func(sorted []trie.Change) error {
		return b.add(slices.DeleteFunc(sorted, func(c trie.Change) bool { return len(c.Value) == 0 })...)
	}
	if g.runs == nil {
		return add(stack{g.writes}.changes())
	}
	g.spill()
	var changes []trie.Change
	for shard := 0; shard < trie.Shards && g.err == nil; shard++ {
		changes, g.err = changes[:0], g.yield()
		for _, r := range g.runs {
			changes = g.read(changes, r, shard)
		}
		if trie.SetPaths(changes); g.err == nil {
			g.err = add(trie.Sorted(changes))
		}
		if (shard+1)%spillShards == 0 && g.err == nil {
			g.err = g.remove(shard / spillShards)
		}
	}
	return g.err
}

func writeGenesis(b *builder, fs vfs.FS, scratch string, write func(*Genesis) error, yield func() error) (err error) {
	anchor := trie.Anchor()
	g := &Genesis{writes: newLayer(0, 0), limit: genesisWrites, yield: yield, fs: fs, scratch: scratch}
	defer func() {
		if cause := recover(); cause == any(errAbandoned) {
			err = errAbandoned
		} else if cause != nil {
			panic(cause)
		}
		for file := range g.files {
			err = errors.Join(err, g.remove(file))
		}
	}()
	g.writes.add(hashKey(anchor.Key), anchor.Key, anchor.Value)
	// The author's code may have caught that panic, and gone on without some writes.
	if err := cmp.Or(write(g), yield()); err != nil {
		return err
	}
	return g.build(b)
}

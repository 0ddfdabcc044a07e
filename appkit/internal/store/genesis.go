package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
)

// genesisWrites is how many writes of a genesis are sorted together. They take about 150 MB while they wait.
const genesisWrites = 1 << 19

// A Genesis is the state at height zero, being written. Its methods are those of a [Draft], but it has no undo
// and is for one goroutine. It sorts on the disk, so it may be far larger than the memory.
type Genesis struct {
	writes *layer
	limit  int // of those

	create func() (vfs.File, error)
	file   vfs.File // or nil until there is a run
	runs   []*run
	err    error // of the file
}

// A run is some writes that have gone to the file, as entries in the order of their paths.
type run struct {
	offsets [trie.Shards + 1]int64
	filter  []uint64 // a Bloom filter of the paths, in which each has four bits of one word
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
		g.spill()
	}
}

// spill makes a run of the writes in memory.
func (g *Genesis) spill() {
	changes, data := stack{g.writes}.changes(), make([]byte, 0, len(g.writes.data)+5*g.writes.keys)
	g.writes = newLayer(len(g.writes.log), len(g.writes.data))
	r := &run{filter: make([]uint64, len(changes)/4+1)}
	if len(g.runs) > 0 {
		r.offsets[0] = g.runs[len(g.runs)-1].offsets[trie.Shards]
	}
	for index := range trie.Shards {
		for ; len(changes) > 0 && changes[0].Path.Shard() == index; changes = changes[1:] {
			changes[min(16, len(changes)-1)].Prefetch()
			data = trie.AppendEntry(data, changes[0].Key, changes[0].Value)
			word, bits := r.probe(&changes[0].Path)
			*word |= bits
		}
		r.offsets[index+1] = r.offsets[0] + int64(len(data))
	}
	if g.file == nil && g.err == nil {
		g.file, g.err = g.create()
	}
	if g.runs = append(g.runs, r); g.err == nil {
		_, g.err = g.file.Write(data)
	}
}

// read appends a run's writes to one shard, without their paths.
func (g *Genesis) read(changes []trie.Change, r *run, shard int) []trie.Change {
	data := make([]byte, r.offsets[shard+1]-r.offsets[shard])
	if g.err == nil && len(data) > 0 {
		_, g.err = g.file.ReadAt(data, r.offsets[shard])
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
		changes = changes[:0]
		for _, r := range g.runs {
			changes = g.read(changes, r, shard)
		}
		if trie.SetPaths(changes); g.err == nil {
			g.err = add(trie.Sorted(changes))
		}
	}
	return g.err
}

func writeGenesis(b *builder, fs vfs.FS, scratch string, write func(*Genesis) error) error {
	path, anchor := fs.PathJoin(scratch, "genesis"), trie.Anchor()
	g := &Genesis{writes: newLayer(0, 0), limit: genesisWrites, create: func() (vfs.File, error) { return fs.Create(path, vfs.WriteCategoryUnspecified) }}
	g.writes.add(hashKey(anchor.Key), anchor.Key, anchor.Value)
	err := write(g)
	if err == nil {
		err = g.build(b)
	}
	if g.file != nil {
		err = errors.Join(err, g.file.Close(), fs.Remove(path))
	}
	return err
}

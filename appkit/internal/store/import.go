package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/durable"
)

// maxChunks is beyond any state: a tebibyte. It bounds what the root of
// a faulty application could make an importer allocate.
const maxChunks = 1 << 20

// Import is [protocol.Application.Import]. Chunks gather in files, while the
// state that they will replace goes on serving.
func (s *Store) Import(height format.Height, root trie.Hash, data []byte) (protocol.ImportProgress, error) {
	var chunk trie.Chunk
	if data != nil {
		var err error
		if chunk, err = parseChunk(root, data); err != nil {
			return protocol.ImportProgress{}, fmt.Errorf("%w: %w", protocol.ErrBadChunk, err)
		}
	}
	m := &s.importer
	m.mu.Lock()
	defer m.mu.Unlock()
	info, err := s.Info()
	if err != nil {
		return protocol.ImportProgress{}, err
	}
	if info.Height == height && info.Root == root {
		err := s.saver.save()
		return protocol.ImportProgress{Done: err == nil}, err
	}

	if err := m.resume(height, root); err != nil {
		return protocol.ImportProgress{}, fmt.Errorf("resume the import: %w", err)
	}
	if data != nil {
		if err := m.keep(chunk, data); err != nil {
			return protocol.ImportProgress{}, fmt.Errorf("keep chunk %d: %w", chunk.Index, err)
		}
	}
	if missing := m.missing(); len(missing) > 0 {
		return protocol.ImportProgress{Missing: missing}, nil
	}
	if err := s.install(height); err != nil {
		m.name = "" // The next call checks every file again.
		return protocol.ImportProgress{}, fmt.Errorf("install height %d: %w", height, err)
	}
	m.discard()
	return protocol.ImportProgress{Done: true}, nil
}

func parseChunk(root trie.Hash, data []byte) (trie.Chunk, error) {
	chunk, err := trie.ParseChunk(root, data)
	if err == nil && (chunk.Count > maxChunks || chunk.Index >= chunk.Count) {
		err = fmt.Errorf("chunk %d of %d", chunk.Index, chunk.Count)
	}
	return chunk, err
}

var errMisshapen = errors.New("the root is not that of a well-formed state")

// install makes the importer's complete snapshot the committed state.
func (s *Store) install(height format.Height) error {
	defer s.sweeper.pause()()
	b := s.saver.newBuilder(s.options)
	forest, err := b.finish(s.importer.build(b))
	if err != nil {
		return err
	}
	head := forest.Head()
	defer head.Release()
	if anchor := trie.Anchor(); head.Hash() != s.importer.root || !bytes.Equal(forest.Get(anchor.Key), anchor.Value) {
		forest.Close()
		return errMisshapen
	}

	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	if err := s.saver.replace(state{height, head}); err != nil {
		forest.Close()
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abandon()
	s.adopt(forest, height)
	return nil
}

// An importer gathers the chunks of one snapshot, in a directory that is named
// for it. A file proves itself whenever it is read, so a torn one does no harm.
type importer struct {
	fs  vfs.FS
	dir string

	mu   sync.Mutex // taken before the store's others
	name string     // of the snapshot's directory, or empty
	root trie.Hash
	have []bool // by index; nil until a chunk tells their number
}

// open removes a snapshot that the saved state has overtaken.
func (m *importer) open(fs vfs.FS, dir string, saved format.Height) {
	m.fs, m.dir = fs, dir
	names, _ := fs.List(dir) // There is none before the first import.
	for _, name := range names {
		digits, _, _ := strings.Cut(name, "-")
		if height, _ := strconv.ParseUint(digits, 10, 64); format.Height(height) < saved {
			m.discard()
		}
	}
}

// discard removes every file. Should it fail, the next import tries again.
func (m *importer) discard() {
	_ = m.fs.RemoveAll(m.dir)
	m.name, m.have = "", nil
}

// resume turns to a snapshot, removing any other, and finds what it has of it.
func (m *importer) resume(height format.Height, root trie.Hash) error {
	name := fmt.Sprintf("%d-%x", height, root)
	if name == m.name {
		return nil
	}
	dir := m.fs.PathJoin(m.dir, name)
	files, err := m.fs.List(dir)
	if err != nil {
		m.discard()
		if err := m.fs.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		if err := errors.Join(durable.SyncDir(m.fs, m.dir), durable.SyncDir(m.fs, m.fs.PathDir(m.dir))); err != nil {
			return err
		}
	}
	m.name, m.root, m.have = name, root, nil
	for _, file := range files {
		if chunk, err := m.read(file); err == nil {
			m.note(chunk)
		}
	}
	return nil
}

// build gives a builder the whole snapshot, a chunk at a time.
func (m *importer) build(b *builder) error {
	var last []byte
	for index := range m.have {
		chunk, err := m.read(strconv.Itoa(index))
		if err != nil {
			return err
		}
		if bytes.Compare(last, chunk.Changes[0].Path[:]) >= 0 {
			return errMisshapen
		}
		last = chunk.Changes[len(chunk.Changes)-1].Path[:]
		if err := b.add(chunk.Changes...); err != nil {
			return err
		}
	}
	return nil
}

func (m *importer) note(chunk trie.Chunk) {
	if m.have == nil {
		m.have = make([]bool, chunk.Count)
	}
	m.have[chunk.Index] = true
}

func (m *importer) missing() []int {
	if m.have == nil {
		return []int{0}
	}
	var missing []int
	for index, have := range m.have {
		if !have {
			missing = append(missing, index)
		}
	}
	return missing
}

func (m *importer) keep(chunk trie.Chunk, data []byte) error {
	if m.have != nil && m.have[chunk.Index] {
		return nil
	}
	dir := m.fs.PathJoin(m.dir, m.name)
	file, err := m.fs.Create(m.fs.PathJoin(dir, strconv.Itoa(chunk.Index)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may change what it is given to write, which is the caller's.
	_, err = file.Write(bytes.Clone(data))
	if err := errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(m.fs, dir)); err != nil {
		return err
	}
	m.note(chunk)
	return nil
}

func (m *importer) read(name string) (trie.Chunk, error) {
	file, err := m.fs.Open(m.fs.PathJoin(m.dir, m.name, name))
	if err != nil {
		return trie.Chunk{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, protocol.MaxChunkBytes))
	if err != nil {
		return trie.Chunk{}, err
	}
	return parseChunk(m.root, data)
}

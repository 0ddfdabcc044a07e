package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/pebblefs"
)

// The archive holds each height's root, and the cells of its states. Earlier releases wrote every node under its hash instead, and their heights are still read so.
const (
	cellsPrefix  = 'c'
	linePrefix   = 'e'
	heightPrefix = 'h'
	nodePrefix   = 'n'
	// ownerKey has the store's identity. Earlier releases wrote that only into the state's label.
	ownerKey = "owner"
)

// archiveBatchBytes bounds a batch of the cells that begin a line.
const archiveBatchBytes = 1 << 20

var errStateLost = errors.New("state/ is missing or empty; stop the node and put back a copy of state/, however old, or else move the whole directory aside")

var errArchiveOld = errors.New("stop the node and put back a newer archive/, or a copy of state/ that is no newer")

// An archive keeps every committed state on disk, and needs nothing else to read them. A root is written after
// its cells, so whatever a crash leaves is complete. One goroutine at a time writes it, while any may read.
type archive struct {
	last     state // the last that it has been given; held
	line     line  // which has that
	oldest   atomic.Uint64
	sequence pebblefs.Sequence
	fs       vfs.FS
	dir      string
	halt     func(error)

	mu sync.RWMutex // keeps readers from a closed database
	db *pebble.DB
}

func openArchive(o Options) (*archive, error) {
	options := pebbleOptions(o)
	options.MemTableSize = 32 << 20
	options.CacheSize = 16 << 20
	options.Levels[0].BlockSize = 32 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.SnappyCompression)
	})
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Pebble tries a failed compaction for ever, and meanwhile stops taking writes.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		o.halt(err)
		o.Log.Error("the archive's disk has failed", "error", err)
	}}
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // Whoever has met it halts.
	options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) { noteSuspect(o, info.Err) }
	dir := archiveDir(o)
	a := &archive{fs: o.FS, dir: dir, halt: o.halt}
	err := checkSuspect(o, options)
	if err == nil {
		err = pebblefs.CheckWhole(dir, options)
	}
	if err == nil {
		a.db, err = pebblefs.Open(dir, options, o.halt) // Pebble panics if it fails to change logs.
	}
	if err != nil {
		return nil, explain(err)
	}
	if err := a.sequence.Resume(a.db); err != nil {
		return nil, errors.Join(err, a.db.Close())
	}
	return a, nil
}

func nodeKey(hash trie.Hash) []byte { return append([]byte{nodePrefix}, hash[:]...) }

func (a *archive) oldestHeight() format.Height { return format.Height(a.oldest.Load()) }

// newestHeight returns zero if the archive has no height but the genesis.
func (a *archive) newestHeight() (height format.Height, _ error) {
	it, err := a.db.NewIter(&pebble.IterOptions{LowerBound: heightKey(heightPrefix, 1), UpperBound: []byte{heightPrefix + 1}})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		height = heightOf(it.Key())
	}
	return height, it.Close()
}

// nextHeight returns the first height above a given one, or zero if the archive has none or cannot tell.
func (a *archive) nextHeight(height format.Height) format.Height {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.db == nil {
		return 0
	}
	it, err := a.db.NewIter(&pebble.IterOptions{LowerBound: heightKey(heightPrefix, height+1), UpperBound: []byte{heightPrefix + 1}})
	if err != nil {
		return 0
	}
	defer it.Close()
	if !it.First() {
		return 0
	}
	return heightOf(it.Key())
}

// claim notes whose heights the archive holds. The next write makes that durable.
func (a *archive) claim(identity format.Hash) error {
	return a.db.Set([]byte(ownerKey), identity[:], pebble.NoSync)
}

// checkOwn fails if the archive has any height but the genesis, and may be another store's.
func (a *archive) checkOwn(identity format.Hash) error {
	if owner, err := a.get([]byte(ownerKey)); err != nil || bytes.Equal(owner, identity[:]) {
		return err
	}
	newest, err := a.newestHeight()
	if newest > 0 {
		return fmt.Errorf("the archive reaches height %d, but %w", newest, errStateLost)
	}
	return err
}

// checkReaches fails if an archive that is in use has never had the saved state. No replay would bring the heights between.
func (a *archive) checkReaches(saved state) error {
	newest, err := a.newestHeight()
	if err != nil || newest == 0 || newest >= saved.height {
		return err
	}
	if root, _, err := a.find(newest); err != nil || root == saved.tree.Hash() {
		return err
	}
	note, err := pebblefs.PinNote(a.fs, a.dir)
	if note == "" {
		return err
	}
	return fmt.Errorf("state/ is at height %d and archive/ ends at %d: %w, or remove %s to go on without the heights between", saved.height, newest, errArchiveOld, note)
}

// leaveArchive lets any archive of an earlier run fall behind the state, and still open later.
func leaveArchive(o Options) error {
	if isGuarded(o) {
		if err := o.FS.Remove(guardNote(o)); err != nil {
			return err
		}
	}
	note, err := pebblefs.PinNote(o.FS, archiveDir(o))
	if note == "" {
		return err
	}
	return o.FS.Remove(note)
}

func archiveDir(o Options) string { return o.FS.PathJoin(o.Dir, "archive") }

// undoAbove forgets the heights above one. The next write makes that durable.
func (a *archive) undoAbove(height format.Height) error {
	return a.db.DeleteRange(heightKey(heightPrefix, height+1), []byte{heightPrefix + 1}, pebble.NoSync)
}

// restart goes on from s, which need not be related to what is there. Any heights above it
// stay, since no replay may reach them again. They are not read until the store has passed them.
func (a *archive) restart(s state) error {
	if err := a.add([]state{s}, nil); err != nil {
		return err
	}
	it, err := a.db.NewIter(&pebble.IterOptions{LowerBound: []byte{heightPrefix}, UpperBound: []byte{heightPrefix + 1}})
	if err != nil {
		return err
	}
	if it.First() {
		a.oldest.Store(uint64(heightOf(it.Key())))
	}
	return it.Close()
}

func (a *archive) node(hash trie.Hash) (trie.Node, error) {
	b, err := a.get(nodeKey(hash))
	if err != nil {
		return trie.Node{}, err
	}
	node, found, err := trie.ParseNode(b)
	if err != nil || found != hash {
		return trie.Node{}, fmt.Errorf("the archive's node %x is missing or damaged", hash)
	}
	return node, nil
}

// get returns a key's value, or nil.
func (a *archive) get(key []byte) ([]byte, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.db == nil {
		return nil, errClosed
	}
	value, closer, err := a.db.Get(key)
	if pebble.IsCorruptionError(err) {
		a.halt(err)
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (a *archive) close() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.follow(state{}, 0)
	db := a.db
	a.db = nil
	return db.Close()
}

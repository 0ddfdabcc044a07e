package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
)

// The database holds one entry a key, under its path so that loading meets them
// in the order of the trie, and a label that says which state they are.
const (
	entryPrefix = 'e'
	labelKey    = "l"
)

var everything = pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}

const (
	// tableBytes bounds a table, so that a compaction can take a part of the state.
	tableBytes = 32 << 20
	// loadEntries is how many entries are hashed together at a start.
	loadEntries = 1 << 15
)

var errDamaged = errors.New("the saved state is damaged; remove the directory, and the node will restore it")

// A label names a state.
type label struct {
	Identity format.Hash
	Height   format.Height
	Root     trie.Hash
}

// A disk is the durable copy of one state. Every change to it is a set of sorted
// tables, label included, that Pebble ingests atomically. That spares the log
// and the memtable, which would only sort again what is sorted already.
type disk struct {
	db       *pebble.DB
	options  *pebble.Options
	scratch  string // where tables are written
	identity format.Hash
}

func openDisk(o Options) (*disk, error) {
	options := pebbleOptions(o)
	options.DisableWAL = true
	options.MemTableSize = 64 << 10
	options.CacheSize = 1 << 20
	options.Levels[0].BlockSize = 64 << 10
	// Nothing is read until the next start, so tables may pile up, and each
	// rewrite of the level below pays for more of them.
	options.L0CompactionThreshold = 16
	options.L0StopWritesThreshold = 1000
	options.EnsureDefaults()
	db, err := pebble.Open(o.FS.PathJoin(o.Dir, "state"), options)
	if err != nil {
		return nil, err
	}
	d := &disk{db: db, options: options, scratch: o.FS.PathJoin(o.Dir, "scratch"), identity: o.Identity}
	if err := errors.Join(o.FS.RemoveAll(d.scratch), o.FS.MkdirAll(d.scratch, 0o700)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

func pebbleOptions(o Options) *pebble.Options {
	options := &pebble.Options{FS: o.FS, Logger: pebbleLogger{o.Log}, FormatMajorVersion: pebble.FormatValueSeparation}
	// Hashes and addresses do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// label returns the label of the saved state, or false if there is none.
func (d *disk) label() (label, bool, error) {
	b, closer, err := d.db.Get([]byte(labelKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return label{}, false, nil
	} else if err != nil {
		return label{}, false, err
	}
	defer closer.Close()
	var l label
	if n, err := binary.Decode(b, binary.BigEndian, &l); err != nil || n != len(b) {
		return label{}, false, errDamaged
	}
	if l.Identity != d.identity {
		return label{}, false, errors.New("it belongs to another application or another genesis")
	}
	return l, true, nil
}

// load fills an empty forest, and checks that it has the given root.
func (d *disk) load(forest *trie.Forest, root trie.Hash) (err error) {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{entryPrefix}, UpperBound: []byte{entryPrefix + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	var (
		changes []trie.Change
		data    []byte
	)
	for it.First(); it.Valid(); it.Next() {
		start := len(data)
		data = append(data, it.Value()...)
		c, _, err := trie.CutEntry(data[start:])
		if err != nil || !bytes.Equal(c.Path[:], it.Key()[1:]) {
			return errDamaged
		}
		if changes = append(changes, c); len(changes) == loadEntries {
			forest.Extend(changes)
			changes, data = changes[:0], data[:0]
		}
	}
	forest.Extend(changes)
	head := forest.Head()
	defer head.Release()
	if it.Error() == nil && head.Hash() != root {
		return errDamaged
	}
	return nil
}

// update applies sorted changes, which lead to the given state.
func (d *disk) update(to state, changes []trie.Change) error {
	tables, err := d.writeTables(to, func(yield func(trie.Change) bool) {
		const ahead = 16
		for i, c := range changes {
			if i+ahead < len(changes) {
				changes[i+ahead].Prefetch()
			}
			if !yield(c) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), tables)
}

// replace saves the whole of a state, in place of whatever was there.
func (d *disk) replace(with state) error {
	tables, err := d.writeTables(with, func(yield func(trie.Change) bool) {
		for key, value := range with.tree.Leaves() {
			if !yield(trie.Change{Path: trie.PathOf(key), Key: key, Value: value}) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	_, err = d.db.IngestAndExcise(context.Background(), tables, nil, nil, everything)
	return err
}

// writeTables writes and syncs the changes and the state's label.
func (d *disk) writeTables(s state, changes iter.Seq[trie.Change]) ([]string, error) {
	w := tableWriter{disk: d}
	var key, value []byte
	for c := range changes {
		key, value = append(append(key[:0], entryPrefix), c.Path[:]...), value[:0]
		if len(c.Value) > 0 {
			value = trie.AppendEntry(value, c.Key, c.Value)
		}
		if err := w.write(key, value); err != nil {
			return nil, errors.Join(err, w.finish())
		}
	}
	value, err := binary.Append(value[:0], binary.BigEndian, label{d.identity, s.height, s.tree.Hash()})
	if err == nil {
		err = w.write([]byte(labelKey), value)
	}
	return w.paths, errors.Join(err, w.finish())
}

// A tableWriter spreads rising keys over tables of a bounded size.
type tableWriter struct {
	disk  *disk
	table *sstable.Writer
	bytes int
	paths []string
}

// write sets a key, or deletes it if the value is empty.
func (w *tableWriter) write(key, value []byte) error {
	if w.bytes >= tableBytes {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if d := w.disk; w.table == nil {
		path := d.options.FS.PathJoin(d.scratch, strconv.Itoa(len(w.paths)))
		file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.db.TableFormat()))
		w.paths = append(w.paths, path)
	}
	w.bytes += len(key) + len(value)
	if len(value) == 0 {
		return w.table.Delete(key)
	}
	return w.table.Set(key, value)
}

func (w *tableWriter) finish() error {
	table := w.table
	if w.table, w.bytes = nil, 0; table == nil {
		return nil
	}
	return table.Close()
}

type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it no longer knows what is on disk.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	panic("pebble: " + fmt.Sprintf(format, args...))
}

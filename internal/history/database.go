package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/pebblefs"
)

// Nearly every key starts with a height near the newest, so tables of different
// ages do not overlap and are seldom compacted, and pruning drops whole files.
//
//	height 'c'                      the certificate
//	height 'h'                      the summary
//	height 'o' part                 a sub-block's results
//	height 'r'                      the record
//	height 's' part                 the height that settled the segment ordered here
//	expiry 'x' shard height         index entries
//	0xff name                       what belongs to no height
const (
	kindCertificate = 'c'
	kindSummary     = 'h'
	kindResults     = 'o'
	kindRecord      = 'r'
	kindSettledAt   = 's'
	kindIndex       = 'x'
)

var (
	genesisKey   = []byte("\xffgenesis")
	lastKey      = []byte("\xfflast")
	baseKey      = []byte("\xffbase") // the base, then the floor
	abandonedKey = []byte("\xffabandoned")
)

func marksKey(part format.Part) []byte { return append([]byte("\xffmarks"), byte(part)) }

func key(height format.Height, rest ...byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 18), uint64(height)), rest...)
}

// set adds a key to a batch, which cannot fail unless the batch is indexed.
func set(b *pebble.Batch, key, value []byte) { _ = b.Set(key, value, nil) }

const (
	memTableBytes   = 16 << 20 // seven seconds of Tidewater's traffic
	blockCacheBytes = 16 << 20 // for the index; large values have caches of their own
)

// A database is Pebble, with failures that are errors and that last.
type database struct {
	pebble  *pebble.DB
	failure atomic.Pointer[error]
	written atomic.Uint64 // commits so far

	syncing sync.Mutex
	synced  uint64
}

func openDatabase(dir string, fs vfs.FS, logger *slog.Logger) (db *database, err error) {
	db = new(database)
	defer db.catch(&err)
	options := &pebble.Options{
		FS:                 pebblefs.Ordered(cmp.Or(fs, vfs.Default)),
		Logger:             pebblefs.Logger(logger),
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		MemTableSize:       memTableBytes,
		CacheSize:          blockCacheBytes,
		// A replay writes a dozen times as fast as the network does.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		// Corruption is an error for whoever reads it, not the end of the process.
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { logger.Error("history's store failed in the background", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = db.fail(info.Details) },
		},
	}
	// Hashes do not compress. The filter spares a large block for each missing result.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db.pebble, err = pebble.Open(dir, options)
	return db, err
}

func (db *database) close() (err error) {
	defer db.catch(&err)
	return db.pebble.Close()
}

// fail records err if it is the first, and returns the first, which may be nil.
func (db *database) fail(err error) error {
	if err != nil {
		err = fmt.Errorf("history's store has failed: %w", err)
		db.failure.CompareAndSwap(nil, &err)
	}
	if first := db.failure.Load(); first != nil {
		return *first
	}
	return nil
}

// catch turns a panic with a [pebblefs.FatalError] into a failure. It is deferred.
func (db *database) catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case pebblefs.FatalError:
		*err = db.fail(cause)
	default:
		panic(cause)
	}
}

// commit applies all that fill writes, or none of it. It does not wait for the disk.
func (db *database) commit(fill func(*pebble.Batch)) (err error) {
	if err := db.fail(nil); err != nil {
		return err
	}
	defer db.catch(&err)
	b := db.pebble.NewBatch()
	fill(b)
	err = errors.Join(b.Commit(pebble.NoSync), b.Close())
	db.written.Add(1)
	return db.fail(err)
}

// sync makes durable every commit that has returned.
func (db *database) sync() (err error) {
	needed := db.written.Load()
	db.syncing.Lock()
	defer db.syncing.Unlock()
	if err := db.fail(nil); err != nil || db.synced >= needed {
		return err
	}
	defer db.catch(&err)
	covered := db.written.Load()
	if err := db.pebble.LogData(nil, pebble.Sync); err != nil {
		return db.fail(err)
	}
	db.synced = covered
	return nil
}

// dropBelow deletes the keys of all heights below floor, and frees their files at once.
func (db *database) dropBelow(floor format.Height) (err error) {
	defer db.catch(&err)
	return db.fail(db.pebble.Excise(context.Background(), pebble.KeyRange{Start: key(0), End: key(floor)}))
}

// view calls read with a key's value, which is valid only during the call.
func (db *database) view(key []byte, read func(value []byte)) error {
	value, closer, err := db.pebble.Get(key)
	if err != nil {
		return err
	}
	read(value)
	return closer.Close()
}

func (db *database) get(key []byte) (value []byte, err error) {
	err = db.view(key, func(b []byte) { value = bytes.Clone(b) })
	return value, err
}

// getHeights reads a value that is some heights. If there is none, it leaves them as they are.
func (db *database) getHeights(key []byte, heights ...*format.Height) error {
	value, err := db.get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	r := codec.NewReader(value)
	for _, height := range heights {
		*height = format.Height(r.Uint())
	}
	return r.Close()
}

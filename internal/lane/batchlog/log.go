// Package batchlog keeps batches and transcripts on disk, addressed by digest.
//
// The log is a series of append-only files. The newest is indexed in memory.
// Each older one has an index file beside it, of which under three bytes an
// entry stay in memory, so opening a log reads no data but the newest file's.
//
// An entry that [Log.Sync] has covered survives a crash. One that is damaged is
// reported as missing, and harms no other. After any failed write or sync the
// log refuses all further writes: the kernel may have dropped the dirty pages,
// and a second sync would claim success.
package batchlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// DefaultFileBytes is ten seconds of Tidewater's traffic.
const DefaultFileBytes = 64 << 20

// recentFiles stay in the page cache for peers that catch up. They hold ten seconds at 250,000 transactions a second.
const recentFiles = 8

// writeBytes is from what size a Put is written in pieces, so that one small buffer serves for a whole cut.
const writeBytes = 512 << 10

// ErrNotFound means that an entry was never put, or is pruned or damaged.
var ErrNotFound = errors.New("not in the batch log")

// ErrUnreadable is an [ErrNotFound] that may pass: the system has failed to read a file that may have the entry.
var ErrUnreadable = fmt.Errorf("%w, or not readable now", ErrNotFound)

// An Entry is one batch or transcript.
type Entry struct {
	Digest format.Hash
	Bytes  []byte // at most [format.MaxTranscriptBytes]
	// Until is the last height that may need the entry. To keep it longer, put it again.
	Until format.Height
}

// Options adjust a log. The zero value is fine.
type Options struct {
	FileBytes int64  // the size at which a file is closed, and so the grain of pruning
	FS        vfs.FS // the operating system's by default
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// A Log is safe for concurrent use.
type Log struct {
	dir     string
	options Options
	metrics *metrics
	suspect bool
	lastHit atomic.Pointer[file] // readers of history go through the files in order
	attend  wait.Bell            // the active file is full or spent, or the log has failed

	// Locks are taken in this order. Readers need only mu, so they wait for no disk.
	syncing sync.Mutex
	synced  uint64
	writing sync.Mutex
	active  vfs.File
	buffer  []byte

	mu       sync.RWMutex
	files    []*file                // oldest first; the last is active; replaced, never changed in place
	written  uint64                 // calls of Put so far
	unsynced map[format.Hash]uint64 // the last call of Put for each digest, until a sync covers it
	pruned   format.Height          // what Prune was given, if nothing has been put since
	failure  error
}

// Open opens the log in dir, creating or recovering it as needed.
func Open(dir string, options Options) (*Log, error) {
	if options.FileBytes == 0 {
		options.FileBytes = DefaultFileBytes
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	l, err := openLog(dir, options)
	if err != nil {
		return nil, err
	}
	l.metrics = newMetrics(options.Metrics, l.Size)
	return l, nil
}

// OpenBeside opens another log with the same options, on the given file system. Its
// syncs and its damage count in this log's metrics.
func (l *Log) OpenBeside(dir string, fs vfs.FS) (*Log, error) {
	options := l.options
	options.FS = fs
	other, err := openLog(dir, options)
	if err != nil {
		return nil, err
	}
	other.metrics = l.metrics
	return other, nil
}

func openLog(dir string, options Options) (*Log, error) {
	l := &Log{dir: dir, options: options, attend: wait.NewBell(), unsynced: map[format.Hash]uint64{}}
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("open the batch log in %s: %w", dir, err)
	}
	return l, nil
}

// Suspect reports whether the log may have lost entries before it was opened: a file was missing or
// cut short, or had bytes that are in no record. So it is for a new log, and often after a power loss.
func (l *Log) Suspect() bool { return l.suspect }

// CountDamage counts in the metrics an entry that its owner knows to be lost.
func (l *Log) CountDamage() { l.metrics.damaged.Inc() }

// Run starts a new file whenever one is full. It returns nil when ctx ends, and
// an error as soon as the log fails, upon which the node must stop.
func (l *Log) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.attend:
		}
		if err := l.fail(l.rotate()); err != nil {
			return err
		}
	}
}

// Close syncs the log and releases its file. Run must have returned.
func (l *Log) Close() error {
	err := l.Sync()
	l.writing.Lock()
	defer l.writing.Unlock()
	_ = l.fail(os.ErrClosed)
	return errors.Join(err, l.active.Close())
}

// fail records err if it is the first, and returns the first, which may be nil.
func (l *Log) fail(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil && l.failure == nil {
		l.failure = fmt.Errorf("batch log in %s: %w", l.dir, err)
		l.attend.Ring()
	}
	return l.failure
}

// Put appends entries. They can be read at once, and are durable after Sync.
func (l *Log) Put(entries ...Entry) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.fail(nil); err != nil || len(entries) == 0 {
		return err
	}
	f := l.newest()
	for i, entry := range entries {
		if l.buffer = appendRecord(l.buffer, f.salt, entry); len(l.buffer) < writeBytes && i < len(entries)-1 {
			continue
		}
		if _, err := l.active.Write(l.buffer); err != nil {
			return l.fail(err)
		}
		l.buffer = l.buffer[:0]
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.written++
	l.pruned = 0
	for _, entry := range entries {
		f.note(entry, f.size)
		l.unsynced[entry.Digest] = l.written
	}
	if f.size >= l.options.FileBytes {
		l.attend.Ring()
	}
	return nil
}

func (l *Log) newest() *file {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.files[len(l.files)-1]
}

// Sync makes durable every entry that was put before the call. Concurrent calls
// share their work, and a call with nothing to do costs nothing.
func (l *Log) Sync() error { return l.syncPuts(l.puts()) }

// SyncEntries is [Log.Sync] for some entries that have been put. If they are durable
// already it waits for no disk, however much else is being written.
func (l *Log) SyncEntries(digests ...format.Hash) error {
	var needed uint64
	l.mu.RLock()
	for _, digest := range digests {
		needed = max(needed, l.unsynced[digest])
	}
	failure := l.failure
	l.mu.RUnlock()
	if needed == 0 {
		return failure
	}
	return l.syncPuts(needed)
}

func (l *Log) syncPuts(needed uint64) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if err := l.fail(nil); err != nil || l.synced >= needed {
		return err
	}
	covered, began := l.puts(), time.Now()
	if err := l.active.SyncData(); err != nil {
		return l.fail(err)
	}
	l.synced = covered
	l.mu.Lock()
	maps.DeleteFunc(l.unsynced, func(_ format.Hash, put uint64) bool { return put <= covered })
	l.mu.Unlock()
	l.metrics.syncSeconds.Observe(time.Since(began).Seconds())
	return nil
}

func (l *Log) puts() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.written
}

// rotate replaces the active file if it is full, or if only its being active keeps it
// from being pruned, and indexes the old one.
func (l *Log) rotate() error {
	old := l.newest()
	l.mu.RLock()
	spent := old.size > 0 && old.until < l.pruned
	due := l.failure == nil && (old.size >= l.options.FileBytes || spent)
	l.mu.RUnlock()
	if !due {
		return nil
	}
	next, handle, err := l.create(old.number + 1)
	if err != nil {
		return err
	}
	l.syncing.Lock()
	l.writing.Lock()
	handle, l.active = l.active, handle
	l.mu.Lock()
	l.files = append(slices.Clip(l.files), next)
	l.mu.Unlock()
	l.writing.Unlock()
	// No Sync may succeed until the old file's fate is known.
	err = l.fail(errors.Join(handle.SyncData(), handle.Close()))
	l.syncing.Unlock()
	if err != nil {
		return err
	}
	l.uncache()
	return l.seal(old)
}

// uncache lets the kernel have back the memory of the file that has just ceased to be recent. At the highest rates the log would otherwise
// push the applications' state out of the page cache. And in a virtual machine, writing to a page that is new to it costs six times as much.
func (l *Log) uncache() {
	l.mu.RLock()
	files := l.files
	l.mu.RUnlock()
	if len(files) <= recentFiles {
		return
	}
	if handle, err := l.options.FS.Open(files[len(files)-1-recentFiles].path); err == nil { // or it was pruned meanwhile
		dropPages(handle.Fd())
		_ = handle.Close()
	}
}

// Get returns an entry, or [ErrNotFound]. If it was put more than once, any of
// the copies may come back.
func (l *Log) Get(digest format.Hash) (Entry, error) {
	if hint := l.lastHit.Load(); hint != nil {
		if entry, err := l.read(hint, digest); err == nil {
			return entry, nil
		}
	}
	return l.GetLatest(digest)
}

// GetLatest is [Log.Get] for the copy that was put last. It is slower for old entries.
func (l *Log) GetLatest(digest format.Hash) (Entry, error) {
	l.mu.RLock()
	files := l.files
	l.mu.RUnlock()
	failure := ErrNotFound
	for _, f := range slices.Backward(files) {
		switch entry, err := l.read(f, digest); {
		case err == nil:
			l.lastHit.Store(f)
			return entry, nil
		case errors.Is(err, ErrUnreadable):
			failure = err
		}
	}
	return Entry{}, failure
}

// Prune deletes the files in which every entry's Until is less than below. If the
// active file is among them, it goes with the next call.
func (l *Log) Prune(below format.Height) error {
	var kept, doomed []*file
	l.mu.Lock()
	for _, f := range l.files {
		if f.index.Load() != nil && f.until < below {
			doomed = append(doomed, f)
		} else {
			kept = append(kept, f)
		}
	}
	l.files = kept
	l.pruned = below
	l.mu.Unlock()
	l.attend.Ring()
	for _, f := range doomed {
		// A crash in between leaves a file that is indexed and pruned again.
		if err := errors.Join(l.options.FS.Remove(f.path+indexSuffix), l.options.FS.Remove(f.path)); err != nil {
			return fmt.Errorf("prune the batch log: %w", err)
		}
	}
	return nil
}

// FirstHolding returns the highest value from one up to another that [Log.Prune] can be given, if it is to keep
// every copy of some entries that the lower value would keep. A file whose index cannot be read counts as having them.
func (l *Log) FirstHolding(digests []format.Hash, from, below format.Height) format.Height {
	untils := map[*file]format.Height{}
	l.mu.RLock()
	files := l.files
	for _, f := range files {
		if from <= f.until && f.until < below {
			untils[f] = f.until
		}
	}
	l.mu.RUnlock()
	for _, f := range files {
		until, doubtful := untils[f]
		if doubtful && until < below && slices.ContainsFunc(digests, func(digest format.Hash) bool {
			_, found, err := l.locate(f, digest)
			return found || err != nil
		}) {
			below = until
		}
	}
	return below
}

// Below returns the bytes of the files that [Log.Prune] would delete now, and the highest Until in them.
func (l *Log) Below(below format.Height) (bytes int64, until format.Height) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, f := range l.files {
		if index := f.index.Load(); index != nil && f.until < below {
			bytes, until = bytes+f.size+index.fileBytes(), max(until, f.until)
		}
	}
	return bytes, until
}

// Size returns the bytes that the log takes on disk.
func (l *Log) Size() (bytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, f := range l.files {
		bytes += f.size
		if index := f.index.Load(); index != nil {
			bytes += index.fileBytes()
		}
	}
	return bytes
}

package simulation

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/must"
)

const usualSyncTime = 20 * ms

var errDisk = errors.New("the disk failed on purpose")

// A disk is a file system in memory that knows what is synced.
type disk struct {
	*vfs.MemFS
	beforeSync func() error // takes the time that a sync takes
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.slow(d.MemFS.Create(name, category))
}

func (d disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.slow(d.MemFS.ReuseForWrite(old, name, category))
}

func (d disk) slow(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{f, d.beforeSync}, nil
}

type slowFile struct {
	vfs.File
	beforeSync func() error
}

func (f slowFile) SyncData() error { return f.Sync() }

func (f slowFile) Sync() error {
	if err := f.beforeSync(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (l *life) awaitSync() error {
	time.Sleep(l.upTo(l.syncTime))
	return nil
}

func (l *life) awaitSyncOrFail() error {
	if l.failSync && l.ctx.Err() == nil {
		l.failSync = false
		return errDisk
	}
	return l.awaitSync()
}

// survives reports whether all the entries would be in a batch log's files after
// a power loss now.
func survives(fs *vfs.MemFS, entries [][]byte) bool {
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	names, _ := fs.List(logDir)
	entries = slices.Clone(entries)
	for _, name := range names {
		data := must.Get(io.ReadAll(must.Get(fs.Open(fs.PathJoin(logDir, name)))))
		entries = slices.DeleteFunc(entries, func(entry []byte) bool { return bytes.Contains(data, entry) })
	}
	return len(entries) == 0
}

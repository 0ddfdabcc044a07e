package simulation

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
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

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.slow(d.MemFS.OpenReadWrite(name, category, options...))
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

// awaitSyncOr returns a function that fails the next sync once failing is set.
func (l *life) awaitSyncOr(failing *bool) func() error {
	return func() error {
		if *failing && l.ctx.Err() == nil {
			*failing = false
			return errDisk
		}
		return l.awaitSync()
	}
}

// noLoss clones a disk with all that has been written to it.
func noLoss(d dice) vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.Rand}
}

// replaceDir gives a directory the content that it has on another disk, which may be none.
func replaceDir(fs, from *vfs.MemFS, dir string) {
	err := fs.RemoveAll(dir)
	must.Get(vfs.Clone(from, fs, dir, dir, vfs.CloneSync))
	root := must.Get(fs.OpenDir(""))
	if err := errors.Join(err, root.Sync(), root.Close()); err != nil {
		panic(err)
	}
}

// lostIn returns the entries that would not be in a batch log's files after a power loss now.
func lostIn(fs *vfs.MemFS, dir string, entries [][]byte) [][]byte {
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	names, _ := fs.List(dir)
	entries = slices.Clone(entries)
	for _, name := range slices.Backward(slices.Sorted(slices.Values(names))) {
		if len(entries) == 0 {
			break
		}
		data := must.Get(io.ReadAll(must.Get(fs.Open(fs.PathJoin(dir, name)))))
		entries = slices.DeleteFunc(entries, func(entry []byte) bool { return bytes.Contains(data, entry) })
	}
	return entries
}

package disktest

import (
	"bytes"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Forgetful disk treats a failed sync as Linux does. What was to be written can still
// be read, and is taken for written: no later sync puts it on the disk.
// It takes names for durable, and files must not be renamed with writes outstanding.
type Forgetful struct {
	*vfs.MemFS // the page cache

	mu      sync.Mutex
	failing bool
	dirty   map[string][]span
	stored  map[string][]byte
}

type span struct{ start, end int }

// NewForgetful returns an empty disk.
func NewForgetful() *Forgetful {
	return &Forgetful{MemFS: vfs.NewCrashableMem(), dirty: map[string][]span{}, stored: map[string][]byte{}}
}

// FailNextSync makes the next sync of a file fail.
func (d *Forgetful) FailNextSync() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing = true
}

// PowerLoss returns what is truly on the disk.
func (d *Forgetful) PowerLoss() *vfs.MemFS {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := Clone(d.MemFS)
	for _, path := range Files(after, "/") {
		Write(after, path, d.stored[path])
	}
	return after
}

// Create implements [vfs.FS].
func (d *Forgetful) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.stored, path)
	file, err := d.MemFS.Create(path, category)
	return &forgetfulFile{File: file, disk: d, path: path}, err
}

// OpenReadWrite implements [vfs.FS].
func (d *Forgetful) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(path, category, options...)
	return &forgetfulFile{File: file, disk: d, path: path}, err
}

// Rename implements [vfs.FS].
func (d *Forgetful) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stored[to] = d.stored[from]
	return d.MemFS.Rename(from, to)
}

type forgetfulFile struct {
	vfs.File
	disk     *Forgetful
	path     string
	appended int
}

func (f *forgetfulFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, int64(f.appended))
	f.appended += n
	return n, err
}

func (f *forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.dirty[f.path] = append(f.disk.dirty[f.path], span{int(offset), int(offset) + len(b)})
	return f.File.WriteAt(bytes.Clone(b), offset)
}

func (f *forgetfulFile) SyncData() error { return f.Sync() }

func (f *forgetfulFile) Sync() error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	dirty := d.dirty[f.path]
	delete(d.dirty, f.path)
	if d.failing {
		d.failing = false
		return syscall.EIO
	}
	cached := Read(d.MemFS, f.path)
	stored := make([]byte, len(cached))
	copy(stored, d.stored[f.path])
	for _, s := range dirty {
		copy(stored[s.start:], cached[s.start:s.end])
	}
	d.stored[f.path] = stored
	return nil
}

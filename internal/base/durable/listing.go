package durable

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FS returns the real file system, for stores that sync what they write. It lists each file as they close it.
func (v *Inventory) FS() vfs.FS { return &listingFS{FS: vfs.Default, inventory: v} }

type listingFS struct {
	vfs.FS
	inventory *Inventory
	links     sync.Map // a file's second name, by its first, until that is removed
}

type listedFile struct {
	vfs.File
	inventory *Inventory
	path      string
}

func (fs *listingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.opened(path, noStamp)(fs.FS.Create(path, category))
}

func (fs *listingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.opened(path, stampAt(path))(fs.FS.OpenReadWrite(path, category, options...))
}

func (fs *listingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.opened(to, stampAt(from))(fs.FS.ReuseForWrite(from, to, category))
}

// opened has a file listed when it is closed, unless it was found with what another program has written.
func (fs *listingFS) opened(path string, found stamp) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if err != nil || found != noStamp && !fs.inventory.has(found) {
			return file, err
		}
		return &listedFile{file, fs.inventory, path}, nil
	}
}

func (fs *listingFS) Rename(from, to string) error {
	return fs.relist(from, to, func() error { return fs.FS.Rename(from, to) })
}

func (fs *listingFS) Link(from, to string) error {
	fs.links.Store(from, to)
	return fs.relist(from, to, func() error { return fs.FS.Link(from, to) })
}

func (fs *listingFS) Remove(path string) error {
	if other, linked := fs.links.LoadAndDelete(path); linked {
		return fs.relist(path, other.(string), func() error { return fs.FS.Remove(path) })
	}
	return fs.FS.Remove(path)
}

// relist keeps a file listed through a change of its names, which changes its stamp.
func (fs *listingFS) relist(before, after string, change func() error) error {
	var was, is unix.Stat_t
	listed := fs.inventory.has(stampOf(&was, unix.Stat(before, &was)))
	err := change()
	if now := stampOf(&is, unix.Stat(after, &is)); err == nil && listed && is.Ino == was.Ino {
		fs.inventory.add(now, after)
	}
	return err
}

func (f *listedFile) Close() error {
	last := stampOfFile(f.File)
	err := f.File.Close()
	if err == nil {
		f.inventory.add(last, f.path)
	}
	return err
}

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// FS returns the real file system, for stores that sync what they write. It lists each file as they close it.
func (v *Inventory) FS() vfs.FS { return &listingFS{vfs.Default, v} }

type listingFS struct {
	vfs.FS
	inventory *Inventory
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

// Rename keeps a file listed, although its stamp changes.
func (fs *listingFS) Rename(from, to string) error {
	listed := fs.inventory.has(stampAt(from))
	err := fs.FS.Rename(from, to)
	if err == nil && listed {
		fs.inventory.add(stampAt(to), to)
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

package pebblefs

import "github.com/cockroachdb/pebble/v2/vfs"

// Guarded returns a file system that gives a failure to create, write or sync a
// file to halt, which must not return. Pebble never sees it, and so cannot answer it
// with a panic, some of which no caller can recover from.
func Guarded(fs vfs.FS, halt func(error)) vfs.FS { return guardedFS{fs, halt} }

type guard func(error)

func (halt guard) check(err error) error {
	if err != nil {
		halt(err)
	}
	return err
}

func (halt guard) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, halt.check(err)
	}
	return guardedFile{file, halt}, nil
}

type guardedFS struct {
	vfs.FS
	guard
}

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.ReuseForWrite(oldName, newName, category))
}

// OpenDir guards the directory's syncs. Pebble expects that some are missing.
func (fs guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{dir, fs.guard}, nil
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

type guardedFile struct {
	vfs.File
	guard
}

func (f guardedFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	return n, f.check(err)
}

func (f guardedFile) SyncTo(length int64) (full bool, err error) {
	full, err = f.File.SyncTo(length)
	return full, f.check(err)
}

func (f guardedFile) Sync() error     { return f.check(f.File.Sync()) }
func (f guardedFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f guardedFile) Close() error    { return f.check(f.File.Close()) }

package pebblefs

import (
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Guarded returns a file system that gives a failure to create, write, sync or rename a file,
// or to list a directory, to halt. If halt does not return, Pebble never sees the failure, and so
// cannot answer it with a panic, some of which no caller can recover from.
//
// That is all that can fail in [pebble.Open] once it has flushed its log. By then it has work in
// the background, and if it failed it would free its caches and give up its lock under that work.
func Guarded(fs vfs.FS, halt func(error)) vfs.FS {
	return &guardedFS{fs, halt} // Pebble compares file systems when it ingests a table.
}

// Open is [pebble.Open] for a database whose file system is not [Guarded]. It guards it until it is open.
// After a failure of the disk the database stays as a crash would have left it, and locked until the process ends.
// The tables of its unfinished flush are removed, since each failed start would add more.
//
// Once the database is open, failures go to later, and then to Pebble if that returns.
func Open(dir string, options *pebble.Options, later func(error)) (*pebble.DB, error) {
	var (
		db    *pebble.DB
		err   error
		first sync.Once
	)
	ended := make(chan struct{})
	fs := &unnamedFS{FS: options.FS}
	end := func(opened *pebble.DB, failure error) {
		first.Do(func() {
			if db, err = opened, failure; err != nil {
				fs.abandon()
			}
			close(ended)
		})
	}
	options = options.Clone()
	options.FS = Guarded(fs, func(failure error) {
		if end(nil, failure); db == nil {
			select {}
		}
		later(failure)
	})
	go func() { end(pebble.Open(dir, options)) }()
	<-ended
	return db, err
}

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

func (fs guardedFS) Rename(oldName, newName string) error {
	return fs.check(fs.FS.Rename(oldName, newName))
}

// List lets its caller see that a directory is missing, as that of a new database is.
func (fs guardedFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return names, fs.check(err)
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

// Package durable changes files and directories so that the change survives a
// power loss. It works on Pebble's file systems, so that tests can cut the power.
package durable

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MakeDir creates a directory and, if need be, its parent.
func MakeDir(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parent := fs.PathDir(dir)
	return errors.Join(SyncDir(fs, dir), SyncDir(fs, parent), SyncDir(fs, fs.PathDir(parent)))
}

// SyncDir makes a directory's entries durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReadFile returns a file's content, once it is on the disk. What a killed process
// wrote can be read before that, and a power loss would then take it back.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Sync(), file.Close())
}

// ReplaceFile writes a file so that a crash leaves either the old content or the
// new. Only one file of a directory may be replaced at a time.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	dir := fs.PathDir(path)
	draft := fs.PathJoin(dir, "next")
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(fs, dir)
}

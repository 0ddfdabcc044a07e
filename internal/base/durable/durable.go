// Package durable changes files and directories so that the change survives a
// power loss. It works on Pebble's file systems, so that tests can cut the power.
package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MakeDir creates a directory and, if need be, those that lead to it.
func MakeDir(fs vfs.FS, dir string) error {
	// The parent may be one that a process made just before it was killed.
	changed := []string{dir, fs.PathDir(dir), fs.PathDir(fs.PathDir(dir))}
	for top := changed[2]; top != fs.PathDir(top); top = fs.PathDir(top) {
		if _, err := fs.Stat(top); err == nil {
			break
		}
		changed = append(changed, fs.PathDir(top))
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, path := range changed {
		// Nothing here has made an entry in a directory that it may not read.
		if err := SyncDir(fs, path); err != nil && (path == dir || !errors.Is(err, os.ErrPermission)) {
			return err
		}
	}
	return nil
}

// Identity tells a real directory from any other that takes its place. It is empty where that cannot be told.
func Identity(path string) string {
	dir, err := vfs.Default.OpenDir(path)
	if err != nil {
		return ""
	}
	defer dir.Close()
	if id := identify(dir); id.Born != 0 {
		return fmt.Sprint(id.Inode, "-", id.Born)
	}
	return ""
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
// wrote can be read before that, and a power loss would then take it back. After a failed
// sync the kernel takes it for written, so it is written again.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	if _, err = io.ReadFull(file, content); err == nil {
		_, err = file.WriteAt(bytes.Clone(content), 0) // it may change what it is given
	}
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

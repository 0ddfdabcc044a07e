// Package durable changes files and directories so that the change survives a
// power loss. It works on Pebble's file systems, so that tests can cut the power.
package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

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
	if _, err := fs.Stat(path); err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err == nil {
		_, err = file.WriteAt(bytes.Clone(content), 0) // it may change what it is given
	}
	return content, errors.Join(err, file.Sync(), file.Close())
}

// WriteFile is [os.WriteFile] for the files that people set up. A crash or a
// failure leaves the old content or the new, and once it has returned, the new.
func WriteFile(path string, content []byte, perm os.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, perm) // a terminal, say
	} else if err == nil {
		perm = info.Mode().Perm()
	}
	return place(path, content, perm, os.Rename)
}

// CreateFile is [WriteFile] for a file that must not exist yet.
func CreateFile(path string, content []byte, perm os.FileMode) error {
	return place(path, content, perm, func(draft, path string) error {
		err := os.Link(draft, path)
		if err == nil {
			return nil
		}
		if _, absent := os.Lstat(path); absent != nil { // The file system has no links.
			return os.Rename(draft, path)
		}
		return &os.PathError{Op: "create", Path: path, Err: os.ErrExist}
	})
}

// place gives a file its name only once the content is on the disk.
func place(path string, content []byte, perm os.FileMode, name func(draft, path string) error) error {
	dir := filepath.Dir(path)
	draft := filepath.Join(dir, ".draft-"+rand.Text())
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Unwrap(err))
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		err = fmt.Errorf("write %s: %w", path, err)
	} else {
		err = name(draft, path)
	}
	_ = os.Remove(draft) // unless it was renamed
	if err != nil {
		return err
	}
	return SyncDir(vfs.Default, dir)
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

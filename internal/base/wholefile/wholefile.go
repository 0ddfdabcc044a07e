// Package wholefile writes the files that people set up, such as keys and a genesis, whole and durably.
// Unlike the package durable it needs only the standard library, since clients link it too.
package wholefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Write is [os.WriteFile], but a crash or a failure
// leaves the old content or the new, and once it has returned, the new.
func Write(path string, content []byte, perm os.FileMode) error {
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

// Create is [Write] for a file that must not exist yet.
func Create(path string, content []byte, perm os.FileMode) error {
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
	entries, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(entries.Sync(), entries.Close())
}

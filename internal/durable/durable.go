// Package durable changes files and directories so that the change survives a
// power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// MakeDir creates a directory and, if need be, its parent.
func MakeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parent := filepath.Dir(dir)
	return errors.Join(SyncDir(dir), SyncDir(parent), SyncDir(filepath.Dir(parent)))
}

// SyncDir makes a directory's entries durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReplaceFile writes a file so that a crash leaves either the old content or the
// new. Only one file of a directory may be replaced at a time.
func ReplaceFile(path string, content []byte) error {
	dir := filepath.Dir(path)
	next, err := os.OpenFile(filepath.Join(dir, "next"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = next.Write(content)
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	return SyncDir(dir)
}

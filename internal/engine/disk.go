package engine

import (
	"errors"
	"os"
	"path/filepath"
)

// makeDir creates a directory in the engine's own, and makes both names durable.
func makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parent := filepath.Dir(dir)
	return errors.Join(syncDir(dir), syncDir(parent), syncDir(filepath.Dir(parent)))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// replaceFile writes a file so that a crash leaves either the old content or the new.
func replaceFile(path string, content []byte) error {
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
	return syncDir(dir)
}

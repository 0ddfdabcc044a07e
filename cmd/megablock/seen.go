package main

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
)

// A seenDir carries the highest verified height of one network from each command
// to the next, so that no read goes back. The height is the name of an empty file,
// which lets commands run at once without a lock, and none of them lower it.
type seenDir string

// height returns the highest height that was noted, or zero.
func (d seenDir) height(fs vfs.FS) (highest format.Height, err error) {
	err = d.each(fs, func(_ string, height format.Height) { highest = max(highest, height) })
	return highest, err
}

// note saves a height durably, before it removes the lower ones.
func (d seenDir) note(fs vfs.FS, height format.Height) error {
	if height == 0 {
		return nil
	}
	if err := durable.MakeDir(fs, string(d)); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(filepath.Join(string(d), strconv.FormatUint(uint64(height), 10)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), durable.SyncDir(fs, string(d))); err != nil {
		return err
	}
	return d.each(fs, func(path string, other format.Height) {
		if other < height {
			_ = fs.Remove(path) // another command may have been quicker
		}
	})
}

func (d seenDir) each(fs vfs.FS, visit func(path string, height format.Height)) error {
	names, err := fs.List(string(d))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if height, err := strconv.ParseUint(name, 10, 64); err == nil {
			visit(filepath.Join(string(d), name), format.Height(height))
		}
	}
	return err
}

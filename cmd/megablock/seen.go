package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"tidewater.example/megablock/format"
)

// A seenDir carries the highest verified height of one network from each command
// to the next, so that no read goes back. The height is the name of an empty file,
// which lets commands run at once without a lock, and none of them lower it.
type seenDir string

// height returns the highest height that was noted, or zero.
func (d seenDir) height() (highest format.Height, err error) {
	err = d.each(func(_ string, height format.Height) { highest = max(highest, height) })
	return highest, err
}

func (d seenDir) note(height format.Height) error {
	if height == 0 {
		return nil
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(string(d), strconv.FormatUint(uint64(height), 10)), nil, 0o600); err != nil {
		return err
	}
	return d.each(func(path string, other format.Height) {
		if other < height {
			_ = os.Remove(path) // another command may have been quicker
		}
	})
}

func (d seenDir) each(visit func(path string, height format.Height)) error {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if height, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			visit(filepath.Join(string(d), entry.Name()), format.Height(height))
		}
	}
	return err
}

// Package pebblefs adapts Pebble's surroundings for every store in the module: a
// file system that survives a power loss, one that stops at a failed write, and a log.
package pebblefs

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// Ordered returns a file system that makes a manifest's name durable as soon as
// it is created. Pebble leaves that to the sync after the marker that points to
// it, so a power loss in between could keep the marker and lose the manifest.
func Ordered(fs vfs.FS) vfs.FS { return orderedFS{fs} }

type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		return file, err
	}
	if err := durable.SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs orderedFS) Unwrap() vfs.FS { return fs.FS }

// Package pebblefs adapts Pebble's surroundings for every store in the module: a file system
// that survives a power loss, one that stops at a failed write, checks for damage, and a log.
package pebblefs

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// Ordered returns a file system that takes more care of manifests than Pebble does.
//
// It makes a manifest's name durable as soon as it is created. Pebble leaves that to the sync after
// the marker that points to it, so a power loss in between could keep the marker and lose the manifest.
//
// After each sync of a manifest it notes the length, by which [Inspect] tells damage from a torn
// write. A note is the name of an empty file, which a power loss cannot tear.
func Ordered(fs vfs.FS) vfs.FS { return orderedFS{fs} }

type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isManifest(fs, name) {
		return fs.FS.Create(name, category)
	}
	if err := fs.removeNotes(name); err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{File: file, fs: fs.FS, path: name}, nil
}

func (fs orderedFS) Remove(name string) error {
	if isManifest(fs, name) {
		if err := fs.removeNotes(name); err != nil {
			return err
		}
	}
	return fs.FS.Remove(name)
}

func (fs orderedFS) removeNotes(manifest string) error {
	names, err := fs.List(fs.PathDir(manifest))
	for _, length := range notedLengths(names, fs.PathBase(manifest)) {
		err = errors.Join(err, fs.FS.Remove(notePath(fs, manifest, length)))
	}
	return err
}

func (fs orderedFS) Unwrap() vfs.FS { return fs.FS }

func isManifest(fs vfs.FS, path string) bool { return strings.HasPrefix(fs.PathBase(path), "MANIFEST") }

const notePrefix = "synced."

func notePath(fs vfs.FS, manifest string, length int64) string {
	return fs.PathJoin(fs.PathDir(manifest), fmt.Sprintf("%s%s.%d", notePrefix, fs.PathBase(manifest), length))
}

// notedLengths returns what the notes among some names say of a manifest. A crash may leave several.
func notedLengths(names []string, manifest string) (lengths []int64) {
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, notePrefix+manifest+".")
		if length, err := strconv.ParseInt(digits, 10, 64); ok && err == nil {
			lengths = append(lengths, length)
		}
	}
	return lengths
}

// A manifestFile is written by one goroutine at a time.
type manifestFile struct {
	vfs.File
	fs             vfs.FS
	path           string
	written, noted int64
}

func (f *manifestFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	f.written += int64(n)
	return n, err
}

// Sync returns once the note is durable too, since Pebble then deletes what the last record replaces.
func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil || f.written == f.noted {
		return err
	}
	note, err := f.fs.Create(notePath(f.fs, f.path, f.written), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = note.Close(); f.noted > 0 {
		_ = f.fs.Remove(notePath(f.fs, f.path, f.noted)) // One that stays does no harm.
	}
	f.noted = f.written
	return errors.Join(err, durable.SyncDir(f.fs, f.fs.PathDir(f.path)))
}

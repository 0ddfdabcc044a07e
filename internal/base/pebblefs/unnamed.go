package pebblefs

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An unnamedFS remembers the tables that were created since the last write to a manifest in force began. No such manifest can name those.
// A start writes a new one, which is in force only once a marker points to it.
type unnamedFS struct {
	vfs.FS
	mu     sync.Mutex
	tables []string
	marked bool
}

func (fs *unnamedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.manifest") {
		fs.mu.Lock()
		fs.tables, fs.marked = nil, true
		fs.mu.Unlock()
	}
	file, err := fs.FS.Create(name, category)
	switch {
	case err != nil:
	case isManifest(fs, name):
		file = namingFile{file, fs}
	case strings.HasSuffix(name, ".sst"):
		fs.mu.Lock()
		defer fs.mu.Unlock()
		fs.tables = append(fs.tables, name)
	}
	return file, err
}

func (fs *unnamedFS) Unwrap() vfs.FS { return fs.FS }

// abandon removes those tables. It keeps the lock for ever, so that no manifest names them later.
func (fs *unnamedFS) abandon() {
	fs.mu.Lock()
	for _, name := range fs.tables {
		_ = fs.Remove(name) // Pebble removes one that stays, at the next start that succeeds.
	}
}

// A namingFile is a manifest in an [unnamedFS].
type namingFile struct {
	vfs.File
	fs *unnamedFS
}

func (f namingFile) Write(b []byte) (int, error) {
	f.fs.mu.Lock()
	if f.fs.marked {
		f.fs.tables = nil
	}
	f.fs.mu.Unlock()
	return f.File.Write(b)
}

package machine

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/base/must"
)

func TestTrimmingDropsTheOldestFileFromTheCache(t *testing.T) {
	const size = 1 << 20
	dir := t.TempDir()
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil || system.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("other file systems may have no cache to drop")
	}
	var files []*os.File
	for i, name := range []string{"old", "new"} {
		f := must.Get(os.Create(filepath.Join(dir, name)))
		defer f.Close()
		_, err := f.Write(make([]byte, size))
		if err := errors.Join(err, f.Sync(), os.Chtimes(f.Name(), time.Time{}, time.Unix(int64(1+i), 0))); err != nil {
			t.Fatal(err)
		}
		files = append(files, f)
	}
	cached, err := TrimCache(dir, size)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	if err != nil || cached == 0 || cached > 2*size {
		t.Fatalf("%d bytes were cached: %v", cached, err)
	}
	// The kernel may drop more by itself.
	older, newer := must.Get(cachedBytes(files[0])), must.Get(cachedBytes(files[1]))
	if cached == 2*size && (older > size/2 || older > newer) {
		t.Errorf("%d bytes of the older file are still cached, and %d of the newer", older, newer)
	}
}

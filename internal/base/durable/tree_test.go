package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

// syncedByReaders is a disk on which a sync counts however the file was opened, as on Linux.
type syncedByReaders struct{ *disktest.Forgetful }

func (d syncedByReaders) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

func TestACopyWhoseFirstSyncFailedIsWrittenByTheNext(t *testing.T) {
	disk, content := syncedByReaders{disktest.NewForgetful()}, bytes.Repeat([]byte("moved"), 20_000)
	file := must.Get(disk.Create("/table", vfs.WriteCategoryUnspecified))
	must.Get(file.Write(content))
	must.Get(0, errors.Join(file.Close(), SyncDir(disk, "/")))
	disk.FailNextSync()
	if first, second := syncPath(disk, "/table"), syncPath(disk, "/table"); first == nil || second != nil {
		t.Fatalf("the syncs end with %v and %v", first, second)
	}
	if !bytes.Equal(disktest.Read(disk.PowerLoss(), "/table"), content) {
		t.Error("the file is not on the disk")
	}
}

func TestLinksThatLeadNowhereDoNotFailTheSyncOfATree(t *testing.T) {
	dir := t.TempDir()
	for name, target := range map[string]string{"loop": "loop", "dangling": "missing", "itself": "."} {
		must.Get(0, os.Symlink(target, filepath.Join(dir, name)))
	}
	if err := SyncTree(dir); err != nil {
		t.Error(err)
	}
}

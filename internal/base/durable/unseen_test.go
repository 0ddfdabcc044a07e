package durable

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

func TestWithoutRoomForANoteOnlyAFileWhoseSyncWasCutOffIsWrittenAgain(t *testing.T) {
	inner, content := failingCopy()
	disk := withAttributes{inner, attributeKeeper(t)}
	if note := string(syncNote(must.Get(disk.Open("/table")))); note != "" { // A directory in its place fails each write.
		must.Do(os.RemoveAll(note))
		must.Do(os.MkdirAll(filepath.Join(note, "full"), 0o700))
		defer os.RemoveAll(note)
	}
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		_ = syncPath(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && must.Get(inner.Open("/table")).Sync() != nil {
				runtime.Goexit()
			}
			return nil
		})), "/table")
	}()
	<-killed
	if err := syncPath(disk, "/table"); err != nil || !bytes.Equal(disktest.Read(inner.PowerLoss(), "/table"), content) {
		t.Errorf("the second sync ends with %v, and the file is not on the disk", err)
	}
	if err := syncPath(failing(disk, errorfs.OpFileWriteAt, syscall.EINTR), "/table"); err != nil {
		t.Errorf("the file is written again at every start: %v", err)
	}
}

// The kernel reports a failed write once, and takes the file for written from then on.
func TestAMovedFileIsSavedAlthoughAnotherProgramHasMetItsFailedSync(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only there can a file be adopted")
	}
	inner, content := failingCopy()
	disk := withAttributes{inner, attributeKeeper(t)}
	file := must.Get(disk.Open("/table"))
	_ = syncNote(file).Erase() // An earlier file may have had its inode.
	if file.Sync() == nil {
		t.Fatal("the other program's sync succeeds")
	}
	if syncPath(disk, "/table") == nil && !bytes.Equal(disktest.Read(inner.PowerLoss(), "/table"), content) {
		t.Errorf("its sync succeeds, and the file is not on the disk")
	}
}

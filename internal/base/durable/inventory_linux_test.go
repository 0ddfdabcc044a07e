package durable

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/must"
)

var (
	tableContent = bytes.Repeat([]byte("moved"), 20_000)
	// A file's time shows whether it was written. That of a plain copy is no older than its birth.
	past, future = time.Now().Add(-time.Hour).Truncate(time.Second), time.Now().Add(time.Hour).Truncate(time.Second)
)

func put(path string, at time.Time) {
	must.Do(errors.Join(os.WriteFile(path, tableContent, 0o600), os.Chtimes(path, at, at)))
}

// isWrittenAtAStart reports whether a start in a directory writes a file.
func isWrittenAtAStart(t *testing.T, dir, path string) bool {
	t.Helper()
	before := must.Get(os.Stat(path)).ModTime()
	must.Get(OpenInventory(dir, dir))
	if !bytes.Equal(must.Get(os.ReadFile(path)), tableContent) {
		t.Errorf("%s has changed", path)
	}
	return !must.Get(os.Stat(path)).ModTime().Equal(before)
}

// awaitTick returns once a change would show in a file's times, however coarse those are.
func awaitTick(path string) {
	for was := stampAt(path); stampAt(path) == was; time.Sleep(time.Millisecond) {
		must.Do(os.Chmod(path, 0o600))
	}
}

// The directory "bare" is on a file system without extended attributes or times of birth, which needs root.
func TestOnlyFilesThatCameFromElsewhereAreWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"plain", "bare"} {
		t.Run(kind, func(t *testing.T) {
			dir := t.TempDir()
			if kind == "bare" {
				if err := syscall.Mount("ramfs", dir, "ramfs", 0, ""); err != nil {
					t.Skip(err)
				}
				defer func() { must.Do(syscall.Unmount(dir, syscall.MNT_DETACH)) }()
			}
			at := func(name string) string { return filepath.Join(dir, name) }
			if put(at("copied"), future); !isWrittenAtAStart(t, dir, at("copied")) {
				t.Error("a file in a new directory is taken on trust")
			}
			if put(at("moved"), past); !isWrittenAtAStart(t, dir, at("moved")) {
				t.Error("a file that was moved in is taken on trust")
			}
			if isWrittenAtAStart(t, dir, at("moved")) {
				t.Error("a file is written again at every start")
			}

			disk := must.Get(OpenInventory(dir, dir)).FS()
			own := must.Get(disk.Create(at("draft"), vfs.WriteCategoryUnspecified))
			must.Get(own.Write(bytes.Clone(tableContent)))
			must.Do(errors.Join(own.Sync(), os.Chtimes(at("draft"), past, past), own.Close(), disk.Rename(at("draft"), at("own"))))
			if isWrittenAtAStart(t, dir, at("own")) {
				t.Error("the owner's own file is written again")
			}
			awaitTick(at("own"))
			if put(at("own"), past); !isWrittenAtAStart(t, dir, at("own")) {
				t.Error("a backup that keeps a file's inode, size and time is taken on trust")
			}

			disk = must.Get(OpenInventory(dir, dir)).FS()
			put(at("late"), future)
			must.Do(must.Get(disk.OpenReadWrite(at("late"), vfs.WriteCategoryUnspecified)).Close())
			if !isWrittenAtAStart(t, dir, at("late")) {
				t.Error("a file that came while the owner ran, and that it has opened, is taken on trust")
			}

			if kind == "bare" {
				return // It has no leases either, which tell of a writer.
			}
			put(at("open"), past)
			writer := must.Get(os.OpenFile(at("open"), os.O_WRONLY, 0))
			if isWrittenAtAStart(t, dir, at("open")) {
				t.Error("a file is written under its writer")
			}
			must.Do(writer.Close())
		})
	}
}

// Only a second write saves a file whose failed sync another program has met.
func TestAPlainCopyIntoAUsedDirectoryIsWrittenAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Get(OpenInventory(dir, dir))
	path := filepath.Join(dir, "copied")
	if put(path, future); !isWrittenAtAStart(t, dir, path) {
		t.Errorf("the copy was not written again")
	}
}

func TestAFileWhoseSyncWasCutOffIsNotWrittenUnderItsWriter(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "table")
	put(path, past)
	file, writer := must.Get(vfs.Default.Open(path)), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	defer writer.Close()
	noteSync(file)
	defer func() { _ = syncNote(file).Erase() }()
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			t.Error("it is written again, which could undo the writer's change")
		}
		return nil
	}))
	must.Do(syncNoted(disk, path, file))
	if unseen, ended := noteSync(file); !unseen {
		t.Error("no later start writes it again")
	} else {
		ended()
	}
}

// That is how Pebble takes in a table.
func TestAFileStaysListedThroughALinkAndTheRemovalOfItsFirstName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	disk, draft, table := must.Get(OpenInventory(dir, dir)).FS(), filepath.Join(dir, "draft"), filepath.Join(dir, "table")
	file := must.Get(disk.Create(draft, vfs.WriteCategoryUnspecified))
	must.Get(file.Write(bytes.Clone(tableContent)))
	must.Do(errors.Join(os.Chtimes(draft, past, past), file.Close()))
	for _, step := range []func() error{func() error { return disk.Link(draft, table) }, func() error { return disk.Remove(draft) }} {
		time.Sleep(20 * time.Millisecond) // Times may be coarse.
		must.Do(step())
	}
	if isWrittenAtAStart(t, dir, table) {
		t.Error("the owner's own table is written again")
	}
}

// The homes of a test network share their accounts.
func TestStartsThatShareAFileDoNotFailEachOther(t *testing.T) {
	t.Parallel()
	shared := filepath.Join(t.TempDir(), "accounts")
	put(shared, past)
	var starts sync.WaitGroup
	for range 4 {
		dir := t.TempDir()
		must.Do(os.Link(shared, filepath.Join(dir, "accounts")))
		starts.Go(func() {
			for range 20 {
				if _, err := OpenInventory(dir, dir); err != nil {
					t.Error(err)
				}
			}
		})
	}
	starts.Wait()
}

func TestAnInventoryForgetsFilesThatAreGone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	kept := filepath.Join(dir, "kept")
	put(kept, past)
	disk := must.Get(OpenInventory(dir, dir)).FS()
	for i := range 3 * minStamps {
		path := filepath.Join(dir, fmt.Sprint(i))
		file := must.Get(disk.Create(path, vfs.WriteCategoryUnspecified))
		must.Do(errors.Join(os.Truncate(path, int64(i)), file.Close(), disk.Remove(path)))
	}
	if size := must.Get(os.Stat(filepath.Join(dir, InventoryName))).Size(); size > (minStamps+8)*stampBytes {
		t.Errorf("the inventory of one file takes %d bytes", size)
	}
	if isWrittenAtAStart(t, dir, kept) {
		t.Error("the file that stayed is no longer listed")
	}
}

package durable

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// forgetInode erases the note of a sync that was cut off in a deleted file with the same inode, which would have this one written again.
func forgetInode(path string) {
	file := must.Get(vfs.Default.Open(path))
	defer file.Close()
	_ = syncNote(file).Erase() // There is seldom one.
}

// A file's time shows whether it was written.
func TestOnlyFilesThatCameFromElsewhereAreWrittenAgain(t *testing.T) {
	t.Parallel()
	attributeKeeper(t)
	dir, content := t.TempDir(), bytes.Repeat([]byte("moved"), 20_000)
	past, future := time.Now().Add(-time.Hour).Truncate(time.Second), time.Now().Add(time.Hour).Truncate(time.Second)
	written := func(name string, at time.Time, inUse bool) bool {
		file := must.Get(os.Create(filepath.Join(dir, name)))
		defer file.Close()
		if must.Get(file.Write(content)); !inUse {
			must.Do(file.Close())
		}
		must.Do(os.Chtimes(file.Name(), at, at))
		forgetInode(file.Name())
		must.Do(SyncTree(dir))
		if !bytes.Equal(must.Get(os.ReadFile(file.Name())), content) {
			t.Errorf("%s has changed", name)
		}
		return !must.Get(os.Stat(file.Name())).ModTime().Equal(at)
	}
	if !written("copied", future, false) {
		t.Error("a file in a new directory is taken on trust")
	}
	if written("own", future, false) {
		t.Error("the owner's own file is written again")
	}
	if written("open", past, true) {
		t.Error("a file is written under its writer")
	}
	if identify(must.Get(openIfDir(dir))).Born != 0 && !written("moved", past, false) {
		t.Error("a file that was moved in is taken on trust")
	}
}

// Only a second write saves a file whose failed sync another program has met. This shows that none is made.
// The file's time lies ahead, so that it is no older than its birth, as after a plain cp, and shows any write.
func TestAPlainCopyIntoAUsedDirectoryIsWrittenAgain(t *testing.T) {
	t.Parallel()
	attributeKeeper(t)
	bug := knownbug.Expect(t, "a plain copy into a used directory is taken for saved")
	dir, at := t.TempDir(), time.Now().Add(time.Hour).Truncate(time.Second)
	must.Do(SyncTree(dir))
	path := filepath.Join(dir, "copied")
	must.Do(os.WriteFile(path, bytes.Repeat([]byte("moved"), 20_000), 0o600))
	must.Do(os.Chtimes(path, at, at))
	forgetInode(path)
	must.Do(SyncTree(dir))
	if must.Get(os.Stat(path)).ModTime().Equal(at) {
		bug.Errorf("the copy was not written again")
	}
}

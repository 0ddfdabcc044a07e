package volatile

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/base/must"
)

func runtimeDirectory(t *testing.T) string {
	t.Helper()
	dir := must.Get(os.MkdirTemp("/dev/shm", "volatile")) //nolint:usetesting // It must lie in memory.
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Setenv("RUNTIME_DIRECTORY", dir)
	return dir
}

func TestASweepErasesOnlyTheNotesAboutWhatIsGone(t *testing.T) {
	dir, stays, goes := runtimeDirectory(t), t.TempDir(), t.TempDir()
	for _, note := range []Note{About("a", stays), About("a", goes), Named("b", goes)} {
		if err := note.Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	os.Remove(goes)
	Sweep()
	if left := must.Get(os.ReadDir(dir)); len(left) != 3 {
		t.Errorf("two notes and a link should be left: %v", left)
	}
	if string(About("a", stays).Read()) != "x" || string(Named("b", goes).Read()) != "x" {
		t.Error("a note that is still needed is gone")
	}
}

func TestNoNoteLiesWhereOthersCanWrite(t *testing.T) {
	dir := runtimeDirectory(t)
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	if note := Named("a", "b"); filepath.Dir(string(note)) == dir {
		t.Errorf("it lies at %s", note)
	}
}

func TestNoNoteLiesOnADisk(t *testing.T) {
	dir := t.TempDir()
	if system := new(unix.Statfs_t); unix.Statfs(dir, system) != nil || system.Type == unix.TMPFS_MAGIC {
		t.Skip("temporary files lie in memory here")
	}
	t.Setenv("RUNTIME_DIRECTORY", dir)
	if note := Named("a", "b"); filepath.Dir(string(note)) == dir {
		t.Errorf("it lies at %s", note)
	}
}

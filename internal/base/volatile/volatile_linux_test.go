package volatile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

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

// One node's disk is unmounted for a moment, in which another node starts on the same machine.
func TestANoteOutlastsANeighboursStartWhileItsSubjectIsOutOfSight(t *testing.T) {
	runtimeDirectory(t)
	subject := t.TempDir()
	must.Do(About("a", subject).Write([]byte("x")))
	must.Do(os.Rename(subject, subject+".away"))
	About("a", t.TempDir())
	must.Do(os.Rename(subject+".away", subject))
	if string(About("a", subject).Read()) != "x" {
		t.Error("the neighbour has erased it")
	}
	if must.Do(os.Remove(subject)); About("a", subject).Read() != nil {
		t.Error("its owner finds a note about what is gone")
	}
}

func TestOnlyTheOldestNotesAboutWhatIsGoneAreErased(t *testing.T) {
	dir, stays := runtimeDirectory(t), t.TempDir()
	notes := []Note{About("a", stays), Named("b", "no file")}
	for i := range maxOrphans + 2 {
		n := Named("a", fmt.Sprint(i))
		must.Do(os.Symlink(filepath.Join(stays, "gone"), string(n)+subjectLink))
		notes = append(notes, n)
	}
	for i, n := range notes {
		must.Do(n.Write([]byte("x")))
		must.Do(os.Chtimes(string(n), time.Time{}, time.Unix(int64(i+1), 0)))
	}
	About("a", stays)
	for i, n := range notes {
		if erased := n.Read() == nil; erased != (i == 2 || i == 3) {
			t.Errorf("note %d is erased: %v", i, erased)
		}
	}
	if left := len(must.Get(os.ReadDir(dir))); left != 3+2*maxOrphans {
		t.Errorf("%d files are left", left)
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

package abci

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// mountDisk covers a directory with a file system of 16 MiB that has the same files.
func mountDisk(t *testing.T, dir string) {
	saved := t.TempDir()
	check(t, os.CopyFS(saved, os.DirFS(dir)))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=16m,mode=700"); err != nil {
		t.Skipf("this machine cannot mount a file system: %v", err)
	}
	t.Cleanup(func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	check(t, os.CopyFS(dir, os.DirFS(saved)))
}

// An operator has moved the state to a larger disk.
func TestAStateAtAMountPointOutlivesARestart(t *testing.T) {
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	check(t, p.start(t, dir).close())
	mountDisk(t, filepath.Join(dir, "state"))
	r, _ := startOld(t, p, dir)
	if r.journalBlocks() != keptBlocks {
		t.Errorf("the journal has %d blocks", r.journalBlocks())
	}
}

// The disk holds the state three times, and not four.
func TestACopyThatHadRoomCanBeReplayedFrom(t *testing.T) {
	t.Parallel()
	dir := shortDir(t)
	mountDisk(t, dir)
	r := savingEvery(1).start(t, dir)
	check(t, os.WriteFile(filepath.Join(r.stateDir(), "bulk"), make([]byte, 5<<20), 0o600))
	height := r.runTo(keptBlocks+10, 0)
	want := r.execute(r.info().Version, height+1, "a=b").Root
	if got, err := r.replay(height+1, "a=b"); err != nil || got.Root != want {
		t.Errorf("beside the copies %v, the replay gives the root %s, not %s: %v", r.copies, got.Root, want, err)
	}
}

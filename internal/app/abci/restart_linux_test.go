package abci

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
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

// Both build the new state in the old one's place, and a mount point cannot be moved aside.
func TestAStateAtAMountPointCanBeBuiltAnew(t *testing.T) {
	t.Parallel()
	for name, build := range map[string]func(r, source rig) error{
		"an import": func(r, source rig) error { return r.importFrom(source, bytes.Clone) },
		"a replay": func(r, _ rig) error {
			r.execute(r.info().Version, 2, "a=b")
			_, err := r.replay(2, "a=b")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, name+" fails if an ABCI application's directory is a mount point")
			p, dir := snapshotting(1), shortDir(t)
			check(t, p.start(t, dir).close())
			mountDisk(t, filepath.Join(dir, "state"))
			source, r := p.start(t, shortDir(t)), p.start(t, dir)
			source.advance(5)
			r.advance(1)
			if err := build(r, source); errors.Is(err, syscall.EBUSY) {
				bug.Errorf("%v", syscall.EBUSY)
			} else {
				check(t, err)
			}
		})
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

// The state takes over a third of the disk, so the adapter has made no copy of it. Room that is made later comes too late.
func TestAReplayRunsTheBlockOfAnApplicationThatHadNoRoomForACopy(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a replay is refused if an ABCI application without snapshots had no room for a copy")
	dir := shortDir(t)
	mountDisk(t, dir)
	r := savingEvery(1).start(t, dir)
	bulk := filepath.Join(r.stateDir(), "bulk")
	check(t, os.WriteFile(bulk, make([]byte, 7<<20), 0o600))
	height := r.runTo(keptBlocks+10, 0)
	r.execute(r.info().Version, height+1, "a=b")
	check(t, os.Remove(bulk))
	if _, err := r.replay(height+1, "a=b"); err != nil && strings.Contains(err.Error(), "no copy of its files") {
		bug.Errorf("it has no snapshot, and no copy of its files")
	} else {
		check(t, err)
	}
}

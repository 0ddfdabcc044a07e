package abci

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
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

// mountImage makes a directory's files the lower layer of an overlay, as a container's image is.
// The kernel moves no directory that comes from there.
func mountImage(t *testing.T, dir string) {
	layers := shortDir(t)
	mountDisk(t, layers)
	upper, work := filepath.Join(layers, "upper"), filepath.Join(layers, "work")
	probe := filepath.Join(dir, "probe")
	check(t, errors.Join(os.Mkdir(upper, 0o700), os.Mkdir(work, 0o700), os.MkdirAll(probe, 0o700)))
	if err := syscall.Mount("overlay", dir, "overlay", 0, "redirect_dir=off,lowerdir="+dir+",upperdir="+upper+",workdir="+work); err != nil {
		t.Skipf("this machine cannot mount an overlay: %v", err)
	}
	t.Cleanup(func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	if err := os.Rename(probe, probe+".moved"); !errors.Is(err, syscall.EXDEV) {
		t.Skipf("this machine has another kind of overlay than Linux: %v", err)
	}
	// One that may not write its extended attributes, as in a user namespace, moves no new directory either.
	if err := errors.Join(os.Mkdir(probe+".new", 0o700), os.Rename(probe+".new", probe+".moved")); err != nil {
		t.Skipf("this machine lacks the rights for a working overlay: %v", err)
	}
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

func TestAnApplicationWaitsForItsAbsentDiskAndBeginsAgainOnANewOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	state := filepath.Join(dir, "state")
	check(t, p.start(t, dir).close())
	t.Run("on its disk", func(t *testing.T) {
		mountDisk(t, state)
		r, _ := startOld(t, p, dir)
		check(t, errors.Join(r.close(), os.RemoveAll(r.copyDir(r.copies[0]))))
	})
	mountDisk(t, shortDir(t)) // only to learn that this machine can mount
	check(t, errors.Join(os.RemoveAll(state), os.Mkdir(state, 0o700)))
	p.refuse(t, dir, "mount that disk")
	mountDisk(t, state)
	if height := p.start(t, dir).info().Height; height != 0 {
		t.Errorf("on a new disk it is at height %d", height)
	}
}

// The bulk of the state is on a disk of its own. A reboot, or a new container, mounts that where
// it was at first, even if the directory above it has been moved.
func TestAKillCostsNoStateThatIsOnAMountBelowItsDirectory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := savingEvery(1)
	saving := p.open
	p.open = func(dir string) (types.Application, error) {
		if err := os.MkdirAll(filepath.Join(dir, "the data"), 0o700); err != nil {
			return nil, err
		}
		return saving(filepath.Join(dir, "the data"))
	}
	r, k := p.startKillable(t)
	height := r.runTo(keptBlocks+10, 0)
	if r.journalBlocks() != keptBlocks {
		t.Fatalf("the journal has %d blocks", r.journalBlocks())
	}
	t.Run("the kills", func(t *testing.T) {
		mountDisk(t, filepath.Join(r.stateDir(), "the data"))
		r.usesStateDir = false // as after any start
		k.armed.Store(true)
		check(t, r.restart(nil))
	})
	check(t, r.close())

	for _, files := range k.images {
		here, moved := filepath.Join(files, "state/the data"), filepath.Join(files, "state.previous/the data")
		if exists(moved) {
			check(t, errors.Join(os.RemoveAll(here), os.MkdirAll(filepath.Dir(here), 0o700), os.CopyFS(here, os.DirFS(moved)), os.Remove(filepath.Join(moved, "saved"))))
		}
	}
	k.each(func(r rig) {
		if got := r.info().Height; got != height {
			t.Errorf("it comes back at height %d, not %d", got, height)
		}
	})
}

// The adapter was killed while the state was aside, and what is now mounted in its place is not the adapter's work.
// The mount is of the same file system, so its device does not give it away.
func TestAStartDeletesNothingOnAMount(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"state", "state/data"} {
		t.Run(point, func(t *testing.T) {
			p, dir, disk := savingEvery(1), shortDir(t), shortDir(t)
			r, point := p.start(t, dir), filepath.Join(dir, point)
			r.advance(2)
			check(t, errors.Join(r.close(), os.Rename(r.stateDir(), r.previousDir()), os.MkdirAll(point, 0o700), os.WriteFile(filepath.Join(disk, "file"), nil, 0o600)))
			t.Run("mounted", func(t *testing.T) {
				if err := syscall.Mount(disk, point, "", syscall.MS_BIND, ""); err != nil {
					t.Skipf("this machine cannot mount a directory: %v", err)
				}
				defer func() { check(t, syscall.Unmount(point, syscall.MNT_DETACH)) }()
				a, err := Open(t.Context(), p.config(dir))
				if err == nil {
					check(t, a.Close())
				}
				if !exists(filepath.Join(disk, "file")) || err == nil || !strings.Contains(err.Error(), "unmount") {
					t.Errorf("the mount has the files %v, and the start ends with: %v", filesIn(t, disk), err)
				}
			})
			if got := p.start(t, dir).info().Height; got != 2 {
				t.Errorf("without the mount it comes back at height %d", got)
			}
		})
	}
}

// A node's home has been built into a container's image.
func TestAStateAndACopyFromAnImageOutliveARestart(t *testing.T) {
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	check(t, errors.Join(r.restart(nil), r.close()))
	mountImage(t, dir)

	r = p.start(t, dir)
	r.advance(4)
	check(t, r.restart(nil))
	r.advance(5)
	if copies, _ := filepath.Glob(filepath.Join(dir, "copy.*")); len(copies) != 1 || r.saved != 4 {
		t.Errorf("it has been seen to save block %d, and has the copies %v", r.saved, copies)
	}
	r.wantBack(p)
}

// The first start builds a state too. It leaves nothing that would hinder the next.
func TestTheFirstStartTakesADirectoryThatCannotBeMoved(t *testing.T) {
	t.Parallel()
	for name, mount := range map[string]func(t *testing.T, dir string){
		"is a mount point":    func(t *testing.T, dir string) { mountDisk(t, filepath.Join(dir, "state")) },
		"comes from an image": mountImage,
		"is a newly formatted disk": func(t *testing.T, dir string) {
			mountDisk(t, filepath.Join(dir, "state"))
			check(t, os.Mkdir(filepath.Join(dir, "state/lost+found"), 0o700))
		},
	} {
		p, dir := savingEvery(1), shortDir(t)
		check(t, os.Mkdir(filepath.Join(dir, "state"), 0o700))
		t.Run(name, func(t *testing.T) {
			mount(t, dir)
			check(t, p.start(t, dir).close())
		})
		p.start(t, dir).advance(1)
	}
}

func TestAStateAtAMountPointCanBeBuiltAnew(t *testing.T) {
	t.Parallel()
	buildAnewUnder(t, func(t *testing.T, dir string) { mountDisk(t, filepath.Join(dir, "state")) })
}

func TestAStateFromAnImageCanBeBuiltAnew(t *testing.T) {
	t.Parallel()
	buildAnewUnder(t, func(t *testing.T, dir string) {
		check(t, os.MkdirAll(filepath.Join(dir, "state/deep/deeper"), 0o700))
		mountImage(t, dir)
	})
}

// An import and a replay build the new state in the old one's place, which after mount cannot be moved aside.
func buildAnewUnder(t *testing.T, mount func(t *testing.T, dir string)) {
	for name, build := range map[string]func(r, source rig) error{
		"an import": func(r, source rig) error { return r.importFrom(source, bytes.Clone) },
		"a replay": func(r, _ rig) error {
			r.execute(r.info().Version, 2, "a=b")
			_, err := r.replay(2, "a=b")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, dir := snapshotting(1), shortDir(t)
			check(t, p.start(t, dir).close())
			mount(t, dir)
			source, r := p.start(t, shortDir(t)), p.start(t, dir)
			source.advance(5)
			r.advance(1)
			for range 2 {
				check(t, build(r, source))
				want := r.info()
				check(t, r.close())
				if r = p.start(t, dir); r.info().Root != want.Root {
					t.Errorf("it comes back with the root %s, not %s", r.info().Root, want.Root)
				}
				source.advance(10)
			}
		})
	}
}

// The kill comes when one of two files in a directory has moved.
func TestAKillWhileAStateLeavesItsImageCostsNothing(t *testing.T) {
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	deep, lifted := filepath.Join(r.stateDir(), "deep"), filepath.Join(r.liftedDir(), "deep")
	check(t, errors.Join(r.close(), os.Mkdir(deep, 0o700), os.WriteFile(deep+"/a", nil, 0o600), os.WriteFile(deep+"/b", nil, 0o600)))
	mountImage(t, dir)
	check(t, errors.Join(os.MkdirAll(lifted, 0o700), os.Rename(deep+"/a", lifted+"/a"), os.Rename(r.stateDir()+"/saved", r.liftedDir()+"/saved")))
	if height := p.start(t, dir).info().Height; height != 2 || !exists(deep+"/a") || !exists(deep+"/b") || exists(r.liftedDir()) {
		t.Errorf("it is at height %d, with %v", height, filesIn(t, dir))
	}
}

// The mount would go with the old state, which could then never be deleted, and the adapter never start.
func TestABuildBesideAMountIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	p, dir := snapshotting(1), shortDir(t)
	r := p.start(t, dir)
	disk := filepath.Join(r.stateDir(), "disk")
	check(t, os.Mkdir(disk, 0o700))
	mountDisk(t, disk)
	check(t, os.WriteFile(filepath.Join(disk, "file"), nil, 0o600))
	r.advance(1)
	r.execute(r.info().Version, 2, "a=b")
	if _, err := r.replay(2, "a=b"); err != nil && !strings.Contains(err.Error(), "is a mount point") {
		t.Errorf("the replay ends with: %v", err)
	}
	if r.wantBack(p); !exists(filepath.Join(disk, "file")) {
		t.Error("the mount is gone or empty")
	}
}

// A rebuild fails, and so does the deletion of what it has left. The next start will put the old state back.
func TestAnAdapterThatCannotPutTheOldStateBackDoesNotGoOn(t *testing.T) {
	t.Parallel()
	var spoilt atomic.Bool
	spoilt.Store(true)
	p := onlySnapshots(&spoilt)
	open := p.open
	p.open = func(dir string) (types.Application, error) {
		if stuck := filepath.Join(dir, "stuck"); exists(dir+".previous") && !spoilt.Load() && os.Mkdir(stuck, 0o700) == nil {
			if err := syscall.Mount("tmpfs", stuck, "tmpfs", 0, ""); err != nil {
				return nil, err
			}
			t.Cleanup(func() { check(t, syscall.Unmount(stuck, syscall.MNT_DETACH)) })
		}
		return open(dir)
	}
	dir := shortDir(t)
	mountDisk(t, dir) // only to learn that this machine can mount
	r := p.start(t, dir)
	r.runTo(1000, 0)
	spoilt.Store(false)
	r.savesRarely, r.usesStateDir = true, true
	if r.restartOrRebuild(&types.Snapshot{Height: 1000, Chunks: 1}, false) == nil {
		t.Errorf("it goes on, with the old state aside: %v", exists(r.previousDir()))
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

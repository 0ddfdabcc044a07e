package abci

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/usertext"
)

// A mount point cannot be moved aside. So before a state is first built on one, its files move into a directory on
// the mount, which holds the old and new states from then on. One rename makes that move count.
const (
	nestedName  = "adapter.states"
	nestingName = nestedName + ".unfinished"
	// lostAndFound is on a newly formatted disk.
	lostAndFound = "lost+found"
)

func (c Config) topStateDir() string { return filepath.Join(c.Dir, "state") }

// statesDir holds the state, and those that it has replaced.
func (c Config) statesDir() string {
	if nested := filepath.Join(c.topStateDir(), nestedName); exists(nested) {
		return nested
	}
	return c.Dir
}

// makeMovable stops the application, and does what it can so that [Adapter.setAside] will work.
func (a *Adapter) makeMovable() error {
	a.process.stop()
	top := a.config.topStateDir()
	points, err := mountsIn(a.stateDir())
	switch {
	case err != nil:
		return err
	case len(points) == 0:
		_ = syscall.Rmdir(a.stateDir()) // If it is empty. It may come from a container's image, and a new one can be moved.
		return nil
	case a.stateDir() != top || len(points) > 1 || points[0] != usertext.RealPath(top):
		return nil
	}
	// An application that is not told where its files are would not find them again.
	if err := a.checkStateDir(); err != nil || !a.usesStateDir {
		return err
	}
	nesting := filepath.Join(top, nestingName)
	if err := moveEntries(top, filepath.Join(nesting, "state"), lostAndFound); err != nil {
		return errors.Join(err, a.undoNesting())
	}
	return a.rename(nesting, filepath.Join(top, nestedName))
}

// undoNesting puts back the files of a move that was cut short.
func (a *Adapter) undoNesting() error {
	nesting := filepath.Join(a.config.topStateDir(), nestingName)
	return a.moveBack(nesting, filepath.Join(nesting, "state"), a.config.topStateDir())
}

// liftedDir has the state's files while they leave a container's image.
func (a *Adapter) liftedDir() string { return a.stateDir() + ".lifted" }

// lift makes a state from a container's image movable. An overlay moves the files of a lower layer, though none of its directories.
func (a *Adapter) lift() error {
	if err := moveTree(a.stateDir(), a.liftedDir()); err != nil {
		return errors.Join(err, a.undoLifting())
	}
	return a.rename(a.liftedDir(), a.stateDir())
}

func (a *Adapter) undoLifting() error { return a.moveBack(a.liftedDir(), a.liftedDir(), a.stateDir()) }

// moveBack undoes a move if its directory work is there, and deletes that.
func (a *Adapter) moveBack(work, from, to string) error {
	if !exists(work) {
		return nil
	}
	if err := moveEntries(from, to); err != nil {
		return err
	}
	return a.remove(work)
}

// moveTree moves a file or a directory, piece by piece if it must. It replaces no file.
func moveTree(from, to string) error {
	if !exists(to) {
		if err := os.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
			return err
		}
	}
	info, err := os.Lstat(from)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf("%s cannot be moved to %s: if both exist, delete the directory of the one that is of no use", from, to)
	}
	if err := errors.Join(moveEntries(from, to), os.Chmod(to, info.Mode())); err != nil {
		return err
	}
	return os.Remove(from)
}

func moveEntries(from, to string, except ...string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := durable.MakeDir(vfs.Default, to); err != nil {
		return err
	}
	for _, entry := range entries {
		if slices.Contains(except, entry.Name()) {
			continue
		}
		if err := moveTree(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(vfs.Default, to), durable.SyncDir(vfs.Default, from))
}

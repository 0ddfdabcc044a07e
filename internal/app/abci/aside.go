package abci

import (
	"fmt"
	"os"
	"syscall"
)

// An operator may replace an unfinished state by a backup before the next start. So the adapter
// notes which directory it builds in, and deletes no other.

// inodeOf returns -1 if it is not known.
func inodeOf(path string) int64 {
	var info syscall.Stat_t
	if syscall.Lstat(path, &info) != nil {
		return -1
	}
	return int64(info.Ino)
}

// noteBuilding follows the move of the old state.
func (a *Adapter) noteBuilding() error {
	if os.Mkdir(a.stateDir(), 0o700) != nil {
		return nil // The application's start meets that too.
	}
	return a.journal.setNumber(builtInode, inodeOf(a.stateDir()))
}

// spareStranger precedes a start's [Adapter.putBack].
func (a *Adapter) spareStranger() error {
	noted, _ := a.journal.number(builtInode)
	if !exists(a.previousDir()) || !hasFiles(a.stateDir()) || noted == inodeOf(a.stateDir()) {
		return nil
	}
	if err := checkRemovable(a.stateDir()); err != nil {
		return err
	}
	return a.shelve(a.stateDir())
}

// shelve keeps, for the operator to delete, files that the adapter cannot account for.
func (a *Adapter) shelve(dir string) error {
	for n := 1; ; n++ {
		if shelf := fmt.Sprint(a.stateDir(), ".unused.", n); !exists(shelf) {
			a.config.Logger.Warn("the application no longer uses these files: delete them unless they are of use to you", "dir", shelf)
			return a.rename(dir, shelf)
		}
	}
}

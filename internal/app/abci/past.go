package abci

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// A state that is built from a snapshot has no earlier past. So an archive keeps the one that it
// replaces, with the journal as it then was, in a directory from which an adapter can start.

// pastDir returns the first such directory that has no state yet.
func (a *Adapter) pastDir() string {
	for n := 1; ; n++ {
		if dir := filepath.Join(a.config.Dir, fmt.Sprint("past.", n)); !exists(filepath.Join(dir, "state")) {
			return dir
		}
	}
}

// isPast reports whether an old state must be kept.
func (a *Adapter) isPast(state string) bool { return a.config.Archive && hasFiles(state) }

// keepJournal precedes [Adapter.retire], while the journal still describes the old state.
func (a *Adapter) keepJournal(state string) error {
	if !a.isPast(state) {
		return nil
	}
	return a.journal.copyTo(filepath.Join(a.pastDir(), "journal"))
}

// retire is [Adapter.discard] for a state whose successor comes from a snapshot.
func (a *Adapter) retire(state string) error {
	if !a.isPast(state) {
		return a.discard(state)
	}
	dir := a.pastDir()
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	if err := os.Rename(state, filepath.Join(dir, "state")); err != nil {
		return err
	}
	a.config.Logger.Warn("the application's past before its snapshot is kept, but not served", "dir", dir)
	return errors.Join(durable.SyncDir(vfs.Default, dir), durable.SyncDir(vfs.Default, a.config.Dir))
}

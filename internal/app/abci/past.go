package abci

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// A state that is built from a snapshot has no earlier past. So an archive keeps the one that it
// replaces, with the journal as it then was, in a directory from which an adapter can start.

// markArchive sees that an adapter which has been an archive's stays so, since one forgotten flag must not cost
// the past. It goes on where a node would refuse to start: its directory may be a copy of an archive's, made for a repair.
func (a *Adapter) markArchive() error {
	mark := filepath.Join(a.config.Dir, "ARCHIVE")
	_, err := os.Lstat(mark)
	switch unmarked := os.IsNotExist(err); {
	case unmarked && a.config.Archive:
		if err := durable.MakeDir(vfs.Default, a.config.Dir); err != nil {
			return err
		}
		return durable.ReplaceFile(vfs.Default, mark, nil) // An empty file needs no room.
	case unmarked:
		return nil
	case err == nil && !a.config.Archive:
		a.config.Logger.Warn("this directory has been an archive's, so the application's past is still kept. To end that, remove the mark and start again", "mark", mark)
		a.config.Archive = true
	}
	return err
}

// pastDir returns the highest such directory if it has no state yet, and otherwise the next. So one that
// awaits its state is found after a kill, even if the operator has moved the others away.
func (a *Adapter) pastDir() string {
	name := func(n int) string { return filepath.Join(a.config.statesDir(), fmt.Sprint("past.", n)) }
	entries, _ := os.ReadDir(a.config.statesDir())
	highest := 1
	for _, entry := range entries {
		digits, isPast := strings.CutPrefix(entry.Name(), "past.")
		if n, err := strconv.Atoi(digits); isPast && err == nil {
			highest = max(highest, n)
		}
	}
	for exists(filepath.Join(name(highest), "state")) {
		highest++
	}
	return name(highest)
}

// hasSetAside reports whether the adapter's directory has any earlier state.
func (a *Adapter) hasSetAside() bool {
	entries, _ := os.ReadDir(a.config.statesDir())
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), "past.") })
}

// isPast reports whether an old state must be kept: [Adapter.keepJournal] has made its directory.
func (a *Adapter) isPast() bool {
	_, err := os.Lstat(a.pastDir())
	return !os.IsNotExist(err)
}

// keepJournal precedes [Adapter.retire], while the journal still describes the old state. That of the genesis
// is no past, and each import that is cut short leaves one. A state without files has its past in the journal.
func (a *Adapter) keepJournal() error {
	if !a.config.Archive {
		return nil
	}
	if _, ran, err := a.journal.spanFrom(2); !ran || err != nil {
		return err
	}
	// A journal without a state may be the only copy of a past: a backup can leave out an empty
	// directory, and a replay can be killed after the journal has let go of its earlier snapshot.
	if exists(filepath.Join(a.pastDir(), "journal")) {
		if err := durable.MakeDir(vfs.Default, filepath.Join(a.pastDir(), "state")); err != nil {
			return err
		}
	}
	if err := durable.MakeDir(vfs.Default, a.pastDir()); err != nil {
		return err
	}
	return a.journal.copyTo(filepath.Join(a.pastDir(), "journal"))
}

// retire is [Adapter.discard] for a state whose successor comes from a snapshot.
func (a *Adapter) retire(state string) error {
	switch {
	case !a.isPast() && a.needsSnapshot() && hasFiles(state): // The command may only have missed them.
		return a.shelve(state)
	case !a.isPast():
		return a.discard(state)
	}
	dir := a.pastDir()
	if err := os.Rename(state, filepath.Join(dir, "state")); err != nil {
		return err
	}
	a.config.Logger.Warn("the application's past before its snapshot is kept, but not served. Back it up, and see 'An archive's past' in docs/use/abci.md", "dir", dir)
	return errors.Join(durable.SyncDir(vfs.Default, dir), durable.SyncDir(vfs.Default, a.config.statesDir()))
}

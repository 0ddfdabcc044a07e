package abci

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// If nothing here leads to a state any more, the adapter begins again at the genesis, and the node replays its history.
// The files may still turn up. So their journal is kept, and takes its place again if they do.

// An otherJournal ends a start that needs the journal of that name, or an empty one if it has none.
type otherJournal struct{ name string }

func (otherJournal) Error() string { return "the application's files need another journal" }

func (c Config) journalDir() string { return filepath.Join(c.Dir, "journal") }

func (c Config) journalDisk() vfs.FS {
	if c.disk != nil {
		return c.disk
	}
	return c.Inventory.FS()
}

const unusedJournal = "journal.unused."

// unusedJournals returns the names of those that have been set aside.
func (c Config) unusedJournals() []string {
	names, _ := c.journalDisk().List(c.Dir)
	return slices.DeleteFunc(names, func(name string) bool {
		unused, _ := filepath.Match(unusedJournal+"*", name)
		return !unused
	})
}

// changeJournal needs the journal closed. A kill amid it leaves none, from where the next start comes to the same choice.
func (c Config) changeJournal(other otherJournal) error {
	disk, taken, shelf := c.journalDisk(), c.unusedJournals(), ""
	for n := 1; shelf == "" || slices.Contains(taken, shelf); n++ {
		shelf = fmt.Sprint(unusedJournal, n)
	}
	c.Logger.Warn("the journal is set aside: delete it unless the files that it was kept for may come back", "dir", filepath.Join(c.Dir, shelf))
	err := disk.Rename(c.journalDir(), filepath.Join(c.Dir, shelf))
	if err == nil && other.name != "" {
		err = disk.Rename(filepath.Join(c.Dir, other.name), c.journalDir())
	}
	return errors.Join(err, durable.SyncDir(disk, c.Dir))
}

// isMounted returns 1 if the state has a disk of its own, and else 0.
func (a *Adapter) isMounted() int64 {
	points, _ := mountsIn(a.config.topStateDir())
	return int64(min(len(points), 1))
}

// checkBereft returns an [otherJournal] if the application has no files, and only the genesis can lead to the block last again.
// One that has yet to wait for a snapshot gets [errNeedsSnapshot] instead.
func (a *Adapter) checkBereft(last int64) error {
	if hasFiles(a.stateDir()) || len(a.copies) > 0 || a.config.Strict {
		return nil
	}
	s, err := a.startingSnapshot(last)
	oldest, oldestErr := a.journal.oldest()
	wasMounted, mountedErr := a.journal.number(stateMounted)
	waited, waitedErr := a.journal.number(waitedInVain)
	if err := errors.Join(err, oldestErr, mountedErr, waitedErr); err != nil || oldest <= int64(s.Height) {
		return err
	}
	// A disk that came back beneath a running application would have its files spoilt.
	if _, err := os.Readlink(a.stateDir()); err == nil || wasMounted > a.isMounted() {
		if a.maySkip() {
			return nil
		}
		return a.unusable(fmt.Errorf("%s had a disk of its own, and has no files now: mount that disk, or a new one", a.stateDir()))
	}
	// The command may keep them elsewhere. This run leaves nothing that the next start would take for a state.
	info, err := a.launchAndAsk(a.supersededDir())
	a.process.stop()
	if err := errors.Join(err, a.remove(a.supersededDir())); err != nil || info.LastBlockHeight != 0 || hasFiles(a.stateDir()) {
		return err
	}
	if a.maySkip() && waited == 0 {
		return errNeedsSnapshot
	}
	a.config.Logger.Warn("the application's files are gone, so it begins again at the genesis", "block", last)
	return otherJournal{}
}

// journalOfFiles follows a start that has failed. It returns an [otherJournal] if only one that was set aside knows the application's block.
func (a *Adapter) journalOfFiles() error {
	unused := a.config.unusedJournals()
	if len(unused) == 0 || !hasFiles(a.stateDir()) || a.life.Err() != nil {
		return nil
	}
	a.process.stop()
	info, err := a.launchAndAsk(a.stateDir())
	if err != nil || a.journal.confirm(info.LastBlockHeight, info.LastBlockAppHash) == nil {
		return nil
	}
	for _, name := range unused {
		if j, err := openJournal(a.config.journalDisk(), filepath.Join(a.config.Dir, name), a.config.Logger, func(error) {}); err == nil {
			if errors.Join(j.confirm(info.LastBlockHeight, info.LastBlockAppHash), j.close()) == nil {
				return otherJournal{name}
			}
		}
	}
	return nil
}

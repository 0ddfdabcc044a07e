package abci

import (
	"errors"
	"os"
	"slices"
	"time"
)

// An application may come back with less than the journal can make up for. That does not show that its files are gone
// for good: their disk may be mounted late. So the journal and the files stay as they are until another state is whole.

var (
	errNeedsSnapshot = errors.New("the application has lost its state, and waits for a snapshot")
	errForgotten     = errors.New("the journal does not reach back that far")
	errNoGenesis     = errors.New("the upgraded program cannot run the genesis")
	errRunsOtherwise = errors.New("if the program has been upgraded, start the earlier one again, and have it save")
)

// snapshotPatience outlasts the node's wait for one chunk.
const snapshotPatience = 3 * time.Minute

// refill builds the block last from a copy, if the state has no files at all. A copy has all the past that an archive's files had then.
func (a *Adapter) refill(last int64) error {
	usable := slices.DeleteFunc(slices.Clone(a.copies), func(block int64) bool { return block > last || !hasFiles(a.copyDir(block)) })
	if len(usable) == 0 || hasFiles(a.stateDir()) || a.config.Strict {
		return nil
	}
	start := slices.Max(usable)
	a.config.Logger.Warn("the application's files are gone, and are made again from a copy", "copy", a.copyDir(start))
	if err := a.buildAnew(start, func() error { return nil }); err != nil {
		a.config.Logger.Warn("the copy is of no use", "error", err)
		return a.putBack()
	}
	a.process.stop()
	return a.discard(a.previousDir())
}

// maySkip reports whether a lost state may give way to a snapshot. An archive would lose its past.
func (a *Adapter) maySkip() bool {
	return a.settings.Snapshots && !a.config.Strict && !a.config.Archive
}

// isLaterRelease reports whether the program may lack the rules of the first blocks.
func (c Config) isLaterRelease() bool { return c.Rules > 0 || c.RulesFrom > 0 }

// awaitSnapshot stops an application that cannot get to the settled block. The adapter then serves nothing but an import.
func (a *Adapter) awaitSnapshot(why error) error {
	a.process.stop()
	a.config.Logger.Error(errNeedsSnapshot.Error(), "error", why)
	if err := os.MkdirAll(a.stateDir(), 0o700); err != nil {
		return err
	}
	files, err := listFiles(a.stateDir())
	a.lastOffer = a.config.clock()
	a.unusableFiles.Store(&files)
	return errors.Join(err, a.remove(a.unfinishedCopyDir()))
}

func (a *Adapter) needsSnapshot() bool { return a.unusableFiles.Load() != nil }

// noticeFiles ends an adapter that waits for a snapshot once other files have turned up, so that its next start tries those.
// It also ends one without files to which none is offered, so that it replays. The caller has the turn.
func (a *Adapter) noticeFiles() {
	if unusable := a.unusableFiles.Load(); unusable != nil {
		if files, _ := listFiles(a.stateDir()); !slices.Equal(files, *unusable) {
			a.fail(errors.New("the application's files have changed, so it starts again"))
		} else if a.config.clock().Sub(a.lastOffer) >= snapshotPatience && !hasFiles(a.stateDir()) && len(a.copies) == 0 {
			a.fail(errors.Join(errors.New("no snapshot has come, so the application starts again"), a.journal.setNumber(waitedInVain, 1)))
		}
	}
}

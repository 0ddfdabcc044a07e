package abci

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cometbft/cometbft/abci/types"
)

// ABCI cannot ask what is saved, and an application's files do not tell. So the journal forgets only
// what precedes a block from which the application has been seen to start: either from files that the
// adapter had synced, or from a snapshot that the journal holds. To see that, the adapter restarts it.

// retryBlocks is the usual distance between two restarts of an application that saves too rarely.
const retryBlocks = keptBlocks / 4

// nextTry returns the first block at which a restart may follow one at the block last, which found the
// application at saved. Each runs all the blocks since then again, so their distance grows with those.
// It is a multiple of that distance, so that an adapter which is often restarted gets there too.
func nextTry(saved, last int64) int64 {
	step := int64(1) << (bits.Len64(uint64(max(last-saved-keptBlocks, 0)+retryBlocks)) - 1)
	return (last/step + 1) * step
}

// setSaved records a block from which the application can start, now that it is at the block last.
func (a *Adapter) setSaved(saved, last int64) error {
	if err := a.journal.setSaved(saved); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved, a.notBefore = saved, nextTry(saved, last)
	return nil
}

// secure precedes each block, when the one before is committed. If the journal is full, it finds out what may be forgotten.
func (a *Adapter) secure() error {
	a.mu.Lock()
	oldest, settled := a.oldest, a.spans.last().block
	a.mu.Unlock()
	if err := a.dropCopies(func(i int, block int64) bool {
		return block < oldest || i+1 < len(a.copies) && a.copies[i+1] <= settled
	}); err != nil {
		return err
	}
	due := max(a.saved+keptBlocks, a.notBefore)
	if a.committed < due {
		return nil
	}
	// A restart ends a snapshot that is being taken, so it waits until one has just appeared.
	s, kept, err := a.newestSnapshot(a.life, a.process.snapshot, settled)
	fresh := err == nil && int64(s.Height) >= due
	if a.settings.Snapshots && !fresh && a.committed < due+keptBlocks {
		return nil
	}

	a.gate.Lock()
	defer a.gate.Unlock()
	if !fresh {
		return a.restart(nil)
	}
	if a.savesRarely {
		err := a.rebuildFromSnapshot(s, kept, a.committed)
		if err == nil {
			return a.replaceState(int64(s.Height), a.committed)
		}
		a.config.Logger.Warn("the application cannot be rebuilt from its snapshot", "error", err)
	}
	return a.restart(s)
}

// restart stops the application, syncs its files, and sees which block it comes back with. A replay needs a
// state to start from, so the journal keeps the blocks since the snapshot s. If that is nil, the files are copied.
func (a *Adapter) restart(s *types.Snapshot) error {
	a.config.Logger.Info("restarting the application to see what it has saved", "block", a.committed)
	a.process.stop()
	if !a.usesStateDir {
		if err := a.checkStateDir(); err != nil {
			return err
		}
	}
	synced := syncFiles(a.stateDir())
	if s == nil {
		if err := a.beginCopy(); err != nil {
			return err
		}
	}
	number, start, err := a.comeBack(a.committed)
	if err != nil {
		return err
	}
	switch {
	case number > a.committed:
		return fmt.Errorf("the application had committed block %d, and has come back at block %d", a.committed, number)
	case synced != nil:
		a.config.Logger.Warn("the application's files cannot be synced, so the journal grows", "error", synced)
		start = min(start, a.saved)
	case !a.usesStateDir:
		a.config.Logger.Warn("the application keeps its state elsewhere, so the journal grows: check the command", "dir", a.stateDir())
		start = min(start, a.saved)
	case a.savesRarely:
		a.config.Logger.Warn("the application saves too rarely, so the journal grows", "saved", number, "block", a.committed)
	}
	if s != nil {
		start = min(start, int64(s.Height))
	}
	return a.setSaved(start, a.committed)
}

// checkStateDir starts the application without its files. If it has a state all the same, that lies
// where the adapter can neither sync nor copy it, unless the application has made a link to there.
func (a *Adapter) checkStateDir() error {
	if err := a.setAside(); err != nil {
		return err
	}
	info, err := a.launchAndAsk()
	a.process.stop()
	a.usesStateDir = err == nil && (info.LastBlockHeight == 0 || hasLinkOut(a.stateDir()))
	return errors.Join(err, a.putBack())
}

// A copy of the stopped application's files is the only way back to a block for one that has
// no snapshot. The newest of a settled block is kept, and any that is later.

func (a *Adapter) copyDir(block int64) string {
	return filepath.Join(a.config.Dir, fmt.Sprint("copy.", block))
}

// unfinishedCopyDir is a copy whose block is not yet known.
func (a *Adapter) unfinishedCopyDir() string { return filepath.Join(a.config.Dir, "copy.unfinished") }

// findCopies lists the copies that an earlier run has left.
func (a *Adapter) findCopies() error {
	entries, err := os.ReadDir(a.config.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	a.copies = nil
	for _, entry := range entries {
		digits, isCopy := strings.CutPrefix(entry.Name(), "copy.")
		if block, err := strconv.ParseInt(digits, 10, 64); isCopy && err == nil {
			a.copies = append(a.copies, block)
		}
	}
	slices.Sort(a.copies)
	return errors.Join(err, a.remove(a.unfinishedCopyDir()))
}

// beginCopy copies the stopped application's files. It goes on without a copy if it cannot.
func (a *Adapter) beginCopy() error {
	err := copyFiles(a.stateDir(), a.unfinishedCopyDir())
	if err == nil {
		return nil
	}
	a.config.Logger.Warn("the application's files cannot be copied, so a replay may be refused", "error", err)
	return a.remove(a.unfinishedCopyDir())
}

// endCopy names a copy, if one was begun, by the block that the application has found in those files.
func (a *Adapter) endCopy(number int64) error {
	place, known := slices.BinarySearch(a.copies, number)
	if known || number == 0 || !exists(a.unfinishedCopyDir()) {
		return a.remove(a.unfinishedCopyDir())
	}
	a.copies = slices.Insert(a.copies, place, number)
	return a.rename(a.unfinishedCopyDir(), a.copyDir(number))
}

// dropCopies deletes those that are of no more use.
func (a *Adapter) dropCopies(useless func(i int, block int64) bool) error {
	var kept []int64
	for i, block := range a.copies {
		if !useless(i, block) {
			kept = append(kept, block)
		} else if exists(a.copyDir(block)) {
			if err := a.discard(a.copyDir(block)); err != nil {
				return err
			}
		}
	}
	a.copies = kept
	return nil
}

// dropCopiesAfter deletes those of blocks that are to be run again, perhaps with another result.
func (a *Adapter) dropCopiesAfter(number int64) error {
	return a.dropCopies(func(_ int, block int64) bool { return block > number })
}

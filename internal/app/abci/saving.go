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
	"syscall"

	"github.com/cometbft/cometbft/abci/types"
)

// ABCI cannot ask what is saved, and an application's files do not tell. So the journal forgets only
// what precedes a block from which the application has been seen to start: either from files that the
// adapter had synced, or from a snapshot that the journal holds. To see that, the adapter restarts it.

// retryBlocks is the usual distance between two restarts of an application that saves too rarely.
const retryBlocks = keptBlocks / 4

const (
	// spacingPerSecond is how many blocks a restart buys for each second that it has taken. At the
	// default block interval, an application thus loses under a hundredth of its time.
	spacingPerSecond = 1000
	// maxSpacing bounds the blocks that a replay must run after a pause of any length.
	maxSpacing = 256 * keptBlocks
)

// nextTry returns the first block at which a restart may follow one at the block last, which found the
// application at saved. Each runs all the blocks since then again, so their distance grows with those.
// It is a multiple of that distance, so that an adapter which is often restarted gets there too.
func nextTry(saved, last int64) int64 {
	step := int64(1) << (bits.Len64(uint64(max(last-saved-keptBlocks, 0)+retryBlocks)) - 1)
	return (last/step + 1) * step
}

// setSaved records a block from which the application can start, now that it is at the block last.
func (a *Adapter) setSaved(saved, last int64) error {
	if err := a.journal.setNumber(savedBlock, saved); err != nil {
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
	if spared, err := a.spared(); spared || err != nil {
		a.notBefore = a.committed + retryBlocks
		return err
	}
	// A restart ends a snapshot that is being taken, so it waits until one has just appeared.
	s, kept, err := a.newestSnapshot(a.life, a.process.snapshot, settled)
	fresh := err == nil && int64(s.Height) >= due
	if a.settings.Snapshots && !fresh && a.committed < due+keptBlocks {
		return nil
	}

	if !fresh {
		s = nil
	}
	a.gate.Lock()
	defer a.gate.Unlock()
	began := a.config.clock()
	if err := a.restartOrRebuild(s, kept); err != nil {
		return a.fatal(err) // before the queries that wait at the gate can read what the application has come back with
	}
	pause := a.config.clock().Sub(began)
	return a.journal.setNumber(restartSpacing, min(int64(pause.Seconds()*spacingPerSecond), maxSpacing))
}

// spared reports whether a restart that is due should wait for another retryBlocks. An application that is large,
// or slow to stop or to start, is spared in proportion to its last pause, unless the journal might then outgrow keptBlocks full blocks.
func (a *Adapter) spared() (bool, error) {
	if a.config.Replaced != nil && a.config.Replaced() {
		// It may be a release whose rules begin at a later height.
		a.config.Logger.Warn("the application's program has been replaced, so the journal grows until the node is restarted")
		return true, nil
	}
	spacing, err := a.journal.number(restartSpacing)
	if err != nil || a.committed >= a.saved+spacing {
		return false, err
	}
	heads, err := a.journal.heads(a.saved, a.committed)
	if err != nil {
		return false, err
	}
	room := (keptBlocks - retryBlocks) * int64(a.settings.MaxBlockBytes)
	for _, h := range heads {
		room -= int64(h.contentBytes)
	}
	if room >= 0 {
		return true, nil
	}
	return false, a.journal.setNumber(restartSpacing, 0) // The blocks need not be counted again.
}

// restartOrRebuild gives the journal a newer start. s is a snapshot that has just appeared, or nil.
func (a *Adapter) restartOrRebuild(s *types.Snapshot, kept bool) error {
	if s != nil && a.savesRarely && !a.config.Archive { // An archive would lose the past before the snapshot.
		err := a.rebuildFromSnapshot(s, kept, a.committed)
		if err == nil {
			return a.replaceState(int64(s.Height), a.committed, a.discard)
		}
		if exists(a.previousDir()) { // The next start puts that back, in place of all that would be saved from here on.
			return err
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
	synced := syncFiles(a.config.Inventory, a.stateDir())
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
	empty := a.stateDir()
	// A mount point cannot be moved, nor can a directory in the lower layer of an overlay.
	if err := a.setAside(); errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV) {
		empty = a.supersededDir()
	} else if err != nil {
		return err
	}
	info, err := a.launchAndAsk(empty)
	a.process.stop()
	a.usesStateDir = err == nil && (info.LastBlockHeight == 0 || hasLinkOut(empty))
	return errors.Join(err, a.remove(a.supersededDir()), a.putBack())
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
	err := checkRoom(a.stateDir(), a.config.Dir)
	if err == nil {
		err = copyFiles(a.config.Inventory, a.stateDir(), a.unfinishedCopyDir())
	}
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
			err := a.discard(a.copyDir(block))
			if errors.Is(err, syscall.EXDEV) { // It is in the lower layer of an overlay.
				err = a.remove(a.copyDir(block))
			}
			if err != nil {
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

package abci

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
)

// The application's state is deleted only for a new one that has been checked. While
// that is being built, the old one lies beside it under another name.

// StateDir is where the application keeps its state.
func (c Config) StateDir() string { return filepath.Join(c.statesDir(), "state") }

func (a *Adapter) stateDir() string { return a.config.StateDir() }

// previousDir is the old state while it is still the one that counts.
func (a *Adapter) previousDir() string { return a.stateDir() + ".previous" }

// supersededDir is the old state once the new one has been checked.
func (a *Adapter) supersededDir() string { return a.stateDir() + ".superseded" }

// unrecordedDir is a superseded state, while the journal is being rewritten for the new one.
// It alone says that the adapter may delete the state and empty the journal.
func (a *Adapter) unrecordedDir() string { return a.stateDir() + ".unrecorded" }

// hasFiles reports whether a directory holds anything, or may.
func hasFiles(dir string) bool {
	files, err := os.ReadDir(dir)
	files = slices.DeleteFunc(files, func(f fs.DirEntry) bool { return f.Name() == lostAndFound })
	return len(files) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (a *Adapter) rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(to))
}

func (a *Adapter) remove(dir string) error {
	if !exists(dir) {
		return nil
	}
	if err := checkRemovable(dir); err != nil {
		return err
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(dir))
}

// discard deletes an old state. That may take long, so it first gives up the name by which a start would undo the change.
func (a *Adapter) discard(dir string) error {
	if err := a.rename(dir, a.supersededDir()); err != nil {
		return err
	}
	return a.remove(a.supersededDir())
}

// unusable says what an operator can do about a directory from which the adapter cannot go on.
func (a *Adapter) unusable(err error) error {
	return fmt.Errorf("%w. Nothing was deleted. If the command in config.toml is right, replace all of %s with a copy from a stopped node, "+
		"or move it away if peers have a snapshot or all of history", err, a.config.Dir)
}

// resume lines the application up with the journal. It may have kept more than is
// settled, or less.
func (a *Adapter) resume() error {
	if err := a.tidy(); err != nil {
		return err
	}
	spans, err := a.journal.spans()
	if err != nil {
		return a.unusable(err)
	}
	if len(spans) == 0 {
		return a.startAtGenesis()
	}
	if spans.last().first == 0 && a.hasLaterGenesis() {
		// Files that have come further were put there since, and need another journal.
		if info, _, err := a.config.askOnce(a.life, a.stateDir()); err != nil || info.LastBlockHeight <= 1 {
			return a.makeGenesis()
		}
	}
	settled, err := a.journal.block(spans.last().block)
	saved, savedErr := a.journal.saved()
	rules, rulesErr := a.journal.number(lastRules)
	if err := errors.Join(err, savedErr, rulesErr); err != nil {
		return a.unusable(err)
	}
	if err := a.refill(settled.number); err != nil {
		return err
	}
	if err := a.checkBereft(settled.number); errors.Is(err, errNeedsSnapshot) {
		return errors.Join(a.awaitSnapshot(errForgotten), a.begin(spans, settled.root(), settled.number, saved))
	} else if err != nil {
		return err
	}
	upgraded := spans.last().last < a.config.RulesFrom || uint64(rules) < a.config.Rules
	// New rules cannot run the earlier blocks again, so a replay after an upgrade needs the state as it is now.
	if upgraded && !slices.Contains(a.copies, settled.number) {
		if err := a.beginCopy(); err != nil {
			return err
		}
	}
	number, start, err := a.comeBack(settled.number)
	// The next block may crash it again, until it is replaced by a release that cannot run those which it has just
	// been given. So it is stopped once, and can save them. One that saves too rarely would take too long to start twice.
	if err == nil && number < settled.number && !a.savesRarely {
		a.process.stop()
		number, start, err = a.comeBack(settled.number)
	}
	lost := errors.Is(err, errForgotten) || a.config.isLaterRelease() && errors.Is(err, errRunsOtherwise)
	if lost && a.maySkip() {
		return errors.Join(a.awaitSnapshot(err), a.begin(spans, settled.root(), settled.number, saved))
	}
	if err != nil {
		return err
	}
	// The journal's later blocks stay until they are run again. They may be in a state that this command did not find.
	committed := max(number, settled.number)
	if err := a.dropCopiesAfter(committed); err != nil {
		return err
	}
	// What the application has saved since the adapter last restarted it may not be synced.
	err = a.begin(spans, settled.root(), committed, min(saved, start))
	if !a.savesRarely { // Then the next restart will run few blocks again, however long ago the last was.
		a.notBefore = nextTry(committed, committed)
	}
	return err
}

// comeBack starts the application from its files, and brings it to the block last unless it is further. It returns
// the block that it found there, and that from which it went on: the same, or a snapshot's if it found nothing.
func (a *Adapter) comeBack(last int64) (number, start int64, err error) {
	info, err := a.launchAndAsk(a.stateDir())
	if err != nil {
		return 0, 0, err
	}
	number = info.LastBlockHeight
	if start, err = a.giveBack(info, last); err != nil {
		if number < last && errors.Is(err, errNoBlock) {
			err = fmt.Errorf("%w (%w)", errForgotten, err)
		}
		return 0, 0, a.unusable(fmt.Errorf("the application is at block %d in %s, and must get to block %d: %w", number, a.stateDir(), last, err))
	}
	a.savesRarely = last-number >= keptBlocks
	return number, start, a.endCopy(number)
}

// tidy clears up after a change of state that was cut short.
func (a *Adapter) tidy() error {
	if err := a.undoLifting(); err != nil {
		return err
	}
	if exists(a.unrecordedDir()) {
		if err := errors.Join(a.journal.clear(), a.remove(a.stateDir())); err != nil {
			return err
		}
		if a.isPast() {
			if err := a.retire(a.unrecordedDir()); err != nil {
				return err
			}
		}
	}
	if err := a.spareStranger(); err != nil {
		return err
	}
	return errors.Join(a.undoNesting(), a.remove(a.unrecordedDir()), a.remove(a.supersededDir()), a.putBack(), a.findCopies())
}

// giveBack checks the block that the application has come back with, and runs again those up to last
// that it has lost. Their heights were called durable, so the node may have pruned them.
func (a *Adapter) giveBack(info *types.ResponseInfo, last int64) (start int64, _ error) {
	number := info.LastBlockHeight
	if number != 0 {
		if err := a.journal.confirm(number, info.LastBlockAppHash); err != nil || number >= last {
			return number, err
		}
	}
	if a.config.Strict {
		return 0, errors.New("ABCI requires it to save each block in Commit")
	}
	a.config.Logger.Warn("the application has lost blocks, and gets them again from the journal", "block", number, "last", last)
	if number != 0 {
		return number, a.runAgain(number, last)
	}
	s, err := a.startingSnapshot(last)
	if err != nil {
		return 0, err
	}
	return int64(s.Height), a.rebuild(s, a.journal.keptChunk, last)
}

// startingSnapshot returns that from which the journal would bring an application without state to the block last.
func (a *Adapter) startingSnapshot(last int64) (*types.Snapshot, error) {
	s, err := a.journal.kept()
	if s == nil || s.Height > uint64(last) { // The second is left by an import that was cut short.
		s = genesisSnapshot()
	}
	return s, err
}

// rebuild brings an application without state to a block of the journal, from a snapshot whose chunks are there too.
func (a *Adapter) rebuild(s *types.Snapshot, chunk chunkSource, last int64) error {
	heads, err := a.journal.heads(int64(s.Height), last)
	if err != nil {
		return err
	}
	if err := a.applySnapshot(s, chunk, heads[0].appHash); err != nil {
		return err
	}
	return a.runAgain(int64(s.Height), last)
}

// runAgain gives the application, which is at a block, the journal's later ones up to last.
// It commits none that comes out otherwise than before.
func (a *Adapter) runAgain(number, last int64) error {
	for number++; number <= last; number++ {
		b, err := a.journal.block(number)
		if err != nil {
			return err
		}
		recorded := b.appHash
		if _, err := a.finalize(b); err != nil {
			return err
		}
		if !bytes.Equal(b.appHash, recorded) {
			return fmt.Errorf("this program runs block %d to the hash %x, and the one before it ran it to %x: %w", number, b.appHash, recorded, errRunsOtherwise)
		}
		if err := a.commit(number); err != nil {
			return err
		}
	}
	return nil
}

// setAside stops the application, and moves its state away.
func (a *Adapter) setAside() error {
	a.process.stop()
	if err := os.MkdirAll(a.stateDir(), 0o700); err != nil {
		return err
	}
	if err := checkMovable(a.stateDir()); err != nil {
		return err
	}
	if err := a.rename(a.stateDir(), a.previousDir()); err != nil {
		return err
	}
	return a.noteBuilding()
}

// buildAnew sets the state aside, and has build make another. The application starts from the copy of the block
// start, or without state if that is 0. If anything fails, the old state is back in its place and the application is stopped.
func (a *Adapter) buildAnew(start int64, build func() error) (err error) {
	if err := a.makeMovable(); err != nil {
		return err
	}
	if err = a.setAside(); errors.Is(err, syscall.EXDEV) {
		if err = a.lift(); err == nil {
			err = a.setAside()
		}
	}
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			a.process.stop()
			err = errors.Join(err, a.putBack())
		}
	}()
	if start != 0 {
		if err := copyFiles(a.config.Inventory, a.copyDir(start), a.stateDir()); err != nil {
			return err
		}
	}
	info, err := a.launchAndAsk(a.stateDir())
	if err != nil {
		return err
	}
	if info.LastBlockHeight != start {
		return fmt.Errorf("the application should be at block %d, but is at block %d: make it keep its state in %s", start, info.LastBlockHeight, a.stateDir())
	}
	if start != 0 {
		if err := a.journal.confirm(start, info.LastBlockAppHash); err != nil {
			return err
		}
	}
	return build()
}

// putBack undoes an [Adapter.setAside] whose new state was not adopted, if there was one.
func (a *Adapter) putBack() error {
	if !exists(a.previousDir()) {
		return nil
	}
	if err := a.remove(a.stateDir()); err != nil {
		return err
	}
	return a.rename(a.previousDir(), a.stateDir())
}

// adopt ends an [Adapter.buildAnew] whose state the journal does not lead to. It empties the journal,
// and has record add the blocks and return the last, which becomes the settled state at height.
func (a *Adapter) adopt(height format.Height, record func() (*block, error)) error {
	if err := a.dropCopiesAfter(0); err != nil {
		return err
	}
	if err := a.keepJournal(); err != nil {
		return err
	}
	if err := a.rename(a.previousDir(), a.unrecordedDir()); err != nil {
		return err
	}
	if err := a.journal.clear(); err != nil {
		return err
	}
	b, err := record()
	if err != nil {
		return err
	}
	only := span{block: b.number, first: height, last: height}
	if err := a.journal.settle(only, 0, 0); err != nil {
		return err
	}
	if err := a.retire(a.unrecordedDir()); err != nil {
		return err
	}
	defer a.unusableFiles.Store(nil)
	return a.begin(spans{only}, b.root(), b.number, 0)
}

// startAtGenesis makes the state of height 0, when the journal has none. That includes one
// empty block, since until then an application need neither save nor serve its genesis.
func (a *Adapter) startAtGenesis() error {
	if hasFiles(a.stateDir()) || len(a.copies) > 0 {
		return a.unusable(fmt.Errorf("%s has a state, and the journal that says which heights it belongs to is lost or damaged", a.config.Dir))
	}
	if why := a.config.genesisRefusal; why != nil { // The journal stays empty, so the next start tries again.
		return errors.Join(a.awaitSnapshot(why), a.begin(spans{{}}, format.Hash{}, 0, 0))
	}
	return a.makeGenesis()
}

// hasLaterGenesis reports whether a later release has made the state of height 0, and nothing has run since.
// That one cannot know whether it has the genesis's rules, and its state may be one that the chain never had.
func (a *Adapter) hasLaterGenesis() bool {
	rules, _ := a.journal.number(genesisRules)
	from, _ := a.journal.number(genesisRulesFrom)
	begun, err := a.journal.lastBegun()
	return err == nil && begun <= 1 && (uint64(rules) > a.config.Rules || format.Height(from) > a.config.RulesFrom)
}

func (a *Adapter) makeGenesis() error {
	var first *block
	if err := a.buildAnew(0, func() (err error) {
		if first, err = a.initChain(); err != nil && a.config.isLaterRelease() && a.maySkip() && !hasFiles(a.previousDir()) {
			err = fmt.Errorf("%w: %w", errNoGenesis, err)
		}
		return err
	}); err != nil {
		return err
	}
	if hasFiles(a.previousDir()) { // They may be any that the operator has put there.
		if err := a.shelve(a.previousDir()); err != nil {
			return err
		}
		if err := os.Mkdir(a.previousDir(), 0o700); err != nil {
			return err
		}
	}
	return a.adopt(0, func() (*block, error) {
		return first, errors.Join(a.journal.addBlock(first),
			a.journal.setNumber(genesisRules, int64(a.config.Rules)), a.journal.setNumber(genesisRulesFrom, int64(a.config.RulesFrom)))
	})
}

// initChain brings an application without state to block 1, and returns that.
func (a *Adapter) initChain() (*block, error) {
	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Block.MaxBytes = format.MaxCutBytes
	if _, err := a.process.consensus.InitChain(a.life, &types.RequestInitChain{
		Time: a.config.Genesis.Time.UTC(), ChainId: a.settings.ChainID, ConsensusParams: &params,
		AppStateBytes: a.settings.AppState, InitialHeight: 1,
	}); err != nil {
		return nil, fmt.Errorf("InitChain: %w", err)
	}
	first := &block{number: 1, time: a.config.Genesis.Time.UnixMilli()}
	return first, a.replay(first)
}

// goBack takes the application back to a block that is settled or later, so that the
// following ones are run again and not answered from the journal. ABCI has no call for that,
// so the state is built anew from a snapshot or a copy. If that cannot be done, it stays as it was.
func (a *Adapter) goBack(number int64) error {
	a.gate.Lock()
	defer a.gate.Unlock()
	refusal := func(err error) error {
		return fmt.Errorf("%s has committed block %d, and cannot be taken back to block %d to run it again: %w. "+
			"Roll its state in %s back with its own tools or from a backup, or replace all of %s with a copy from a stopped node whose result is right",
			a.config.Name, number+1, number, err, a.stateDir(), a.config.Dir)
	}
	a.mu.Lock()
	settled := a.spans.last().block
	a.mu.Unlock()
	s, kept, err := a.newestSnapshot(a.life, a.process.snapshot, settled)
	if err != nil {
		return refusal(err)
	}
	start := int64(s.Height)
	for _, block := range a.copies {
		if start < block && block <= number {
			start = block
		}
	}
	if _, err := a.journal.heads(start, number); err != nil {
		return refusal(fmt.Errorf("it has no snapshot, and no copy of its files, from the last %d blocks: %w", keptBlocks, err))
	}
	if start == int64(s.Height) {
		err = a.rebuildFromSnapshot(s, kept, number)
	} else {
		err = a.buildAnew(start, func() error { return a.runAgain(start, number) })
	}
	if err != nil {
		a.process.stop()
		return errors.Join(refusal(err), a.fatal(a.resume()))
	}
	if a.config.Archive && start == int64(s.Height) && s.Format != genesisFormat { // The genesis, or a copy, leads to the same past.
		// Even a repeated replay keeps the old state, since the operator may have put any there meanwhile.
		return a.fatal(a.replaceState(start, number, a.retire))
	}
	return a.fatal(a.replaceState(start, number, a.discard))
}

// rebuildFromSnapshot is an [Adapter.buildAnew] up to a block of the journal. The application may keep its snapshot
// among its state, so the journal first takes the chunks. They displace the kept ones only once they have proved sound,
// and an archive has copied the journal: the earlier snapshot may be all that leads to its past.
func (a *Adapter) rebuildFromSnapshot(s *types.Snapshot, kept bool, last int64) error {
	if kept || s.Format == genesisFormat {
		return a.buildAnew(0, func() error {
			if err := a.rebuild(s, a.journal.keptChunk, last); err != nil || s.Format == genesisFormat {
				return err
			}
			return a.keepJournal()
		})
	}
	if err := a.journal.dropChunks(); err != nil {
		return err
	}
	for index := 1; index <= int(s.Chunks); index++ {
		data, err := a.snapshotChunk(a.life, a.process.snapshot, s, index)
		if err == nil {
			err = a.journal.addChunk(index, data)
		}
		if err != nil {
			return err
		}
	}
	return a.buildAnew(0, func() error {
		if err := a.rebuild(s, a.journal.chunk, last); err != nil {
			return err
		}
		if err := a.keepJournal(); err != nil {
			return err
		}
		return a.journal.keep(s)
	})
}

// replaceState ends an [Adapter.buildAnew] that has led from one block of the journal to another. dispose takes the old state away.
func (a *Adapter) replaceState(start, last int64, dispose func(dir string) error) error {
	if err := a.goOnFrom(last); err != nil {
		return err
	}
	// Until the old state is gone, a start may put it back.
	if err := errors.Join(a.dropCopiesAfter(last), a.setSaved(min(start, a.saved), last)); err != nil {
		return err
	}
	if err := dispose(a.previousDir()); err != nil {
		return err
	}
	return a.setSaved(start, last)
}

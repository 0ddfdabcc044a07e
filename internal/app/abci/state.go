package abci

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
)

// The application's state is deleted only for a new one that has been checked. While
// that is being built, the old one lies beside it under another name.

func (a *Adapter) stateDir() string { return filepath.Join(a.config.Dir, "state") }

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
	return durable.SyncDir(vfs.Default, a.config.Dir)
}

func (a *Adapter) remove(dir string) error {
	if !exists(dir) {
		return nil
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, a.config.Dir)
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
	hadFiles := hasFiles(a.stateDir())
	if err := a.launch(); err != nil {
		return err
	}
	info, err := a.process.info(a.life)
	if err != nil {
		return err
	}
	number := info.LastBlockHeight
	settled, err := a.journal.block(spans.last().block)
	if err == nil {
		err = a.giveBack(info, settled.number)
	}
	if err != nil {
		return a.unusable(fmt.Errorf("the application is at block %d in %s, and block %d is settled: %w", number, a.stateDir(), spans.last().block, err))
	}
	if number == 0 && hadFiles {
		a.mu.Lock()
		a.ignoresFiles = true
		a.mu.Unlock()
		a.config.Logger.Warn("the application found no state among its files, so the journal forgets no block until the next start: check the command", "dir", a.stateDir())
	}
	// The journal's later blocks stay until they are run again. They may be in a state that this command did not find.
	return a.begin(spans, settled.root(), max(number, settled.number))
}

// tidy clears up after a change of state that was cut short.
func (a *Adapter) tidy() error {
	if exists(a.unrecordedDir()) {
		if err := errors.Join(a.journal.clear(), a.remove(a.stateDir())); err != nil {
			return err
		}
	}
	return errors.Join(a.remove(a.unrecordedDir()), a.remove(a.supersededDir()), a.putBack())
}

// giveBack checks the block that the application has come back with, and runs again the settled
// ones that it has lost. Their heights were called durable, so the node may have pruned them.
func (a *Adapter) giveBack(info *types.ResponseInfo, settled int64) error {
	number := info.LastBlockHeight
	if number != 0 {
		if err := a.journal.confirm(number, info.LastBlockAppHash); err != nil || number >= settled {
			return err
		}
	}
	if a.config.Strict {
		return errors.New("ABCI requires it to save each block in Commit")
	}
	a.config.Logger.Warn("the application has lost blocks, and gets them again from the journal", "block", number, "settled", settled)
	if number != 0 {
		return a.runAgain(number, settled)
	}
	imported, err := a.journal.imported()
	if err != nil {
		return err
	}
	if imported == nil || imported.Height > uint64(settled) { // The second is left by an import that was cut short.
		imported = genesisSnapshot()
	}
	return a.rebuild(imported, settled)
}

// rebuild brings an application without state to a block of the journal, from a snapshot whose chunks are there too.
func (a *Adapter) rebuild(s *types.Snapshot, last int64) error {
	heads, err := a.journal.heads(int64(s.Height), last)
	if err != nil {
		return err
	}
	if err := a.applySnapshot(s, heads[0].appHash); err != nil {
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
			return fmt.Errorf("this program runs block %d to the hash %x, and the one before it ran it to %x", number, b.appHash, recorded)
		}
		if err := a.commit(number); err != nil {
			return err
		}
	}
	return nil
}

// buildAnew sets the state aside, and has build make another in an application that has none.
// If that fails, the old state is back in its place and the application is stopped.
func (a *Adapter) buildAnew(build func() error) (err error) {
	a.process.stop()
	if err := os.MkdirAll(a.stateDir(), 0o700); err != nil {
		return err
	}
	if err := a.rename(a.stateDir(), a.previousDir()); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			a.process.stop()
			err = errors.Join(err, a.putBack())
		}
	}()
	if err := a.launch(); err != nil {
		return err
	}
	info, err := a.process.info(a.life)
	if err != nil {
		return err
	}
	if info.LastBlockHeight != 0 {
		return fmt.Errorf("the application should be new, but is at block %d: make it keep its state in %s", info.LastBlockHeight, a.stateDir())
	}
	return build()
}

// putBack undoes an [Adapter.buildAnew] whose state was not adopted, if there was one.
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
	if err := a.journal.settle(only, b.number); err != nil {
		return err
	}
	if err := a.discard(a.unrecordedDir()); err != nil {
		return err
	}
	return a.begin(spans{only}, b.root(), b.number)
}

// startAtGenesis makes the state of height 0, when the journal has none. That includes one
// empty block, since until then an application need neither save nor serve its genesis.
func (a *Adapter) startAtGenesis() error {
	if hasFiles(a.stateDir()) {
		return a.unusable(fmt.Errorf("%s has files, and the journal that says which heights they belong to is lost or damaged", a.stateDir()))
	}
	var first *block
	if err := a.buildAnew(func() (err error) {
		first, err = a.initChain()
		return err
	}); err != nil {
		return err
	}
	return a.adopt(0, func() (*block, error) { return first, a.journal.addBlock(first) })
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
// so the state is built anew from a snapshot. If that cannot be done, it stays as it was.
func (a *Adapter) goBack(number int64) error {
	a.gate.Lock()
	defer a.gate.Unlock()
	refusal := func(err error) error {
		return fmt.Errorf("%s has committed block %d, and cannot be taken back to block %d to run it again: %w. "+
			"Roll its state in %s back with its own tools or from a backup, or replace all of %s with a copy from a stopped node whose result is right",
			a.config.Name, number+1, number, err, a.stateDir(), a.config.Dir)
	}
	s, err := a.holdSnapshot(number)
	if err != nil {
		return refusal(err)
	}
	if err := a.buildAnew(func() error { return a.rebuild(s, number) }); err != nil {
		return errors.Join(refusal(err), a.fatal(a.resume()))
	}
	a.committed, a.open = number, false
	a.watchAnew()
	a.setFinalized(number)
	return a.fatal(a.discard(a.previousDir()))
}

// holdSnapshot sees that the journal has the chunks of the newest snapshot up to a block,
// which the application may keep among its state.
func (a *Adapter) holdSnapshot(number int64) (*types.Snapshot, error) {
	s, imported, err := a.newestSnapshot(a.life, a.process.snapshot, number)
	if err != nil {
		return nil, err
	}
	if _, err := a.journal.heads(int64(s.Height), number); err != nil {
		return nil, fmt.Errorf("it has no snapshot from the last %d blocks: %w", keptBlocks, err)
	}
	if imported || s.Format == genesisFormat {
		return s, nil
	}
	if err := a.journal.dropChunks(); err != nil {
		return nil, err
	}
	for index := 1; index <= int(s.Chunks); index++ {
		data, err := a.snapshotChunk(a.life, a.process.snapshot, s, index)
		if err == nil {
			err = a.journal.addChunk(index, data)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, a.journal.keepImported(s)
}

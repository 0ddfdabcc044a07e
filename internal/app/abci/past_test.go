package abci

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
)

func (p program) startArchive(t *testing.T, dir string) rig {
	t.Helper()
	config := p.config(dir)
	config.Archive = true
	return open(t, config)
}

func TestAnArchiveKeepsTheStatesThatItsImportsReplace(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	source, r, plain := p.start(t, shortDir(t)), p.startArchive(t, dir), p.start(t, shortDir(t))
	r.advance(2)
	source.advance(5)
	check(t, errors.Join(r.importFrom(source, bytes.Clone), plain.importFrom(source, bytes.Clone)))
	source.advance(9)
	check(t, errors.Join(r.importFrom(source, bytes.Clone), r.close()))
	p.startArchive(t, dir).wantRead(9, "9")

	// Each is a whole directory, from which an adapter starts.
	p.startArchive(t, filepath.Join(dir, "past.1")).wantRead(2, "2")
	p.startArchive(t, filepath.Join(dir, "past.2")).wantRead(5, "5")
	if exists(filepath.Join(dir, "past.3")) || exists(filepath.Join(plain.config.Dir, "past.1")) {
		t.Error("a state is kept that need not be")
	}
}

func TestAnArchiveKeepsTheStateThatAReplayFromASnapshotReplaces(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	r := p.startArchive(t, dir)
	r.advance(5)
	r.execute(r.info().Version, 6, "height=6")
	_, err := r.replay(6, "height=6")
	check(t, err)
	past := p.startArchive(t, filepath.Join(dir, "past.1"))
	if height := past.info().Height; height != 5 {
		t.Fatalf("the state that is kept is at height %d", height)
	}
	past.advance(6)
	past.wantRead(6, "6")
}

// The adapter is killed before each write of its journal amid an import.
func TestAKillAmidAnImportDoesNotCostAnArchiveItsPast(t *testing.T) {
	var (
		p, dir, disk = snapshotting(1), shortDir(t), vfs.NewCrashableMem()
		source       = p.start(t, shortDir(t))
		images       map[*vfs.MemFS]string
	)
	copyAll := func(from, to string) error {
		if past := filepath.Join(from, "past.1"); exists(past) {
			if err := os.CopyFS(filepath.Join(to, "past.1"), os.DirFS(past)); err != nil {
				return err
			}
		}
		return copyStates(from, to)
	}
	source.advance(5)
	p.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if images == nil || op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".log") || strings.Contains(op.Path, "past.") {
			return nil
		}
		states := shortDir(t)
		images[disk.CrashClone(vfs.CrashCloneCfg{})] = states
		return copyAll(dir, states)
	}))
	r := p.startArchive(t, dir)
	r.advance(2)
	want := filesIn(t, r.stateDir())
	images = map[*vfs.MemFS]string{}
	check(t, errors.Join(r.importFrom(source, bytes.Clone), r.close()))

	for journal, states := range images {
		check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), copyAll(states, dir)))
		p.disk = journal
		r := p.startArchive(t, dir)
		check(t, errors.Join(r.importFrom(source, bytes.Clone), r.close()))
		if !maps.Equal(filesIn(t, filepath.Join(dir, "past.1", "state")), want) {
			t.Fatal("the old state has changed")
		}
		past := p.startArchive(t, filepath.Join(dir, "past.1"))
		past.wantRead(2, "2")
		check(t, past.close())
	}
}

func (r rig) wantPasts(count int) {
	r.t.Helper()
	pasts, err := filepath.Glob(filepath.Join(r.config.Dir, "past.*"))
	if check(r.t, err); len(pasts) != count {
		r.t.Errorf("it has kept %d states, not %d", len(pasts), count)
	}
}

func TestEachReplayFromASnapshotKeepsOneStateOfAnArchive(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	r := p.startArchive(t, dir)
	// The first two replays start from the genesis, and each later pair from a new snapshot.
	for pairs, settled := range []format.Height{1, 5, 9} {
		r.advance(settled)
		r.execute(r.info().Version, settled+1, "a=b")
		for range 2 {
			_, err := r.replay(settled+1, "a=b")
			check(t, errors.Join(err, r.close()))
			r = p.startArchive(t, dir)
		}
		r.commit(r.execute(r.info().Version, settled+1, "a=b").Version, settled+1)
		r.wantPasts(2 * pairs)
	}
}

func TestASecondReplayKeepsThePastThatAnOperatorHasMovedBack(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	r, kept := p.startArchive(t, dir), filepath.Join(dir, "past.1", "state")
	r.advance(5)
	r.execute(r.info().Version, 6, "a=b")
	_, err := r.replay(6, "a=b")
	check(t, errors.Join(err, r.close()))
	check(t, errors.Join(os.RemoveAll(r.stateDir()), os.Rename(kept, r.stateDir())))
	check(t, os.WriteFile(filepath.Join(r.stateDir(), "early versions"), nil, 0o600))

	_, err = p.startArchive(t, dir).replay(6, "a=b")
	if check(t, err); !exists(filepath.Join(dir, "past.2", "state", "early versions")) {
		t.Error("the only state with the past is deleted")
	}
}

func TestImportsThatAreCutShortKeepAnArchivesPastOnce(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	source, r := p.start(t, shortDir(t)), p.startArchive(t, dir)
	source.advance(5)
	r.advance(2)
	earlier := filepath.Join(dir, "past.1")
	check(t, os.MkdirAll(filepath.Join(earlier, "state"), 0o700))
	for range 3 {
		// These are the steps of an import up to where the old state no longer counts.
		check(t, errors.Join(r.setAside(), r.keepJournal(), r.rename(r.previousDir(), r.unrecordedDir()), r.close()))
		check(t, os.RemoveAll(earlier)) // The operator makes room.
		r = p.startArchive(t, dir)
	}
	check(t, r.importFrom(source, bytes.Clone))
	r.wantPasts(1)
	p.startArchive(t, filepath.Join(dir, "past.2")).wantRead(2, "2")
}

func TestAnArchiveKeepsTheJournalOfAnApplicationWithoutFiles(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	source := p.start(t, shortDir(t))
	source.advance(5)
	open := p.open
	p.open = func(string) (types.Application, error) { return open(shortDir(t)) } // Each start finds nothing.
	r := p.startArchive(t, dir)
	r.advance(2)
	check(t, r.importFrom(source, bytes.Clone))
	r.wantPasts(1)
	p.startArchive(t, filepath.Join(dir, "past.1")).wantRead(2, "2")
}

func TestAnArchiveDoesNotRebuildARareSaverFromItsSnapshot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := onlySnapshots(new(atomic.Bool)).startArchive(t, shortDir(t))
	r.runTo(keptBlocks+2200, 0)
	if _, err := r.journal.block(2); err != nil {
		t.Errorf("it has lost the only copy of its past: %v", err)
	}
}

func TestAnArchiveReadsAnABCIApplicationsPastAfterAnImport(t *testing.T) {
	bug := knownbug.Expect(t, "an archive does not serve an ABCI application's past from before a snapshot")
	p := lookingBack()
	p.settings, p.disk = `{"snapshots": true, "key_path": "/key", "historical_paths": ["/key"]}`, nil
	source, r := p.start(t, shortDir(t)), p.startArchive(t, shortDir(t))
	r.advance(2)
	r.wantRead(1, "2")
	source.advance(5)
	check(t, r.importFrom(source, bytes.Clone))
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: 1, Key: []byte("height")}); errors.Is(err, protocol.ErrSetAside) {
		bug.Errorf("height 1 is refused")
	} else if err != nil {
		t.Errorf("height 1 is on its disk, and it says: %v", err)
	}
}

// An application without files is built from the journal's snapshot, so it has no past below that.
func TestTheJournalThatAReplayKeepsAsideBeginsWhereTheOldOneDid(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	open, inits := p.open, new(atomic.Int32)
	p.open = func(string) (types.Application, error) { // Each start finds nothing.
		app, err := open(shortDir(t))
		return countingInits{app, inits}, err
	}
	r := p.startArchive(t, dir)
	r.advance(5)
	check(t, r.close())
	inits.Store(0)
	if r = p.startArchive(t, dir); inits.Load() == 0 {
		t.Fatal("a restart does not build it from the genesis")
	}
	r.execute(r.info().Version, 6, "a=b")
	_, err := r.replay(6, "a=b")
	check(t, errors.Join(err, r.close()))
	r.wantPasts(1)
	inits.Store(0)
	if p.startArchive(t, filepath.Join(dir, "past.1")); inits.Load() == 0 {
		t.Error("a second adapter does not build it from the genesis")
	}
}

// A backup may leave out an empty directory, and a kill may come before the state has joined its journal.
func TestAnImportOverwritesNoJournalThatWasKeptWithoutAState(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	source := p.start(t, shortDir(t))
	open := p.open
	p.open = func(string) (types.Application, error) { return open(shortDir(t)) } // Each start finds nothing.
	r := p.startArchive(t, dir)
	r.advance(2)
	source.advance(5)
	check(t, errors.Join(r.importFrom(source, bytes.Clone), os.Remove(filepath.Join(dir, "past.1", "state"))))
	source.advance(9)
	check(t, r.importFrom(source, bytes.Clone))
	p.startArchive(t, filepath.Join(dir, "past.1")).wantRead(2, "2")
	p.startArchive(t, filepath.Join(dir, "past.2")).wantRead(5, "5")
}

func TestACopyOfTheJournalThatWasCutShortAddsNoPast(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	source, r := p.start(t, shortDir(t)), p.startArchive(t, dir)
	r.advance(2)
	source.advance(5)
	check(t, os.MkdirAll(filepath.Join(dir, "past.1", "journal.unfinished", "debris"), 0o700))
	check(t, r.importFrom(source, bytes.Clone))
	r.wantPasts(1)
	p.startArchive(t, filepath.Join(dir, "past.1")).wantRead(2, "2")
}

type countingInits struct {
	types.Application
	inits *atomic.Int32
}

func (c countingInits) InitChain(ctx context.Context, request *types.RequestInitChain) (*types.ResponseInitChain, error) {
	c.inits.Add(1)
	return c.Application.InitChain(ctx, request)
}

func TestAnArchiveThatIsStartedWithoutItsFlagKeepsItsPast(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	check(t, p.startArchive(t, dir).close())
	r := p.start(t, dir)
	r.advance(5)
	r.execute(r.info().Version, 6, "a=b")
	_, err := r.replay(6, "a=b")
	check(t, errors.Join(err, r.close()))
	r.wantPasts(1)

	check(t, os.Remove(filepath.Join(dir, "ARCHIVE")))
	if p.start(t, dir).config.Archive {
		t.Error("it is still an archive without its mark")
	}
}

package abci

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/slowtest"
)

// runTo settles blocks up to the one given, a hundred at a height, and returns the last height.
func (r rig) runTo(block int64, height format.Height) format.Height {
	for version := r.info().Version; r.finalized < block; {
		height++
		version = r.execute(version, height, fmt.Sprint("height=", height)).Version
		for r.finalized%100 != 0 && r.finalized < block {
			version = r.execute(version, height).Version
		}
		r.commit(version, height)
	}
	return height
}

// wantBack requires that the adapter starts again where it is.
func (r rig) wantBack(p program) rig {
	r.t.Helper()
	want := r.info()
	check(r.t, r.close())
	r = p.start(r.t, r.config.Dir)
	if got := r.info(); got.Height != want.Height || got.Root != want.Root {
		r.t.Errorf("it comes back at height %d with the root %s, not at %d with %s", got.Height, got.Root, want.Height, want.Root)
	}
	return r
}

func (r rig) journalBlocks() int64 {
	oldest, err := r.journal.oldest()
	check(r.t, err)
	return r.finalized - oldest
}

// counted returns a program that counts its starts.
func (p program) counted(starts *atomic.Int64) program {
	return p.wrapped(func(app types.Application) types.Application {
		starts.Add(1)
		return app
	})
}

// behindLinks returns a program whose files lie in another directory, at the end of two links.
func (p program) behindLinks(t *testing.T, elsewhere string) program {
	open, between := p.open, shortDir(t)
	check(t, os.Symlink(elsewhere, filepath.Join(between, "data")))
	p.open = func(dir string) (types.Application, error) {
		if err := os.Symlink(between, filepath.Join(dir, "disk")); err != nil && !errors.Is(err, os.ErrExist) {
			return nil, err
		}
		return open(filepath.Join(dir, "disk/data"))
	}
	return p
}

func TestASoundApplicationsJournalAndCopiesAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var starts atomic.Int64
	r := savingEvery(1).behindLinks(t, shortDir(t)).counted(&starts).start(t, shortDir(t))
	r.runTo(2*keptBlocks+300, 0)
	copies, _ := filepath.Glob(filepath.Join(r.config.Dir, "copy.*"))
	// It is started once at first, once without its files, and once for every keptBlocks.
	if r.journalBlocks() != keptBlocks || len(copies) != 1 || starts.Load() != 4 {
		t.Errorf("the journal has %d blocks, beside the copies %v, after %d starts", r.journalBlocks(), copies, starts.Load())
	}
}

// The other disk has other users.
func TestWhatOthersWriteBehindALinkIsNoSave(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	dir, elsewhere := shortDir(t), shortDir(t)
	log := filepath.Join(elsewhere, "log")
	p := savingEvery(1 << 62).watched(func(request *types.RequestFinalizeBlock) { _ = os.Truncate(log, request.Height) })
	r := p.start(t, dir)
	check(t, errors.Join(os.WriteFile(log, nil, 0o600), os.Symlink(elsewhere, filepath.Join(r.stateDir(), "disk"))))
	r.runTo(keptBlocks+10, 0)
	r.wantBack(p)
}

// A wrong command has the application save where a reboot clears up.
func TestASaveOutsideItsDirectoryDoesNotCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, volatile := counting(), shortDir(t)
	logging, saving := p.open, savingEvery(1).open
	p.open = func(dir string) (types.Application, error) {
		app, err := saving(volatile)
		log, logErr := logging(dir)
		return watched{app, log.(watched).see}, errors.Join(err, logErr)
	}
	r := p.start(t, shortDir(t))
	r.runTo(keptBlocks+10, 0)
	check(t, os.Remove(filepath.Join(volatile, "saved")))
	r.wantBack(p)
}

// A snapshooter takes a snapshot at every thousandth block, and keeps nothing on its disk.
type snapshooter struct {
	versioned
	taken  map[uint64]format.Hash
	spoilt bool // its snapshots are false
}

func (s *snapshooter) Commit(context.Context, *types.RequestCommit) (*types.ResponseCommit, error) {
	if s.number%1000 == 0 {
		s.taken[uint64(s.number)] = s.hash
	}
	return new(types.ResponseCommit), nil
}

func (s *snapshooter) ListSnapshots(context.Context, *types.RequestListSnapshots) (*types.ResponseListSnapshots, error) {
	response := new(types.ResponseListSnapshots)
	for block := range s.taken {
		response.Snapshots = append(response.Snapshots, &types.Snapshot{Height: block, Chunks: 1})
	}
	return response, nil
}

func (s *snapshooter) LoadSnapshotChunk(_ context.Context, request *types.RequestLoadSnapshotChunk) (*types.ResponseLoadSnapshotChunk, error) {
	hash := s.taken[request.Height]
	if s.spoilt {
		hash[0]++
	}
	return &types.ResponseLoadSnapshotChunk{Chunk: hash[:]}, nil
}

func (s *snapshooter) OfferSnapshot(_ context.Context, request *types.RequestOfferSnapshot) (*types.ResponseOfferSnapshot, error) {
	s.number = int64(request.Snapshot.Height)
	return &types.ResponseOfferSnapshot{Result: types.ResponseOfferSnapshot_ACCEPT}, nil
}

func (s *snapshooter) ApplySnapshotChunk(_ context.Context, request *types.RequestApplySnapshotChunk) (*types.ResponseApplySnapshotChunk, error) {
	s.hash = format.Hash(request.Chunk)
	return &types.ResponseApplySnapshotChunk{Result: types.ResponseApplySnapshotChunk_ACCEPT}, nil
}

func onlySnapshots(spoilt *atomic.Bool) program {
	return program{settings: `{"snapshots": true}`, disk: vfs.NewMem(), open: func(string) (types.Application, error) {
		return &snapshooter{taken: map[uint64]format.Hash{}, spoilt: spoilt.Load()}, nil
	}}
}

func TestTheJournalOfAnApplicationThatOnlyTakesSnapshotsIsBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var spoilt atomic.Bool
	p := onlySnapshots(&spoilt)
	r := p.start(t, shortDir(t))
	height := r.runTo(keptBlocks+2200, 0)
	if r.journalBlocks() != keptBlocks {
		t.Errorf("at block %d the journal has %d blocks", r.finalized, r.journalBlocks())
	}

	// A snapshot that cannot be restored does not displace the only one that can.
	spoilt.Store(true)
	r = r.wantBack(p)
	r.runTo(11_200, height)
	if r.journalBlocks() <= keptBlocks {
		t.Errorf("the journal has forgotten what only a false snapshot covers")
	}
	r.wantBack(p)
}

// The Cosmos SDK takes a snapshot in the background, and a restart would end that.
func TestARestartWaitsForTheSnapshotThatIsBeingTaken(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const begins, appears = keptBlocks + 1, keptBlocks + 50
	var block, restartedAt atomic.Int64
	p := savingEvery(1).watched(func(request *types.RequestFinalizeBlock) { block.Store(request.Height) })
	p = p.wrapped(func(app types.Application) types.Application {
		restartedAt.Store(block.Load())
		return listing{app, func() bool { return block.Load() >= appears }, begins}
	})
	p.settings = `{"snapshots": true}`
	r := p.start(t, shortDir(t))
	r.runTo(appears+100, 0)
	if restartedAt.Load() < appears || r.journalBlocks() != keptBlocks {
		t.Errorf("it was last started at block %d, and the journal has %d blocks", restartedAt.Load(), r.journalBlocks())
	}
}

func TestAReplayOutlivesTheLackOfPromisedSnapshots(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := savingEvery(1)
	p.settings = `{"snapshots": true}`
	r := p.start(t, shortDir(t))
	height := r.runTo(2*keptBlocks+10, 0)
	want := r.execute(r.info().Version, height+1, "a=b").Root
	if got, err := r.replay(height+1, "a=b"); err != nil || got.Root != want || r.journalBlocks() > keptBlocks+1 {
		t.Errorf("with %d blocks in the journal, the replay gives the root %s, not %s: %v", r.journalBlocks(), got.Root, want, err)
	}
}

// A listing application lists a snapshot of a block once that is ready.
type listing struct {
	types.Application
	ready func() bool
	block uint64
}

func (l listing) ListSnapshots(context.Context, *types.RequestListSnapshots) (*types.ResponseListSnapshots, error) {
	if !l.ready() {
		return new(types.ResponseListSnapshots), nil
	}
	return &types.ResponseListSnapshots{Snapshots: []*types.Snapshot{{Height: l.block}}}, nil
}

func TestAKillAmidARestartCostsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		p     program
		block int64 // after which the adapter finds out
	}{
		"it saves":                {savingEvery(1), keptBlocks + 1},
		"it only takes snapshots": {onlySnapshots(new(atomic.Bool)), 6000},
		// By the second time, the journal cannot make up for a state or a snapshot that is lost.
		"it saves, and the journal has forgotten":                {savingEvery(1), 2 * keptBlocks},
		"it only takes snapshots, and the journal has forgotten": {onlySnapshots(new(atomic.Bool)), 11_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, k := c.p.startKillable(t)
			height := r.runTo(c.block, 0)
			want, saved := r.info().Root, r.saved
			r.usesStateDir = false // as after any start
			k.armed.Store(true)
			next := r.execute(r.info().Version, height+1, "a=b").Root
			if check(t, r.close()); r.saved <= saved {
				t.Fatal("the adapter has found out nothing")
			}
			k.each(func(r rig) {
				if got := r.info(); got.Height != height || got.Root != want || r.execute(got.Version, height+1, "a=b").Root != next {
					t.Errorf("it comes back at height %d with the root %s, or goes on to another", got.Height, got.Root)
				}
			})
		})
	}
}

func TestAnyKillAmidTheSecondImportOfAnApplicationThatNeverSavesNeedsNoOperator(t *testing.T) {
	p := snapshotting(1).inMemory(t)
	source := p.start(t, shortDir(t))
	r, k := p.startKillable(t)
	source.advance(5)
	check(t, r.importFrom(source, slices.Clone))
	source.advance(9)
	k.armed.Store(true)
	check(t, errors.Join(r.importFrom(source, slices.Clone), r.close()))
	k.each(func(r rig) {
		check(t, r.importFrom(source, slices.Clone))
		r = r.wantBack(k.program)
		r.wantRead(9, "9")
		check(t, r.close())
	})
}

// While kills are armed, they record what a kill would leave at each start of an application, and before each write of its journal.
type kills struct {
	program
	t      *testing.T
	dir    string
	armed  atomic.Bool
	images map[*vfs.MemFS]string
}

func (p program) startKillable(t *testing.T) (rig, *kills) {
	k, disk := &kills{program: p, t: t, dir: shortDir(t), images: map[*vfs.MemFS]string{}}, vfs.NewCrashableMem()
	record := func() error {
		if !k.armed.Load() {
			return nil
		}
		files := shortDir(t)
		k.images[disk.CrashClone(vfs.CrashCloneCfg{})] = files
		return copyDirs(k.dir, files)
	}
	p.open = func(dir string) (types.Application, error) {
		if err := record(); err != nil {
			return nil, err
		}
		return k.open(dir)
	}
	p.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".log") {
			return nil
		}
		return record()
	}))
	return p.start(t, k.dir), k
}

// each starts an adapter from every record.
func (k *kills) each(visit func(rig)) {
	for journal, files := range k.images {
		check(k.t, errors.Join(os.RemoveAll(k.dir), os.CopyFS(k.dir, os.DirFS(files))))
		k.disk = journal
		r := k.start(k.t, k.dir)
		visit(r)
		check(k.t, r.close())
	}
}

// copyDirs copies all but the socket from an adapter's directory.
func copyDirs(from, to string) error {
	entries, err := os.ReadDir(from)
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, os.CopyFS(filepath.Join(to, entry.Name()), os.DirFS(filepath.Join(from, entry.Name()))))
		}
	}
	return err
}

// Each restart of an application that never saves runs all its blocks again.
func TestVainRestartsGrowRarer(t *testing.T) {
	const blocks = 1 << 30
	var again int64
	for last := int64(keptBlocks + 1); last < blocks; last = nextTry(1, last) {
		again += last
	}
	if again > 4*blocks {
		t.Errorf("each block is run %d times more", again/blocks)
	}
}

func TestACopySharesNothingWithTheFiles(t *testing.T) {
	top, elsewhere := shortDir(t), shortDir(t)
	from, to := filepath.Join(top, "state"), filepath.Join(top, "copy")
	check(t, errors.Join(os.MkdirAll(filepath.Join(from, "v2"), 0o700), os.Mkdir(filepath.Join(elsewhere, "db"), 0o700)))
	files := []string{filepath.Join(from, "v2/a"), filepath.Join(elsewhere, "db/b"), filepath.Join(elsewhere, "c")}
	for link, target := range map[string]string{
		from + "/current": from + "/v2", from + "/up": "..", from + "/dangling": "nothing", from + "/null": os.DevNull, from + "/self": "self",
		from + "/disk": elsewhere + "/db", from + "/file": files[2],
		elsewhere + "/db/loop": elsewhere + "/db", elsewhere + "/db/back": from, elsewhere + "/db/parent": elsewhere,
	} {
		check(t, os.Symlink(target, link))
	}
	write := func(content string) {
		for _, file := range files {
			check(t, os.WriteFile(file, []byte(content), 0o600))
		}
	}
	write("old")
	check(t, copyFiles(new(durable.Inventory), from, to))
	write("new")
	for _, name := range []string{"v2/a", "current/a", "disk/b", "disk/loop/b", "disk/back/v2/a", "disk/parent/c", "file"} {
		if content, err := os.ReadFile(filepath.Join(to, name)); string(content) != "old" {
			t.Errorf("%s has %q: %v. The copy has %v", name, content, err, slices.Sorted(maps.Keys(filesIn(t, to))))
		}
	}
}

// The node may have halted for an upgrade, after which the journal's blocks cannot be run again.
func TestAnAdapterSyncsWhatItsApplicationHasWrittenWhenItCloses(t *testing.T) {
	config := savingEvery(1).config(shortDir(t))
	run := config.Run
	config.Run = func(ctx context.Context, dir string) error {
		return errors.Join(run(ctx, dir), os.WriteFile(filepath.Join(dir, "last words"), nil, 0o600))
	}
	var synced bool
	config.syncState = func(dir string) error {
		synced = exists(filepath.Join(dir, "last words"))
		return syncFiles(new(durable.Inventory), dir)
	}
	r := open(t, config)
	r.advance(2)
	check(t, os.RemoveAll(filepath.Join(r.stateDir(), "last words"))) // of any earlier run
	if check(t, r.close()); !synced {
		t.Error("the files were not synced after the application had stopped")
	}
}

// A plain sync that fails leaves the pages clean, so that the next succeeds without writing them. No real file here
// fails so, but one that has nothing to sync also tells a plain sync from that of the package durable, which writes again.
func TestAnApplicationsFilesAreSyncedAsTheNodesOwnAre(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Symlink("/proc/version", filepath.Join(dir, "unsyncable")))
	check(t, syncFiles(new(durable.Inventory), dir))
}

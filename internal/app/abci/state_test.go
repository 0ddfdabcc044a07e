package abci

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// filesIn returns the content of every file below a directory, by its path from there.
func filesIn(t testing.TB, dir string) map[string]string {
	files := map[string]string{}
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(content)
		return err
	}))
	return files
}

// refuse requires that an adapter does not start, says why, and leaves the state as it is.
func (p program) refuse(t *testing.T, dir, why string) {
	t.Helper()
	before := filesIn(t, filepath.Join(dir, "state"))
	a, err := Open(t.Context(), p.config(dir))
	if err == nil {
		check(t, a.Close())
		t.Fatal("it starts")
	}
	if !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "Nothing was deleted") {
		t.Errorf("it says: %v", err)
	}
	if !maps.Equal(filesIn(t, filepath.Join(dir, "state")), before) {
		t.Error("it has changed the state")
	}
}

// wrapped returns a program that serves what wrap makes of p's application.
func (p program) wrapped(wrap func(types.Application) types.Application) program {
	open := p.open
	p.open = func(dir string) (types.Application, error) {
		app, err := open(dir)
		return wrap(app), err
	}
	return p
}

// A watched application lets a test see, and change, each block before it is run.
type watched struct {
	types.Application
	see func(*types.RequestFinalizeBlock)
}

func (w watched) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	w.see(request)
	return w.Application.FinalizeBlock(ctx, request)
}

func (p program) watched(see func(*types.RequestFinalizeBlock)) program {
	return p.wrapped(func(app types.Application) types.Application { return watched{app, see} })
}

// faultyOn returns a program that stores another value than it is given, for transactions with a prefix.
func (p program) faultyOn(prefix string) program {
	return p.watched(func(request *types.RequestFinalizeBlock) {
		for i, tx := range request.Txs {
			if bytes.HasPrefix(tx, []byte(prefix)) {
				request.Txs[i] = append(bytes.Clone(tx), '0')
			}
		}
	})
}

// inMemory returns a program that looks for its state elsewhere, and never finds any.
func (p program) inMemory(t *testing.T) program {
	open := p.open
	p.open = func(string) (types.Application, error) { return open(shortDir(t)) }
	return p
}

// startOld returns a rig that is more blocks past the genesis than a journal keeps, and its height.
func startOld(t *testing.T, p program, dir string) (rig, format.Height) {
	r := p.start(t, dir)
	r.advance(1)
	version := r.info().Version
	for range keptBlocks + 2 {
		version = r.execute(version, 2).Version
	}
	r.commit(version, 2)
	return r, 2
}

// counting is a cheap program, with its journal in memory. It changes a file at each block, and saves nothing in it.
func counting() program {
	return program{disk: vfs.NewMem(), open: func(dir string) (types.Application, error) {
		log := filepath.Join(dir, "log")
		grow := func(request *types.RequestFinalizeBlock) { _ = os.Truncate(log, request.Height) }
		if exists(log) {
			return watched{&versioned{}, grow}, nil
		}
		return watched{&versioned{}, grow}, os.WriteFile(log, nil, 0o600)
	}}
}

func TestAnApplicationThatLostEverythingGetsItBack(t *testing.T) {
	for name, restored := range map[string]bool{"from the genesis": false, "from the snapshot that it was restored from": true} {
		t.Run(name, func(t *testing.T) {
			p, dir := snapshotting(1), shortDir(t)
			r := p.start(t, dir)
			if restored {
				source := p.start(t, shortDir(t))
				source.advance(5)
				check(t, r.importFrom(source, bytes.Clone))
			}
			r.advance(6)
			check(t, r.close())
			check(t, os.RemoveAll(filepath.Join(dir, "state")))
			p.start(t, dir).wantRead(6, "6")
		})
	}
}

// The state is a block ahead of what is settled, as that of a busy application always is.
func TestACommandThatMissesTheStateCostsNothing(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	want := r.execute(r.info().Version, 3, "height=3").Root
	check(t, r.close())
	check(t, p.inMemory(t).start(t, dir).close())

	r = p.start(t, dir)
	r.advance(3)
	if r.wantRead(3, "3"); r.info().Root != want {
		t.Error("it has another root")
	}
}

func TestAStateThatTheJournalCannotExplainIsLeftAlone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("the journal is missing", func(t *testing.T) {
		p, dir := snapshotting(1), shortDir(t)
		r := p.start(t, dir)
		r.advance(2)
		check(t, r.close())
		check(t, os.RemoveAll(filepath.Join(dir, "journal")))
		p.refuse(t, dir, "is lost or damaged")
	})
	t.Run("only a copy is left", func(t *testing.T) {
		p, dir := snapshotting(1), shortDir(t)
		check(t, errors.Join(os.Mkdir(filepath.Join(dir, "state"), 0o700), os.Mkdir(filepath.Join(dir, "copy.4097"), 0o700)))
		p.refuse(t, dir, "is lost or damaged")
	})
	t.Run("the blocks that it lacks are forgotten", func(t *testing.T) {
		p, dir := savingEvery(1), shortDir(t)
		r, _ := startOld(t, p, dir)
		check(t, errors.Join(r.close(), os.Truncate(filepath.Join(r.stateDir(), "saved"), 0)))
		p.refuse(t, dir, "is at block 0")

		// The guide's remedy.
		check(t, errors.Join(os.RemoveAll(r.stateDir()), os.CopyFS(r.stateDir(), os.DirFS(r.copyDir(r.copies[0])))))
		p.start(t, dir).advance(3)
	})
	t.Run("the program runs a lost block otherwise", func(t *testing.T) {
		p, dir := snapshotting(3), shortDir(t)
		r := p.start(t, dir)
		r.advance(2) // block 3, which is saved
		r.commit(r.execute(r.info().Version, 3, "lost=1").Version, 3)
		check(t, r.close())
		snapshotting(1).faultyOn("lost=").refuse(t, dir, "runs block 4 to the hash")
		p.start(t, dir).wantValue(3, "lost", "1")
	})
}

func TestTheJournalForgetsNothingOfAnApplicationThatIsNotSeenToSave(t *testing.T) {
	slowtest.SkipIfShort(t)
	noFiles := counting()
	noFiles.open = func(string) (types.Application, error) { return &versioned{}, nil }
	for name, p := range map[string]program{"it has no files": noFiles, "it has found nothing in its files": counting()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := shortDir(t)
			check(t, p.start(t, dir).close())
			r, height := startOld(t, p, dir)
			want := r.info().Root
			check(t, r.close())
			if got := p.start(t, dir).info(); got.Height != height || got.Root != want {
				t.Errorf("came back at height %d with the root %s, not %s", got.Height, got.Root, want)
			}
		})
	}
}

// savingEvery returns a cheap program that has a file from its start, and saves in it at every so many blocks.
func savingEvery(blocks int64) program {
	return program{disk: vfs.NewMem(), open: func(dir string) (types.Application, error) {
		app, file := new(versioned), filepath.Join(dir, "saved")
		if saved, _ := os.ReadFile(file); len(saved) > 0 {
			app.hash, app.number = format.Hash(saved), int64(len(saved)-len(app.hash))
		} else if err := os.WriteFile(file, nil, 0o600); err != nil {
			return nil, err
		}
		return watched{app, func(*types.RequestFinalizeBlock) {
			if app.number > 0 && app.number%blocks == 0 { // The file's length tells the number.
				_ = os.WriteFile(file, slices.Concat(app.hash[:], make([]byte, app.number)), 0o600)
			}
		}}, nil
	}}
}

func TestTheJournalKeepsWhatARareSaverHasNotSaved(t *testing.T) {
	p, dir := savingEvery(keptBlocks+100), shortDir(t)
	r, height := startOld(t, p, dir)
	want := r.info().Root
	check(t, r.close())
	if r = p.start(t, dir); r.info().Height != height || r.info().Root != want {
		t.Errorf("it comes back as %+v, not at height %d with the root %s", r.info(), height, want)
	}
}

func TestTheJournalForgetsOnceARareSaverHasSaved(t *testing.T) {
	p, dir := savingEvery(keptBlocks+100), shortDir(t)
	r, height := startOld(t, p, dir)
	r.advance(height + retryBlocks)
	if oldest, err := r.journal.oldest(); err != nil || oldest != r.finalized-keptBlocks {
		t.Errorf("at block %d the journal begins with block %d: %v", r.finalized, oldest, err)
	}
	check(t, r.close())
	p.start(t, dir).advance(height + retryBlocks + 1)
}

// An operator may keep the bulk of an application's files on another disk.
func TestTheJournalForgetsWhatIsSavedBehindASymbolicLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	p, elsewhere := savingEvery(1), shortDir(t)
	open := p.open
	p.open = func(dir string) (types.Application, error) {
		link := filepath.Join(dir, "data")
		if err := errors.Join(os.Symlink(elsewhere, link), os.Symlink(".", filepath.Join(elsewhere, "loop"))); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		return open(link)
	}
	r, _ := startOld(t, p, shortDir(t))
	if oldest, err := r.journal.oldest(); err != nil || oldest != r.finalized-keptBlocks {
		t.Errorf("at block %d the journal begins with block %d: %v", r.finalized, oldest, err)
	}
}

func TestANewStateDeletesNothingBehindALink(t *testing.T) {
	for _, link := range []string{"state", "state/disk"} {
		p, dir, elsewhere := savingEvery(1), shortDir(t), shortDir(t)
		link = filepath.Join(dir, link)
		check(t, errors.Join(p.start(t, dir).close(), os.RemoveAll(link), os.Symlink(elsewhere, link), os.WriteFile(filepath.Join(elsewhere, "file"), nil, 0o600)))
		r := p.start(t, dir)
		r.advance(2)
		check(t, r.restart(nil))
		r.execute(r.info().Version, 3, "a=b")
		before := filesIn(t, elsewhere)
		_, err := r.replay(3, "a=b")
		check(t, err)
		if r.wantBack(p); len(before) == 0 || !maps.Equal(filesIn(t, elsewhere), before) {
			t.Errorf("the files behind %s have changed", link)
		}
	}
}

func TestAnApplicationThatWritesWithoutSavingLosesNothing(t *testing.T) {
	p, dir := counting(), shortDir(t)
	r, _ := startOld(t, p, dir)
	check(t, r.close())
	a, err := Open(t.Context(), p.config(dir))
	if errors.Is(err, errNoBlock) {
		t.Fatal("the journal has forgotten block 1")
	}
	check(t, err)
	check(t, a.Close())
}

func TestTheJournalOfAnApplicationThatNeverSavesIsBounded(t *testing.T) {
	bug := knownbug.Expect(t, "the journal of an ABCI application that neither saves nor takes snapshots grows without bound")
	r, _ := startOld(t, savingEvery(1<<62), shortDir(t))
	oldest, err := r.journal.oldest()
	if check(t, err); oldest == 1 {
		bug.Errorf("it has all %d blocks", r.finalized)
	}
}

// Neither the node nor the adapter can tell how large a state is, so only the kit applies the limit.
func TestTheStateOfAnABCIApplicationStaysWithinItsMaxGrowth(t *testing.T) {
	bug := knownbug.Expect(t, "the state of an application that is not on the kit has no bound")
	const maxGrowth, records, recordBytes = 64 << 10, 30, 10 << 10
	config := program{open: forgetful}.config(shortDir(t))
	config.Genesis.Applications[0].MaxGrowth = maxGrowth
	a, err := Open(t.Context(), config)
	check(t, err)
	r, grown := rig{a, t, a.Close}, 0
	defer func() { check(t, r.close()) }()
	for height := format.Height(1); height <= records; height++ {
		response := r.execute(r.info().Version, height, fmt.Sprint(height, "=", strings.Repeat("x", recordBytes)))
		if r.commit(response.Version, height); response.Results[0].Code == "" {
			grown += recordBytes
		}
	}
	if grown > 2*maxGrowth {
		bug.Errorf("it has taken %d KiB of new records, with a limit of %d", grown>>10, maxGrowth>>10)
	}
}

func TestARestoredApplicationThatNeverSavesOutlivesAKillAmidItsNextImport(t *testing.T) {
	p, dir := snapshotting(1).inMemory(t), shortDir(t)
	source, r := p.start(t, shortDir(t)), p.start(t, dir)
	source.advance(5)
	check(t, r.importFrom(source, bytes.Clone))
	source.advance(9)
	plan, err := source.Export(t.Context(), 9, 0, 0)
	check(t, err)
	_, err = r.Import(t.Context(), 9, source.info().Root, plan.Data)
	check(t, errors.Join(err, r.close()))
	a, err := Open(t.Context(), p.config(dir))
	if errors.Is(err, errNoBlock) {
		t.Fatal("the new plan has displaced the snapshot that it was restored from")
	}
	check(t, err)
	check(t, a.Close())
}

// copyAsKilled copies to another directory what a kill would now leave of an adapter's.
func (r rig) copyAsKilled(dir string) error {
	return errors.Join(copyStates(r.config.Dir, dir), r.journal.db.Checkpoint(filepath.Join(dir, "journal"), pebble.WithFlushedWAL()))
}

// copyStates copies the state, and any that is set aside, between the directories of two adapters.
func copyStates(from, to string) error {
	names, err := filepath.Glob(filepath.Join(from, "state*"))
	for _, name := range names {
		err = errors.Join(err, os.CopyFS(filepath.Join(to, filepath.Base(name)), os.DirFS(name)))
	}
	return err
}

func TestAnImportThatDoesNotEndLeavesTheOldState(t *testing.T) {
	p, dir, killed := snapshotting(1), shortDir(t), shortDir(t)
	source := p.start(t, shortDir(t))
	source.advance(5)
	var r rig
	r = p.watched(func(request *types.RequestFinalizeBlock) {
		if request.Height == 6 {
			if err := r.copyAsKilled(killed); err != nil {
				t.Error(err)
			}
		}
	}).start(t, dir)
	r.advance(2)
	if r.importFrom(source, func(chunk []byte) []byte { return bytes.ReplaceAll(chunk, []byte("height=5"), []byte("height=9")) }) == nil {
		t.Fatal("a false snapshot is taken")
	}
	check(t, r.close())
	for _, dir := range []string{dir, killed} {
		config := p.config(dir)
		config.Strict = true // so the state is not one that the journal has made anew
		a, err := Open(t.Context(), config)
		check(t, err)
		rig{Adapter: a, t: t}.wantRead(2, "2")
		check(t, a.Close())
	}
}

// The adapter is killed before each write of its journal, from its first start to the end of an import.
func TestAKillAmidAChangeOfStateNeedsNoOperator(t *testing.T) {
	type image struct {
		journal *vfs.MemFS
		states  string
	}
	var (
		p, dir, disk = snapshotting(1), shortDir(t), vfs.NewCrashableMem()
		source       = p.start(t, shortDir(t))
		images       []image
	)
	source.advance(5)
	p.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".log") {
			return nil
		}
		images = append(images, image{disk.CrashClone(vfs.CrashCloneCfg{}), shortDir(t)})
		return copyStates(dir, images[len(images)-1].states)
	}))
	r := p.start(t, dir)
	r.advance(2)
	check(t, r.importFrom(source, bytes.Clone))
	check(t, r.close())
	images = append(images, image{disk, shortDir(t)}) // and after the last write
	check(t, copyStates(dir, images[len(images)-1].states))

	heights := map[format.Height]bool{}
	for _, image := range images {
		check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), copyStates(image.states, dir)))
		p.disk = image.journal
		r := p.start(t, dir)
		height := r.info().Height
		if heights[height] = true; height > 0 && r.committed == r.spans.last().block {
			if height == 1 && r.wholeFrom > r.committed { // The kill came amid the next block, of which it may have written a part.
				r.wantRead(height, protocol.ErrHeightNotKept.Error())
				height++
				r.advance(height)
			}
			r.wantRead(height, fmt.Sprint(height))
		}
		check(t, r.importFrom(source, bytes.Clone))
		r.wantRead(5, "5")
		check(t, r.close())
		if left, _ := filepath.Glob(filepath.Join(dir, "state.*")); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
	if !heights[0] || !heights[2] || !heights[5] {
		t.Errorf("%d kills end only at the heights %v", len(images), heights)
	}
}

// The adapter is killed before each write of its journal amid an import, and the application had saved nothing.
func TestAKillAmidAnImportLeavesAWayToRebuildTheState(t *testing.T) {
	slowtest.SkipIfShort(t)
	var (
		p, dir, disk = snapshotting(1).inMemory(t), shortDir(t), vfs.NewCrashableMem()
		source       = p.start(t, shortDir(t))
		images       = map[*vfs.MemFS]string{}
	)
	source.advance(5)
	snap := func() error {
		states := shortDir(t)
		images[disk.CrashClone(vfs.CrashCloneCfg{})] = states
		return copyStates(dir, states)
	}
	p.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".log") {
			return nil
		}
		return snap()
	}))
	r := p.start(t, dir)
	check(t, r.importFrom(source, bytes.Clone))
	check(t, r.close())
	check(t, os.Mkdir(r.unrecordedDir(), 0o700)) // A kill after the last write leaves this.
	check(t, snap())

	for journal, states := range images {
		check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), copyStates(states, dir)))
		p.disk = journal
		check(t, p.start(t, dir).close())
		r := p.start(t, dir)
		check(t, r.importFrom(source, bytes.Clone))
		r.wantRead(5, "5")
		if _, err := r.Export(t.Context(), 5, 1, 0); err != nil {
			t.Errorf("it cannot serve the snapshot that it was restored from: %v", err)
		}
		check(t, r.close())
	}
}

// To delete a large state takes long. A kill meanwhile must not cost the new one too.
func TestAnImportStandsWhileTheOldStateIsDeleted(t *testing.T) {
	const files = 2000
	p := snapshotting(1)
	source, r := p.start(t, shortDir(t)), p.start(t, shortDir(t))
	source.advance(5)
	for i := range files {
		check(t, os.WriteFile(filepath.Join(r.stateDir(), fmt.Sprint("file", i)), nil, 0o600))
	}
	done := make(chan error, 1)
	go func() { done <- r.importFrom(source, bytes.Clone) }()
	for len(done) == 0 {
		if left, err := os.ReadDir(r.unrecordedDir()); err == nil && len(left) < files && exists(r.unrecordedDir()) {
			t.Error("the old state is being deleted, and a start would delete the new one")
			break
		}
	}
	check(t, <-done)
}

// The journal is kept across an upgrade of the node, and an application may store a block's hash.
func TestTheFirstBlockOfASegmentKeepsItsEncoding(t *testing.T) {
	const want = "\x02\xe8\x07\x01\x03a=b"
	b, err := codec.Parse([]byte(want), readContent)
	check(t, err)
	if got := b.appendContent(nil); b.number != 2 || b.time != 1000 || b.part != 0 || string(got) != want {
		t.Errorf("it reads as %+v, and is written as %x", b, got)
	}
}

func TestAPlanOfAnEarlierReleaseGivesWay(t *testing.T) {
	p := snapshotting(1)
	source, r := p.start(t, shortDir(t)), p.start(t, shortDir(t))
	source.advance(5)
	old := (&plan{snapshot: types.Snapshot{Height: 4, Chunks: 1}}).encode()
	check(t, r.journal.addChunk(0, old[:len(old)-1])) // It had no height.
	check(t, r.importFrom(source, bytes.Clone))
}

// replay asks for a segment as 'megablock replay' does.
func (r rig) replay(height format.Height, txs ...string) (protocol.ExecuteResponse, error) {
	request := segment(r.info().Version, height, txs...)
	request.Trace = true
	return r.Execute(r.t.Context(), request)
}

// The evidence's root does not tell these cases from the state that it began with, if the app hash has stayed the same.
func TestAReplayOfSettledWorkAddsNoBlock(t *testing.T) {
	p := snapshotting(1)
	source := p.start(t, shortDir(t))
	source.advance(3)
	for name, prepare := range map[string]func(rig){
		"settled":            func(r rig) { r.advance(3) },
		"with work after it": func(r rig) { r.advance(3); r.execute(r.info().Version, 4, "height=4") },
		"imported":           func(r rig) { check(r.t, r.importFrom(source, bytes.Clone)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := p.start(t, shortDir(t))
			prepare(r)
			if _, err := r.replay(3, "height=3"); err == nil {
				t.Error("the replay is not refused")
			}
			r.advance(4)
			r.wantRead(4, "4")
		})
	}
}

func TestAReplayRunsACommittedBlockWithTheMendedProgram(t *testing.T) {
	// With block 4 the application takes its first snapshot.
	for _, settled := range []format.Height{1, 2, 3, 5} {
		t.Run(fmt.Sprint("settled at height ", settled), func(t *testing.T) {
			p, dir := snapshotting(1), shortDir(t)
			sound, r := p.start(t, shortDir(t)), p.faultyOn("disputed=").start(t, dir)
			sound.advance(settled)
			r.advance(settled)
			want := sound.execute(sound.info().Version, settled+1, "disputed=1")
			r.execute(r.execute(r.info().Version, settled+1, "disputed=1").Version, settled+2, "later=1")
			check(t, r.close())

			r = p.start(t, dir)
			if got, err := r.replay(settled+1, "disputed=1"); err != nil || got.Root != want.Root {
				t.Fatalf("the replay gives the root %s, not %s: %v", got.Root, want.Root, err)
			}
			check(t, r.close())

			r = p.start(t, dir)
			got := r.execute(r.execute(r.info().Version, settled+1, "disputed=1").Version, settled+2, "later=1")
			if want := sound.execute(want.Version, settled+2, "later=1"); got.Root != want.Root {
				t.Fatalf("the node then gets the root %s, not %s", got.Root, want.Root)
			}
			r.commit(got.Version, settled+2)
			check(t, p.start(t, shortDir(t)).importFrom(r, bytes.Clone))
		})
	}
}

func TestAReplayThatCannotGoBackSaysSoAndChangesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	want := func(t *testing.T, r rig, height format.Height, why string) {
		recorded := r.execute(r.info().Version, height, "disputed=1").Root
		if _, err := r.replay(height, "disputed=1"); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "Roll its state") {
			t.Errorf("the replay ends with: %v", err)
		}
		finalized := r.finalized
		if r.execute(r.info().Version, height, "disputed=1").Root != recorded || r.finalized != finalized {
			t.Error("the application has not kept its block")
		}
	}
	t.Run("it has no snapshot", func(t *testing.T) {
		r, height := startOld(t, savingEvery(1), shortDir(t))
		check(t, r.dropCopiesAfter(0)) // as when the disk had no room for one
		want(t, r, height+1, "no snapshot")
	})
	t.Run("the program runs a settled block otherwise", func(t *testing.T) {
		p, dir := snapshotting(1), shortDir(t)
		r := p.start(t, dir)
		r.advance(1)
		check(t, r.close())
		want(t, p.faultyOn("height=").start(t, dir), 2, "runs block 2 to the hash")
	})
}

// The dispute is about each of the blocks around the one at which the adapter copies the files for the second time.
func TestAReplayRunsTheBlockOfAnOldApplicationWithoutSnapshots(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, height := startOld(t, p, dir)
	// A start puts the next copy off, so that the first is more than keptBlocks before it.
	height = r.runTo(2*keptBlocks, height)
	check(t, r.close())
	r = p.start(t, dir)
	height = r.runTo(2*keptBlocks+retryBlocks-2, height)
	for range 3 {
		check(t, r.close())
		disputed := fmt.Sprint("disputed=", height)
		r = p.faultyOn(disputed).start(t, dir)
		settled := r.info()
		want := format.Sum(fmt.Append(settled.Root[:], r.spans.last().block+1, []byte(disputed)))
		faulty := r.execute(settled.Version, height+1, disputed)
		r.execute(r.execute(faulty.Version, height+2).Version, height+3)
		r.commit(settled.Version, height)
		check(t, r.close())

		r = p.start(t, dir)
		got, err := r.replay(height+1, disputed)
		if err != nil || got.Root != want || faulty.Root == want {
			t.Fatalf("the replay of block %d gives the root %s, not %s: %v", r.spans.last().block+1, got.Root, want, err)
		}
		height++
		r.commit(got.Version, height)
	}
	if oldest, err := r.journal.oldest(); err != nil || oldest == 1 {
		t.Errorf("the journal has forgotten nothing: %v", err)
	}
}

// The first blocks under new rules are the likeliest to be disputed, and those rules cannot run the earlier ones.
func TestAReplayRunsTheFirstBlocksAfterAnUpgrade(t *testing.T) {
	for _, settled := range []format.Height{5, 6} {
		p, dir, other := snapshotting(1), shortDir(t), shortDir(t)
		upgraded := func(p program, dir string) rig {
			config := p.faultyOn("height=").config(dir)
			config.RulesFrom = 6
			return open(t, config)
		}
		for _, dir := range []string{dir, other} {
			r := p.start(t, dir)
			r.advance(5)
			check(t, r.close())
		}
		sound, r := upgraded(p, other), upgraded(p.faultyOn("disputed="), dir)
		sound.advance(settled)
		r.advance(settled)
		want := sound.execute(sound.info().Version, settled+1, "disputed=1")
		r.execute(r.info().Version, settled+1, "disputed=1")
		check(t, r.close())
		if got, err := upgraded(p, dir).replay(settled+1, "disputed=1"); err != nil || got.Root != want.Root {
			t.Errorf("after height %d the replay gives the root %s, not %s: %v", settled, got.Root, want.Root, err)
		}
	}
}

// Heights 4 and 5 order segments that settle after the upgrade. One copy has run both. The others come to their new
// rules without having done so, as after a stop by hand, or an import at that height.
func TestACopyThatMissedTheBacklogOfAnUpgradeGetsNoOtherResult(t *testing.T) {
	for _, settings := range []string{`{}`, `{"committed_reads": true}`} {
		var want format.Hash
		for _, ran := range []int{2, 1, 0} {
			p, dir := snapshotting(1), shortDir(t)
			p.settings = settings
			run := func(config Config, segments int) (last protocol.ExecuteResponse, err error) {
				r := open(t, config)
				last.Version = r.info().Version
				for i := 0; i < segments && err == nil; i++ {
					last, err = r.Execute(t.Context(), segment(last.Version, format.Height(4+i), fmt.Sprint("queued=", i)))
				}
				check(t, errors.Join(context.Cause(r.Life()), r.close()))
				return last, err
			}
			r := p.start(t, dir)
			r.advance(3)
			r.commit(r.info().Version, 5)
			check(t, r.close())
			must.Get(run(p.config(dir), ran))

			upgraded := p.faultyOn("queued=").config(dir)
			upgraded.RulesFrom = 6
			if ran < 2 {
				if _, err := run(upgraded, 2); !errors.Is(err, protocol.ErrEarlierRules) {
					t.Errorf("%s: after %d segments the new rules run the rest: %v", settings, ran, err)
				}
				must.Get(run(p.config(dir), 2))
			}
			got := must.Get(run(upgraded, 2)).Root
			if want = cmp.Or(want, got); got != want {
				t.Errorf("%s: after %d segments the root is %s, not %s", settings, ran, got, want)
			}
		}
	}
}

// No copy could run the segment of height 5, so the new rules run it, although the chain has gone on to height 9.
func TestNewRulesRunTheBacklogFromTheirOwnHeightOn(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(4)
	r.commit(r.info().Version, 9)
	check(t, r.close())

	config := p.config(dir)
	config.RulesFrom, config.BacklogFrom = 10, 5
	r = open(t, config)
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: 9, Call: []byte("/balance")}); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("the new rules answer a named query at the halt height: %v", err)
	}
	if _, err := r.Execute(t.Context(), segment(r.info().Version, 4, "earlier=1")); !errors.Is(err, protocol.ErrEarlierRules) {
		t.Errorf("they run an earlier segment: %v", err)
	}
	r.commit(r.execute(r.info().Version, 5, "height=5").Version, 10)
	r.wantRead(10, "5")
}

// These are the remedies that a refused replay names.
func TestABackupOrAnotherNodesDirectoryEndsADispute(t *testing.T) {
	for _, remedy := range []string{"backup", "copy"} {
		t.Run(remedy, func(t *testing.T) {
			p, dir, other, backup := snapshotting(1), shortDir(t), shortDir(t), shortDir(t)
			sound, r := p.start(t, other), p.faultyOn("disputed=").start(t, dir)
			r.advance(1)
			check(t, copyStates(dir, backup))
			r.advance(3)
			sound.advance(3)
			want := sound.execute(sound.execute(sound.info().Version, 4, "disputed=1").Version, 5, "later=1")
			r.execute(r.execute(r.info().Version, 4, "disputed=1").Version, 5, "later=1")
			check(t, errors.Join(r.close(), sound.close()))

			if remedy == "backup" {
				check(t, errors.Join(os.RemoveAll(r.stateDir()), copyStates(backup, dir)))
			} else {
				check(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(other))))
			}
			r = p.start(t, dir)
			if got := r.execute(r.execute(r.info().Version, 4, "disputed=1").Version, 5, "later=1"); got.Root != want.Root {
				t.Errorf("the root is %s, not %s", got.Root, want.Root)
			}
		})
	}
}

func TestAnApplicationIsExportedBeforeItsFirstSnapshot(t *testing.T) {
	p := snapshotting(1)
	source, r := p.start(t, shortDir(t)), p.start(t, shortDir(t))
	source.advance(2)
	check(t, r.importFrom(source, bytes.Clone))
	r.wantRead(2, "2")
	check(t, p.start(t, shortDir(t)).importFrom(r, bytes.Clone))

	// A check of the application must get as far as a snapshot of its own.
	source.config.Strict = true
	if _, err := source.Export(t.Context(), 2, 0, 0); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("a strict export ends with: %v", err)
	}
}

// No block follows that would show the difference.
func TestAnImportOfTheGenesisIsChecked(t *testing.T) {
	source := snapshotting(1).start(t, shortDir(t))
	source.commit(source.info().Version, 2)
	if (program{open: forgetful}).start(t, shortDir(t)).importFrom(source, bytes.Clone) == nil {
		t.Error("another application is taken to have the genesis's root")
	}
}

func TestALargeSegmentBecomesSeveralBlocks(t *testing.T) {
	for name, txs := range map[string][]string{
		"of large transactions": slices.Repeat([]string{"a=" + strings.Repeat("x", 100_000)}, 90),
		"of many transactions":  slices.Repeat([]string{"a=b"}, 50_000),
	} {
		t.Run(name, func(t *testing.T) {
			var (
				r      rig
				last   *types.RequestFinalizeBlock
				killed = shortDir(t)
			)
			p := snapshotting(1)
			p.grpc = true
			r = p.watched(func(request *types.RequestFinalizeBlock) {
				if last != nil && !request.Time.After(last.Time) {
					t.Errorf("block %d is no later than the one before", request.Height)
				}
				if last = request; request.Height == 3 {
					if err := r.copyAsKilled(killed); err != nil {
						t.Error(err)
					}
				}
			}).start(t, shortDir(t))
			txs = append(txs, "nonsense", "height=1")
			want := r.execute(r.info().Version, 1, txs...)
			rejected := slices.IndexFunc(want.Results, func(r protocol.Result) bool { return r.Code != "" })
			if len(want.Results) != len(txs) || rejected != len(txs)-2 || want.Results[len(txs)-1].Code != "" || r.finalized < 3 {
				t.Fatalf("%d results in %d blocks, of which the first rejection is %d", len(want.Results), r.finalized-1, rejected)
			}

			// A copy that is killed amid the segment finishes it.
			r = p.start(t, killed)
			got := r.execute(r.info().Version, 1, txs...)
			if got.Root != want.Root || fmt.Sprint(got.Results) != fmt.Sprint(want.Results) {
				t.Errorf("after a kill the root is %s, not %s, or the results differ", got.Root, want.Root)
			}
			r.commit(got.Version, 1)
			r.wantRead(1, "1")
		})
	}
}

package abci

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestAnOldApplicationThatLosesItsFilesReturnsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, _ := startOld(t, p, dir)
	want, away := r.info(), filepath.Join(shortDir(t), "state")
	check(t, errors.Join(r.close(), os.Rename(r.stateDir(), away), os.RemoveAll(r.copyDir(r.copies[0]))))
	p.settings = `{"snapshots": true}`
	waiting := p.start(t, dir)
	if _, err := waiting.Execute(t.Context(), segment(waiting.info().Version, 3)); err == nil || !waiting.info().NeedsSnapshot {
		t.Errorf("without its files it runs a segment with %v, and says %+v", err, waiting.info())
	}

	// The files were only out of reach, as on a disk that is mounted late. No cure may cost them their place.
	check(t, errors.Join(os.RemoveAll(r.stateDir()), os.Rename(away, r.stateDir())))
	if _, err := waiting.Info(t.Context()); err == nil {
		t.Error("it has not noticed its files")
	}
	check(t, waiting.close())
	if got := p.start(t, dir).info(); got.NeedsSnapshot || got.Height != want.Height || got.Root != want.Root {
		t.Errorf("with its files it comes back at height %d with %s, not at %d with %s", got.Height, got.Root, want.Height, want.Root)
	}
}

func TestAnOldApplicationWithoutSnapshotsReturnsFromItsCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, height := startOld(t, p, dir)
	want := r.execute(r.info().Version, height+1, "a=b").Root
	check(t, errors.Join(r.close(), os.RemoveAll(r.stateDir())))
	if r = p.start(t, dir); r.execute(r.info().Version, height+1, "a=b").Root != want {
		t.Error("it runs the next block to another root")
	}
}

func TestAStartKeepsABackupThatHasReplacedAnUnfinishedState(t *testing.T) {
	p, dir, backup := snapshotting(1), shortDir(t), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	check(t, errors.Join(r.setAside(), r.close()))
	check(t, errors.Join(os.WriteFile(filepath.Join(backup, "only"), nil, 0o600), os.RemoveAll(r.stateDir()), os.Rename(backup, r.stateDir())))
	if p.start(t, dir).wantRead(2, "2"); !exists(r.stateDir() + ".unused.1/only") {
		t.Error("the backup is gone")
	}
}

func TestAKillWhileAStateMovesWithinItsMountCostsNothing(t *testing.T) {
	p, dir := savingEvery(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	check(t, errors.Join(r.close(), os.WriteFile(filepath.Join(r.stateDir(), "other"), nil, 0o600)))
	check(t, moveEntries(r.stateDir(), filepath.Join(r.stateDir(), nestingName, "state")))
	if r = p.start(t, dir); r.info().Height != 2 || !exists(filepath.Join(r.stateDir(), "other")) || exists(filepath.Join(r.stateDir(), nestingName)) {
		t.Errorf("it is at height %d, with %v", r.info().Height, filesIn(t, r.stateDir()))
	}
}

// upgradedWhileIdle returns a copy that has run five heights by its earlier rules, and a new one. Both have other results now.
func upgradedWhileIdle(t *testing.T) (old, fresh rig) {
	p, dir := snapshotting(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(5)
	check(t, r.close())
	start := func(dir string) rig {
		config := p.faultyOn("height=").config(dir)
		config.Rules = 1
		return open(t, config)
	}
	return start(dir), start(shortDir(t))
}

func TestAnIdleApplicationIsImportedAfterAnUpgrade(t *testing.T) {
	bug := knownbug.Expect(t, "an upgraded ABCI application cannot be imported until it has taken a snapshot")
	source, r := upgradedWhileIdle(t)
	if err := r.importFrom(source, bytes.Clone); err != nil {
		bug.Errorf("%v", err)
	}
}

func TestANamedQueryFromBeforeAnUpgradeIsAnswered(t *testing.T) {
	bug := knownbug.Expect(t, "a named query of a height whose rules the program has dropped is refused")
	r, _ := upgradedWhileIdle(t)
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: 5, Call: []byte("/key?height")}); errors.Is(err, protocol.ErrHeightNotKept) {
		bug.Errorf("%v", err)
	}
}

// wantStart tells fail if an adapter does not start.
func wantStart(t *testing.T, config Config, fail func(string, ...any)) {
	if a, err := Open(t.Context(), config); err != nil {
		fail("it does not start")
	} else {
		check(t, a.Close())
	}
}

func TestALateSaverWithoutSnapshotsStartsAfterAnUpgrade(t *testing.T) {
	bug := knownbug.Expect(t, "an ABCI application that saves late stays down after an upgrade, unless peers serve a snapshot")
	p, dir := snapshotting(4), shortDir(t)
	p.settings = `{}`
	r := p.start(t, dir)
	r.advance(5)
	check(t, r.close())
	config := p.faultyOn("height=").config(dir)
	config.Rules = 1
	wantStart(t, config, bug.Errorf)
}

// startBereftArchive opens as an archive's an old application that has lost state/, and perhaps its copy.
func startBereftArchive(t *testing.T, hasCopy bool, fail func(string, ...any)) {
	r, _ := startOld(t, savingEvery(1), shortDir(t))
	check(t, errors.Join(r.close(), os.RemoveAll(r.stateDir())))
	if !hasCopy {
		check(t, os.RemoveAll(r.copyDir(r.copies[0])))
	}
	config := r.config
	config.Archive = true
	wantStart(t, config, fail)
}

func TestAnArchivesOldApplicationThatLosesItsFilesReturnsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	startBereftArchive(t, true, t.Errorf)
}

func TestAnArchivesOldApplicationWithoutACopyReturnsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	startBereftArchive(t, false, t.Errorf)
}

// bereave stops an old application, moves its files to the directory that it returns, and deletes its copy.
func (r rig) bereave() string {
	away := filepath.Join(shortDir(r.t), "state")
	check(r.t, errors.Join(r.close(), os.Rename(r.stateDir(), away), os.RemoveAll(r.copyDir(r.copies[0]))))
	return away
}

// Its peers have pruned, so only their copies of the application have its state.
func TestAnOldApplicationWithoutSnapshotsIsImportedFromAPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	bug := knownbug.Expect(t, "an ABCI application without snapshots cannot give its state to a peer that has lost it")
	source, height := startOld(t, savingEvery(1), shortDir(t))
	if _, err := source.Export(t.Context(), height, 0, 0); errors.Is(err, protocol.ErrHeightNotKept) {
		bug.Errorf("%v", err)
	} else {
		check(t, errors.Join(err, savingEvery(1).start(t, shortDir(t)).importFrom(source, bytes.Clone)))
	}
}

// As on a follower with a pass, where too few validators can confirm one.
func TestAnOldApplicationThatIsOfferedNoSnapshotReplays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, _ := startOld(t, p, dir)
	r.bereave()
	p.settings = `{"snapshots": true}`
	config, now := p.config(dir), genesisTime
	config.clock = func() time.Time { return now }
	waiting := open(t, config)
	if !waiting.info().NeedsSnapshot {
		t.Error("it does not wait for a snapshot")
	}
	now = now.Add(snapshotPatience)
	if _, err := waiting.Info(t.Context()); err == nil {
		t.Error("it goes on waiting")
	}
	check(t, waiting.close())
	if got := open(t, config).info(); got.NeedsSnapshot || got.Height != 0 {
		t.Errorf("it comes back as %+v", got)
	}
}

func TestFilesThatTurnUpAfterANewBeginningGetTheirJournalBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, _ := startOld(t, p, dir)
	want, away := r.info(), r.bereave()
	wantBack := func(when string) {
		check(t, errors.Join(os.RemoveAll(r.stateDir()), os.Rename(away, r.stateDir())))
		back := p.start(t, dir)
		if got := back.info(); got.Height != want.Height || got.Root != want.Root {
			t.Errorf("%s it comes back at height %d with %s, not at %d with %s", when, got.Height, got.Root, want.Height, want.Root)
		}
		check(t, errors.Join(back.close(), os.Rename(r.stateDir(), away)))
	}
	anew, sound := p.start(t, dir), savingEvery(1).start(t, shortDir(t))
	anew.advance(3)
	if sound.advance(3); anew.info().Root != sound.info().Root {
		t.Error("it has not begun at the genesis")
	}
	check(t, anew.close())
	wantBack("after a replay")
	check(t, r.config.changeJournal(otherJournal{}))
	wantBack("after a kill between two journals")
}

func TestAnAdapterReportsNoHeightOfAnotherGenesis(t *testing.T) {
	p, dir := savingEvery(1), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	check(t, r.close())
	config := p.config(dir)
	config.Genesis.Network = "another"
	if a, err := Open(t.Context(), config); err == nil {
		t.Error("it starts on another chain's data")
		check(t, a.Close())
	}
	if height := p.start(t, dir).info().Height; height != 2 {
		t.Errorf("with its own genesis it is at height %d", height)
	}
}

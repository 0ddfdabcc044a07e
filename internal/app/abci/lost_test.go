package abci

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestAnOldApplicationThatLosesItsFilesReturnsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	r, _ := startOld(t, p, dir)
	want := r.info()
	check(t, errors.Join(r.close(), os.RemoveAll(r.stateDir())))
	r = p.start(t, dir)
	if got := r.info(); got.Height != want.Height || got.Root != want.Root {
		t.Fatalf("from its copy it comes back at height %d with %s, not at %d with %s", got.Height, got.Root, want.Height, want.Root)
	}

	check(t, errors.Join(r.close(), os.RemoveAll(r.stateDir()), os.RemoveAll(r.copyDir(r.copies[0]))))
	t.Run("without a copy or snapshots", func(t *testing.T) {
		bug := knownbug.Expect(t, "an ABCI application without snapshots stays down if it loses its files and their copy")
		if a, err := Open(t.Context(), p.config(dir)); err != nil {
			bug.Errorf("it does not start")
		} else {
			check(t, a.Close())
		}
	})

	check(t, os.RemoveAll(r.stateDir()))
	p.settings = `{"snapshots": true}`
	if r = p.start(t, dir); r.info().Height != 0 {
		t.Errorf("it is at height %d, and so would import nothing", r.info().Height)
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

package abci

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A laterRelease has another store, and so gives every block another hash. It may also refuse the first genesis.
type laterRelease struct {
	types.Application
	refuses bool
}

func (l laterRelease) InitChain(ctx context.Context, request *types.RequestInitChain) (*types.ResponseInitChain, error) {
	if l.refuses {
		return nil, errors.New("that genesis is of an earlier release")
	}
	return l.Application.InitChain(ctx, request)
}

func (l laterRelease) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	changed := *request
	changed.Txs = append([][]byte{[]byte("store=2")}, request.Txs...)
	response, err := l.Application.FinalizeBlock(ctx, &changed)
	if err == nil {
		response.TxResults = response.TxResults[1:]
	}
	return response, err
}

func (p program) later(dir string, refuses bool) Config {
	config := p.wrapped(func(app types.Application) types.Application { return laterRelease{app, refuses} }).config(dir)
	config.Rules = 1
	return config
}

// runUpgraded settles a height under the rules of the later release.
func (r rig) runUpgraded(height format.Height) {
	request := segment(r.info().Version, height, "a=b")
	request.Rules = 1
	response, err := r.Execute(r.t.Context(), request)
	check(r.t, err)
	r.commit(response.Version, height)
}

func TestAnEarlierProgramTakesOverNoGenesisThatALaterOneHasRun(t *testing.T) {
	t.Parallel()
	p, dir := snapshotting(1), shortDir(t)
	want, later := p.start(t, shortDir(t)).info().Root, open(t, p.later(dir, false))
	if later.info().Root == want {
		t.Fatal("the releases have the same genesis")
	}
	check(t, later.close())
	earlier := p.start(t, dir)
	if got := earlier.info().Root; got != want {
		t.Errorf("the earlier program starts from %s, not %s", got, want)
	}
	check(t, earlier.close())
	if got := open(t, p.later(dir, false)).info().Root; got != want {
		t.Errorf("after an upgrade the root is %s, not %s", got, want)
	}
}

func TestFilesFromBeforeAnUpgradeGiveWayToASnapshotAfterLaterBlocks(t *testing.T) {
	t.Parallel()
	p, dir, backup := snapshotting(1), shortDir(t), shortDir(t)
	r := p.start(t, dir)
	r.advance(1)
	check(t, os.CopyFS(backup, os.DirFS(r.stateDir())))
	r.advance(2)
	check(t, r.close())
	config := p.faultyOn("height=").config(dir)
	config.Rules = 1
	r = open(t, config)
	r.runUpgraded(3)
	check(t, errors.Join(r.close(), os.RemoveAll(r.stateDir()), os.Rename(backup, r.stateDir())))
	if !open(t, config).info().NeedsSnapshot {
		t.Error("it does not ask for a snapshot")
	}
}

func TestAReleaseThatRefusesTheFirstGenesisStartsOnANewDisk(t *testing.T) {
	t.Parallel()
	p := snapshotting(1)
	source, config := open(t, p.later(shortDir(t), false)), p.later(shortDir(t), true)
	for height := format.Height(1); height <= 5; height++ {
		source.runUpgraded(height)
	}
	waiting := open(t, config)
	check(t, waiting.close())
	check(t, waiting.CheckSaved(t.Context(), func(context.Context, string) error { return errors.New("a halt has started it") }))
	r := open(t, config)
	if _, err := r.Execute(t.Context(), segment(r.info().Version, 1)); err == nil || !r.info().NeedsSnapshot {
		t.Errorf("without a state it runs a segment with %v, and says %+v", err, r.info())
	}
	if _, err := r.Export(t.Context(), 0, 0, 0); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("without a state it exports with %v", err)
	}
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Key: []byte("height")}); err == nil {
		t.Error("without a state it answers")
	}
	check(t, errors.Join(r.importFrom(source, bytes.Clone), r.close()))
	r = open(t, config)
	r.runUpgraded(6)
	if source.runUpgraded(6); r.info().NeedsSnapshot || r.info().Root != source.info().Root {
		t.Errorf("after an import it says %+v, and its peer %+v", r.info(), source.info())
	}
}

// The journal stays empty, so the earlier program can still begin there.
func TestARefusedGenesisIsTriedAgainAtTheNextStart(t *testing.T) {
	t.Parallel()
	p, dir := snapshotting(1), shortDir(t)
	check(t, open(t, p.later(dir, true)).close())
	if got := p.start(t, dir).info(); got.NeedsSnapshot || got.Root != p.start(t, shortDir(t)).info().Root {
		t.Errorf("the earlier program says %+v", got)
	}
}

// A later release has begun at the genesis while the files were away. They are put back for the earlier program.
func TestAnEarlierProgramDeletesNoFilesThatWerePutBack(t *testing.T) {
	t.Parallel()
	for name, hasJournal := range map[string]bool{"with their journal set aside": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			p, dir, away := savingEvery(1), shortDir(t), filepath.Join(shortDir(t), "state")
			r := p.start(t, dir)
			r.advance(3)
			want := r.info().Root
			check(t, errors.Join(r.close(), os.WriteFile(filepath.Join(r.stateDir(), "only"), nil, 0o600), os.Rename(r.stateDir(), away)))
			check(t, r.config.changeJournal(otherJournal{}))
			if !hasJournal {
				check(t, r.config.journalDisk().RemoveAll(filepath.Join(r.config.Dir, unusedJournal+"1")))
			}
			check(t, errors.Join(open(t, p.later(dir, false)).close(), os.RemoveAll(r.stateDir()), os.Rename(away, r.stateDir())))
			if hasJournal {
				if got := p.start(t, dir).info(); got.Height != 3 || got.Root != want {
					t.Errorf("it comes back as %+v", got)
				}
			} else if a, err := Open(t.Context(), p.config(dir)); err == nil {
				t.Error("it starts without the files' journal")
				check(t, a.Close())
			}
			if !exists(filepath.Join(r.stateDir(), "only")) {
				t.Error("the files are gone")
			}
		})
	}
}

func TestANewGenesisKeepsTheFilesThatItReplaces(t *testing.T) {
	t.Parallel()
	p, dir := savingEvery(1), shortDir(t)
	later := open(t, p.later(dir, false))
	check(t, errors.Join(later.close(), os.WriteFile(filepath.Join(later.stateDir(), "only"), nil, 0o600)))
	if r := p.start(t, dir); !exists(r.stateDir() + ".unused.1/only") {
		t.Error("the files are gone")
	}
}

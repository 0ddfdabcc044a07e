package abci

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A tearing application does not save atomically. Like kvstore, it writes each key to its disk, and its block number last.
type tearing struct {
	types.BaseApplication
	dir        string
	savesEvery int64         // It writes its number only at block 1, and every so many blocks later.
	eager      bool          // It writes its keys in FinalizeBlock, and not in Commit.
	diesAt     *atomic.Int64 // It fails once it has written the keys of this block.
	block      *types.RequestFinalizeBlock
}

func (a tearing) program(settings string) program {
	return program{settings: settings, disk: vfs.NewMem(), open: func(dir string) (types.Application, error) {
		app := a
		app.dir = dir
		return &app, nil
	}}
}

func (a *tearing) read(key string) []byte {
	value, _ := os.ReadFile(filepath.Join(a.dir, key))
	return value
}

func (a *tearing) writeKeys() (err error) {
	for _, tx := range a.block.Txs {
		key, value, _ := strings.Cut(string(tx), "=")
		err = errors.Join(err, os.WriteFile(filepath.Join(a.dir, key), []byte(value), 0o600))
	}
	if a.diesAt.CompareAndSwap(a.block.Height, 0) {
		return errors.New("killed")
	}
	return err
}

func (a *tearing) Info(context.Context, *types.RequestInfo) (*types.ResponseInfo, error) {
	return &types.ResponseInfo{LastBlockHeight: int64(len(a.read("number")))}, nil
}

func (a *tearing) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	if a.block = request; a.eager {
		if err := a.writeKeys(); err != nil {
			return nil, err
		}
	}
	return a.BaseApplication.FinalizeBlock(ctx, request)
}

func (a *tearing) Commit(context.Context, *types.RequestCommit) (_ *types.ResponseCommit, err error) {
	if !a.eager {
		err = a.writeKeys()
	}
	if err == nil && (a.block.Height-1)%a.savesEvery == 0 {
		err = os.WriteFile(filepath.Join(a.dir, "number"), make([]byte, a.block.Height), 0o600)
	}
	return new(types.ResponseCommit), err
}

func (a *tearing) Query(_ context.Context, request *types.RequestQuery) (*types.ResponseQuery, error) {
	return &types.ResponseQuery{Value: a.read(string(request.Data))}, nil
}

// dieAt runs and settles a segment, amid which the application fails.
func (r rig) dieAt(height format.Height, tx string) {
	r.t.Helper()
	response, err := r.Execute(r.t.Context(), segment(r.info().Version, height, tx))
	if err == nil {
		_, err = r.Commit(r.t.Context(), response.Version, height)
	}
	if err == nil {
		r.t.Fatal("the application has not failed")
	}
	check(r.t, r.close())
}

func TestHalfABlockIsNotReadAsTheOneBefore(t *testing.T) {
	notKept := protocol.ErrHeightNotKept.Error()
	for name, c := range map[string]struct {
		eager    bool
		settings string
	}{
		"in Commit":                      {},
		"in Commit with committed reads": {settings: `{"committed_reads": true}`},
		"in FinalizeBlock":               {eager: true},
	} {
		t.Run(name, func(t *testing.T) {
			var diesAt atomic.Int64
			p, dir := tearing{savesEvery: 1, eager: c.eager, diesAt: &diesAt}.program(c.settings), shortDir(t)
			r := p.start(t, dir)
			r.advance(1)
			diesAt.Store(3)
			r.dieAt(2, "height=2")
			check(t, p.start(t, dir).close()) // A start that runs nothing mends nothing.

			r = p.start(t, dir)
			r.wantRead(1, notKept)
			second := r.execute(r.info().Version, 2, "height=2")
			r.wantRead(1, notKept)
			r.commit(second.Version, 2)
			r.wantRead(2, "2") // It needs no further block,
			check(t, r.close())
			p.start(t, dir).wantRead(2, "2") // nor after a start with nothing to run again.
		})
	}
}

func TestALateSaverIsNotReadUntilItHasRunAllThatItMayHaveWritten(t *testing.T) {
	notKept := protocol.ErrHeightNotKept.Error()
	p, dir := tearing{savesEvery: 100, diesAt: new(atomic.Int64)}.program(""), shortDir(t)
	r := p.start(t, dir)
	r.advance(2)
	r.execute(r.execute(r.info().Version, 3, "other=3").Version, 4, "late=4")
	check(t, r.close())

	r = p.start(t, dir)
	r.wantValue(2, "late", notKept)
	third := r.execute(r.info().Version, 3, "other=3")
	r.wantValue(2, "late", notKept) // Nor may this keep an early answer.
	r.commit(third.Version, 3)
	r.wantValue(3, "late", notKept)
	r.commit(r.execute(third.Version, 4, "late=4").Version, 4)
	r.wantValue(4, "late", "4")
}

// The first start under new rules copies the files as the kill has left them.
func TestACopyWithHalfABlockIsNotReadAsTheOneBefore(t *testing.T) {
	var diesAt atomic.Int64
	p, dir := tearing{savesEvery: 1, diesAt: &diesAt}.program(`{"committed_reads": true}`), shortDir(t)
	r := p.start(t, dir)
	r.advance(1)
	diesAt.Store(3)
	r.dieAt(2, "height=2")
	config := p.config(dir)
	config.RulesFrom = 2
	check(t, open(t, config).close())

	r = p.start(t, dir)
	r.execute(r.execute(r.info().Version, 2, "height=2").Version, 3, "height=3")
	if !slices.Equal(r.copies, []int64{2}) {
		t.Fatalf("it has copies of the blocks %v", r.copies)
	}
	_, err := r.replay(2, "height=2")
	check(t, err)
	r.wantRead(1, protocol.ErrHeightNotKept.Error())
	r.advance(3)
	r.wantRead(3, "3")
}

package execute

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/mesh"
)

var errFetched = errors.New("the cut is here")

// thinLanes need a minute for a cut, and keep only whole ones. They know a cut by its length.
type thinLanes struct {
	Lanes
	logged   [2]atomic.Bool
	fetching atomic.Int32
}

func (l *thinLanes) Batches(ctx context.Context, cut format.Cut, _ mesh.Peer) ([]*format.Batch, error) {
	defer l.fetching.Add(-1)
	if l.fetching.Add(1) > 1 {
		return nil, errors.New("two cuts are held at once")
	}
	if !l.logged[len(cut)].Load() && !wait.Sleep(ctx, time.Minute) {
		return nil, ctx.Err()
	}
	l.logged[len(cut)].Store(true)
	return nil, errFetched
}

// Each round that fails for want of one vote leaves the faulty a polka that only they can complete.
// With those they can have two blocks be the valid one by turns, for as long as they like.
func TestBlocksThatAreValidByTurnsAreAllFetchedInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &Executor{lanes: new(thinLanes)}
		h := &openHeight{x: x, height: 1}
		h.ctx, h.close = context.WithCancel(context.Background())
		defer h.close()
		for round := range 130 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := x.pursuePlan(ctx, h, &format.Manifest{Height: 1, Cut: make(format.Cut, round%2)}, contract.Round{})
			if !errors.Is(err, errFetched) && (round >= 125 || !errors.Is(err, context.DeadlineExceeded)) {
				t.Errorf("in round %d: %v", round, err)
			}
			<-ctx.Done()
			cancel()
		}
	})
}

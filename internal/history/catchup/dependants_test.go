package catchup

import (
	"context"
	"slices"
	"sync"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

func TestAHeightIsNeededWhileOneWantsItAndNoThirdHasIt(t *testing.T) {
	t.Parallel()
	scarce, by := needed(heights.Above(10, 100), map[mesh.Peer]stock{
		1: {held: heights.Above(80, 100), wanted: heights.Above(0, 80)},
		2: {held: heights.Above(20, 100), wanted: heights.Above(0, 5)},
		3: {held: heights.Above(30, 40).Plus(heights.Above(50, 100))},
	}, genesis.NewBook(historytest.Genesis(4, 1, window)).Now())
	if want := heights.Above(10, 30).Plus(heights.Above(40, 50)); !slices.Equal(scarce, want) || !slices.Equal(by, []mesh.Peer{1}) {
		t.Errorf("%v need %v", by, scarce)
	}
}

// Validator 0 has a new disk, and nobody serves its backfill yet.
func TestAValidatorSaysThatItsDiskIsNeededUntilAnotherHasFetchedFromIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(2*window, 1)
	keeper := n.nodes[1]
	for _, o := range n.nodes[1:validators] {
		o.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.kind == kindBatches {
				return page{verdict: notYet}
			}
			return honest(q)
		})
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	watching.Go(func() { _ = keeper.WatchDependants(ctx) })
	awaitNeed := func(want bool) {
		for keeper.Status().Needed > 0 != want {
			if !wait.Sleep(ctx, applyPause) {
				t.Fatalf("the keeper says %+v, and the new disk %+v", keeper.Status(), n.nodes[0].Status())
			}
		}
	}
	n.check(n.nodes[0].restore(n.ctx))
	n.nodes[3].stop()
	awaitNeed(true)
	keeper.face.manner.Store(nil)
	if awaitNeed(false); len(n.nodes[0].Sought()) > 0 {
		t.Errorf("the new disk still seeks %v", n.nodes[0].Sought())
	}
}

package catchup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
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

// A stocked network has the other validators answer for their stocks, hang if they have none, be down if theirs is nil, and refuse if it is an error.
type stocked struct {
	mesh.Network
	stocks sync.Map
}

func (n *stocked) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, _ []byte) ([]byte, error) {
	if s, has := n.stocks.Load(to); has && s == nil {
		return nil, mesh.ErrDown
	} else if refusal, refuses := s.(error); refuses {
		return nil, refusal
	} else if has {
		return s.(stock).encode(), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// watchingKeeper returns one of seven validators, which has every height.
func watchingKeeper(t *testing.T) (*Source, *stocked) {
	w, old, _ := behindSlowKeeper(t, Config{Snapshots: true}, 0, false)
	config, network := old.config, &stocked{Network: old.config.Network}
	config.Network = network
	s := New(config)
	t.Cleanup(s.replay.close)
	for _, h := range w.heights {
		h.Write(t, s.history)
	}
	var watching sync.WaitGroup
	watching.Go(func() { _ = s.WatchDependants(t.Context()) })
	t.Cleanup(watching.Wait)
	return s, network
}

// No validator has asked this one for anything, and no time passes between a change and the check.
func TestACheckSeesWhatTheOthersNeedAtThatMoment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, network := watchingKeeper(t)
		last, _ := s.history.Last()
		whole, pruned := &stock{held: heights.Above(0, last-1)}, &stock{held: heights.Above(50, last)}
		for _, c := range []struct {
			name   string
			stocks [3]*stock // each of two of the seven validators
			needed bool
		}{
			{"nobody wants any", [3]*stock{pruned, pruned, pruned}, false},
			{"some have jumped", [3]*stock{{pruned.held, heights.Above(0, 50)}, pruned, whole}, true},
			{"they have fetched all", [3]*stock{whole, pruned, whole}, false},
			{"new disks have yet to jump", [3]*stock{{}, pruned, whole}, true},
			{"others could feed them", [3]*stock{{}, whole, whole}, false},
			{"some hang", [3]*stock{nil, pruned, whole}, true},
			{"others could feed those", [3]*stock{nil, whole, whole}, false},
		} {
			network.stocks.Clear()
			for i, peer := range s.peers.others() {
				if told := c.stocks[i%len(c.stocks)]; told != nil {
					network.stocks.Store(peer, *told)
				}
			}
			if must.Do(s.TakeStock(t.Context())); s.Status().Needed > 0 != c.needed {
				t.Errorf("%s, and %d heights are needed", c.name, s.Status().Needed)
			}
		}
	})
}

func TestASoleKeeperIsNeededWhileAnotherValidatorIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, network := watchingKeeper(t)
		for _, c := range []struct {
			name   string
			told   any
			needed bool
		}{
			{"have pruned", stock{held: heights.From(50)}, true},
			{"have all", stock{held: heights.From(1)}, false},
			{"are down too", nil, true},
			{"run an earlier release", errors.New("no such topic"), false},
		} {
			for _, peer := range s.peers.others() {
				network.stocks.Store(peer, c.told)
			}
			network.stocks.Store(s.peers.others()[0], nil)
			if must.Do(s.TakeStock(t.Context())); s.Status().Needed > 0 != c.needed {
				t.Errorf("the others %s, and %d heights are needed", c.name, s.Status().Needed)
			}
		}
	})
}

package lane

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

// A servedStage passes calls to the handlers of one set of lanes, as if from validator 0.
type servedStage struct {
	*stage
	services map[mesh.Topic]func(context.Context, mesh.Peer, []byte) ([]byte, error)
}

func (s servedStage) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	s.services[topic] = answer
}

func (s servedStage) Call(ctx context.Context, _ mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if !wait.Sleep(ctx, roundTrip) {
		return nil, ctx.Err()
	}
	return s.services[topic](ctx, 0, request)
}

// invented returns as many batches that nobody holds as one prefetch takes.
func invented(serial int) (runs []format.Run) {
	for i := range maxWants {
		runs = append(runs, format.Run{Lane: 3, Tip: format.Sum(codec.AppendUint(nil, serial*maxWants+i)), Count: 1})
	}
	return runs
}

// One server stands for them all. The polls of a faulty third have this node, and 98 others, seek batches that do not exist.
func TestARoundsFetchDoesNotWaitForWhatPollsHaveCost(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		served := servedStage{s, map[mesh.Topic]func(context.Context, mesh.Peer, []byte) ([]byte, error){}}
		s.source = New(Config{Genesis: s.genesis, Network: served, Log: s.source.log})
		s.network = served
		ctx, cancel := context.WithCancel(t.Context())
		var seeking sync.WaitGroup
		defer seeking.Wait()
		defer cancel()
		nothing := encodeWants(slices.Repeat([]want{{count: 1}}, maxWants))
		for victim := range mesh.Peer(98) {
			seeking.Go(func() {
				for ctx.Err() == nil {
					_, _ = served.services[TopicPrefetch](ctx, 2+victim, nothing)
				}
			})
		}
		for serial := range maxPrefetches {
			seeking.Go(func() { s.prefetch(ctx, prefetch{2, invented(serial)}) })
		}
		time.Sleep(time.Second)
		_, cut := s.withheld(3, 1)
		if took, _ := s.vote(t, cut, time.Minute); took > maxGrace+roundTrip {
			t.Errorf("the vote took %v", took)
		}
	})
}

// The mesh bounds the calls to one peer, and the room for their replies. Here the server's rate lets no prefetch end.
func TestPrefetchesLeaveARoundsFetchItsPlaceOnALink(t *testing.T) {
	n := newNetwork(t, 2, 0, 0)
	asker, server := n.nodes[0], n.nodes[1]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var seeking sync.WaitGroup
	defer seeking.Wait()
	defer cancel()

	var arrived atomic.Int32
	answer := server.newServer(fair.NewRate[mesh.Peer](1, 0))
	n.Mesh(1).Serve(TopicPrefetch, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		arrived.Add(1)
		return answer(ctx, from, request)
	})
	for serial := range 40 {
		seeking.Go(func() { asker.askAhead(ctx, 1, []want{{digest: format.Hash{byte(serial)}, count: 1}}, time.Hour) })
	}
	meshtest.Await(n, "the prefetches to arrive", func() bool { return arrived.Load() >= maxOpenPrefetches })

	b := newChain(1, 1, n.newTxs(1))[0]
	server.share(b)
	_, err := asker.Batches(ctx, format.Cut{{Lane: 1, Tip: b.Digest, Count: 1}}, 1)
	n.must(err)
}

// Batches are not signed, so a poller can name any in any lane.
func TestPollsCannotTurnHandOffsAwayFromHonestValidators(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		for lane := 2; lane < 7; lane++ {
			s.polledBy(t, proposer, newChain(lane, 1, newTxs(1))...)
		}
		time.Sleep(prefetchLife + time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		var takers []int
		for turn := 0; len(takers) < 6; {
			takers = append(takers, s.nextTaker(&turn))
		}
		if !slices.Equal(takers, []int{1, 2, 3, 4, 5, 6}) {
			t.Errorf("it hands off to %v", takers)
		}
	})
}

// Polls can run up this node's debt at an honest peer, which is then as late with a prefetch as a silent one.
func TestAPeerThatIsLateWithAPrefetchIsAskedLastAndNoMore(t *testing.T) {
	onPrefetchingStage(t, 4, func(t *testing.T, s *stage) {
		s.manners[2], s.helpful[2] = silent, true
		chain, _ := s.withheld(3, 1)
		s.polledBy(t, proposer, chain...)
		time.Sleep(prefetchLife)
		if asked := s.takeAsked(); asked[0] != 2 || s.polledBy(t, proposer, chain...)[0] != 1 {
			t.Fatalf("the script has failed: it asked %v", asked)
		}
		if cost := s.blame.Cost(2); cost != blame.AskedLast {
			t.Errorf("it pays %b", cost)
		}
	})
}

// The first poller is faulty, and so are the others that its prefetch may ask.
func TestAPrefetchThatAsksNoHelpfulPeerPutsOffNoOther(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		s.upcoming = func(mesh.Peer, int) bool { return true }
		s.manners = map[mesh.Peer]manner{1: silent, 3: silent, 4: silent, 5: silent, 6: silent}
		s.blame.Charge(2, blame.Silence)
		chain, _ := s.withheld(3, 1)
		s.polledBy(t, 1, chain...)
		time.Sleep(time.Millisecond)
		s.polledBy(t, 2, chain...)
		time.Sleep(maxGrace + roundTrip + time.Millisecond)
		if s.polledBy(t, 2, chain...)[0] != 1 {
			t.Errorf("it lacks the batch, after asking %v", s.takeAsked())
		}
	})
}

package lane

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// try gives a cut one round's time, and reports whether its batches came.
func (s *stage) try(t *testing.T, cut format.Cut, from source) bool {
	ctx, cancel := context.WithTimeout(t.Context(), budget)
	defer cancel()
	_, err := s.gather(ctx, s.newWalk(cut, format.MaxCutBytes, from))
	synctest.Wait()
	return err == nil
}

func TestAReplyThatMissesItsRoundServesALaterOne(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		s.manners[proposer] = distant
		_, cut := s.withheld(1, 3)
		for rounds := 1; !s.try(t, cut, source{holder: proposer}); rounds++ {
			if rounds == 10 {
				t.Fatal("every round has begun afresh")
			}
		}
	})
}

func TestAPeerWhoseReplyIsOverdueIsAskedForNoMore(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		s.manners[proposer] = silent
		for range 20 {
			_, cut := s.withheld(1, 1)
			s.try(t, cut, source{holder: proposer})
		}
		if asked := s.takeAsked(); len(asked) > int(maxHedge/budget)+1 {
			t.Errorf("twenty rounds made %d requests", len(asked))
		}
	})
}

// Whoever can make a request overdue must not thereby keep another proposer's round from that peer.
func TestNoFetchYieldsToAnotherSourcesOverdueRequest(t *testing.T) {
	const busy = 1
	onStage(t, 3, func(t *testing.T, s *stage) {
		s.manners[busy], s.manners[2] = silent, emptyHanded
		s.try(t, format.Cut{{Lane: 1, Tip: format.Hash{1}, Count: 1}}, source{holder: busy})
		time.Sleep(maxHedge)
		s.takeAsked()
		s.try(t, format.Cut{{Lane: 1, Tip: format.Hash{2}, Count: 1}}, source{holder: 2})
		if asked := s.takeAsked(); !slices.Contains(asked, mesh.Peer(busy)) {
			t.Errorf("it asked %v", asked)
		}
	})
}

// What a round names is verified ahead of every lane, so a proposer must not have that go on after its round.
func TestLateRepliesTakeLittleOfTheVerifiers(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		s.manners[proposer] = distant
		txs := newTxsFor(s.genesisHash, 1000)
		var cut format.Cut
		var all []*format.Batch
		for range 2*waveRequests - 1 {
			chain := newChain(1, 10, txs)
			for _, b := range chain {
				s.source.share(b)
			}
			all, cut = append(all, chain...), append(cut, format.Run{Lane: 1, Tip: chain[9].Digest, Count: 10})
		}
		if s.try(t, cut, source{holder: proposer}) {
			t.Fatal("the replies were not late")
		}
		time.Sleep(time.Second)
		synctest.Wait()
		verified := 0
		for _, b := range all {
			if _, err := s.log.Get(b.Digest); err == nil {
				verified += len(b.Txs)
			}
		}
		if verified > 0 {
			t.Errorf("%d transactions were verified at once, after the round", verified)
		}
	})
}

// The pool counts a batch by its own weight, so that must be all that it keeps alive.
func TestABatchDoesNotKeepThePaddingOfItsReply(t *testing.T) {
	padding := slices.Repeat([][]byte{make([]byte, format.MaxBatchBytes)}, 7)
	for name, take := range map[string]func(*stage, *request){
		"late": func(s *stage, r *request) { s.keepLate(r) },
		"in time": func(s *stage, r *request) {
			w := s.newWalk(format.Cut{{Lane: 1, Tip: r.wants[0].digest, Count: 1}}, format.MaxCutBytes, source{})
			must.Get(w.advance(r.offered))
			s.unpin(w.batches())
		},
	} {
		onStage(t, 2, func(t *testing.T, s *stage) {
			b := newChain(1, 1, newTxsFor(s.genesisHash, 1))[0]
			wants := []want{{digest: b.Digest, count: 1}}
			reply := encodeOffers(append([][]byte{b.Bytes}, padding...), maxReplyBytes)
			buffer := weak.Make(&reply[0])
			take(s, &request{by: new(fetcher), wants: wants, offered: must.Get(parseReply(reply, wants))})
			runtime.GC()
			if kept, _ := s.find(b.Digest, false); kept == nil || buffer.Value() != nil {
				t.Errorf("%s: it keeps the batch: %t; and the reply of 7 MB: %t", name, kept != nil, buffer.Value() != nil)
			}
		})
	}
}

// An empty batch weighs 64 bytes and takes several times that, so the cache would hold half a million.
func TestALateReplyBringsNoEmptyBatchIntoThePool(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		r := &request{by: new(fetcher)}
		chain := newChain(1, 100, nil)
		for _, b := range chain {
			r.offered = append(r.offered, b.Bytes)
		}
		r.wants = []want{{digest: chain[len(chain)-1].Digest, count: len(chain)}}
		s.keepLate(r)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.pool.all) > 0 {
			t.Errorf("it has taken in %d", len(s.pool.all))
		}
	})
}

// A faulty proposer names the batch first, and does not serve it.
func TestOneProposerCannotKeepAnothersBatchFromBeingFetched(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.manners[2] = silent
		_, cut := s.withheld(3, 1)
		go func() { _, _ = s.Batches(t.Context(), format.Cut{cut[0], {Lane: 3, Tip: format.Hash{1}, Count: 1}}, 2) }()
		time.Sleep(time.Millisecond)
		if took, asked := s.vote(t, cut, time.Minute); took > maxGrace+roundTrip {
			t.Errorf("it took %v, and asked %v", took, asked)
		}
	})
}

func TestAWaveThatAsksNobodyKeepsNoOtherFetchFromAsking(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		from := source{holder: proposer}
		first, second := s.newFetcher(t.Context(), from), s.newFetcher(t.Context(), from)
		first.send(t.Context(), proposer, []want{{digest: format.Hash{1}, count: 1}})
		wants := []want{{digest: format.Hash{2}, count: 1}}
		first.wave(t.Context(), wants)
		if synctest.Wait(); len(s.takeAsked()) != 1 {
			t.Fatal("the wave has asked a peer that owes it a reply")
		}
		second.wave(t.Context(), wants)
		if synctest.Wait(); len(s.takeAsked()) != 1 {
			t.Error("the proposer is not asked, or not once")
		}
	})
}

func TestABatchThatIsOnlyInTheCacheIsLoggedBeforeAVote(t *testing.T) {
	onStage(t, 2, func(t *testing.T, s *stage) {
		s.manners[proposer] = distant
		chain, cut := s.withheld(1, 1)
		s.try(t, cut, source{holder: proposer})
		time.Sleep(2 * time.Second)
		if _, asked := s.vote(t, cut, budget); len(asked) > 0 {
			t.Fatal("the late reply was not kept")
		}
		if _, err := s.log.Get(chain[0].Digest); err != nil || s.WrittenFor(proposer) != len(chain[0].Bytes) {
			t.Errorf("the log gives %v, and %d bytes are counted", err, s.WrittenFor(proposer))
		}
	})
}

package lane

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// Validator 0 is about to propose, among seven of which 5 and 6 may be faulty. A quorum is five.
func TestABatchIsClearedByAQuorumAndItsComplainersOrTheirDeadline(t *testing.T) {
	answered := epoch.Add(roundTrip)
	for name, c := range map[string]struct {
		complainer       int
		holders, lackers []int
		cutAfter         time.Duration // from the answers; negative for never
	}{
		"its complainer holds it":   {4, []int{1, 2, 3, 4}, nil, 0},
		"its complainer lacks it":   {4, []int{1, 2, 3, 5}, []int{4}, roundTrip},
		"its complainer is silent":  {6, []int{1, 2, 3, 4}, nil, roundTrip},
		"under a quorum hold it":    {4, []int{4, 5, 6}, []int{1, 2, 3}, -1},
		"one says often that it is": {4, []int{4, 4, 4, 4, 4}, []int{1, 2, 3}, -1},
	} {
		p, rs := testPool(7)
		p.addValid(newChain(3, 1, newTxs(1))...)
		rs.note(c.complainer, report{3}, epoch)
		if cut := p.cut(0, 0, nil, rs, epoch); len(cut) > 0 {
			t.Errorf("%s: it is cut without a poll", name)
		}
		h := p.polled(rs, epoch)[0]
		for _, from := range slices.Concat(c.holders, c.lackers) {
			rs.hear(h, from, slices.Contains(c.holders, from), answered)
		}
		for _, after := range []time.Duration{0, roundTrip - 1, roundTrip, time.Second} {
			if cut, want := len(p.cut(0, 0, nil, rs, answered.Add(after))) > 0, c.cutAfter >= 0 && after >= c.cutAfter; cut != want {
				t.Errorf("%s: %v after the answers, cut is %t", name, after, cut)
			}
		}
	}
}

// Whatever a third reports, answers and puts in its own lanes, an honest lane's batches are polled
// at once, and cut two round trips later.
func TestLiarsDelayAnHonestLaneByTwoRoundTripsAtMost(t *testing.T) {
	const validators, firstLiar, lane = 7, 5, 3
	txs := newTxs(50)
	rapid.Check(t, func(t *rapid.T) {
		p, rs := testPool(validators)
		for liar := firstLiar; liar < validators; liar++ {
			p.addValid(newChain(liar, rapid.IntRange(0, 300).Draw(t, "batches"), txs[:rapid.IntRange(1, 50).Draw(t, "size")])...)
			complaints := rapid.SliceOfDistinct(rapid.IntRange(0, validators-1), rapid.ID).Draw(t, "complaints")
			rs.note(liar, slices.Sorted(slices.Values(complaints)), epoch)
		}
		chain := newChain(lane, 10, txs)
		p.addValid(chain...)
		for _, h := range p.polled(rs, epoch) {
			for liar := firstLiar; liar < validators; liar++ {
				if says := rapid.IntRange(0, 2).Draw(t, "answer"); says > 0 {
					rs.hear(h, liar, says == 1, epoch)
				}
			}
			for from := 1; from < firstLiar; from++ {
				rs.hear(h, from, h.Lane == lane, epoch.Add(roundTrip))
			}
		}
		if cut := p.cut(0, 0, nil, rs, epoch.Add(2*roundTrip)); !slices.Contains(cut, format.Run{Lane: lane, Tip: chain[9].Digest, Count: 10}) {
			t.Fatalf("it cuts %v", cut)
		}
	})
}

func TestOnlyAWindowOfALaneIsTakenOnTrust(t *testing.T) {
	p, rs := testPool(4)
	p.addValid(newChain(1, 10, newTxs(1))...)
	p.limits.windowWeight = 4 * p.lanes[1].unordered[0].weight
	if cut := p.cut(0, 0, nil, rs, epoch); cut[0].Count != 4 {
		t.Errorf("it cuts %v", cut)
	}
	if polled := p.polled(rs, epoch); !slices.Equal(polled, p.lanes[1].unordered[4:8]) {
		t.Errorf("it polls %d batches", len(polled))
	}
}

func TestNothingIsPolledUnlessItIsDoubtedOrOverdue(t *testing.T) {
	p, rs := testPool(4)
	p.addValid(newChain(1, 2, newTxs(1))...)
	late := epoch.Add(p.limits.overdue)
	if polled := p.polled(rs, late.Add(-1)); len(polled) > 0 {
		t.Errorf("in a calm it polls %d batches", len(polled))
	}
	p.lanes[1].unordered[0].named = true
	if polled := p.polled(rs, late); !slices.Equal(polled, p.lanes[1].unordered[1:]) {
		t.Errorf("it polls %d batches, of which one is overdue", len(polled))
	}
	if cut := p.cut(0, 0, nil, rs, late); cut[0].Count != 2 {
		t.Errorf("the poll of a trusted batch delays it: %v", cut)
	}
}

// A faulty proposer names a batch and orders nothing. Its accomplice complains too late for a poll.
func TestAComplaintJustBeforeACutCannotKeepOutAnOldBatch(t *testing.T) {
	p, rs := testPool(4)
	p.addValid(newChain(1, 1, newTxs(1))...)
	p.lanes[1].unordered[0].named = true
	late := epoch.Add(2 * p.limits.overdue)
	for _, h := range p.polled(rs, late) {
		rs.hear(h, 1, true, late.Add(roundTrip))
		rs.hear(h, 2, true, late.Add(roundTrip))
	}
	now := late.Add(2 * roundTrip)
	if rs.note(3, report{1}, now); len(p.cut(0, 0, nil, rs, now)) == 0 {
		t.Error("it is not cut")
	}
}

func TestALargeSurprisePutsEveryLaneInDoubt(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		chain, cut := s.withheld(3, 2)
		s.mu.Lock()
		s.limits.windowWeight = 2 * weighBatch(chain[0])
		s.mu.Unlock()
		s.vote(t, cut, budget)
		if said := s.said(0); !slices.Equal(said, []int{3}) {
			t.Errorf("after fetching a window it complains of %v", said)
		}
		_, cut = s.withheld(3, 3)
		s.vote(t, cut, budget)
		if said := s.said(0); len(said) != 4 {
			t.Errorf("after fetching more it complains of %v", said)
		}
		if said := s.said(alarmLife); len(said) > 0 {
			t.Errorf("a term later it complains of %v", said)
		}
	})
}

// polledBy has a validator poll the stage about batches, and returns which of them it holds.
func (s *stage) polledBy(t *testing.T, from mesh.Peer, batches ...*format.Batch) []byte {
	var polled []*held
	for _, b := range batches {
		polled = append(polled, &held{Batch: b})
	}
	return must.Get(s.answerPoll(t.Context(), from, encodePoll(polled)))
}

func onPrefetchingStage(t *testing.T, validators int, test func(t *testing.T, s *stage)) {
	onStage(t, validators, func(t *testing.T, s *stage) {
		s.upcoming = func(validator mesh.Peer, _ int) bool { return validator == proposer }
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { s.runPrefetches(ctx) })
		defer running.Wait()
		defer cancel()
		test(t, s)
	})
}

func (s *stage) takeAsked() (asked []mesh.Peer) {
	s.guard.Lock()
	defer s.guard.Unlock()
	asked, s.asked = s.asked, nil
	return asked
}

func TestOnlyAComingProposersPollIsFetched(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		chain, cut := s.withheld(3, 1)
		s.polledBy(t, 2, chain...)
		time.Sleep(time.Second)
		if holds := s.polledBy(t, proposer, chain...); holds[0] != 0 {
			t.Error("anyone can make it fetch")
		}
		time.Sleep(maxGrace + roundTrip + time.Millisecond)
		// No peer has helped yet, so it asks the holder beside one.
		if asked := s.takeAsked(); len(slices.Compact(asked)) != 2 || s.polledBy(t, proposer, chain...)[0] != 1 {
			t.Errorf("it asked %v", asked)
		}
		if took, _ := s.vote(t, cut, budget); took > 0 || !slices.Equal(s.said(0), []int{3}) {
			t.Errorf("the vote took %v, and it complains of %v", took, s.said(0))
		}
	})
}

func TestPrefetchesKeepToAPeerThatHasHelped(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		s.manners = map[mesh.Peer]manner{2: emptyHanded, 3: emptyHanded, 4: emptyHanded, 5: emptyHanded}
		var asked []mesh.Peer
		prefetchOne := func() {
			chain, _ := s.withheld(3, 1)
			s.polledBy(t, proposer, chain...)
			time.Sleep(time.Second)
			asked = s.takeAsked()
		}
		hasHelped := func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.helpful[6]
		}
		for !hasHelped() {
			prefetchOne()
		}
		for range 10 {
			if prefetchOne(); !slices.Equal(asked, []mesh.Peer{6}) {
				t.Fatalf("it asked %v", asked)
			}
		}
	})
}

func TestBatchesThatNobodyServesKeepNoOtherFromBeingPrefetched(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		for range 10 * maxPrefetches {
			s.polledBy(t, proposer, newChain(4, 1, newTxs(1))...)
		}
		chain, _ := s.withheld(3, 1)
		s.polledBy(t, proposer, chain...)
		time.Sleep(maxGrace + roundTrip + time.Millisecond)
		// Each prefetch that is left has had time for two waves, of two requests.
		if asked := s.takeAsked(); len(asked) > 4*maxPrefetches || s.polledBy(t, proposer, chain...)[0] != 1 {
			t.Errorf("it does not hold the last, or has made too many requests: %d", len(asked))
		}
	})
}

// Until a quorum holds a batch, only the faulty may be able to serve it.
func TestComplainersHaveTheirRoundTripOnceAQuorumHoldsTheBatch(t *testing.T) {
	p, rs := testPool(7)
	p.addValid(newChain(3, 1, newTxs(1))...)
	rs.note(4, report{3}, epoch)
	h, held := p.polled(rs, epoch)[0], epoch.Add(time.Second)
	for from := 1; from < 7; from++ {
		rs.hear(h, from, from > 4, epoch.Add(roundTrip))
	}
	rs.hear(h, 1, true, held)
	rs.hear(h, 2, true, held)
	if len(p.cut(0, 0, nil, rs, held.Add(roundTrip-1))) > 0 || len(p.cut(0, 0, nil, rs, held.Add(roundTrip))) == 0 {
		t.Error("it is not cut one round trip after a quorum holds it")
	}
}

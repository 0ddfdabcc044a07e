package lane

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// votersAmong marks the first so many validators.
func votersAmong(validators, voters int) []bool {
	return slices.Concat(slices.Repeat([]bool{true}, voters), make([]bool, validators-voters))
}

// A quorum is five of seven.
func TestALaneIsInDoubtOnlyIfTheOtherVotersAreNoQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		voters      int
		complainers []int
		doubted     bool
	}{
		"a third complain, and all vote":         {7, []int{1, 2}, false},
		"over a third complain":                  {7, []int{1, 2, 4}, true},
		"those who complain do not vote":         {5, []int{5, 6}, false},
		"one complains, and a third abstain":     {5, []int{1}, true},
		"nobody complains, and too few vote":     {2, nil, false},
		"one complains, and too few vote":        {2, []int{6}, true},
		"two complain, and only one is to spare": {6, []int{1, 2}, true},
	} {
		p, rs := testPool(7)
		p.addValid(newChain(3, 1, newTxs(1))...)
		rs.noteVoters(votersAmong(7, c.voters))
		for _, from := range c.complainers {
			rs.note(from, report{3}, epoch)
		}
		cut, polled := p.cut(0, 0, nil, rs, epoch), p.polled(rs, epoch)
		if (len(cut) == 0) != c.doubted || (len(polled) > 0) != c.doubted {
			t.Errorf("%s: it cuts %v, and polls %d batches", name, cut, len(polled))
		}
	}
}

// A quorum is seven of ten.
func TestAComplaintWeighsAsMuchAsItsPower(t *testing.T) {
	g := testGenesis(7, time.Second)
	g.Validators[1].Power = 4
	rs := newReports(g.Roster(), 0)
	rs.noteVoters(votersAmong(7, 7))
	if heavy, light := rs.needs([]int{1}), rs.needs([]int{2, 3, 4}); !heavy || light {
		t.Errorf("it needs one with four tenths: %t; and three with a tenth each: %t", heavy, light)
	}
}

func TestAProposerCountsItselfAmongTheVoters(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		if voters := s.voters(); !slices.Equal(voters, votersAmong(4, 1)) {
			t.Errorf("the voters are %v", voters)
		}
	})
}

func TestComplainersTogetherFetchLessThanAWindowOfALane(t *testing.T) {
	p, rs := testPool(10)
	p.addValid(newChain(9, 20, newTxs(1))...)
	p.limits.windowWeight = 12 * p.lanes[9].unordered[0].weight
	rs.noteVoters(votersAmong(10, 10))
	for complainers, want := range []int{12, 6, 4, 3} {
		if complainers > 0 {
			rs.note(complainers, report{9}, epoch)
		}
		if cut := p.cut(0, 0, nil, rs, epoch); cut[0].Count != want {
			t.Errorf("with %d complainers it cuts %v", complainers, cut)
		}
	}
}

// Validators 4 to 6 complain, which puts the lane in doubt. Only the last of them lacks the batch.
func TestAPollDoesNotWaitForAComplainerThatIsNotNeeded(t *testing.T) {
	p, rs := testPool(7)
	p.addValid(newChain(3, 1, newTxs(1))...)
	rs.noteVoters(votersAmong(7, 7))
	for from := 4; from < 7; from++ {
		rs.note(from, report{3}, epoch)
	}
	h, answered := p.polled(rs, epoch)[0], epoch.Add(roundTrip)
	for from := 5; from > 1; from-- {
		if len(p.cut(0, 0, nil, rs, answered)) > 0 {
			t.Error("it is cut before a quorum holds it")
		}
		rs.hear(h, from, true, answered)
	}
	if len(p.cut(0, 0, nil, rs, answered)) == 0 {
		t.Error("it is not cut once a quorum holds it")
	}
}

func TestAPollDoesNotWaitForADeafComplainer(t *testing.T) {
	p, rs := testPool(4)
	p.addValid(newChain(1, 1, newTxs(1))...)
	rs.note(3, report{1}, epoch)
	h, answered := p.polled(rs, epoch)[0], epoch.Add(roundTrip)
	rs.ask(3, answered.Add(-maxHedge))
	rs.ask(3, answered) // a further poll gives it no more time
	rs.hear(h, 1, true, answered)
	rs.hear(h, 2, true, answered)
	if len(p.cut(0, 0, nil, rs, answered)) == 0 {
		t.Error("it is not cut once a quorum holds it")
	}
}

func TestAValidatorThatTrailsTheChainComplainsOfNobody(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		synctest.Wait()
		s.tip.Store(2)
		s.limits.windowWeight = 1
		_, cut := s.withheld(3, 2)
		s.vote(t, cut, budget)
		if said := s.said(0); len(said) > 0 {
			t.Errorf("two heights behind, it complains of %v", said)
		}
		s.Ordered(1, nil)
		_, cut = s.withheld(3, 2)
		s.vote(t, cut, budget)
		if said := s.said(0); len(said) == 0 {
			t.Error("one height behind, it does not complain")
		}
	})
}

func TestComplainersThatAnswerNoPollDoNotShrinkTheWindow(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		s.manners[5], s.manners[6] = silent, distant
		s.source.upcoming = func(mesh.Peer, int) bool { return false }
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { s.runPolls(ctx) })
		defer running.Wait()
		defer cancel()
		trust := func() int {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reports.noteVoters(votersAmong(7, 7))
			return s.reports.trust(6, []int{5, 6}, time.Now())
		}

		s.receiveReport(5, report{3}.encode())
		s.receiveBatch(3, newChain(3, 1, newTxsFor(s.genesisHash, 1))[0].Bytes)
		for _, want := range []int{2, 6, 3} { // none is deaf, then both, and then one has replied
			if time.Sleep(maxHedge); trust() != want {
				t.Errorf("after %v it trusts %d of 6", time.Since(s.began), trust())
			}
		}
	})
}

func TestAValidatorThatIsCaughtPutsNoLaneInDoubt(t *testing.T) {
	for _, offence := range []blame.Offence{blame.Forgery, blame.Equivocation, blame.InvalidBatch} {
		onStage(t, 7, func(t *testing.T, s *stage) {
			s.blame.Charge(proposer, offence)
			s.receiveReport(proposer, report{2}.encode())
			_, invented := s.withheld(3, 1)
			s.vote(t, invented, budget)
			if said := s.said(0); len(said) > 0 {
				t.Errorf("%v: on its word this node complains of %v", offence, said)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if complainers := s.reports.complainers(time.Now())[2]; len(complainers) > 0 {
				t.Errorf("%v: the complaints of %v count", offence, complainers)
			}
		})
	}
}

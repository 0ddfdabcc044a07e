package engine

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

const shortInterval = 50 * time.Millisecond

// inFlight starts validators whose heights are much shorter than a height's three trips.
func inFlight(t *testing.T, validators int, prepare func(a *arena), test func(t *testing.T, a *arena)) {
	inArena(t, 0, slices.Repeat([]int64{1}, validators), func(t *testing.T, a *arena) {
		a.delay, a.genesis.BlockInterval.Duration = rigTrip, shortInterval
		a.roster = newRoster(a.genesis)
		prepare(a)
		for i := range validators {
			a.start(i)
		}
		must.Get(a.seats[0].Await(t.Context(), 20))
		test(t, a)
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(a.twice) > 0 {
			t.Errorf("signed twice: %v", a.twice)
		}
	})
}

// pace returns how long each of the next heights takes, on average, and how many of their rounds fail.
func (a *arena) pace(observer, heights int) (each time.Duration, failed int) {
	began := time.Now()
	failed = a.failedRounds(observer, heights)
	return time.Since(began) / time.Duration(heights), failed
}

func TestAHeightTakesItsIntervalAlthoughItsVotesTakeLonger(t *testing.T) {
	for name, absent := range map[string][]int{"all are there": nil, "two of seven are away": {2, 5}} {
		t.Run(name, func(t *testing.T) {
			inFlight(t, 7, func(*arena) {}, func(t *testing.T, a *arena) {
				a.stop(absent...)
				a.failedRounds(0, 20)
				if each, failed := a.pace(0, 160); each < shortInterval*49/50 || each > shortInterval*21/20 || failed > 0 {
					t.Errorf("a height takes %v, and %d rounds have failed", each, failed)
				}
			})
		})
	}
}

// A remote signer sees rising positions only, and a precommit must find its parent decided.
func TestOnlyFirstStatementsAreMadeAheadAndNoFurtherThanTheDepth(t *testing.T) {
	var slow atomic.Bool // Repair is much slower.
	inFlight(t, 4, func(a *arena) {
		a.withhold = func(_, _ int, s signer.Statement) bool { return slow.Load() && s.Step == signer.Precommit }
	}, func(t *testing.T, a *arena) {
		var furthest [signer.Precommit + 1]format.Height
		a.setOverhear(func(topic mesh.Topic, from int, message []byte) {
			s, _ := wire.ParseVote(message)
			if topic == wire.ProposalTopic {
				s = must.Get(wire.ParseProposal(message)).Statement
			}
			furthest[s.Step] = max(furthest[s.Step], s.Height-min(s.Height, a.seats[from].store.height()))
		})
		a.failedRounds(0, 10)
		slow.Store(true)
		a.failedRounds(0, 10)
		a.setOverhear(nil)
		if want := [...]format.Height{contract.Depth, contract.Depth, 1}; furthest != want {
			t.Errorf("proposals, prevotes and precommits were made %v above the tip, and not %v", furthest, want)
		}
		if signed := a.seats[0].voter.signer.Record().Signed[signer.Prevote]; signed.IsFirst() {
			t.Errorf("the consensus key has signed the %v", signed.Position)
		}
	})
}

// Every prevote of one height's round 0 is lost, while the heights above it are proposed.
func TestAFailedRoundOrphansBlocksAndCostsNoOther(t *testing.T) {
	for lost := format.Height(32); lost < 40; lost++ {
		inFlight(t, 4, func(a *arena) {
			a.withhold = func(_, _ int, s signer.Statement) bool {
				return s.Position == signer.Position{Height: lost, Step: signer.Prevote}
			}
		}, func(t *testing.T, a *arena) {
			e := a.seats[0].Engine
			must.Get(e.Await(t.Context(), lost-1))
			var orphan signer.Statement
			a.mu.Lock()
			for at, s := range a.signed {
				if at.Position == (signer.Position{Height: lost + 1}) {
					orphan = s
				}
			}
			a.mu.Unlock()
			// Repair would bring them, so all give the round up as if their waits had run out.
			for i := range a.seats {
				for other := range a.seats {
					if other != i {
						(&plug{arena: a, self: other}).vote(wire.Turn{Height: lost}, signer.Precommit, none, i)
					}
				}
			}
			must.Get(e.Await(t.Context(), lost+contract.Depth))
			if must.Get(e.Certificate(lost)).Round == 0 || orphan.Block.IsNil() || must.Get(e.Certificate(lost+1)).Header == orphan.Block.Hash {
				t.Fatalf("the script has failed: no block above height %d was orphaned", lost)
			}
			for height := lost; height <= lost+contract.Depth; height++ {
				if must.Get(e.Certificate(height)).Parent != must.Get(e.Certificate(height-1)).Header {
					t.Errorf("height %d stands on a block that was not decided", height)
				}
				if round := must.Get(e.Certificate(height)).Round; height > lost && round > 0 {
					t.Errorf("after height %d, %d rounds have failed at %d", lost, round, height)
				}
			}
			if _, failed := a.pace(0, 20); failed > 0 {
				t.Errorf("%d more rounds have failed after height %d", failed, lost)
			}
		})
	}
}

// Validators that saw the parent's polka too late to lock on it can still make one above. Whoever took that
// for a valid block would propose it in every round, and refuse all others.
func TestThePolkaOfAnOrphanDecidesNothing(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		below := must.Get(s.checkProposal([]int{1}, s.propose(0))).held
		above := s.parentFrom(&below.Header, wire.ToBlockID(below.name), must.Get(format.ParseManifest(below.Txs[0])))
		m := &format.Manifest{Height: 2, Time: above.time.UnixMilli(), Draw: s.roster().order.Draw(above.manifest, s.keys[1])}
		m.Root = m.CombinedRoot()
		orphan := must.Get(hold(s.makeBlock(above, m.Encode(), new(types.Commit), s.roster().addressOf(1))))
		valid := &wire.Valid{Content: orphan.content}
		for validator, vote := range s.votes(signer.Position{Height: 2, Step: signer.Prevote}, orphan.name)[1:] {
			valid.Polka = append(valid.Polka, wire.Vote{Validator: 1 + validator, Statement: vote})
		}
		if check(t, accept(s.Engine, wire.Answer{Valid: valid})); !s.inbox.valid(2).is(orphan.name) {
			t.Fatal("the script has failed: the polka was not taken ahead")
		}
		rival := &format.Manifest{Height: 1}
		rival.Root = rival.CombinedRoot()
		s.Learn(must.Get(certificate.Parse(certificatetest.Sign(s.genesis, rival, time.Now().UnixMilli(), 1, 2, 3))))
		s.pass(time.Second)
		check(t, accept(s.Engine, wire.Answer{Valid: valid}))
		if s.pass(time.Minute); s.store.height() != 1 || s.inbox.valid(2) != nil {
			t.Errorf("at height %d it has a valid block of round %d", s.store.height()+1, s.inbox.valid(2).round())
		}
		for len(s.said) > 0 {
			if said := <-s.said; said.Block == orphan.name {
				t.Errorf("it has signed a %v for the orphan", said.Position)
			}
		}
	})
}

// The others' granted keys make a polka for a block that this validator refuses. It hears of no precommit.
func TestAFirstPolkaDoesNotStandInForAValidatorsOwnVerdict(t *testing.T) {
	const victim, stolen = 0, format.Height(30)
	inFlight(t, 4, func(a *arena) {
		a.seats[victim].chain.doubts = func(r Round) bool { return r.Height == stolen }
		a.withhold = func(_, to int, s signer.Statement) bool {
			return to == victim && s.Height == stolen && s.Step == signer.Precommit
		}
	}, func(t *testing.T, a *arena) {
		must.Get(a.seats[victim].Await(t.Context(), stolen))
		a.mu.Lock()
		defer a.mu.Unlock()
		if s, signed := a.signed[signing{victim, signer.Position{Height: stolen, Step: signer.Precommit}}]; !signed || !s.Block.IsNil() {
			t.Errorf("it has precommitted: %t, and for the block: %t", signed, !s.Block.IsNil())
		}
	})
}

func TestARefusalAheadOfTheOpenHeightIsNotFinal(t *testing.T) {
	var refusals atomic.Int64
	inFlight(t, 4, func(a *arena) {
		for _, s := range a.seats {
			s.chain.doubts = func(r Round) bool { return r.Ahead && refusals.Add(1) > 0 }
		}
	}, func(t *testing.T, a *arena) {
		if _, failed := a.pace(0, 40); failed > 0 || refusals.Load() == 0 {
			t.Errorf("%d rounds have failed after %d refusals", failed, refusals.Load())
		}
	})
}

// Wherever in a term it stops, its heights in flight are decided, and the deputy goes on from the last.
func TestAProposerThatStopsCostsNoRound(t *testing.T) {
	for offset := range format.Height(8) {
		inFlight(t, 7, func(*arena) {}, func(t *testing.T, a *arena) {
			c := must.Get(a.seats[0].Await(t.Context(), 24+offset))
			proposer := a.seats[0].proposers.expected(wire.Turn{Height: c.Height + contract.Depth})
			a.stop(proposer)
			const heights = 10
			if each, failed := a.pace((proposer+1)%7, heights); failed > 0 || heights*(each-shortInterval) > 250*time.Millisecond {
				t.Errorf("after height %d, %d rounds have failed, and a height takes %v", c.Height, failed, each)
			}
		})
	}
}

// Each restart comes with prevotes in flight, and the others need this validator.
func TestARestartRepeatsNoFirstPrevote(t *testing.T) {
	inFlight(t, 4, func(*arena) {}, func(t *testing.T, a *arena) {
		a.stop(3)
		for step := range 12 {
			time.Sleep(time.Duration(step) * shortInterval / 4)
			a.stop(0, 1)
			a.start(0, 1)
			a.failedRounds(2, 12)
		}
	})
}

// Blocks that were cut every 50 ms would each wait for three of these steps.
func TestBlocksDoNotQueueBehindSlowPrecommits(t *testing.T) {
	const work, signing = 20 * time.Millisecond, 60 * time.Millisecond
	const step, unqueued = signing + rigTrip, work + rigVerify + 3*rigTrip + signing
	inRegionsAt(t, shortInterval, 0, []int64{1, 1, 1, 1}, func(t *testing.T, r *rig) {
		r.work.Store(int64(work))
		r.strike(fault{signing: signing}, 1, 2, 3)
		r.watch(4 * time.Second)
		heights := r.watch(4 * time.Second)
		var flights time.Duration
		for _, h := range heights {
			flights += h.decided.Sub(h.began)
		}
		if mean, each := flights/time.Duration(len(heights)), 4*time.Second/time.Duration(len(heights)); mean > unqueued*11/10 || each > step*12/10 {
			t.Errorf("a block is decided %v after its cut, and a height takes %v", mean, each)
		}
	})
}

func TestHeightsLengthenWhileTheChainLingers(t *testing.T) {
	inFlight(t, 4, func(*arena) {}, func(t *testing.T, a *arena) {
		for _, want := range []time.Duration{calmInterval, shortInterval} {
			for _, s := range a.seats {
				s.chain.lingering.Store(want == calmInterval)
			}
			a.failedRounds(0, 8)
			if each, failed := a.pace(0, 80); each < want*49/50 || each > want*21/20 || failed > 0 {
				t.Errorf("a height takes %v and not %v, and %d rounds have failed", each, want, failed)
			}
		}
	})
}

func TestAProposerThatLingersCutsAsSoonAsWorkComes(t *testing.T) {
	const comes, soon = 72 * time.Millisecond, 6 * time.Millisecond
	inFlight(t, 4, func(*arena) {}, func(t *testing.T, a *arena) {
		linger := func(on bool) {
			for _, s := range a.seats {
				s.chain.lingering.Store(on)
			}
		}
		cuts := func() (count int64) {
			for _, s := range a.seats {
				count += s.chain.proposals.Load()
			}
			return count
		}
		linger(true)
		a.failedRounds(0, 8)
		before := cuts()
		for cuts() == before {
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(comes); cuts() != before+1 {
			t.Fatal("the script has failed: it did not linger")
		}
		linger(false)
		if time.Sleep(soon); cuts() == before+1 {
			t.Errorf("it has not cut %v after work came", soon)
		}
	})
}

// The passes come late in the wait for the proposal, and the successor has a backlog to build.
func TestASuccessorHasItsOwnTimeToPropose(t *testing.T) {
	inRegionsAt(t, shortInterval, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		r.work.Store(int64(20 * time.Millisecond))
		r.watch(2 * time.Second)
		e := r.seats[0].Engine
		must.Get(e.Await(t.Context(), e.Newest()/8*8+10))
		r.work.Store(int64(220 * time.Millisecond))
		r.strike(fault{paused: true}, e.proposers.expected(wire.Turn{Height: e.Newest() + contract.Depth}))
		for _, h := range r.watch(time.Second) {
			if h.round > 0 {
				t.Errorf("height %d took %d rounds", h.height, h.round+1)
			}
		}
	})
}

// Its last proposal reaches one validator, whose prevote the successor's block would need.
func TestAProposerThatStopsHalfwayThroughAProposalCostsNoRound(t *testing.T) {
	inRegionsAt(t, shortInterval, 0, []int64{1, 1, 1, 1}, func(t *testing.T, r *rig) {
		r.work.Store(int64(20 * time.Millisecond))
		r.watch(2 * time.Second)
		e := r.seats[0].Engine
		must.Get(e.Await(t.Context(), e.Newest()/8*8+8))
		leader := e.proposers.expected(wire.Turn{Height: e.Newest() + contract.Depth})
		var stopped atomic.Bool
		r.strike(fault{deaf: true, push: func(p *player, topic mesh.Topic, message []byte) {
			if stopped.Load() {
				return
			} else if stopped.Store(topic == wire.ProposalTopic); stopped.Load() {
				p.sendTo(p.peers()[:1], topic, message)
			} else {
				p.sendTo(p.peers(), topic, message)
			}
		}}, leader)
		for _, h := range r.watch(time.Second) {
			if h.round > 0 {
				t.Errorf("height %d took %d rounds", h.height, h.round+1)
			}
		}
		if !stopped.Load() {
			t.Error("the script has failed: it made no proposal")
		}
	})
}

// The quorum needs a voter that takes long over each block. A third would only wait behind the other two, and grow stale.
func TestNoThirdBlockIsCutBehindASlowVoter(t *testing.T) {
	const work, verifying = 20 * time.Millisecond, 600 * time.Millisecond
	inRegionsAt(t, shortInterval, 0, []int64{3, 3, 2, 2}, func(t *testing.T, r *rig) {
		r.work.Store(int64(work))
		r.strike(fault{verifying: verifying}, 2, 3)
		r.watch(8 * time.Second)
		heights := r.watch(5 * time.Second)
		for i, h := range heights[2:] {
			if gap := h.began.Sub(heights[i].began); gap < work+2*rigTrip+verifying {
				t.Errorf("height %d was cut %v after the one two below it", h.height, gap)
			}
		}
	})
}

package engine

import (
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

func TestAnOffenderIsAskedSeldomButNotNever(t *testing.T) {
	const offender, pauses = 3, 4
	for name, offend := range map[string]func(s *stage){
		"forgery": func(s *stage) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.liar = offender
		},
		"unproven claim": func(s *stage) {
			vote := signer.Statement{Position: signer.Position{Height: 9, Step: signer.Prevote}}
			s.deliver(offender, wire.VoteTopic, s.sign(offender, vote).Append(nil))
		},
		"forgery to another part of the node": func(s *stage) { s.blame.Charge(offender, blame.Forgery) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, 4, func(t *testing.T, s *stage) {
				offend(s)
				s.takeAsked()
				s.pass(pauses * blame.Pause)
				asks := map[mesh.Peer]int{}
				for _, peer := range s.takeAsked() {
					asks[peer]++
				}
				if asks[offender] < 2 || asks[offender] > pauses || asks[1] < 2*pauses {
					t.Errorf("asks by validator: %v", asks)
				}
			})
		})
	}
}

func TestAnEquivocatorIsBlamed(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.vote(0, signer.Prevote, s.propose(0).Block, 3)
		s.vote(0, signer.Prevote, none, 3)
		s.pass(100 * time.Millisecond)
		if list := s.blame.List(); len(list) != 1 || list[0].Validator != 3 || list[0].Offence != blame.Equivocation {
			t.Errorf("blamed: %+v", list)
		}
	})
}

// Of six validators, validator 0 proposes at height 3 and not at height 2.
func TestOnlyTheNextProposerAsksSeveralPeersAtOnce(t *testing.T) {
	onStage(t, 6, func(t *testing.T, s *stage) {
		mostAtOnce := func() (most int) {
			for range time.Second / repairTick {
				s.takeAsked()
				s.pass(repairTick)
				most = max(most, len(s.takeAsked()))
			}
			return most
		}
		if most := mostAtOnce(); most != 1 {
			t.Errorf("about height 1 it asks %d at once", most)
		}
		s.vote(0, signer.Precommit, s.propose(0).Block, 1, 2, 3, 4, 5)
		must.Get(s.Await(t.Context(), 1))
		if most := mostAtOnce(); most != 5 {
			t.Errorf("about height 2 it asks %d at once", most)
		}
	})
}

// Its votes for height 1 are still waiting when it hears that the height has been decided.
func TestAValidatorSignsNothingAtTheHeightWhereItFoundTheNetwork(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.chain.unready.Store(true)
		s.vote(0, signer.Precommit, s.propose(0).Block, 1, 2, 3)
		must.Get(s.Await(t.Context(), 1))
		s.pass(0) // or the voter could look at the greeting before these two changes, and at the chain after them
		s.greeting.reopen()
		s.chain.unready.Store(false)
		s.pass(5 * time.Second)
		if len(s.said) == 0 {
			t.Fatal("it does not go on to height 2")
		}
		if first := <-s.said; first.Height != 2 {
			t.Errorf("it signed at %v", first.Position)
		}
	})
}

func TestEachPeerHasItsOwnAllowanceOfAsks(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		r, ask := newResponder(s.Engine), wire.Ask{Turn: wire.Turn{Height: 1}, ValidRound: -1}.Append(nil)
		answered := 0
		for range 2000 {
			if _, err := r.answer(t.Context(), 1, ask); err == nil {
				answered++
			}
			time.Sleep(time.Millisecond)
		}
		// Two seconds' worth, and one that it had saved.
		if answered < 2*40 || answered > 3*40 {
			t.Errorf("it has answered %d asks in two seconds", answered)
		}
		if _, err := r.answer(t.Context(), 2, ask); err != nil {
			t.Errorf("another peer's ask: %v", err)
		}
	})
}

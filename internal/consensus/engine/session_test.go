package engine

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// On the way it must precommit nothing but nil.
func TestItMovesToAnyRoundAndHearsItsProposer(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		var x *wire.Proposal
		for round := 3; round < 60; round += 7 {
			if s.proposers.of(wire.Turn{Height: 1, Round: round}) == 0 {
				continue
			}
			if x != nil {
				s.vote(round-1, signer.Precommit, x.Block, 1)
			}
			s.vote(round, signer.Prevote, none, without([]int{1, 2, 3, 4}, s.proposers.of(wire.Turn{Height: 1, Round: round}))[:3]...)
			s.pass(0)
			for len(s.said) > 0 {
				if said := <-s.said; said.Step == signer.Precommit && !said.Block.IsNil() {
					t.Fatalf("it signed a %v", said.Position)
				}
			}
			x = s.propose(round)
			s.pass(0)
			if said := <-s.said; said.Round != round || said.Block != x.Block {
				t.Fatalf("in round %d it signed a %v for %v", round, said.Position, said.Block)
			}
		}
	})
}

func TestALockHoldsUntilALaterPolkaIsCompleted(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1, 2)
		s.expect(t, 0, signer.Precommit, x.Block)
		if valid := s.voter.justification.valid; valid == nil || valid.Block() != x.Block {
			t.Fatal("the locked block was not found and saved")
		}
		s.vote(0, signer.Precommit, none, 1, 2)
		s.propose(1)
		s.pass(linkPoll)
		s.expect(t, 1, signer.Prevote, x.Block)

		s.vote(2, signer.Prevote, signer.Block{Parts: 1}, 1, 2, 3) // It would lock on a block that it holds.
		s.vote(2, signer.Precommit, none, 1, 2, 3)
		z := s.propose(3)
		s.pass(linkPoll)
		s.expect(t, 3, signer.Prevote, z.Block)
	})
}

func TestASecondVoteCountsInAPolka(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, none, 3)
		s.expect(t, 0, signer.Prevote, x.Block)
		s.showValid(t, 0, x)
		s.pass(0)
		if _, counted := s.inbox.polka(wire.Turn{Height: 1}); !counted || len(s.Status().Equivocations) != 1 {
			t.Error("the second vote was not both counted and reported")
		}
	})
}

// The votes are made good by the keys' memory alone, so any other check would refuse them.
func TestNoSignatureIsCheckedTwice(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		remembered := func(votes []signer.Statement) []signer.Statement {
			for validator := 1; validator < len(votes); validator++ {
				vote := &votes[validator]
				vote.Signature[0]++
				k := s.roster().checking.Validators[s.roster().Seat[validator]].PubKey.(*key)
				k.good = append(k.good, format.Claim{Key: format.Address(k.Bytes()), Message: s.roster().signBytes(*vote), Signature: vote.Signature[:]})
				s.deliver(validator, wire.VoteTopic, vote.Append(nil))
			}
			return votes
		}
		var precommits []signer.Statement
		for height := format.Height(1); height <= 8; height++ {
			p := s.proposal(wire.Turn{Height: height}, precommits)
			s.deliver(s.proposers.of(turnOf(p.Statement)), wire.ProposalTopic, p.Append(nil))
			s.pass(time.Millisecond)
			remembered(s.votes(signer.Position{Height: height, Step: signer.Prevote}, p.Block))
			s.pass(time.Millisecond)
			precommits = remembered(s.votes(signer.Position{Height: height, Step: signer.Precommit}, p.Block))
			s.pass(linkPoll)
			if s.store.height() != height {
				t.Fatalf("it has not decided height %d", height)
			}
		}
	})
}

func TestAPeersCertificateEndsAHeight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, 1, 1, 1, 1)
	for i := range 3 {
		c.tap(i, func(network mesh.Network, to mesh.Peer, topic mesh.Topic, message []byte) {
			if to != 3 || topic == wire.VoteTopic && must.Get(wire.ParseVote(message)).Step == signer.Prevote {
				network.Send(to, topic, message)
			}
		})
	}
	c.start(c.all()...)
	ingested := prometheus.NewRegistry()
	ingested.MustRegister(c.nodes[3].metrics.ingested)
	c.await("heights to end by certificate", func() bool {
		return must.Get(ingested.Gather())[0].GetMetric()[0].GetCounter().GetValue() >= 3
	})
	c.advance(2, c.all()...)
}

package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/rotation"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// successorOf returns who leads the height above a proposal, if that is an honest validator with a new term, or else [nobody].
func (p *player) successorOf(proposal *wire.Proposal) int {
	e, above := p.rig.seats[p.plug.self], wire.Turn{Height: proposal.Height + 1}
	if next := e.proposers.expected(above); proposal.Round == 0 && next != nobody && !p.rig.faulty[next] && !e.proposers.stays(turnOf(proposal.Statement), above.Height) {
		return next
	}
	return nobody
}

// usurp has the next term's proposer build on a block that is never decided, since the outgoing proposer is its deputy. The faulty
// then withhold their votes in that term's first round. With twin, the others get another block, and otherwise none.
func usurp(twin bool) func(p *player, topic mesh.Topic, message []byte) {
	return func(p *player, topic mesh.Topic, message []byte) {
		e, peers := p.rig.seats[p.plug.self], p.peers()
		switch topic {
		case wire.ProposalTopic:
			proposal := must.Get(wire.ParseProposal(message))
			if next := p.successorOf(proposal); next != nobody && twin {
				p.sendTo([]int{next}, topic, must.Get(conflictingProposal(p.rig.roster, p.plug.self, proposal)).Append(nil))
				peers = without(peers, next)
			} else if next != nobody {
				peers = []int{next}
			}
		case wire.VoteTopic:
			vote := must.Get(wire.ParseVote(message))
			if leader := e.proposers.expected(turnOf(vote)); vote.Round == 0 && vote.Step == signer.Prevote && !vote.Block.IsNil() && leader != nobody && !p.rig.faulty[leader] &&
				!e.proposers.stays(wire.Turn{Height: vote.Height - 1}, vote.Height) {
				return
			}
		}
		p.sendTo(peers, topic, message)
	}
}

// passHalf has a proposer pass its turn to one half, and propose to the other. It also passes everybody else, everywhere.
func passHalf(p *player, topic mesh.Topic, message []byte) {
	peers := p.peers()
	if topic == wire.ProposalTopic {
		height := must.Get(wire.ParseProposal(message)).Height
		p.sendTo(peers[:len(peers)/2], wire.PassTopic, wire.Pass{Height: height, Proposer: p.plug.self}.Append(nil))
		peers = peers[len(peers)/2:]
	} else if vote, err := wire.ParseVote(message); topic == wire.VoteTopic && err == nil {
		for _, other := range slices.DeleteFunc(p.peers(), func(i int) bool { return p.rig.faulty[i] }) {
			p.sendTo(peers, wire.PassTopic, wire.Pass{Height: vote.Height + 2, Proposer: other}.Append(nil))
		}
	}
	p.sendTo(peers, topic, message)
}

// The outgoing proposer is the next term's deputy, so it stays if it can make each successor fail or hand on.
func TestAProposerCannotStayByUnseatingItsSuccessors(t *testing.T) {
	slowtest.SkipIfShort(t)
	one, third := []int{6}, []int{5, 6}
	for name, c := range map[string]struct {
		fault
		faulty []int
		work   time.Duration
	}{
		"one equivocates":                {fault{push: usurp(true)}, one, rigBuild},
		"a third equivocates":            {fault{push: usurp(true)}, third, rigBuild},
		"a third withholds":              {fault{push: usurp(false)}, third, rigBuild},
		"a third abuses passes":          {fault{push: passHalf}, third, rigBuild},
		"a third boasts of their builds": {fault{boasting: true}, third, 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
				r.work.Store(int64(c.work))
				r.strike(c.fault, c.faulty...)
				var heights []outcome
				for len(heights) < 20*rotation.TermHeights {
					heights = append(heights, r.watch(time.Nanosecond)...)
				}
				built := len(slices.DeleteFunc(slices.Clone(heights), func(h outcome) bool { return !r.faulty[h.builder] }))
				if t.Logf("the faulty have built %d of %d heights, which took %v", built, len(heights), heights[len(heights)-1].decided.Sub(heights[0].decided)); 2*built > len(heights) {
					t.Fail()
				}
			})
		})
	}
}

// A thief has the node keys of half, whose consensus keys are in remote signers. It asks for their fences as if it ran a spare of each.
func TestStolenNodeKeysLeaveNoHaltBehind(t *testing.T) {
	inFlight(t, 4, func(a *arena) { a.guard(0); a.guard(1) }, func(t *testing.T, a *arena) {
		for step := range 200 {
			for victim := range 2 {
				request := wire.FenceRequest{Above: a.seats[2].Newest(), Mark: certificate.MarkOf(uint64(step/10), false)}
				for _, to := range without([]int{0, 1, 2, 3}, victim) {
					(&plug{arena: a, self: victim}).Send(mesh.Peer(to), wire.FenceTopic, request.Append(nil))
				}
			}
			time.Sleep(shortInterval)
		}
		if a.seats[2].newestFences() == nil {
			t.Error("the script has failed: the thief has got no fence")
		}
		if !a.advancesWithin(time.Minute) {
			t.Errorf("once the thief has gone, its victims say %q and %q", a.seats[0].Status().Reason, a.seats[1].Status().Reason)
		}
	})
}

package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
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

func TestAProposerCannotStayByOrphaningItsSuccessors(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		faulty []int
		twin   bool
	}{
		"one equivocates":     {[]int{6}, true},
		"one withholds":       {[]int{6}, false},
		"a third equivocates": {[]int{5, 6}, true},
		"a third withholds":   {[]int{5, 6}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
				r.strike(fault{push: usurp(c.twin)}, c.faulty...)
				heights := r.watch(20 * time.Second)
				began, longest, built := heights[0].decided, time.Duration(0), 0
				for i, h := range heights[1:] {
					if h.builder != heights[i].builder {
						began = heights[i].decided
					}
					if r.faulty[h.builder] {
						longest, built = max(longest, h.decided.Sub(began)), built+1
					}
				}
				t.Logf("the faulty have built %d of %d heights, and one of them for %v on end", built, len(heights), longest)
				if built == 0 || longest > longestTenure {
					t.Fail()
				}
			})
		})
	}
}

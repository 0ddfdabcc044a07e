package engine

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// The roles in a plot. Height 1 is proposed by the victim, then by bob, then by alice.
const alice, victim, traitor, bob = 0, 1, 2, 3

// A plot is the first height of three honest engines and a traitor, whose key the test
// holds. Until the plot ends, a node gets only what the test shows it. After that the
// network is sound and the traitor is silent, and the chain must go on.
type plot struct {
	*cluster
	roster    *roster
	ended     atomic.Bool
	asking    [4]atomic.Bool // by node: its asks get true answers already
	handlers  [4]sync.Map    // by node, by topic
	proposals sync.Map       // by round
}

// plotted is one node's network in a plot.
type plotted struct {
	mesh.Network
	*plot
}

func (p plotted) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	p.handlers[p.Self()].Store(topic, handler)
	p.Network.Handle(topic, handler)
}

func (p plotted) Broadcast(topic mesh.Topic, message []byte) {
	if proposal, err := wire.ParseProposal(message); topic == wire.ProposalTopic && err == nil {
		p.proposals.Store(proposal.Round, proposal)
	}
	if p.ended.Load() {
		p.Network.Broadcast(topic, message)
	}
}

// Call asks about a height of which nobody knows anything, so only greetings have an effect.
func (p plotted) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if ask, _ := wire.ParseAsk(request); !p.ended.Load() && !p.asking[p.Self()].Load() {
		ask.Height = 1000
		request = ask.Append(nil)
	}
	return p.Network.Call(ctx, to, topic, request)
}

// startPlot starts the honest three. Bob will not accept the block of round 0.
func startPlot(t *testing.T) *plot {
	c := newCluster(t, 0, 1, 1, 1, 1)
	script(c.genesis)
	p := &plot{cluster: c, roster: newRoster(c.genesis)}
	for _, n := range c.nodes {
		n.wrap = func(n mesh.Network) mesh.Network { return plotted{n, p} }
	}
	c.nodes[bob].chain.doubts = func(r Round) bool { return r.Height == 1 && r.Number == 0 }
	c.start(alice, victim, bob)
	return p
}

// newPlot plays round 0 for alice and bob, who disagree on the victim's block and go on to
// round 1. The victim has seen its own prevote for the block, and alice's.
func newPlot(t *testing.T) (p *plot, block *wire.Proposal) {
	p = startPlot(t)
	block = p.showProposal(0, alice, bob)
	p.playRound(0, signer.Block{})
	p.vote(victim, 0, signer.Prevote)
	p.show(victim, alice, 0, signer.Prevote)
	return p, block
}

// playRound shows alice and bob each other's votes, and the traitor's: a prevote for
// a block, and a nil precommit.
func (p *plot) playRound(round int, prevote signer.Block) {
	for _, step := range []signer.Step{signer.Prevote, signer.Precommit} {
		for _, pair := range [][2]int{{alice, bob}, {bob, alice}} {
			p.show(pair[0], pair[1], round, step)
		}
		for _, to := range []int{alice, bob} {
			p.push(to, traitor, p.forge(round, step, prevote))
		}
		prevote = signer.Block{}
	}
}

func (p *plot) showProposal(round int, to ...int) *wire.Proposal {
	p.await("a proposal", func() bool { _, ok := p.proposals.Load(round); return ok })
	stored, _ := p.proposals.Load(round)
	proposal := stored.(*wire.Proposal)
	for _, node := range to {
		p.deliver(node, p.roster.proposer(turnOf(proposal.Statement)), wire.ProposalTopic, proposal.Append(nil))
	}
	return proposal
}

// vote waits for an honest validator's vote.
func (p *plot) vote(validator, round int, step signer.Step) (vote signer.Statement) {
	p.t.Helper()
	p.await("a vote", func() (ok bool) {
		vote, ok = p.statement(validator, signer.Position{Height: 1, Round: round, Step: step})
		return ok
	})
	return vote
}

func (p *plot) forge(round int, step signer.Step, block signer.Block) signer.Statement {
	return resign(p.roster, traitor, signer.Statement{Position: signer.Position{Height: 1, Round: round, Step: step}, Block: block})
}

func (p *plot) show(to, from, round int, step signer.Step) {
	p.push(to, from, p.vote(from, round, step))
}

func (p *plot) push(to, from int, vote signer.Statement) {
	p.deliver(to, from, wire.VoteTopic, vote.Append(nil))
}

func (p *plot) deliver(to, from int, topic mesh.Topic, message []byte) {
	handler, _ := p.handlers[to].Load(topic)
	handler.(func(mesh.Peer, []byte))(mesh.Peer(from), message)
}

func (p *plot) end() {
	p.t.Helper()
	p.ended.Store(true)
	p.advance(2, alice, victim, bob)
}

// Validator 0 locks in round 0, and two others on another block in round 1. It is shown their
// polka while still in round 0, and in the same answer enough of round 3 to skip there. The
// fourth validator is silent from then on, so the height needs validator 0's votes.
func TestAPolkaOfASkippedRoundReleasesTheLock(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1, 3)
		s.expect(t, 0, signer.Precommit, x.Block)

		y := s.proposal(wire.Turn{Height: 1, Round: 1}, nil)
		polka := s.cast(1, signer.Prevote, y.Block, 1, 2, 3)
		split := append(s.cast(3, signer.Prevote, y.Block, 1, 2), s.cast(3, signer.Prevote, none, 3)...)
		var votes []wire.Vote
		for i := range polka {
			votes = append(votes, polka[i], split[i])
		}
		check(t, accept(s.Engine, wire.Answer{Votes: votes}))
		s.pass(0)

		again := &wire.Proposal{Statement: y.Statement, Content: y.Content, Polka: polka}
		again.Round, again.ValidRound = 3, 1
		again.Statement = s.sign(2, again.Statement)
		s.deliver(2, wire.ProposalTopic, again.Append(nil))
		s.expect(t, 3, signer.Precommit, y.Block)
		s.vote(3, signer.Precommit, y.Block, 1, 2)
		s.pass(0)
		if s.store.height() != 1 {
			t.Fatal("it has not decided")
		}
	})
}

// Only the victim has seen the polka that it is locked by, and then it restarts.
func TestALockSurvivesARestartWithItsPolka(t *testing.T) {
	t.Parallel()
	t.Run("the engine's directory is lost", func(t *testing.T) {
		t.Parallel()
		p, block := newPlot(t)
		p.push(victim, traitor, p.forge(0, signer.Prevote, block.Block))
		p.vote(victim, 0, signer.Precommit)
		p.stop(victim)
		check(t, os.RemoveAll(p.nodes[victim].engineDir()))
		p.start(victim)
		p.end()
	})
	t.Run("the polka has an equivocator's second vote", func(t *testing.T) {
		t.Parallel()
		p, block := newPlot(t)
		p.push(victim, traitor, p.forge(0, signer.Prevote, signer.Block{}))
		polka := []wire.Vote{
			{Validator: alice, Statement: p.vote(alice, 0, signer.Prevote)},
			{Validator: victim, Statement: p.vote(victim, 0, signer.Prevote)},
			{Validator: traitor, Statement: p.forge(0, signer.Prevote, block.Block)},
		}
		// On a very busy machine a proposal comes too late, and there is no polka to show.
		if polka[0].Block == block.Block && polka[1].Block == block.Block {
			check(t, accept(p.nodes[victim].Engine, wire.Answer{Valid: &wire.Valid{Polka: polka, Content: block.Content}}))
		}
		p.show(victim, bob, 0, signer.Prevote)
		p.vote(victim, 0, signer.Precommit)
		p.stop(victim)
		p.start(victim)
		p.end()
	})
}

// A mute node answers every ask with nothing but its word, as a traitor may.
type mute struct{ mesh.Network }

func (m mute) Serve(topic mesh.Topic, _ func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	m.Network.Serve(topic, func(context.Context, mesh.Peer, []byte) ([]byte, error) {
		return wire.Answer{Vouches: true}.Append(nil), nil
	})
}

// answered counts the answers that a node has had from each validator.
type answered struct {
	mesh.Network
	counts *[4]atomic.Int64
}

func (a answered) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	reply, err := a.Network.Call(ctx, to, topic, request)
	if err == nil {
		a.counts[to].Add(1)
	}
	return reply, err
}

// A wiped validator reaches only a laggard and a traitor, who with it would be a quorum.
// Had it believed them, it would vote a second time at heights that are decided.
func TestAWipedValidatorDoesNotVouchForItself(t *testing.T) {
	t.Parallel()
	const ahead, laggard, liar, wiped = 0, 1, 2, 3
	c := newCluster(t, 0, 1, 1, 1, 1)
	c.start(c.all()...)
	c.advance(2, c.all()...)
	c.stop(laggard)
	c.advance(2+2*rejoin.BlindHeights, ahead, liar, wiped)
	c.stop(ahead, liar, wiped)
	signedThrough := c.nodes[wiped].Status().LastSigned

	check(t, os.RemoveAll(c.nodes[wiped].dir))
	var answers [4]atomic.Int64
	c.nodes[wiped].wrap = func(n mesh.Network) mesh.Network { return answered{n, &answers} }
	c.nodes[liar].wrap = func(n mesh.Network) mesh.Network { return mute{n} }
	c.start(laggard, liar, wiped)
	c.await("it to have asked both again", func() bool { return answers[laggard].Load() > 1 && answers[liar].Load() > 1 })

	c.start(ahead)
	var through format.Height
	c.await("it to abstain", func() bool { through = c.nodes[wiped].voter.sitsOutThrough(); return through > 0 })
	if through < signedThrough {
		t.Errorf("it abstains through height %d, and had signed at %d", through, signedThrough)
	}
}

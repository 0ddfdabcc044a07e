package simulation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/certificate/certificatetest"
	"tidewater.example/megablock/internal/engine"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/must"
)

// consensus stands in for the engines of all validators. It is safe by
// construction: it decides one manifest a height, once validators with a quorum of
// the power have accepted it. So whatever goes wrong is the fault of what they accept.
type consensus struct {
	*world
	round        engine.Round
	locked       []byte      // a manifest that had a quorum in a round that failed all the same
	below        format.Hash // the digest of the manifest decided last
	certificates []*certificate.Certificate
}

func (c *consensus) proposerOf(height format.Height, round int) mesh.Peer {
	return mesh.Peer((int(height) + round) % len(c.validators()))
}

func (c *consensus) proposes(peer mesh.Peer, height format.Height, round int) bool {
	return round <= c.round.Number+1 && peer == c.proposerOf(height, round)
}

func (c *consensus) run() {
	go c.gossip()
	c.round = engine.Round{Height: 1, Time: c.genesis.Time.UnixMilli()}
	for c.await(time.Now().Add(time.Hour), c.quorate) {
		c.round.Proposer = c.proposerOf(c.round.Height, c.round.Number)
		// Blocks of different rounds mostly carry the same precommits, and so the same time.
		if c.round.Number == 0 || c.oneIn(4) {
			c.round.HeaderTime = max(time.Now().UnixMilli(), c.round.Time+1)
		}
		next := time.Now().Add(c.genesis.BlockInterval.Duration)
		manifest := c.propose(c.round)
		voters := c.poll(c.round, manifest)
		switch {
		case c.ctx.Err() != nil:
			return
		case voters == nil:
			c.count("rounds that failed")
			sleep(c.ctx, time.Duration(c.round.Number)*20*ms) // as timeouts grow in the engine
			c.round.Number++
		case !c.calm && c.oneIn(20):
			c.count("rounds that failed after a quorum")
			// Unless a third have locked on it, another manifest may still be decided.
			c.locked, c.round.Number = pick(c.dice, manifest, nil), c.round.Number+1
		default:
			c.decide(manifest, voters)
			if c.calm || !c.oneIn(3) {
				sleep(c.ctx, time.Until(next))
			}
		}
	}
}

// takesPart reports whether a validator's engine would vote at a height.
func (n *node) takesPart(height format.Height) bool {
	return n.running() && n.engine.newest == height-1 && n.life.executor.Ready()
}

// quorate reports whether some validator hears a quorum. Until then no round ends.
func (c *consensus) quorate() bool {
	return slices.ContainsFunc(c.validators(), func(hub *node) bool {
		return c.power(func(n *node) bool {
			return n.power > 0 && c.network.reaches(n, hub) && (n.adversary != nil || n.takesPart(c.round.Height))
		}) >= c.quorum()
	})
}

func roundTimeout(round engine.Round) time.Duration {
	return time.Second + time.Duration(round.Number)*500*ms
}

// propose returns the round's manifest, or nil if none comes in time.
func (c *consensus) propose(round engine.Round) []byte {
	n := c.nodes[round.Proposer]
	if !n.running() || !c.await(time.Now().Add(100*ms), func() bool { return n.takesPart(round.Height) }) {
		sleep(c.ctx, 100*ms)
		return nil
	} else if c.locked != nil {
		return c.locked
	}
	l, proposal := n.life, make(chan []byte, 1)
	l.tasks.Go(func() {
		l.voting.Lock()
		defer l.voting.Unlock()
		propose := l.executor.Propose
		if n.adversary != nil {
			propose = n.adversary.propose
		} else if b := l.early; b != nil && round.Number == 0 && b.round.Below == c.below && b.round.Time == round.Time {
			c.count("proposals built early")
			propose = func(context.Context, engine.Round) ([]byte, error) { return b.result() }
		}
		manifest, err := propose(l.ctx, round)
		if err != nil || l.ctx.Err() != nil {
			c.tell("%v proposes nothing: %v", n, err)
			manifest = nil
		}
		proposal <- manifest
	})
	select {
	case manifest := <-proposal:
		return manifest
	case <-time.After(2 * roundTimeout(round)):
		return nil
	}
}

// poll returns a quorum that has accepted the manifest, or nil.
func (c *consensus) poll(round engine.Round, manifest []byte) (voters []int) {
	if manifest == nil {
		return nil
	}
	proposer, p := c.nodes[round.Proposer], c.oracle.judge(manifest)
	c.tell("%v proposes %v in round %d", proposer, p, round.Number)
	type vote struct {
		voter *node
		yes   bool
	}
	votes := make(chan vote, len(c.nodes))
	for _, n := range c.validators() {
		c.network.carry(proposer, n, mesh.Votes, func(delivered bool) {
			yes := delivered && n.vote(round, p)
			c.network.carry(n, proposer, mesh.Votes, func(bool) { votes <- vote{n, yes} })
		})
	}
	timeout, power := time.After(2*roundTimeout(round)), int64(0)
	for range c.validators() {
		select {
		case v := <-votes:
			if v.yes {
				voters, power = append(voters, int(v.voter.peer)), power+v.voter.power
			}
			if power >= c.quorum() {
				slices.Sort(voters)
				return voters
			}
		case <-timeout:
			return nil
		}
	}
	return nil
}

func (n *node) vote(round engine.Round, p *proposal) (yes bool) {
	l := n.life
	if n.adversary != nil {
		return n.adversary.vote(round, p)
	}
	l.voting.Lock()
	defer l.voting.Unlock()
	if l != n.life || !n.takesPart(round.Height) {
		return false
	}
	digest := format.Sum(p.encoded)
	if yes = (l.accepted[digest] || l.executor.Verify(l.ctx, round, p.encoded)) && l.ctx.Err() == nil; yes {
		if !l.accepted[digest] {
			l.buildEarly(round, digest)
		}
		l.accepted[digest] = true
		n.oracle.checkVote(n, p)
	}
	n.tell("%v votes %t at height %d, round %d", n, yes, round.Height, round.Number)
	return yes
}

// An earlyBuild is a proposal for the next height, begun before this one is decided.
type earlyBuild struct {
	round  engine.Round
	cancel context.CancelFunc
	result func() ([]byte, error)
}

// buildEarly drops what was built on another manifest, and half the time builds on this one.
func (l *life) buildEarly(accepted engine.Round, manifest format.Hash) {
	if l.early != nil {
		l.early.cancel()
		l.early = nil
	}
	if l.consensus.proposerOf(accepted.Height+1, 0) != l.peer || l.oneIn(2) {
		return
	}
	round := engine.Round{Height: accepted.Height + 1, Proposer: l.peer, Time: accepted.HeaderTime, Below: manifest}
	ctx, cancel := context.WithCancel(l.ctx)
	result := sync.OnceValues(func() ([]byte, error) { return l.executor.Propose(ctx, round) })
	l.early = &earlyBuild{round, cancel, result}
	l.tasks.Go(func() { _, _ = result() })
}

func (c *consensus) decide(manifest []byte, voters []int) {
	p := c.oracle.judge(manifest)
	c.tell("DECIDED by %v: %v", voters, p)
	if c.oracle.decide(p); c.ctx.Err() != nil {
		return
	}
	decided := must.Get(certificate.Parse(certificatetest.Sign(c.genesis, p.Manifest, c.round.HeaderTime, voters...)))
	decided.Signers = voters
	c.certificates, c.below = append(c.certificates, decided), format.Sum(manifest)
	c.round, c.locked = engine.Round{Height: decided.Height + 1, Time: decided.Time}, nil
	// The voters learn of it in any case: after a crash, their engines would decide it again.
	for _, n := range c.validators() {
		c.network.carry(c.nodes[voters[0]], n, mesh.Votes, func(delivered bool) {
			if delivered || slices.Contains(voters, int(n.peer)) {
				n.engine.Learn(decided)
			}
		})
	}
}

// gossip keeps every engine at the newest height that it can hear of.
func (c *consensus) gossip() {
	for sleep(c.ctx, 150*ms) {
		for _, n := range c.nodes {
			if from := pick(c.dice, c.validators()...); c.network.reaches(from, n) && from.engine.newest > n.engine.newest {
				n.engine.Learn(c.certificates[from.engine.newest-1])
			}
		}
	}
}

// An engineStub is the [catchup.Engine] of one node. Like the real one it
// jumps over the heights that it has missed, and keeps the rest until released.
type engineStub struct {
	node   *node
	newest format.Height
	held   map[format.Height]*certificate.Certificate
	moved  chan struct{}
}

func newEngineStub(n *node) *engineStub {
	return &engineStub{node: n, held: map[format.Height]*certificate.Certificate{}, moved: make(chan struct{})}
}

func (e *engineStub) Newest() format.Height { return e.newest }

func (e *engineStub) Learn(c *certificate.Certificate) {
	e.held[c.Height], e.newest = c, max(e.newest, c.Height)
	close(e.moved)
	e.moved = make(chan struct{})
}

func (e *engineStub) Release(below format.Height) {
	maps.DeleteFunc(e.held, func(height format.Height, _ *certificate.Certificate) bool { return height < below })
}

func (e *engineStub) Certificate(height format.Height) (*certificate.Certificate, error) {
	if c := e.held[height]; c != nil {
		return c, nil
	}
	return nil, engine.ErrNotHeld
}

func (e *engineStub) Await(ctx context.Context, height format.Height) (*certificate.Certificate, error) {
	for e.newest < height {
		select {
		case <-e.moved:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return e.Certificate(height)
}

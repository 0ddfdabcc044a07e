package engine

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// recoverKeys stops validators, gives the operator's command, and starts them again.
func (c *cluster) recoverKeys(gone []int, validators ...int) {
	c.stop(validators...)
	for _, i := range validators {
		check(c.t, signer.Recover(nil, c.nodes[i].signerDir(), gone))
	}
	c.start(validators...)
}

func (c *cluster) wipe(validators ...int) {
	c.stop(validators...)
	for _, i := range validators {
		check(c.t, os.RemoveAll(c.nodes[i].dir))
	}
}

func (c *cluster) awaitReason(validator int, reason string) {
	c.t.Helper()
	c.await("a validator to say "+reason, func() bool { return strings.Contains(c.nodes[validator].Status().Reason, reason) })
}

// The cluster's audit fails these if a key signs anything a second time.
func TestRecoveryWhenAThirdHasLostItsDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		powers []int64
		wiped  []int
	}{
		"two of four":  {[]int64{1, 1, 1, 1}, []int{2, 3}},
		"one of three": {[]int64{1, 1, 1}, []int{0}},
		"a heavy one":  {[]int64{4, 3, 2, 1}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 0, test.powers...)
			c.start(c.all()...)
			for range 2 {
				c.advance(5, c.all()...)
				c.wipe(test.wiped...)
				c.start(test.wiped...)
				c.awaitReason(test.wiped[0], "is missing")
				c.recoverKeys(nil, test.wiped...)
			}
			c.advance(3, c.all()...)
		})
	}
}

func TestRecoveryWaitsForEveryoneWhoIsNotGone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newCluster(t, 0, 3, 3, 3, 1)
	c.start(c.all()...)
	c.advance(3, c.all()...)
	c.stop(3)
	c.wipe(0)
	c.recoverKeys(nil, 0)
	c.awaitReason(0, "waits to hear from v3")
	c.recoverKeys([]int{3}, 0)
	c.advance(3, 0, 1, 2)
}

// The victim precommits a block and is wiped. Its precommit lives on with the traitor, who
// locks alice on that block after she has answered the recovery, and adds its own. The block
// is then decided, unknown to all honest validators, and the victim must not help another.
func TestRecoveryHonoursAForgottenPrecommit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := startPlot(t)
	block := p.showProposal(0, alice, bob)
	p.show(victim, alice, 0, signer.Prevote)
	p.push(victim, traitor, p.forge(0, signer.Prevote, block.Block))
	forgotten := p.vote(victim, 0, signer.Precommit)

	p.wipe(victim)
	p.asking[victim].Store(true)
	p.recoverKeys([]int{traitor}, victim)
	p.awaitReason(victim, "to vote beyond round")
	p.show(alice, victim, 0, signer.Prevote)
	p.push(alice, traitor, p.forge(0, signer.Prevote, block.Block))
	decided := p.vote(alice, 0, signer.Precommit).Block == block.Block && forgotten.Block == block.Block

	p.end()
	first, err := p.nodes[bob].Certificate(1)
	check(t, err)
	if got := p.vote(victim, first.Round, signer.Precommit).Block; decided && got != block.Block {
		t.Errorf("the victim has helped to decide %v, after %v", got, block.Block)
	}
}

// The height is decided before the key has learnt of any lock there. Validators who lack the
// certificate still vote, and a prevote of this key could release their locks.
func TestARecoveryOvertakenByTheDecisionSignsNoMoreThere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, 1)
	check(t, signer.Recover(nil, c.nodes[0].signerDir(), nil))
	e := must.Get(New(c.config(0)))
	defer e.close()
	e.voter.chain.Store(new(Chain(c.nodes[0].chain)))
	check(t, e.voter.signer.Resume(1, [2]int{2, 1}))
	late := signer.Position{Height: 1, Round: 3, Step: signer.Prevote}
	e.voter.intend(&intent{Statement: signer.Statement{Position: late}})
	e.Learn(certificateAt(1))
	must.Get(e.voter.work())
	if _, signed := c.statement(0, late); signed || e.voter.signer.Record().Abstain != late.Height {
		t.Errorf("it has prevoted: %t; its record: %+v", signed, e.voter.signer.Record())
	}
}

// Two wiped validators would make a quorum of others for each other, with a laggard.
func TestWipedValidatorsDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, 1, 1, 1, 1)
	c.start(c.all()...)
	c.advance(3, c.all()...)
	c.wipe(2, 3)
	var answers [4]atomic.Int64
	c.nodes[3].wrap = func(n mesh.Network) mesh.Network { return answered{n, &answers} }
	c.start(2, 3)
	c.await("answers from all", func() bool { return answers[0].Load() > 1 && answers[1].Load() > 1 && answers[2].Load() > 3 })
	if _, known := c.nodes[3].Current(); known || c.nodes[3].voter.sitsOutThrough() > 0 || !c.nodes[3].voter.signer.Record().Lost {
		t.Errorf("it has taken a wiped validator's word: %+v", c.nodes[3].voter.signer.Record())
	}
}

// Nobody else is there to tell the validator, so it must notice by itself.
func TestAnOldRecordIsNoticedAlone(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(c *cluster, backup string){
		"its files are copies": func(c *cluster, backup string) {
			c.wipe(0)
			check(t, os.CopyFS(c.nodes[0].dir, os.DirFS(backup)))
		},
		"the rest of its disk is newer": func(c *cluster, backup string) {
			check(t, os.RemoveAll(filepath.Join(c.nodes[0].engineDir(), "certificates")))
			c.restoreSigner(0, backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 0, 1)
			backup := t.TempDir()
			c.start(0)
			c.advance(2, 0)
			c.stop(0)
			check(t, os.CopyFS(backup, os.DirFS(c.nodes[0].dir)))
			c.start(0)
			c.advance(3, 0)
			c.stop(0)
			restore(c, backup)
			c.start(0)
			if _, known := c.nodes[0].Current(); known || c.nodes[0].voter.sitsOutThrough() > 0 || !c.nodes[0].voter.signer.Record().Lost {
				t.Errorf("it trusts its record: %+v", c.nodes[0].voter.signer.Record())
			}
		})
	}
}

// Everyone loses all but the signer's files, whose keys are past the heights that were lost.
func TestTheSignersFilesAloneCarryTheChainOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, 1, 1, 1, 1)
	for range 3 {
		c.start(0, 1, 2)
		c.advance(3, 0, 1, 2)
		c.stop(0, 1, 2)
		for _, n := range c.nodes {
			check(t, os.RemoveAll(n.engineDir()))
		}
	}
}

func TestCurrentIsAtLeastWhatWasDecidedBeforeTheStart(t *testing.T) {
	t.Parallel()
	const follower = 4
	c := newCluster(t, 1, 1, 1, 1, 1)
	c.start(0, 1, 2)
	c.advance(5, 0, 1, 2)
	decided := format.Height(5)
	c.stop(0, 1, 2)
	c.start(3, follower, 0)
	c.await("a certificate", func() bool { return c.nodes[3].Newest() >= decided && c.nodes[follower].Newest() >= decided })
	for _, i := range []int{0, 3, follower} {
		if _, known := c.nodes[i].Current(); known {
			t.Errorf("node %d knows, and only half of the power is up", i)
		}
	}
	c.start(1)
	for _, i := range []int{0, 3, follower} {
		c.await("it to know", func() bool { _, known := c.nodes[i].Current(); return known })
		if height, _ := c.nodes[i].Current(); height < decided {
			t.Errorf("node %d would be current at height %d", i, height)
		}
	}
}

// After its recovery the key is offered a new block. It must vote for the one that its
// forgotten precommit may have helped to decide.
func TestARecoveredKeyIsLockedOnTheValidBlock(t *testing.T) {
	recovering := func(fs vfs.FS, dir string) error { return signer.Recover(fs, dir, nil) }
	onStageAfter(t, 4, recovering, func(t *testing.T, s *stage) {
		s.expect(t, 3, signer.Precommit, none)
		x := s.proposal(wire.Turn{Height: 1}, nil)
		s.showValid(t, 0, x)
		s.vote(4, signer.Precommit, none, 1, 2, 3) // round 4 is its own turn
		s.propose(5)
		s.pass(2 * linkPoll)
		s.expect(t, 5, signer.Prevote, x.Block)
	})
}

func TestARestartResumesInTheRoundOfTheLastSignature(t *testing.T) {
	signed := func(fs vfs.FS, dir string) error {
		key := must.Get(signer.Open(fs, dir, certificatetest.Key(0), func(signer.Statement) []byte { return nil }))
		_, err := key.Sign(signer.Statement{Position: signer.Position{Height: 1, Round: 5, Step: signer.Propose}}, false)
		return errors.Join(err, key.Close())
	}
	onStageAfter(t, 4, signed, func(t *testing.T, s *stage) {
		if round := s.Status().Round; round != 5 {
			t.Errorf("it is in round %d", round)
		}
	})
}

func TestARecoveredKeyOpensNoHeightThatIsDecided(t *testing.T) {
	c := newCluster(t, 0, 1)
	check(t, signer.Recover(nil, c.nodes[0].signerDir(), nil))
	e := must.Get(New(c.config(0)))
	defer e.close()
	e.voter.chain.Store(new(Chain(c.nodes[0].chain)))
	check(t, e.voter.signer.Resume(1, [2]int{2, 1}))
	check(t, e.adopt(certificateAt(1)))
	e.Learn(certificateAt(5))
	must.Get(e.voter.work())
	for _, s := range c.signed {
		t.Errorf("it knows of height 5, and signed at %v", s.Position)
	}
}

package execute_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/oddity"
)

func (n *node) Now() time.Time    { return time.Now().Add(n.clockLag) }
func (*node) Seconded() time.Time { return time.Now() }
func (n *node) Latest() time.Time { return n.Now().Add(n.furthestLead) }

// withFile hands a test four validators whose chain gains a second a height, and a file that has so long to live.
func withFile(t *testing.T, life time.Duration, legs []format.Leg, test func(*testing.T, *cluster, *format.Tx)) {
	withFileOn(t, vaultsOfFormat3(), life, legs, test)
}

func withFileOn(t *testing.T, g *genesis.Genesis, life time.Duration, legs []format.Leg, test func(*testing.T, *cluster, *format.Tx)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(g.Time))
		c, account := charter(t, g, 1, 1, 1, 1), format.AddressOf(founders[0])
		s := oddity.Specimen{Draft: c.draft(legs...)}
		s.ActFor(account, account)
		s.Actors, s.Reference, s.NotBefore, s.NotAfter = make([]uint8, len(legs)), 1, 1, c.timeOf(c.Newest()+1)+life.Milliseconds()
		test(t, c, must.Get(s.Blank(account)))
	})
}

func (c *cluster) proposeIn(round contract.Round) *format.Manifest {
	return must.Get(format.ParseManifest(must.Get(c.nodes[round.Proposer].Propose(context.Background(), round))))
}

// A faulty validator has admitted it. The chain's time is a minute late, and every voter knows.
func TestAnExpiredFileIsNotOrderedWhileTheChainsTimeIsLate(t *testing.T) {
	t.Parallel()
	for _, overlooks := range []bool{false, true} {
		withFile(t, 10*time.Second, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
			time.Sleep(time.Minute)
			c.overlooks = overlooks
			others := c.submit(touching("b"))
			c.enqueue([]*format.Tx{file})
			if c.decideAsOne(0); !c.nodes[0].Orderable(file.ID) {
				t.Fatal("it has been ordered as timely, 50 s after its end")
			}
			c.expectApplied(others)
			for height := range 12 {
				c.decideAsOne(height % 4)
			}
			c.expect(c.nodes[0], []format.ID{file.ID}, "0 untimely")
		})
	}
}

func TestVotersRefuseAnOverdueFileUnlessItHasAPolka(t *testing.T) {
	t.Parallel()
	withFile(t, 10*time.Second, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
		c.enqueue([]*format.Tx{file})
		m := c.propose(0)
		time.Sleep(time.Minute)
		if votes := c.votes(0, m); votes > 0 {
			t.Errorf("%d have voted for it", votes)
		}
		round := c.round(0)
		if round.Polka = true; !c.nodes[1].Verify(t.Context(), round, m.Encode()) {
			t.Error("a block on which validators may be locked is refused")
		}
	})
}

func TestAnOverdueFileHoldsItsBatchOnlyUntilItExpires(t *testing.T) {
	t.Parallel()
	withFile(t, time.Minute, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
		time.Sleep(time.Hour)
		draft := c.draft(touching("b")...)
		draft.Expiry++
		beside := c.sign(draft, founders[0])
		c.enqueue([]*format.Tx{file, beside})
		for c.Newest() < draft.Expiry {
			c.decideAsOne(0)
		}
		c.expectApplied([]format.ID{beside.ID})
	})
}

func TestAWaitingBundleDoesNotRunPastItsEndWhileTheChainsTimeIsLate(t *testing.T) {
	t.Parallel()
	withFile(t, 15*time.Second, []format.Leg{leg("a", "unknown", 0, 0), leg("b", "touch", 0, 0)}, func(t *testing.T, c *cluster, file *format.Tx) {
		for _, n := range c.nodes {
			n.process("a").stall(2 * time.Second)
		}
		c.enqueue([]*format.Tx{file})
		c.decideAsOne(0)
		time.Sleep(2 * time.Second)
		m := c.propose(0)
		time.Sleep(time.Minute)
		if votes := c.votes(0, m); m.Transcript == (format.Hash{}) || votes > 0 {
			t.Errorf("%d have voted for %+v", votes, m)
		}
		for height := range 21 {
			c.decideAsOne(height % 4)
		}
		c.expect(c.nodes[0], []format.ID{file.ID}, "0 expired")
	})
}

// One clock is an hour fast. It may be a liar's, or one that a liar has seconded to some voters.
func TestAProposerHeedsALoneClockOnlyAfterRoundsHaveFailed(t *testing.T) {
	t.Parallel()
	withFile(t, time.Minute, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
		c.nodes[0].furthestLead = time.Hour
		c.enqueue([]*format.Tx{file})
		for failed, runs := range []int{1, 1, 0} {
			round := c.laterRound(0, failed)
			if round.Failed = failed; len(c.proposeIn(round).Cut) != runs {
				t.Errorf("after %d failed rounds the cut should have %d runs", failed, runs)
			}
		}
	})
}

func vaultsOfFormat3() *genesis.Genesis {
	g := vaultGenesis(4)
	g.Format = genesis.Format3
	return g
}

// afterAHang returns what becomes of a file of one leg that is good for 2 s, and is ordered as its application hangs for a minute.
func afterAHang(t *testing.T, g *genesis.Genesis) (during, after string) {
	withFileOn(t, g, 2*time.Second, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
		for _, n := range c.nodes {
			n.process("a").stall(time.Minute)
		}
		c.enqueue([]*format.Tx{file})
		for height := range 8 {
			c.decideAsOne(height % 4)
		}
		during = c.nodes[0].outcome(file.ID)
		time.Sleep(time.Minute)
		for height := range 4 {
			c.decideAsOne(height)
		}
		after = c.nodes[0].outcome(file.ID)
	})
	return during, after
}

func TestAFileOfOneLegThatHasWaitedPastItsEndExpires(t *testing.T) {
	t.Parallel()
	if during, after := afterAHang(t, vaultsOfFormat3()); during != "0 expired" || after != during {
		t.Errorf("it is %s during the hang, and %s after it", during, after)
	}
}

// The door refuses each of these files, so a faulty validator has admitted it. Before format 4 it is never ordered, and so gets no receipt.
func TestASingleThatHasWaitedPastItsEndDoesNotApply(t *testing.T) {
	t.Parallel()
	singlesOnly := func(charterFormat uint64) *genesis.Genesis {
		g := vaultGenesis(4)
		g.Format, g.Applications[partOf("a")].SinglesOnly = charterFormat, true
		return g
	}
	for name, c := range map[string]struct {
		genesis *genesis.Genesis
		want    string
	}{
		"format 2":                  {vaultGenesis(4), "pending"},
		"singles only, of format 3": {singlesOnly(genesis.Format3), "pending"},
		"singles only, of format 4": {singlesOnly(genesis.Format4), "0 singles_only"},
	} {
		t.Run(name, func(t *testing.T) {
			if during, after := afterAHang(t, c.genesis); during != c.want || after != c.want {
				t.Errorf("it is %s during the hang, and %s after it", during, after)
			}
			withFileOn(t, c.genesis, time.Hour, touching("a"), func(t *testing.T, c *cluster, file *format.Tx) {
				if _, refused := errors.AsType[*execute.TurnedAwayError](c.nodes[0].Admit([]*format.Tx{file})[0]); !refused {
					t.Error("the door has not refused it")
				}
			})
		})
	}
}

func TestAFileOfOneLegEndsAsItsSingleWould(t *testing.T) {
	t.Parallel()
	for want, only := range map[string]format.Leg{
		"applied":             leg("a", "touch", 0, 0),
		"0 purse_not_empty":   leg("a", "give", 0, 5),
		"0 unpaid_obligation": leg("a", "lend", 0, 5),
		"0 malformed":         {App: "a", Call: make([]byte, format.MaxTxBytes-1024)},
	} {
		withFile(t, time.Minute, []format.Leg{only}, func(t *testing.T, c *cluster, file *format.Tx) {
			single := c.sign(c.draft(only), founders[0])
			c.enqueue([]*format.Tx{file, single})
			for height := range 4 {
				c.decideAsOne(height)
			}
			c.expect(c.nodes[0], []format.ID{file.ID, single.ID}, want, want)
		})
	}
}

package execute_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// A block is a proposal that stands on another, which need not be decided.
type block struct {
	*format.Manifest
	parent   *block
	proposer int
}

// roundOn returns the first round above a block, or that of the first height if it is nil.
func (c *cluster) roundOn(parent *block, proposer int) contract.Round {
	round := c.round(proposer)
	if parent != nil {
		round.Height, round.Below = parent.Height+1, format.Sum(parent.Encode())
		round.Time, round.HeaderTime = c.timeOf(round.Height), c.timeOf(round.Height+1)
	}
	return round
}

func (c *cluster) accepts(n *node, b *block) bool {
	return n.Verify(context.Background(), c.roundOn(b.parent, b.proposer), b.Encode())
}

// extend has a block built on another, and accepted by some validators, of which the first proposes it.
func (c *cluster) extend(parent *block, validators ...int) *block {
	c.t.Helper()
	manifest := must.Get(c.nodes[validators[0]].Propose(context.Background(), c.roundOn(parent, validators[0])))
	b := &block{must.Get(format.ParseManifest(manifest)), parent, validators[0]}
	for _, i := range validators {
		if !c.accepts(c.nodes[i], b) {
			c.t.Fatalf("validator %d refuses height %d", i, b.Height)
		}
	}
	return b
}

// line returns the block's ancestors above a height, and the block itself, lowest first.
func (b *block) line(above format.Height) []*block {
	if b == nil || b.Height <= above {
		return nil
	}
	return append(b.parent.line(above), b)
}

// acceptsAtOnce verifies a line of blocks side by side, and begins with the highest.
func (c *cluster) acceptsAtOnce(n *node, line []*block) {
	var verifying sync.WaitGroup
	for _, b := range slices.Backward(line) {
		verifying.Go(func() {
			if !c.accepts(n, b) {
				c.t.Errorf("validator %d refuses height %d", n.self, b.Height)
			}
		})
		synctest.Wait()
	}
	verifying.Wait()
}

// Validators 0 and 1 build a random tree of heights, of which a random line is decided. Validator 2 verifies only some
// lines, and all of a line at once. Validator 3 verifies nothing, so its own state is that of one height after another.
func TestRandomForksEndAsASerialRunOfTheDecidedBlocks(t *testing.T) {
	type move struct {
		Legs            [][]format.Leg
		Pick            int
		Decides, Resend bool
	}
	moves := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) move {
		return move{
			rapid.SliceOfN(someLegs(), 1, 8).Draw(t, "legs"), rapid.IntRange(0, 11).Draw(t, "pick"),
			rapid.IntRange(0, 3).Draw(t, "decides") == 3, rapid.Bool().Draw(t, "resend"),
		}
	}), 8, 18)
	rapid.Check(t, func(t *rapid.T) {
		moves := moves.Draw(t, "moves")
		rapid.SyncTest(t, func(t *rapid.T) {
			c := newCluster(t, vaultGenesis(4))
			var tip *block
			var undecided []*block
			var ids []format.ID
			decide := func(b *block) {
				line := b.line(c.Newest())
				tip = line[0]
				c.commit(tip.Manifest)
				undecided = slices.DeleteFunc(undecided, func(other *block) bool {
					orphan := other.line(tip.Height - 1)[0] != tip
					if orphan && other.Height == tip.Height+1 && c.accepts(c.nodes[0], other) {
						t.Fatalf("an orphan of height %d is accepted", other.Height)
					}
					return orphan || other == tip
				})
			}
			for _, m := range moves {
				var on *block
				if len(undecided) > 0 {
					on = undecided[max(len(undecided)-1-m.Pick/4, 0)]
				}
				if on != nil && (m.Decides || len(undecided) == 7 || len(on.line(c.Newest())) > contract.MaxUnapplied) {
					c.acceptsAtOnce(c.nodes[2], on.line(c.Newest()))
					decide(on)
					continue
				}
				if m.Resend && len(ids) > 0 {
					c.enqueue([]*format.Tx{c.txs[ids[len(ids)-1-m.Pick%len(ids)]], c.txs[ids[len(ids)-1]]})
				}
				if ids = append(ids, c.submit(m.Legs...)...); on == nil || m.Pick == 11 {
					on = tip
				}
				undecided = append(undecided, c.extend(on, m.Pick%2, 1-m.Pick%2))
			}
			c.decide(0)
			for _, n := range c.nodes {
				c.audit(n)
				if i := slices.IndexFunc(ids, func(id format.ID) bool { return n.outcome(id) == "pending" }); i >= 0 {
					t.Fatalf("transaction %d is still pending", i)
				}
			}
		})
	})
}

func TestADecisionKeepsTheWorkAboveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		var top *block
		for range 1 + contract.MaxUnapplied {
			c.submit(touching("a"), touching("a", "b"))
			top = c.extend(top, 0, 1, 2, 3)
		}
		c.expectSingles("a", 1+contract.MaxUnapplied)
		if _, err := c.nodes[0].Propose(t.Context(), c.roundOn(top, 0)); err == nil {
			t.Error("the chain of undecided heights has no bound")
		}
		legCalls := c.nodes[1].process("b").legCalls.Load()
		for _, b := range top.line(0) {
			if len(b.Cut) != 1 {
				t.Errorf("height %d cuts %d batches, and only one was new", b.Height, len(b.Cut))
			}
			c.commit(b.Manifest)
		}
		if c.expectSingles("a", 1+contract.MaxUnapplied); c.nodes[1].process("b").legCalls.Load() != legCalls {
			t.Error("legs have run again after their decision")
		}
		c.auditAll()
	})
}

// A wrong root of an application that is idle above shows in no later manifest's check.
func TestNoBlockIsAcceptedOnOneThatIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[0].restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		wrong := c.extend(nil, 0)
		c.submit(touching("b"))
		above := c.extend(wrong, 0)
		if c.accepts(c.nodes[1], wrong) || c.accepts(c.nodes[1], above) {
			t.Error("a wrong root is accepted, or what stands on it")
		}
		if _, err := c.nodes[1].Propose(t.Context(), c.roundOn(wrong, 1)); err == nil {
			t.Error("a block is built on one that was refused")
		}
	})
}

func TestAnApplicationGoesOnWhileAnotherFinishesTheHeightBelow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[0].neverProposes.Store(true) // Its notices are not followed.
		c.submit(touching("a"), touching("b"))
		first := c.extend(nil, 0)
		c.submit(touching("b"))
		second := c.extend(first, 0)
		n := c.nodes[1]
		n.process("a").stall(30 * time.Millisecond)
		time.AfterFunc(10*time.Millisecond, func() {
			if ran := n.process("b").singles.Load(); ran != 2 {
				t.Errorf("b has run %d singles of two heights while a is at the first", ran)
			}
		})
		c.acceptsAtOnce(n, second.line(0))
	})
}

func TestTheDataOfAllHeightsInFlightIsFetchedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[0].neverProposes.Store(true)
		c.submit(touching("a"))
		first := c.extend(nil, 0)
		c.submit(touching("a"))
		second, before := c.extend(first, 0), c.cutsStored.Load()
		go c.accepts(c.nodes[1], second)
		if synctest.Wait(); c.cutsStored.Load() == before {
			t.Error("a proposal's data is not asked for until its parent has come")
		}
	})
}

// Two heights are always undecided, so no base is ever sure.
func TestAnApplicationThatCannotUndoRunsOnlyWhatIsDecidedAndKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		for _, n := range c.nodes { // Validator 3 has only its own copy to go by.
			n.alterStandings(func(to mesh.Peer, s *report.Standing) {
				if to == 3 {
					s.Reports = nil
				}
			})
		}
		var top *block
		var ids []format.ID
		for height := range int64(12) {
			if height%4 == 3 { // a line of orphans
				c.submit(touching("c"), touching("c"))
				c.extend(c.extend(top, 1, 0, 2, 3), 1, 0, 2, 3)
				c.unordered = c.unordered[:len(c.unordered)-1]
			}
			ids = append(ids, c.submit(touching("c"))...)
			if top = c.extend(top, 0, 1, 2, 3); height >= 2 {
				c.commit(top.line(c.Newest())[0].Manifest)
			}
			c.expectSingles("c", max(height-1, 0))
		}
		c.expect(c.nodes[3], ids[:7], slices.Repeat([]string{"applied"}, 7)...)
	})
}

// A proposer may settle a segment of the undecided height below, which no honest one can have run.
func TestAnUndecidedSegmentIsConfirmedOnlyOnceItIsDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		c.submit(touching("c"))
		first := c.extend(nil, 0, 1)
		twin := newCluster(t, g) // It builds the same, but has decided the first height.
		twin.submit(touching("c"))
		twin.commit(twin.extend(nil, 0).Manifest)
		second := twin.extend(first, 0)
		if second.Apps[partOf("c")].Segments != 1 {
			t.Fatal("the script has failed: the segment is not settled")
		}
		time.AfterFunc(30*time.Millisecond, func() {
			c.expectSingles("c", 0)
			c.announce(first.Manifest)
		})
		if !c.accepts(c.nodes[1], second) {
			t.Error("it is refused although the height below was decided in time")
		}
	})
}

// An engine that has jumped lacks some certificates, and the executor can verify above heights that it has not applied.
func TestNoBlockIsAcceptedUntilTheCertificatesThatTheEngineLacksAreSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		skipped := c.extend(nil, 0, 1)
		tip := c.extend(skipped, 0, 1)
		above := c.extend(tip, 0)
		accepts := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			round := c.roundOn(tip, 0)
			round.Lacks = skipped.Height
			return c.nodes[1].Verify(ctx, round, above.Encode())
		}
		if accepts() {
			t.Error("it accepts, though the skipped height is not in its history")
		}
		c.commit(skipped.Manifest)
		if c.unsecured.Store(true); accepts() {
			t.Error("it accepts, though a power loss would take the skipped height")
		}
		if c.unsecured.Store(false); !accepts() {
			t.Error("it refuses, though the skipped height is synced")
		}
	})
}

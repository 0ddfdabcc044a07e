package lane

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// A circle is the pools of all validators, of which the first proposes.
type circle struct {
	pools  []*pool
	roster genesis.Roster
	now    time.Time
}

func newCircle(validators int) *circle {
	c := &circle{pools: make([]*pool, validators), now: epoch}
	for i := range c.pools {
		c.pools[i], c.roster = testPool(validators)
	}
	return c
}

func (c *circle) give(to []int, batches ...*format.Batch) {
	for _, i := range to {
		for _, b := range batches {
			c.pools[i].extend(b, c.now).status = valid
		}
	}
}

// cuts returns what the proposer takes a while later, once some validators have told it their holdings.
func (c *circle) cuts(after time.Duration, tellers ...int) []*format.Batch {
	c.now = c.now.Add(after)
	p := c.pools[0]
	for _, i := range tellers {
		told := must.Get(parseHoldings(c.pools[i].holdings(i, c.now).encode(), len(c.pools)))
		told.heard = c.now
		p.lanes[i].told = told
	}
	return p.named(p.cut(0, 0, nil, c.roster, c.now))
}

var four = []int{0, 1, 2, 3}

func TestABatchThatIsKeptFromAQuorumIsNotCut(t *testing.T) {
	for name, tellers := range map[string][]int{"all tell": four, "its owner is silent": four[:3]} {
		c, chain := newCircle(4), newChain(3, 3, newTxs(1))
		c.give(four, chain[0])
		c.give([]int{0, 1}, chain[1])
		if cut := c.cuts(tardyAfter/2, tellers...); len(cut) != 2 {
			t.Errorf("%s: while the second may be on its way, it cuts %d", name, len(cut))
		}
		c.give(four, chain[2]) // which must not hide the gap
		if cut := c.cuts(tardyAfter, tellers...); len(cut) != 2 || slices.Contains(cut, chain[1]) {
			t.Errorf("%s: it cuts %d batches, or the withheld one", name, len(cut))
		}
		c.give([]int{2}, chain[1])
		if cut := c.cuts(judgePeriod, tellers...); len(cut) != 3 {
			t.Errorf("%s: once a quorum has all, it cuts %d", name, len(cut))
		}
	}
}

func TestHoldingsAreWeighedByPower(t *testing.T) {
	g := testGenesis(5, time.Second)
	g.Validators[1].Power = 6 // of 10, so 7 are a quorum
	few, many, all := []int{0, 1}, []int{0, 2, 3, 4}, []int{0, 1, 2, 3, 4}
	for name, test := range map[string]struct {
		holders, tellers []int
		cleared, cut     bool
	}{
		"two that are a quorum hold it":   {few, all, true, true},
		"two that are a quorum tell":      {few, few, true, true},
		"four that are no quorum hold it": {many, all, false, false},
		"four that are no quorum tell":    {many[:1], many, false, true}, // on trust
	} {
		c := newCircle(len(all))
		c.roster = g.Roster()
		c.give(test.holders, newChain(4, 1, newTxs(1))...)
		cut := len(c.cuts(tardyAfter, test.tellers...)) > 0
		if cleared := c.pools[0].lanes[4].unordered[0].cleared; cleared != test.cleared || cut != test.cut {
			t.Errorf("%s: cleared is %t, and cut is %t", name, cleared, cut)
		}
	}
}

func TestAForkDoesNotPassForItsSibling(t *testing.T) {
	c, ours := newCircle(4), newChain(3, 1, newTxs(1))[0]
	theirs := ours
	for theirs.Digest[1] == ours.Digest[1] || theirs.Digest[2] == ours.Digest[2] {
		theirs = format.NewBatch(3, ours.Seq, ours.Prev, newTxs(1))
	}
	c.give([]int{0, 3}, ours)
	c.give([]int{1, 2}, theirs)
	if cut := c.cuts(tardyAfter, four...); len(cut) > 0 {
		t.Error("it is cut")
	}
}

func TestAFreshBatchBelowAWithheldOneDoesNotHideIt(t *testing.T) {
	c, chain := newCircle(4), newChain(3, 2, newTxs(1))
	c.give([]int{0}, chain[1])
	c.now = c.now.Add(tardyAfter)
	c.give([]int{0}, chain[0])
	if cut := c.cuts(0, four...); len(cut) > 0 {
		t.Errorf("it cuts %d", len(cut))
	}
}

func TestATardyLaneIsTrustedAgainAfterOneTerm(t *testing.T) {
	c, chain := newCircle(4), newChain(3, 2, newTxs(1))
	c.give([]int{0, 1}, chain[0])
	c.pools[0].order(1, chain[:1]) // on trust
	c.now = c.now.Add(tardyTerm / 2)
	c.give([]int{0}, chain[1])
	if cut := c.cuts(0, four...); len(cut) > 0 {
		t.Error("a lane that has just withheld is taken on trust")
	}
	c.give(four[1:3], chain[1])
	c.now = c.now.Add(tardyTerm)
	c.give([]int{0}, format.NewBatch(3, 3, chain[1].Digest, newTxs(1)))
	if cut := c.cuts(0, four...); len(cut) != 2 {
		t.Errorf("a term later it cuts %d", len(cut))
	}
}

// The quorum needs validator 2, which reads every lane a second late.
func TestASlowValidatorMakesNoLaneTardy(t *testing.T) {
	c := newCircle(4)
	for lane := range 3 {
		c.give([]int{0, 1}, newChain(lane, 1, newTxs(1))...)
	}
	if cut := c.cuts(time.Second, four[:3]...); len(cut) != 3 {
		t.Errorf("it cuts %d of three lanes", len(cut))
	}
}

func TestOnlyAWindowOfALaneIsTakenOnTrust(t *testing.T) {
	c, chain := newCircle(4), newChain(3, 10, newTxs(1))
	c.pools[0].limits.windowWeight = 3 * weighBatch(chain[0])
	c.give([]int{0}, chain...)
	if cut := c.cuts(0); len(cut) != 3 {
		t.Errorf("told nothing, it cuts %d", len(cut))
	}
	c.give(four[1:3], chain[:5]...)
	if cut := c.cuts(judgePeriod, four...); len(cut) != 8 {
		t.Errorf("with five cleared, it cuts %d", len(cut))
	}
}

func TestHoldersThatAreAheadOfTheProposerCount(t *testing.T) {
	c, chain := newCircle(4), newChain(3, 20, newTxs(1))
	c.pools[0].limits.windowWeight = 0
	c.give([]int{0}, chain[:13]...)
	c.give(four[1:3], chain...)
	if cut := c.cuts(0, four...); len(cut) != 13 {
		t.Errorf("it cuts %d", len(cut))
	}
}

// Liars and a validator that has crashed are over a third, and the chain may go on all the same.
func TestNoHoldingsKeepABatchOutForGood(t *testing.T) {
	c, b := newCircle(4), newChain(1, 1, newTxs(1))[0]
	c.give([]int{0, 1}, b)
	p := c.pools[0]
	for height := range 2*p.limits.patience + 1 {
		p.order(height+1, nil)
		p.renew(1, b.Digest)
	}
	if cut := c.cuts(tardyAfter, 0, 1, 3); len(cut) != 1 || !p.lanes[1].tardy {
		t.Errorf("it cuts %d, and tardy is %t", len(cut), p.lanes[1].tardy)
	}
}

// Whatever a third says, it neither delays what the honest hold nor clears what under a third does.
func TestLiarsNeitherSlanderNorClear(t *testing.T) {
	sound, withheld := newChain(1, 9, newTxs(1)), newChain(6, 9, newTxs(1))
	rapid.Check(t, func(t *rapid.T) {
		c := newCircle(7)
		p := c.pools[0]
		p.limits.windowWeight = 0
		c.give([]int{0, 1, 2, 3, 4}, sound...)
		c.give([]int{0, 1}, withheld...)
		for liar := 5; liar < 7; liar++ {
			told := holdings{heard: c.now.Add(tardyAfter)}
			for _, chain := range [][]*format.Batch{sound, withheld} {
				for _, top := range rapid.SliceOfN(rapid.SampledFrom(chain), 0, 9).Draw(t, "tops") {
					told.stretches = append(told.stretches, stretch{top.Lane, top.Seq, rapid.IntRange(0, 20).Draw(t, "count"), top.Digest[:1]})
				}
			}
			p.lanes[liar].told = told
		}
		if cut := c.cuts(tardyAfter, 0, 1, 2, 3, 4); len(cut) != len(sound) || cut[0].Lane != 1 || p.lanes[1].tardy {
			t.Fatalf("it cuts %d batches, and tardy is %t", len(cut), p.lanes[1].tardy)
		}
	})
}

// A proposer judges itself as its voters do, and would give up its term.
func TestAWithheldBatchIsNotLeftOut(t *testing.T) {
	c := newCircle(4)
	c.give([]int{0}, newChain(3, 1, newTxs(1))...)
	c.cuts(tardyAfter, four...)
	if since, _ := c.pools[0].leftOut(nil); !since.IsZero() {
		t.Errorf("it has waited since %v", since)
	}
}

// listener is a stage's network that counts the holdings that it sends, and those that need a packet.
type listener struct {
	*stage
	told, alone map[mesh.Peer]int
}

func (l listener) Send(to mesh.Peer, topic mesh.Topic, _ []byte) {
	if topic.ID == TopicHoldings.ID {
		if l.told[to]++; !topic.Rides {
			l.alone[to]++
		}
	}
}

func TestHoldingsGoOnlyToComingProposersAndShareTheBatchesPackets(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		network := listener{s, map[mesh.Peer]int{}, map[mesh.Peer]int{}}
		l := New(Config{Genesis: s.genesis, Network: network, Log: s.log, Upcoming: func(peer mesh.Peer, _ int) bool { return peer == 7 }})
		l.findListeners()
		for _, b := range newChain(1, 20, newTxs(1)) {
			l.receiveBatch(1, b.Bytes)
			l.tellWithBatch(TopicHoldings)
			for range 2 {
				time.Sleep(l.limits.period / 2)
				l.tell(TopicHoldings, l.tellPeriod()*7/4)
			}
		}
		if len(network.told) != 1 || network.told[7] != 20 || len(network.alone) > 0 {
			t.Errorf("it has told %v, and %v in packets of their own", network.told, network.alone)
		}
	})
}

func TestAProposerCountsItselfAmongTheHolders(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		c, b := newCircle(4), newChain(3, 1, newTxsFor(s.genesisHash, 1))[0]
		c.give(four, b)
		s.receiveBatch(3, b.Bytes)
		s.tell(TopicHoldings, 0)
		for _, teller := range []mesh.Peer{1, 2} {
			s.receiveHoldings(teller, c.pools[teller].holdings(0, c.now).encode())
		}
		time.Sleep(judgePeriod)
		s.Cut(0, 0, nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.pool.all[b.Digest].cleared {
			t.Error("three of four hold it, and it is not cleared")
		}
	})
}

// Their owner is about to drop them.
func TestExpiredBatchesAtTheFrontOfALaneAreNotCleared(t *testing.T) {
	c, chain := newCircle(4), newChain(1, 3, newTxs(1))
	p := c.pools[0]
	p.height, p.limits.windowWeight = 1, 0
	c.give(four, chain...)
	p.all[chain[0].Digest].expiry, p.all[chain[2].Digest].expiry = 1, 1
	if cut := c.cuts(0, four...); len(cut) != 2 || slices.Contains(cut, chain[0]) {
		t.Errorf("it cuts %d batches, or the first", len(cut))
	}
}

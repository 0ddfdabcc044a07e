package standing

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/knownbug"
)

// slowest is the longest delay that is promised.
const slowest = 1500 * time.Millisecond

func startOverTheSlowestLinks(t *testing.T) []*node {
	nodes := start(t, 1, 1, 1, 1)
	for _, n := range nodes {
		n.outbound.Store(int64(slowest))
		n.delay.Store(int64(slowest))
	}
	commit(2*patience, nodes...)
	return nodes
}

// A height takes three trips: the proposal, the prevotes and the precommits. All decide it at once, so no
// node has heard of it late. A height is overdue once its age here and the delay add up to the patience.
func TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { advanceSlowly(startOverTheSlowestLinks(t), t.Fatalf) })
}

// The one that is silent may have been the first to decide each height, so the others count their whole delay.
func TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalledBesideASilentValidator(t *testing.T) {
	bug := knownbug.Expect(t, "over very slow links, a chain that advances is called stalled while a validator is silent")
	synctest.Test(t, func(t *testing.T) {
		nodes := startOverTheSlowestLinks(t)
		nodes[3].down.Store(true)
		advanceSlowly(nodes[:3], bug.Errorf)
	})
}

func advanceSlowly(nodes []*node, overdue func(format string, args ...any)) {
	for range 20 {
		for waited := time.Duration(0); waited < 3*slowest+interval; waited += 25 * time.Millisecond {
			for _, n := range nodes {
				if waited+n.Delay() >= patience {
					overdue("%v after a height, node %d adds %v", waited, n.self, n.Delay())
				}
			}
			time.Sleep(25 * time.Millisecond)
		}
		for _, n := range nodes {
			n.reach(n.newest.Load() + 1)
		}
	}
}

// One validator has decided the last height a whole delay before the others, and may have told a client.
func TestAStallCountsFromTheFirstValidatorThatHadTheLastHeight(t *testing.T) {
	for name, then := range map[string]func(first *node){
		"it says so":   func(*node) {},
		"it goes down": func(first *node) { first.down.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startOverTheSlowestLinks(t)
			first, rest := nodes[0], nodes[1:]
			first.reach(first.newest.Load() + 1)
			then(first)
			time.Sleep(slowest)
			for _, n := range rest {
				n.reach(first.newest.Load())
			}
			for range 100 {
				time.Sleep(glance)
				if got := rest[0].Delay(); got < slowest-glance || got > slowest {
					t.Fatalf("%s: the delay is %v", name, got)
				}
			}
		})
	}
}

// While validators are upgraded one at a time, those that still have the earlier release must stay current.
func TestAnEarlierReleaseCanReadTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		commit(patience, nodes...)
		time.Sleep(2 * glance)
		reply, err := nodes[0].serve(t.Context(), 1, nil)
		if err == nil {
			_, err = codec.Parse(reply, (*codec.Reader).Uint)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

package execute_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

// refusesOldQuery upgrades a network at a halt after height 2, and tells so many validators' programs of that.
// It reports whether the last node, which is not told, then refuses a named query at that height.
func refusesOldQuery(t *testing.T, told int) (refuses bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		halt := c.decide(0).Height
		for i, n := range c.nodes {
			if n.stop(); i < told {
				n.process("a").keepsBundles.Store(true)
				n.process("a").rulesFrom.Store(uint64(halt + 1))
			}
			n.start()
		}
		time.Sleep(5 * time.Second)
		c.decide(0)
		refused := func(q protocol.QueryRequest) bool {
			_, err := c.nodes[3].Query(t.Context(), partOf("a"), q)
			return errors.Is(err, protocol.ErrRulesNotKept)
		}
		call := format.EncodeCall("total")
		refuses = refused(protocol.QueryRequest{Height: halt, Call: call})
		if refused(protocol.QueryRequest{Height: halt + 1, Call: call}) || refused(protocol.QueryRequest{Height: halt, Key: call}) {
			t.Error("it refuses a later query, or an old key")
		}
	})
	return refuses
}

func TestANodeThatLacksRulesFromRunsNoOldQueryByNewRules(t *testing.T) {
	if !refusesOldQuery(t, 2) {
		t.Error("it answers, although half of the power names the upgrade")
	}
	if refusesOldQuery(t, 1) {
		t.Error("it refuses on one validator's word")
	}
}

func TestANetworkThatLacksRulesFromRunsNoOldQueryByNewRules(t *testing.T) {
	bug := knownbug.Expect(t, "if no validator has rules_from, named queries from before an upgrade are answered by the new rules")
	if !refusesOldQuery(t, 0) {
		bug.Errorf("it answers")
	}
}

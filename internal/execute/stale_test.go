package execute_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/oddity"
)

func TestAnIdleRoundOrdersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		ids := c.submit(touching("a"), touching("a", "b"))
		round := c.round(0)
		round.Idle = true
		m := must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(t.Context(), round))))
		if votes := c.votes(0, m); len(m.Cut) > 0 || m.Transcript != (format.Hash{}) || votes != 4 {
			t.Fatalf("%d votes for %+v", votes, m)
		}
		c.commit(m)
		c.decide(0)
		c.expectApplied(ids)
	})
}

func TestTheDoorHoldsBackAnExpiredFileUntilTheChainKnowsTheTime(t *testing.T) {
	checkTheDoorAMinuteLater(t, func(*node) { time.Sleep(time.Minute) })
}

func TestADoorWithASlowClockHoldsBackAnExpiredFile(t *testing.T) {
	checkTheDoorAMinuteLater(t, func(n *node) { n.clockLag = time.Minute })
}

func checkTheDoorAMinuteLater(t *testing.T, passAMinute func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(vaultGenesis(0).Time))
		c := charter(t, vaultsOfFormat3(), 1, 1, 1, 1)
		now, account := c.timeOf(c.Newest()+1), format.AddressOf(founders[0])
		passAMinute(c.nodes[0])
		for life, want := range map[time.Duration]error{-time.Second: nil, 10 * time.Second: execute.ErrCatchingUp, time.Hour: nil} {
			s := oddity.Specimen{Draft: c.draft(touching("a")...)}
			s.ActFor(account, account)
			s.Actors, s.Reference, s.NotBefore, s.NotAfter = []uint8{0}, 1, 1, now+life.Milliseconds()
			if err := c.nodes[0].Admit([]*format.Tx{must.Get(s.Blank(account))})[0]; !errors.Is(err, want) {
				t.Errorf("with %v to live by the chain's time, a minute ago: got %v, want %v", life, err, want)
			}
		}
	})
}

func TestABundleThatHasWaitedPastItsEndNeverRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, account := newCharteredCluster(t, 1, 1, 1, 1), format.AddressOf(founders[0])
		goodFor := func(heights format.Height) *format.Tx {
			s := oddity.Specimen{Draft: c.draft(leg("a", "unknown", 0, 0), leg("b", "touch", 0, 0))}
			s.ActFor(account, account)
			s.Actors, s.Reference, s.NotBefore, s.NotAfter = []uint8{0, 0}, uint64(heights), 1, c.timeOf(c.Newest()+heights)
			return must.Get(s.Blank(account))
		}
		short, lasting := goodFor(1), goodFor(100)
		for _, n := range c.nodes {
			n.process("a").stall(2 * time.Second)
		}
		c.enqueue([]*format.Tx{short, lasting})
		c.decideAsOne(0)
		time.Sleep(2 * time.Second)

		// A faulty proposer runs it as one would whose time has not moved on.
		entry := format.Entry{Bundle: format.Position{Ordered: c.Newest()}, Outcome: format.Reject(0, format.CodeBadCall, "")}
		transcript := format.Transcript{entry}.Encode()
		c.Publish(transcript)
		if err := c.nodes[1].ObjectionTo(t.Context(), c.round(0), transcript); err == nil || !strings.Contains(err.Error(), "not_after") {
			t.Errorf("a voter's objection is %v", err)
		}
		for height := range 21 {
			c.decideAsOne(height % 4)
		}
		c.expect(c.nodes[0], []format.ID{short.ID, lasting.ID}, "0 expired", "0 unknown_method")
	})
}

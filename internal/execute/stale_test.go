package execute_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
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
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(vaultGenesis(0).Time))
		c := newCharteredCluster(t, 1)
		now, account := c.timeOf(c.Newest()+1), format.AddressOf(founders[0])
		time.Sleep(time.Minute)
		for life, want := range map[time.Duration]error{-time.Second: nil, 10 * time.Second: execute.ErrCatchingUp, time.Hour: nil} {
			s := specimen{Draft: c.draft(touching("a")...)}
			s.actFor(account, account)
			s.Actors, s.Reference, s.NotBefore, s.NotAfter = []uint8{0}, 1, 1, now+life.Milliseconds()
			if err := c.nodes[0].Admit([]*format.Tx{must.Get(s.Blank(account))})[0]; !errors.Is(err, want) {
				t.Errorf("with %v to live by the chain's time, a minute ago: got %v, want %v", life, err, want)
			}
		}
	})
}

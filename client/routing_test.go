package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/slowtest"
)

// Heights are slow, as they are while a third withholds its votes and proposals too.
func TestAWithholderLosesItsClientsWithinTheFirstPercent(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		validators int
		which      func(int) bool
	}{
		"a third":           {100, aThird},
		"one of two nearby": {7, func(endpoint int) bool { return endpoint < 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, c.validators)
				m.latency = 450 * time.Millisecond
				m.run(8 * time.Second) // until the first act
				m.set(withholding, c.which)
				onset := m.run(4 * time.Second)
				later := m.run(36 * time.Second)
				m.run(4 * time.Second)
				m.expect("at the onset", onset, 1600*time.Millisecond, 1.2)
				m.expect("later", later, 700*time.Millisecond, 1.005)
			})
		})
	}
}

// The chain stops too, as it does if the proposer is among the paused. So nothing overtakes.
func TestWhatAPausedNodeHadAdmittedIsSentOnBeforeTheChainMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		m.halted = true
		caught := m.run(200 * time.Millisecond)
		m.set(paused, isNear)
		m.run(700 * time.Millisecond)
		if m.commit(); len(caught.latencies) < caught.sent {
			t.Errorf("the first height after the stall settles %d of %d", len(caught.latencies), caught.sent)
		}
	})
}

func TestInCalmNoRequestGoesFarAndFewProbesDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		before := m.Probes()
		s := m.run(4 * time.Second)
		if near := s.near.Load(); near != int64(s.sent) {
			t.Errorf("%d of %d requests went near", near, s.sent)
		}
		if probes := (m.Probes() - before) / 4; probes > 150 {
			t.Errorf("it sends %d probes a second", probes)
		}
		m.run(time.Second)
	})
}

// This is the phase of workloads/onset.json. What the first fit catches is about a hundredth of it.
func TestTheFirstFitOfAWithholderCostsLittle(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.run(8 * time.Second)
		m.set(withholding, aThird)
		phase := m.run(20 * time.Second)
		m.run(4 * time.Second)
		m.expect("withheld", phase, 800*time.Millisecond, 1.02)
	})
}

func TestAWithholderIsNoCrowdThoughItSlowsTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 7)
		m.latency = 800 * time.Millisecond
		m.run(12 * time.Second) // until an act in which it reaches few
		m.set(withholding, func(endpoint int) bool { return endpoint < 2 })
		during := m.run(2 * time.Second)
		m.run(6 * time.Second)
		m.expect("withheld", during, 2*time.Second, 2)
	})
}

package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// Each copy that an overloaded network admits is a transaction less that it settles.
func TestACrowdIsSentNoCopies(t *testing.T) {
	for _, validators := range []int{4, 100} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, validators)
			m.crowd = true
			m.run(3 * time.Second)
			m.copies = 0
			before := len(m.ordered)
			m.run(6 * time.Second)
			settled := len(m.ordered) - before
			t.Logf("%d validators: %d copies beside %d transactions", validators, m.copies, settled)
			if m.copies > settled/100 || settled < 3*modelRate {
				t.Error("want under 1% of copies, and half of the offer settled")
			}
		})
	}
}

func TestACrowdStillGetsRoundANodeThatSwallows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		m.crowd = true
		m.run(3 * time.Second)
		m.set(swallowing, isNear)
		during := m.run(time.Second)
		m.run(5 * time.Second)
		m.crowd = false
		m.run(5 * time.Second)
		m.expect("swallowed in a crowd", during, 10*time.Second, 4)
	})
}

func TestALyingThirdMakesNoCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.set(crying, aThird)
		m.run(time.Second)
		if f := footprintOf(0); len(m.crowds.slots[f].refusers.witnesses) == 0 || m.crowds.has(f, time.Now()) {
			t.Errorf("after the refusals of %v, the client is in a crowd: %t", m.crowds.slots[f].refusers.witnesses, m.crowds.has(f, time.Now()))
		}
	})
}

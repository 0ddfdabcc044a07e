package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// The others are starved: they serve, but their probes time out. Those that have woken answer theirs at once.
func TestValidatorsThatHaveJustWokenDoNotUseUpTheTries(t *testing.T) {
	for _, validators := range []int{7, 100} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, validators)
			m.retry.After = defaultAfter // so that no hedge comes to the rescue
			m.set(starved, anyone)
			m.set(waking, func(endpoint int) bool { return endpoint < validators/3 })
			during := m.run(2 * time.Second)
			m.run(20 * time.Second)
			m.expect("woken", during, 2*time.Second, 4)
		})
	}
}

func TestTheTriesOutlastATimeInWhichAllAreCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 7)
		m.set(waking, anyone)
		caught := m.run(100 * time.Millisecond)
		m.run(8 * time.Second)
		m.set(honest, anyone)
		m.run(4 * time.Second)
		m.expect("caught", caught, 12*time.Second, 20)
	})
}

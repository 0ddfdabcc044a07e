package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

func TestABackfillSlowsDownWhileItsNodeIsBusy(t *testing.T) {
	for busy, want := range map[bool]time.Duration{false: 10 * time.Second, true: 80 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, began := newPace(DefaultBackfillRate), time.Now()
			p.busy = func() bool { return busy }
			p.fork(1).charge(10 * DefaultBackfillRate)
			if must.Do(p.await(t.Context())); time.Since(began).Round(time.Second) != want {
				t.Errorf("busy: %t; it waits %v, want %v", busy, time.Since(began), want)
			}
		})
	}
}

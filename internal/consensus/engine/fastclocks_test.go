package engine

import (
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestOneRightClockKeepsTheChainsTime(t *testing.T) {
	bug := knownbug.Expect(t, "fast clocks on over two thirds of the power move the chain's time for good")
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		for i := 1; i < 4; i++ {
			a.seats[i].skew = 2 * time.Hour
		}
		a.start(0, 1, 2, 3)
		if !a.within(time.Minute, func() bool { return a.seats[1].Newest() >= 10 }) {
			t.Fatal("the chain stands")
		}
		if ahead := time.Until(time.UnixMilli(a.seats[1].store.tip().Time)); ahead > time.Minute {
			bug.Errorf("it is %v ahead", ahead.Round(time.Minute))
		}
	})
}

func TestASlowClockDoesNotHelpFastOnesToMoveTheTime(t *testing.T) {
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		a.stop(3)
		a.restartWith(-time.Hour, 2)
		a.restartWith(time.Hour, 0, 1)
		if ahead := -a.lagSoon(t); ahead > time.Minute {
			t.Errorf("it is %v ahead", ahead.Round(time.Minute))
		}
	})
}

// Here the slow validator has still heard the right clock.
func TestFastClocksBesideASlowOneDoNotHaltTheChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		a.restartWith(-time.Hour, 2)
		a.stop(3)
		a.restartWith(time.Hour, 0, 1)
		from := a.seats[0].Newest()
		if !a.within(time.Minute, func() bool { return a.seats[0].Newest() > from+20 }) {
			t.Errorf("it gains %d heights in a minute", a.seats[0].Newest()-from)
		}
	})
}

// The clocks are set right while the validators run, and then differ a little.
func TestATimeThatWasAheadDoesNotJumpAheadAgain(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	const lead = 20 * time.Second
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.restartWith(lead, 0, 1, 2)
		time.Sleep(2 * time.Second)
		for i, skew := range []time.Duration{time.Second, 0, 0} {
			a.seats[i].clock.skew.Store(int64(skew))
		}
		time.Sleep(lead)
		if a.within(lead, func() bool { return time.Until(time.UnixMilli(a.seats[0].store.tip().Time)) > slowBy+clockSlack }) {
			t.Errorf("it is %v ahead", time.Until(time.UnixMilli(a.seats[0].store.tip().Time)))
		}
	})
}

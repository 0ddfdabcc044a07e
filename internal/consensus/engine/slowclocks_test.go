package engine

import (
	"testing"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// restartWith restarts validators one by one, with clocks that are off by so much.
func (a *arena) restartWith(skew time.Duration, validators ...int) {
	for _, i := range validators {
		a.stop(i)
		a.seats[i].skew = skew
		a.start(i)
		time.Sleep(time.Second)
	}
}

// lagSoon returns how late the chain's time is after 20 more heights and a while.
func (a *arena) lagSoon(t *testing.T) time.Duration {
	from := a.seats[0].Newest()
	if !a.within(time.Minute, func() bool { return a.seats[0].Newest() > from+20 }) {
		t.Fatal("the chain stands")
	}
	time.Sleep(3 * clockSlack)
	return time.Since(time.UnixMilli(a.seats[0].store.tip().Time))
}

func TestClocksBehindTheChainsTimeDoNotStopIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, mishap := range map[string]func(a *arena){
		"one is slow, one is down, and one restarts": func(a *arena) {
			a.restartWith(-time.Hour, 3)
			a.stop(2)
			a.restartWith(0, 0)
		},
		"the slow one returns to a chain that has waited for it": func(a *arena) {
			a.stop(2)
			a.stop(3)
			time.Sleep(2 * maxHeaderLead)
			a.seats[3].skew = -time.Hour
			a.start(3)
		},
		"over half are slow": func(a *arena) { a.restartWith(-time.Hour, 0, 1) },
		"one is slow, one is down, and one is fast": func(a *arena) {
			a.restartWith(-time.Hour, 3)
			a.stop(2)
			a.restartWith(time.Hour, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inArena(t, 0, []int64{30, 25, 25, 20}, func(t *testing.T, a *arena) {
				a.start(0, 1, 2, 3)
				time.Sleep(2 * time.Second)
				mishap(a)
				if lag := a.lagSoon(t); lag.Abs() > clockSlack+time.Second {
					t.Errorf("the chain's time is %v late", lag)
				}
			})
		})
	}
}

// The one that is ahead may be a liar.
func TestSlowClocksDoNotFollowAQuarterOfThePower(t *testing.T) {
	slowtest.SkipIfShort(t)
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[3].skew = time.Hour
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		a.restartWith(-time.Hour, 0, 1, 2)
		if lead := -a.lagSoon(t); lead > clockSlack {
			t.Errorf("the chain's time is %v ahead", lead)
		}
	})
}

// To every validator this looks like a halt of 10 s, after which two clocks are fast.
func TestAClockThatIsSlowByLessThanAHaltDoesNotDelayTheTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	bug := knownbug.Expect(t, "the time does not make up for a halt while a quorum needs a slow clock")
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		for i := range 4 {
			a.stop(i)
		}
		time.Sleep(time.Minute + 10*time.Second)
		a.seats[2].skew = -time.Minute
		a.start(0, 1, 2)
		if lag := a.lagSoon(t); lag > clockSlack+time.Second {
			bug.Errorf("the chain's time is %v late", lag)
		}
	})
}

// So it is when a virtual machine is resumed, whose clock has stood still for as long as the chain.
func TestANeededClockThatHasMissedAHaltRefusesNoHeader(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	const halt = 10 * time.Minute
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.useFormat(genesis.Format3)
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		a.stop(2, 3)
		time.Sleep(halt)
		a.restartWith(-halt, 2)
		if lag := a.lagSoon(t); lag.Abs() > clockSlack+time.Second {
			t.Errorf("the chain's time is %v late", lag)
		}
	})
}

func TestAValidatorWithASlowClockKnowsWhatTimeHasPassed(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[2].skew, a.seats[3].skew = -time.Minute, time.Hour
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		for _, s := range a.seats[:3] {
			if off := time.Until(s.Now()); off.Abs() > time.Second {
				t.Errorf("beside one slow and one fast clock, validator %d is off by %v", s.voter.self, off)
			}
		}
	})
}

func TestSlowClocksOnHalfOfThePowerDoNotStopTheTimeBesideAnOutage(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3)
		time.Sleep(2 * time.Second)
		a.restartWith(-time.Hour, 1, 2)
		a.stop(3)
		time.Sleep(2 * slowBy)
		if lag := a.lagSoon(t); lag.Abs() > clockSlack+time.Second {
			t.Errorf("the chain's time is %v late", lag)
		}
	})
}

func TestATimeThatIsAheadWaitsForTheClocks(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	const lead = 15 * time.Second
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.restartWith(lead, 0, 1, 2)
		a.restartWith(0, 0, 1, 2)
		time.Sleep(lead)
		if lag := a.lagSoon(t); lag.Abs() > clockSlack {
			t.Errorf("the chain's time is %v ahead", -lag)
		}
	})
}

// Their nil votes would fail the rounds in which another's prevote is late, or which need them.
func TestFastClocksOnUnderAThirdAreNotSecondedAndRightOnesAreAfterAHalt(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[0].skew, a.seats[1].skew, a.seats[2].skew = time.Hour, time.Hour, -time.Hour
		a.start(0, 1, 2, 3, 4, 5)
		must.Get(a.seats[3].Await(t.Context(), 5))
		for range 2 {
			for _, s := range []*seat{a.seats[0], a.seats[3]} {
				if off, lead := time.Until(s.Seconded()), time.Until(s.Latest()); off.Abs() > time.Second || lead < time.Hour/2 {
					t.Errorf("validator %d is off by %v, and the furthest clock that it knows by %v", s.voter.self, off, lead)
				}
			}
			a.setCut(func(int, int) bool { return true })
			time.Sleep(time.Minute)
		}
	})
}

func TestAClockThatWasFastForAMomentDoesNotSecondAnotherForGood(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[0].skew, a.seats[1].skew = time.Hour, time.Hour
		a.start(0, 1, 2, 3)
		leadAfter := func(heights int) (lead time.Duration) {
			for range heights {
				must.Get(a.seats[0].Await(t.Context(), a.seats[0].Newest()+1))
				lead = time.Until(a.seats[0].Seconded())
			}
			return lead
		}
		if leadAfter(5) < time.Hour/2 {
			t.Fatal("the script has failed: it was never seconded")
		}
		a.seats[1].clock.skew.Store(0)
		if lead := leadAfter(3 * clockHeights); lead.Abs() > time.Second {
			t.Errorf("it still leads by %v", lead)
		}
	})
}

func TestTheClockOfAValidatorThatHasStoppedSecondsNoOther(t *testing.T) {
	t.Parallel()
	inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
		a.seats[2].skew, a.seats[3].skew = time.Hour, time.Hour
		a.start(0, 1, 2, 3)
		s := a.seats[0]
		if must.Get(s.Await(t.Context(), 5)); time.Until(s.Now()) < time.Hour/2 {
			t.Fatal("the script has failed: the fast clocks were never heeded")
		}
		a.stop(3)
		must.Get(s.Await(t.Context(), s.Newest()+2*clockHeights))
		if lead := time.Until(s.Now()); lead.Abs() > time.Second {
			t.Errorf("it still leads by %v", lead)
		}
	})
}

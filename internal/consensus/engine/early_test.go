package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/wire"
)

func TestEarlyBuildEndsAtTheDecision(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name            string
		took, period    time.Duration // a build is allowed a quarter more than it took
		accepted, begin time.Duration // after the last decision
	}{
		{"a far proposer", 48 * ms, 130 * ms, 45 * ms, 65 * ms},
		{"a near one, whose block the others get no sooner", 48 * ms, 130 * ms, 5 * ms, 60 * ms},
		{"a late one", 48 * ms, 130 * ms, 300 * ms, 320 * ms},
		{"a build longer than the votes", 160 * ms, 130 * ms, 45 * ms, -75 * ms},
		{"a first turn under load", 0, 240 * ms, 45 * ms, -15 * ms},
	} {
		e := early{decision: time.Unix(1, 0), trip: 40 * ms, took: c.took, period: c.period}
		if got := e.begin(e.decision.Add(c.accepted), false, 0).Sub(e.decision); got != c.begin {
			t.Errorf("%s: the build begins at %v, want %v", c.name, got, c.begin)
		}
	}
}

// A slow height foretells a long build, but one that was slow for its skipped turns does not.
func TestSkippedTurnsDoNotAdvanceTheNextEarlyBuild(t *testing.T) {
	const calm = 130 * time.Millisecond
	var begins []time.Duration
	for skipped := range 3 {
		e := early{decision: time.Unix(1, 0), trip: rigTrip}
		e.decided(wire.Turn{Height: 1, Round: skipped}, false, e.decision.Add(calm+time.Duration(skipped)*rigTrip))
		begins = append(begins, e.begin(e.decision, false, 0).Sub(e.decision))
	}
	if slices.Min(begins) != slices.Max(begins) {
		t.Errorf("after 0, 1 and 2 skipped turns the build begins at %v", begins)
	}
}

// The build is followed by three trips and a verification. Each skipped turn would add a trip.
func TestACutDoesNotAgeWhileTheTurnsBeforeItAreSkipped(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		r.strike(fault{killed: true}, 2, 5)
		r.watch(time.Second)
		var ages []time.Duration
		for len(ages) < 15 {
			if h := r.watch(time.Nanosecond)[0]; h.round > 0 {
				ages = append(ages, h.decided.Sub(h.began))
			}
		}
		slices.Sort(ages)
		if ages[len(ages)/2] > rigBuild+3*rigTrip+rigVerify+rigTrip/2 {
			t.Errorf("the cuts were decided at the ages %v", ages)
		}
	})
}

func TestOneShortBuildDoesNotMakeTheNextBeginLate(t *testing.T) {
	const usual = 100 * time.Millisecond
	e, now := early{trip: rigTrip}, time.Unix(1, 0)
	e.built(usual)
	e.built(usual / 2)
	if left := now.Add(3 * rigTrip).Sub(e.begin(now, true, 0)); left < usual {
		t.Errorf("it has %v until the decision", left)
	}
}

func TestAnOutageDoesNotPutOffTheNextBuilds(t *testing.T) {
	now := time.Unix(1, 0)
	e := early{trip: rigTrip, precommit: now}
	e.decided(wire.Turn{Height: 1}, false, now.Add(10*time.Second))
	if wait := e.begin(now, true, 200*time.Millisecond).Sub(now); wait > 0 {
		t.Errorf("a backlog's build waits for %v", wait)
	}
}

package schedule_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/schedule"
)

const (
	pace     = 150 * time.Millisecond
	ordinary = "a:give b:20us a:take"
)

func TestLightPayersGoFirst(t *testing.T) {
	w := newWorld()
	// One payer gains nothing by naming three sets of applications, nor another by coming early.
	for _, text := range []string{"a a", "a b", "b b"} {
		w.send(1, 1, text)
	}
	w.send(2, 1, "a b a b")
	w.send(3, 1, "a b a")
	w.send(4, 1, "a b") // In a tie the older goes first.
	w.send(5, 1, "b a")
	var got []int
	for _, b := range w.decide().Run {
		got = append(got, b.Position.Index)
	}
	if want := []int{5, 6, 0, 4, 1, 2, 3}; !slices.Equal(got, want) {
		t.Errorf("turns %v, want %v", got, want)
	}
}

func TestLightPayersThatMissedTheirHeightStillGoFirst(t *testing.T) {
	w := newWorld()
	for payer := range 4 {
		w.send(payer, 5000, ordinary)
		w.skip(format.Manifest{})
	}
	victims := w.crowd(1500, ordinary)
	w.skip(format.Manifest{})
	w.decide()
	if w.decide(); !w.hasSettled(victims...) {
		t.Error("they wait behind the backlog of others")
	}
}

// All have the same applications. A chain is older than the victim, and a crowd always lighter.
func TestWaitingCounts(t *testing.T) {
	w := newWorld()
	w.crowd(24, chainThrough("b b b"))
	payroll := w.send(1, 100, ordinary)
	for range 5 {
		w.crowd(6000, ordinary)
		w.decide()
	}
	if !w.hasSettled(payroll...) {
		t.Error("a payer with a backlog starves")
	}
}

// At each height the oldest bundle first runs behind a lighter one, and changes with it.
func TestTheOldestBundleIsNotSiftedForEver(t *testing.T) {
	w := newWorld()
	oldest := w.send(1, 1, chainThrough("b b"))
	for range 4 {
		w.crowd(50, chainThrough("b"))
		w.crowd(3000, chainThrough("b b b"))
		w.decide()
	}
	if !w.hasSettled(oldest...) {
		t.Error("it starves")
	}
}

func TestScoutingRunsEachLegOfALongBundleOnlyAFewTimes(t *testing.T) {
	w := newWorld()
	ids := w.crowd(3000, "a:give b c d b c a:take")
	if w.decide(); !w.hasSettled(ids...) || w.items > 3000*4*3 {
		t.Errorf("each visit to an application was made %d times", w.items/(3000*4))
	}
}

// The first turn alone takes the whole pace, and new bundles keep coming to fill it.
func TestWaitingCountsOnASlowMachine(t *testing.T) {
	const slow = "a:give b:90us a:take"
	w := newWorld()
	w.callTime[0], w.callTime[1] = 15*time.Millisecond, 15*time.Millisecond
	w.crowd(600, slow)
	w.decide()
	old := w.send(1, 200, slow)
	for range 3 {
		w.crowd(600, slow)
		w.decide()
	}
	if !w.hasSettled(old...) {
		t.Error("the oldest bundles get no turn")
	}
}

func TestAFloodTakesOnlyTheTurnsOfItsOwnApplications(t *testing.T) {
	w := newWorld()
	w.crowd(12_000, "a:give b:20us a:take")
	w.skip(format.Manifest{})
	victims := w.send(1, 500, "a:give b c a:take")
	if w.decide(); !w.hasSettled(victims...) {
		t.Error("the bundles of a quiet application wait for those of a busy one")
	}
}

// A chain in a slow application stands in the victim's lines too, by a leg in each.
func TestASlowApplicationHoldsUpOnlyBundlesThatTouchIt(t *testing.T) {
	w := newWorld()
	w.callTime[0] = 40 * time.Millisecond
	w.crowd(600, chainThrough("b c a b c a b c"))
	for range 8 {
		victims := w.send(1, 100, "b c")
		if w.decide(); !w.hasSettled(victims...) {
			t.Fatalf("they did not settle at height %d", w.state.Height())
		}
	}
}

// Two slow applications use up the pace between them, before anyone knows that they are slow.
func TestEveryApplicationHasATurnAtEveryHeight(t *testing.T) {
	w := newWorld()
	w.callTime[0], w.callTime[1] = 80*time.Millisecond, 80*time.Millisecond
	for range 8 {
		w.crowd(1200, "a a")
		w.crowd(1200, "b b")
		w.crowd(6000, "d:20us d:20us")
		victims := w.send(1, 100, "c c")
		if w.decide(); !w.hasSettled(victims...) {
			t.Fatalf("they did not settle at height %d", w.state.Height())
		}
	}
}

// The chain is both lighter and older than the victim, and has the same applications.
func TestAChainStandsBackWhateverKeysItUses(t *testing.T) {
	for name, send := range map[string]func(*world){
		"a key for each": func(w *world) { w.crowd(500, chainThrough("b")) },
		"slow legs from a few keys": func(w *world) {
			w.send(1, 40, "a b:30ms a")
			w.send(2, 40, "a b:30ms a")
		},
	} {
		w := newWorld()
		send(w)
		victims := w.send(3, 100, ordinary)
		if w.decide(); !w.hasSettled(victims...) {
			t.Errorf("%s: the victim waits", name)
		}
	}
}

func TestOnlyBundlesThatAreWorthTheirTimeMakeAHeightFull(t *testing.T) {
	for text, wantFull := range map[string]bool{ordinary: true, chainThrough("b"): false} {
		w := newWorld()
		w.crowd(10_000, text)
		w.decide()
		wantWork, wantTook := time.Duration(0), interval/2
		if wantFull {
			wantWork, wantTook = pace, pace+pace/4
		}
		if full, work := w.below.Manifest.Full, schedule.Work(interval, 0, w.below); full != wantFull || work != wantWork || w.took > wantTook {
			t.Errorf("%s: full is %t after %v, and the next height's work is %v", text, full, w.took, work)
		}
	}
}

func TestHeightsAreShorterInASurgeThanInABurst(t *testing.T) {
	w := newWorld()
	w.crowd(30_000, ordinary)
	w.decide()
	if burst := w.took; burst < pace {
		t.Errorf("the first height's passes took only %v", burst)
	}
	for range 3 {
		w.send(1, 20_000, "c")
		if w.decide(); w.took >= pace*9/10 {
			t.Errorf("the passes of height %d took %v", w.state.Height(), w.took)
		}
	}
}

func TestWithTimeForAllTheWindowsAreFull(t *testing.T) {
	w := newWorld()
	for _, text := range []string{"a a", "b b", "c c", "d d"} {
		w.crowd(800, text)
	}
	if run := w.decide().Run; len(run) != 3200 || w.took > 4*w.callTime[0] {
		t.Errorf("%d bundles took %v", len(run), w.took)
	}
}

func TestBundlesThatWaitForAStalledApplicationLengthenNoWait(t *testing.T) {
	w := newWorld()
	w.send(1, 1, "a b:3s")
	w.decide()
	w.stalled = w.stalled.With(1)
	for range 5 {
		w.send(2, 1, "b")
		w.crowd(2000, ordinary)
		w.decide()
		if work := schedule.Work(interval, 0, w.below); work != 0 || w.took != 0 {
			t.Fatalf("the passes took %v, and the next height's work is %v", w.took, work)
		}
	}
}

// After a stall of the chain the cuts are large, and so the heights are long anyway.
func TestPassesKeepUpWithTheBundlesOfALargeCut(t *testing.T) {
	w := newWorld()
	w.send(1, 60_000, "c")
	ids := w.crowd(4000, "a:give b:40us a:take")
	if w.decide(); !w.hasSettled(ids...) {
		t.Error("some are left")
	}
}

func TestABundleThatOverranIsTriedEverLessOften(t *testing.T) {
	w := newWorld()
	w.send(1, 1, "a b:3s")
	var tried []format.Height
	for range 100 {
		foreseen := schedule.Work(interval, 0, w.below) > 0
		if w.decide(); w.took > 0 {
			tried = append(tried, w.state.Height())
		}
		if w.state.Height() > 1 && foreseen != (w.took > 0) {
			t.Fatalf("height %d took %v, which was not foreseen", w.state.Height(), w.took)
		}
	}
	if want := []format.Height{1, 2, 3, 4, 6, 14, 30, 62}; !slices.Equal(tried, want) {
		t.Errorf("it was tried at heights %v, want %v", tried, want)
	}
}

func TestBundlesThatOverranAreRetriedEvenUnderAFlood(t *testing.T) {
	w := newWorld()
	ids := w.crowd(20, "c d:70ms")
	for range 60 {
		w.crowd(250, "a:give b:500us a:take")
		w.decide()
	}
	if !w.hasSettled(ids...) {
		t.Error("some starve")
	}
}

func TestAFalseOverrunCostsABundleNoHeight(t *testing.T) {
	w := newWorld()
	ids := w.send(1, 1, ordinary)
	w.skip(format.Manifest{Overruns: []format.Position{{Ordered: 1}, {Ordered: 1}, {Ordered: 2}, {Ordered: 1, Index: 9}}})
	ids = append(ids, w.send(1, 1, ordinary)...)
	if run := w.decide().Run; len(run) != 2 || run[0].Tx.ID != ids[1] {
		t.Errorf("%d bundles ran, or one that was yet to come was taken for a retry", len(run))
	}
}

func TestAWindowThatCannotFinishInTimeIsHalved(t *testing.T) {
	w := newWorld()
	w.crowd(30, "a:give "+strings.Repeat("b:100us ", 14)+"a:take")
	if len(w.decide().Run) == 0 {
		t.Error("nothing settles")
	}
}

func TestTheWindowsOfAChainShrink(t *testing.T) {
	w := newWorld()
	w.callTime = [4]time.Duration{}
	w.crowd(300, chainThrough("b"))
	w.decide()
	if perBundle := w.items / 300; perBundle > 150 {
		t.Errorf("each bundle of the chain ran %d times", perBundle)
	}
}

// After a failed call nobody knows what state the application is in.
func TestAnApplicationWhoseCallFailsIsNotCalledAgainAtThatHeight(t *testing.T) {
	w := newWorld()
	w.failing = w.failing.With(3)
	w.crowd(20, "c d")
	ids := w.crowd(20, "b c")
	if w.decide(); w.failures != 1 || !w.hasSettled(ids...) {
		t.Errorf("it was called %d times, or it held up the bundles of others", w.failures)
	}
	if overruns := w.below.Manifest.Overruns; len(overruns) > 0 {
		t.Errorf("%d bundles are blamed", len(overruns))
	}
}

func TestAPassIsBoundedInBytes(t *testing.T) {
	w := newWorld()
	fat := "a:" + strings.Repeat("x", format.MaxBundleCallBytes/2)
	ids := w.crowd(1000, fat+" "+fat)
	if w.decide(); !w.hasSettled(ids...) || w.mostBytes > 9<<18 {
		t.Errorf("a pass sends %d bytes", w.mostBytes)
	}
}

// The chain has a key for each link, and is too long for a height's turns to find them all.
// It takes few new links to keep it so, since few settle.
func TestALongChainStarvesNoNewBundle(t *testing.T) {
	w := newWorld()
	w.crowd(8000, chainThrough("b"))
	w.decide()
	var victims []format.ID
	for height := range 9 {
		w.crowd(20, chainThrough("b"))
		victims = append(victims, w.crowd(20, ordinary)...)
		if height%3 == 0 {
			w.skip(format.Manifest{})
		} else if w.decide(); !w.hasSettled(victims...) {
			t.Fatalf("they did not settle at height %d", w.state.Height())
		}
	}
}

// One proposer lists the victims as overruns, behind bundles that take a whole retry each.
// Honest proposers carry that list on.
func TestAFalseOverrunDoesNotWaitBehindTheTrueOnesOfOtherApplications(t *testing.T) {
	w := newWorld()
	w.crowd(format.MaxOverruns/2, "a d:3s")
	victims := w.crowd(format.MaxOverruns/2, ordinary)
	var hints format.Manifest
	for index := range format.MaxOverruns {
		hints.Overruns = append(hints.Overruns, format.Position{Ordered: 1, Index: index})
	}
	w.skip(hints)
	for w.state.Height() < 400 && !w.hasSettled(victims...) {
		w.decide()
	}
	if height := w.state.Height(); height > 3 {
		t.Errorf("they waited until height %d", height)
	}
	if listed := len(w.below.Manifest.Overruns); listed != format.MaxOverruns/2 {
		t.Errorf("%d bundles are listed", listed)
	}
}

func TestAQuotaServesTheOldestAndTheLightestAndHoldsUpNoOtherApplication(t *testing.T) {
	w := newWorld()
	w.quotas.Set(0, 1)
	flood := w.send(1, 100, "a:10ms b")
	w.decide()
	light := w.send(2, 1, "a b")
	for range 8 {
		others := w.send(3, 20, "b c")
		if run := len(w.decide().Run); run != len(others)+1 || !w.hasSettled(others...) || w.took > 25*time.Millisecond {
			t.Fatalf("%d bundles have settled, in %v", run, w.took)
		}
		if !w.below.Manifest.Full {
			t.Fatal("the door is not told that bundles lack time")
		}
		w.send(1, 10, "a:10ms b")
	}
	if !w.hasSettled(light...) || !w.hasSettled(flood[:4]...) {
		t.Error("the light payer or the oldest bundles still wait")
	}
}

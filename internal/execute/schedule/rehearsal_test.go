package schedule_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
)

// rehearse scouts what waits and what has been sent so far, and returns how long that took.
func (w *world) rehearse() (took time.Duration) {
	backlog := w.state.Backlog()
	w.rehearsal.Follow(&backlog, w.below)
	for _, tx := range w.cut {
		b, _ := bundle.New(network, format.Position{}, tx)
		w.rehearsal.Expect(b)
	}
	for pass, ok := w.rehearsal.Next(everyApp); ok; pass, ok = w.rehearsal.Next(everyApp) {
		replies, longest := w.run([]toy{{0}, {0}, {0}, {0}}, pass)
		w.rehearsal.Observe(pass, replies)
		took += longest
	}
	return took
}

// busyWorld returns a world above a megablock that has run many bundles.
func busyWorld() *world {
	w := newWorld()
	w.crowd(3000, "a b")
	w.decide()
	return w
}

const long = "a:give b c d a:take"

func TestRehearsedBundlesTakeOnePassAWindow(t *testing.T) {
	w := busyWorld()
	ids := w.crowd(1200, long)
	w.rehearse()
	if w.decide(); !w.hasSettled(ids...) || w.passes > 3 {
		t.Errorf("they took %d passes", w.passes)
	}
}

func TestBundlesThatMissedTheRehearsalAreScoutedTogether(t *testing.T) {
	w := newWorld()
	w.crowd(1200, long)
	w.decide()
	var ids []format.ID
	// Each payer is heavier than the last, so the late bundles lie all over the windows.
	for payer := range 48 {
		ids = append(ids, w.send(payer, payer+1, long)...)
	}
	w.rehearse()
	for payer := range 48 {
		ids = append(ids, w.send(payer, 1, long)...)
	}
	if w.decide(); !w.hasSettled(ids...) || w.passes > 5+1 {
		t.Errorf("they took %d passes", w.passes)
	}
}

// No one application takes a whole call for these, but together they would take the pace.
func TestCostlyBundlesThatMissTheRehearsalHoldUpNoOthers(t *testing.T) {
	w := busyWorld()
	for range 4 {
		ids := w.crowd(600, "a:give b a:take")
		w.rehearse()
		w.crowd(60, "a:give c:400us d:400us b:400us a:400us a:take")
		if w.decide(); !w.hasSettled(ids...) {
			t.Fatalf("they wait at height %d", w.state.Height())
		}
	}
}

func TestARehearsalTakesInNoMoreThanATranscriptHolds(t *testing.T) {
	w := newWorld()
	w.crowd(25_000, "a b")
	if w.rehearse(); w.items >= 2*25_000 {
		t.Errorf("it ran %d legs", w.items)
	}
}

func TestARehearsalPaysForOneCostlyBundleOfAnApplicationAtMost(t *testing.T) {
	w := newWorld()
	w.crowd(100, "c d:3s")
	ids := w.crowd(100, ordinary)
	if took := w.rehearse(); took > 60*time.Millisecond {
		t.Errorf("it took %v", took)
	}
	if w.decide(); !w.hasSettled(ids...) {
		t.Error("the others wait")
	}
}

func TestARehearsalLeavesListedOverrunsAlone(t *testing.T) {
	w := newWorld()
	w.send(1, 1, "a b:3s")
	w.decide()
	if took := w.rehearse(); took > 0 {
		t.Errorf("it took %v", took)
	}
}

func TestABundleThatWaitsIsScoutedOnce(t *testing.T) {
	w := busyWorld()
	w.crowd(15_000, ordinary)
	w.rehearse()
	if left := w.decide().Waiting().Len(); left == 0 {
		t.Fatal("none waits")
	}
	w.rehearsal.Inherit(w.scheduler)
	if took := w.rehearse(); took > 0 {
		t.Errorf("the next rehearsal took %v", took)
	}
}

// These take the passes no time, but each of their five legs must still be checked and hashed.
// The cut has taken over a quarter of the pace.
func TestThePaceOfASurgeCountsTheConfirmation(t *testing.T) {
	w := busyWorld()
	for part := range w.callTime {
		w.callTime[part] = 8 * time.Millisecond
	}
	w.crowd(15_000, long)
	w.rehearse()
	if run := len(w.decide().Run); run < 2000 || w.took+time.Duration(run)*5*2*time.Microsecond > pace*3/4 {
		t.Errorf("%d ran in %v", run, w.took)
	}
}

// All at once they would outlast a call, and the rehearsal would give up on their application.
func TestARehearsalTakesBundlesInALittleAtATime(t *testing.T) {
	w := newWorld()
	w.crowd(3000, "a:give b:40us a:take")
	if took := w.rehearse(); took < 3000*40*time.Microsecond {
		t.Errorf("it ended after %v", took)
	}
}

func TestManyStragglersAreLeftToTheirOwnWindows(t *testing.T) {
	var took [2]time.Duration
	for rehearsed := range took {
		w := newWorld()
		w.crowd(rehearsed, ordinary)
		w.rehearse()
		w.crowd(2000, ordinary)
		w.decide()
		took[rehearsed] = w.took
	}
	if took[1] > took[0]*11/10 {
		t.Errorf("the passes took %v after a rehearsal of one bundle, and %v without", took[1], took[0])
	}
}

// A turn of their own would run each of their legs once more, and spare no window a pass.
func TestStragglersThatAreMostOfAWindowAreLeftToIt(t *testing.T) {
	var items [2]int
	for rehearsed := range items {
		w := newWorld()
		w.crowd(rehearsed, ordinary)
		w.rehearse()
		w.crowd(500, ordinary)
		w.items = 0
		w.decide()
		items[rehearsed] = w.items
	}
	if items[1] > items[0]*11/10 {
		t.Errorf("%d items ran after a rehearsal of one bundle, and %d without", items[1], items[0])
	}
}

// They are under a quarter of the bundles, but their turn would take more of the pace than the rehearsal has saved.
func TestMoreStragglersThanAWindowHoldsAreLeftToTheirOwn(t *testing.T) {
	var ran [2]int
	for rehearsed := range ran {
		w := busyWorld()
		w.crowd(4000, ordinary)
		if rehearsed == 1 {
			w.rehearse()
		}
		w.crowd(900, ordinary)
		ran[rehearsed] = len(w.decide().Run)
	}
	if ran[1] < ran[0] {
		t.Errorf("%d ran after a rehearsal, and %d without", ran[1], ran[0])
	}
}

// largest returns a bundle of so many legs whose calls have all the bytes that they may.
func largest(legs int) string {
	call := strings.Repeat("x", (format.MaxBundleCallBytes-len("givetake"))/(legs-2))
	return "a:give " + strings.Repeat("b:"+call+" ", legs-2) + "a:take"
}

func TestTheLargestBundlesAreRehearsedAndScoutedInBoundedPasses(t *testing.T) {
	for _, legs := range []int{3, 8, format.MaxLegs} {
		for _, late := range []int{1, 250} {
			w := busyWorld()
			ids := w.crowd(1000, largest(legs))
			w.rehearse()
			w.crowd(late, largest(legs))
			if w.decide(); w.mostBytes > 9<<18 || w.took > 150*time.Millisecond {
				t.Errorf("%d legs, %d late: a pass sends %d bytes, and all take %v", legs, late, w.mostBytes, w.took)
			}
			if late == 1 && !w.hasSettled(ids...) {
				t.Errorf("%d legs: some that were rehearsed wait", legs)
			}
		}
	}
}

// The applications are running their segments meanwhile, so each call that a pass need not make would hold it up.
func TestARehearsalsPassCallsOnlyTheApplicationsOfNextLegs(t *testing.T) {
	w := newWorld()
	w.send(1, 20, "a:give b c:take")
	w.rehearsal.Follow(&w.order().Backlog, w.below)
	for part := range format.Part(3) {
		pass, _ := w.rehearsal.Next(everyApp)
		if len(pass.Calls) != 1 || pass.Calls[0].Part != part || len(pass.Calls[0].Items) != 20 {
			t.Fatalf("the pass for leg %d makes %d calls", part, len(pass.Calls))
		}
		replies, _ := w.run([]toy{{0}, {0}, {0}, {0}}, pass)
		w.rehearsal.Observe(pass, replies)
	}
}

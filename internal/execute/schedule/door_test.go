package schedule_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/execute/schedule"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// A doorway is a world whose bundles come through a door. A height runs up to capacity of
// them, the lightest first, and what is admitted takes lag heights more to be ordered.
type doorway struct {
	*world
	door     *schedule.Door
	lots     *rand.Rand
	capacity int
	inLanes  [][]*format.Tx
}

func newDoorway(capacity, lag int) *doorway {
	return &doorway{newWorld(), schedule.NewDoor(interval, new(order.Waiting)), rand.New(rand.NewPCG(1, 2)), capacity, make([][]*format.Tx, lag)}
}

func bundleOf(payer int, text string) *bundle.Bundle {
	unsigned := format.Draft{Legs: legs(text)}.Unsigned(address(payer))
	b, _ := bundle.New(network, format.Position{}, must.Get(format.ParseTx(append(unsigned, make([]byte, ed25519.SignatureSize)...))))
	return b
}

// offer returns how many bundles are refused. A negative payer is a new key for each.
func (d *doorway) offer(payer, count int, text string) (refused int) {
	for range count {
		sender := payer
		if payer < 0 {
			sender = 1000 + int(d.salt)
		}
		if retryAfter, ok := d.door.Admit(bundleOf(sender, text), d.lots.Float64()); ok {
			d.send(sender, 1, text)
		} else if refused++; retryAfter < interval {
			panic("a refusal does not say when to retry")
		}
	}
	return refused
}

func (d *doorway) takeCut() {
	d.inLanes = append(d.inLanes, d.cut)
	d.cut, d.inLanes = d.inLanes[0], d.inLanes[1:]
}

// height returns how many bundles it ran. It is full if it leaves some, unless the proposer lies.
func (d *doorway) height(lie func(full bool) bool) int {
	d.takeCut()
	o := d.order()
	ready := slices.DeleteFunc(slices.Collect(o.Waiting.All()), func(b *bundle.Bundle) bool { return b.Apps&d.stalled != 0 })
	slices.SortStableFunc(ready, func(a, b *bundle.Bundle) int { return a.Load - b.Load })
	var transcript format.Transcript
	for _, b := range ready[:min(len(ready), d.capacity)] {
		transcript = append(transcript, format.Entry{Bundle: b.Position, Purses: make([]format.Purse, len(b.Parts))})
	}
	full := len(ready) > d.capacity
	if lie != nil {
		full = lie(full)
	}
	d.door.Advance(d.commit(o, new(format.Manifest), transcript), full)
	return len(transcript)
}

func (d *doorway) waiting() int { return d.below.Settlement.Waiting().Len() }

func TestTheDoorAdmitsWhatTheChainSettles(t *testing.T) {
	slowtest.SkipIfShort(t)
	const capacity = 400
	for _, offered := range []int{500, 1200, 4000} {
		for lag := range 3 {
			t.Run(fmt.Sprint(offered, " offered with a lag of ", lag), func(t *testing.T) {
				d, run, mostWaiting := newDoorway(capacity, lag), 0, 0
				for height := range 110 {
					d.offer(-1, offered, "a b")
					if refused := d.offer(1, 1, "a b c"); refused > 0 {
						t.Fatal("a bundle for other applications is refused")
					}
					if n := d.height(nil); height >= 60 {
						run, mostWaiting = run+n, max(mostWaiting, d.waiting())
					}
				}
				t.Logf("%d ran a height, and at most %d waited", run/50, mostWaiting)
				if run/50 < capacity*9/10 || mostWaiting > 3*capacity {
					t.Error("the door wastes the chain's time, or lets too many wait")
				}
				for height := range 20 {
					if refused := d.offer(-1, capacity/4, "a b"); refused > 0 && height >= 12 {
						t.Fatalf("%d heights after the surge, %d are refused", height, refused)
					}
					d.height(nil)
				}
			})
		}
	}
}

func TestAFewHeavyPayersNarrowTheDoorOnlyForThemselves(t *testing.T) {
	d, refused := newDoorway(1000, 1), 0
	for range 60 {
		for payer := range 20 {
			refused += d.offer(payer, 300, "a b")
		}
		if n := d.offer(-1, 200, "a b"); n > 0 {
			t.Fatalf("%d light payers are refused at height %d", n, d.state.Height())
		}
		d.height(nil)
	}
	if refused == 0 || d.waiting() > 3000 {
		t.Errorf("%d were refused, and %d wait", refused, d.waiting())
	}
}

func TestTwoFalseFullsInARowNarrowTheDoorForOneHeight(t *testing.T) {
	d := newDoorway(0, 0)
	for range 2 {
		d.crowd(3000, "a b")
		d.height(nil)
	}
	d.capacity = 10_000
	d.height(nil)
	if refused := d.offer(-1, 1000, "a b"); refused > 0 {
		t.Errorf("%d are refused after an honest height has run all", refused)
	}
}

func TestTheDoorStaysOpenUnlessTimeIsWhatLacks(t *testing.T) {
	always := func(bool) bool { return true }
	for name, height := range map[string]func(*doorway){
		"an application is behind, while others fill the heights": func(d *doorway) {
			d.stalled = d.stalled.With(1)
			d.send(1, 1, "b")
			d.height(always)
		},
		"a chain is left, and there is time to spare": func(d *doorway) {
			d.capacity = 250
			d.height(func(bool) bool { return false })
		},
		"one proposer in three orders junk of the same flow, runs nothing, and says that it had no time": func(d *doorway) {
			d.capacity = 10_000
			if (d.state.Height()+1)%3 == 0 {
				d.crowd(3000, "a b")
				d.capacity = 0
			}
			d.height(nil)
		},
		"one proposer in three runs nothing, and says that it had no time": func(d *doorway) {
			d.capacity = 1000 * int(min((d.state.Height()+1)%3, 1))
			d.height(nil)
		},
	} {
		d := newDoorway(1000, 0)
		for range 30 {
			if refused := d.offer(-1, 300, "a b"); refused > 0 {
				t.Fatalf("%s: %d are refused at height %d", name, refused, d.state.Height())
			}
			height(d)
		}
	}
}

// The scheduler and the door together, under a crowd in which a few payers send much.
func TestWhatIsAdmittedInASurgeSettlesSoon(t *testing.T) {
	shapes := []string{"a:give b:20us a:take", "a:give b:20us a:take", "a:give b:20us c a:take", "a:give c b:20us d a:take"}
	// About 2,000 settle at each height. The larger surge has piled up before the door can act.
	for offered, mostWait := range map[int]int{1000: 4, 2700: 4, 4500: 8} {
		d, r := newDoorway(0, 1), rand.New(rand.NewPCG(3, 4))
		for i := range d.callTime {
			d.callTime[i] = 5 * time.Millisecond
		}
		payers, waits := rand.NewZipf(r, 1.01, 1, 50_000), []int(nil)
		for range 30 {
			for range offered {
				d.offer(int(payers.Uint64()), 1, shapes[r.IntN(len(shapes))])
			}
			d.takeCut()
			s := d.decide()
			d.door.Advance(s, d.below.Manifest.Full)
			for _, b := range s.Run {
				waits = append(waits, int(d.state.Height()-b.Position.Ordered))
			}
		}
		slices.Sort(waits)
		if p99 := waits[len(waits)*99/100]; p99 > mostWait || len(waits) < 29*min(offered, 2000)*85/100 || d.waiting() > 2*len(waits)/29 {
			t.Errorf("of %d a height, %d settled with a p99 of %d heights, and %d wait", offered, len(waits), p99, d.waiting())
		}
	}
}

// The bundles wait in every class of every set that has the application, and others fill the heights.
func TestBundlesThatWaitForAnApplicationNarrowNoOthersDoor(t *testing.T) {
	d := newDoorway(1000, 0)
	d.stalled = d.stalled.With(0)
	for range 30 {
		for _, text := range []string{"a b", "a b c", "a b d", "a b c d"} {
			for more := range 8 {
				d.offer(-1, 2, text+strings.Repeat(" b", more))
			}
		}
		if refused := d.offer(-1, 20, strings.Repeat("b ", 12)); refused > 0 {
			t.Fatalf("%d are refused at height %d", refused, d.state.Height())
		}
		d.height(func(bool) bool { return true })
	}
}

// A height takes three times as long as usual, and so its cut makes the next one long too.
func TestAHiccupInASteadyFlowHasNothingRefused(t *testing.T) {
	d := newDoorway(2000, 1)
	payers := rand.NewZipf(rand.New(rand.NewPCG(3, 4)), 1.01, 1, 50_000)
	for _, offered := range append([]int{1500, 1500, 4500, 2500}, slices.Repeat([]int{1500}, 9)...) {
		for range offered {
			if d.offer(int(payers.Uint64()), 1, "a b") > 0 {
				t.Fatalf("a bundle is refused at height %d, while %d wait", d.state.Height(), d.waiting())
			}
		}
		d.height(nil)
	}
	if d.waiting() > 0 {
		t.Errorf("%d still wait", d.waiting())
	}
}

func TestASmallFlowThatStandsBesideALargeOneIsNarrowed(t *testing.T) {
	d := newDoorway(1020, 1)
	for range 60 {
		d.offer(1, 40, "a c")
		refused := d.offer(-1, 1000, "a b")
		if d.height(nil); refused > 0 || d.waiting() > 500 {
			t.Fatalf("at height %d, %d others are refused and %d wait", d.state.Height(), refused, d.waiting())
		}
	}
}

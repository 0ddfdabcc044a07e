package schedule_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute/schedule"
)

type step struct {
	name string
	run  func()
}

// stepsBeside returns the steps of an empty height, beside a backlog that it leaves alone.
func stepsBeside(waiting int) []step {
	w, payers := newWorld(), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 500_000)
	for range waiting / 2000 {
		for range 2000 {
			w.send(int(payers.Uint64()), 1, ordinary)
		}
		w.skip(format.Manifest{})
	}
	ordering, segments := w.order(), make([]int, len(network.Applications))
	settlement := must.Get(ordering.Settle(segments, nil))
	door, record := schedule.NewDoor(interval, settlement.Waiting()), settlement.Record(&format.Manifest{Height: ordering.Height}, network.Window)
	return []step{
		{"Order", func() { w.order() }},
		{"FirstPass", func() {
			schedule.New(ordering, everyApp, w.below, schedule.LimitsFor(interval, schedule.Cut{}, time.Hour)).Next()
		}},
		{"Settle", func() { must.Get(ordering.Settle(segments, nil)) }},
		{"After", func() { w.state.After(settlement) }},
		{"Door", func() { door.Advance(settlement, true) }},
		{"Leftovers", func() { must.Get(record.Leftovers(network, nil)) }},
	}
}

func BenchmarkBacklog(b *testing.B) {
	for _, waiting := range []int{2000, 100_000} {
		for _, step := range stepsBeside(waiting) {
			b.Run(fmt.Sprintf("%d/%s", waiting, step.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					step.run()
				}
			})
		}
	}
}

// All that grows is the head, which names each waiting bundle in one byte.
func TestAHeightCopiesNoBacklog(t *testing.T) {
	allocated := func(waiting int) int {
		var before, after runtime.MemStats
		steps := stepsBeside(waiting)
		runtime.ReadMemStats(&before)
		for _, step := range steps {
			step.run()
		}
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	if more := allocated(100_000) - allocated(2000); more > 3*100_000 {
		t.Errorf("beside 100,000 bundles a height allocates %d bytes more than beside 2,000", more)
	}
}

// Here every page has one bundle that is lighter than all the others.
func TestALineReadsOnlySoMuchOfTheBacklog(t *testing.T) {
	allocated := func(pages int) int {
		w := newWorld()
		for payer := range pages {
			w.crowd(1, ordinary)
			w.send(payer, 1023, ordinary)
		}
		w.skip(format.Manifest{})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.decide()
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	small, large := allocated(25), allocated(120)
	if t.Log(small, large); large-small > 95*1024*16 {
		t.Errorf("beside 120 pages a height allocates %d bytes more than beside 25", large-small)
	}
}

package report_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/report"
)

// A third of 100 validators send the largest messages, all about one application, and never name an input twice.
func TestAFloodOfReportsKeepsLittle(t *testing.T) {
	const liars, messages = 33, 3
	var sent, reports int
	largest := func() []byte {
		standings := make([]report.Standing, format.MaxApps)
		for i := range standings {
			for range report.MaxReports {
				reports++
				standings[i].Reports = append(standings[i].Reports, report.Report{Input: format.Sum(fmt.Append(nil, reports))})
			}
		}
		return report.Encode(standings)
	}
	var flood [][]byte
	for range liars * messages {
		flood = append(flood, largest())
	}

	var before, after runtime.MemStats
	tally := newTally(slices.Repeat([]int64{1}, 100)...)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i, message := range flood {
		sent += len(message)
		for _, standing := range must.Get(report.Parse(message)) {
			tally.Add(i%liars, standing)
		}
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	kept, allocated := int(after.HeapAlloc)-int(before.HeapAlloc), int(after.TotalAlloc-before.TotalAlloc)
	t.Logf("%d MB of reports allocated %d MB, and %d kB are kept", sent>>20, allocated>>20, kept>>10)
	if kept > 4<<20 || allocated > 8*sent || len(tally.Disputed()) > 0 {
		t.Fail()
	}
	runtime.KeepAlive(flood)
}

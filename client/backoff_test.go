package client

import (
	"testing"
	"time"
)

func TestRetriesKeepPaceWithTheirApplicationsReceipts(t *testing.T) {
	const interval, quick, tardy = 125 * time.Millisecond, 300 * time.Millisecond, time.Second
	b, now := new(backoff), time.Unix(1e9, 0)
	flooded, other := footprintOf(1), footprintOf(2)
	want := func(what string, f footprint, waited time.Duration, retries int) {
		t.Helper()
		allowed := 0
		for b.allow(f, waited, now) {
			allowed++
		}
		if allowed != retries {
			t.Errorf("%s: %d retries, want %d", what, allowed, retries)
		}
	}
	settle := func(f footprint, took time.Duration) {
		for range 100 {
			b.settle(f, took, interval, now)
		}
	}
	b.refuse(flooded, now)
	want("without traffic", flooded, time.Minute, freeHedges)
	settle(other, quick)
	want("after another's receipts", flooded, time.Minute, 0)
	settle(flooded, quick)
	want("after prompt receipts", flooded, time.Minute, 200)
	settle(flooded, tardy)
	want("after tardy receipts", flooded, time.Minute, 25)
	for range 101 {
		b.begin(flooded, now)
	}
	want("old ones after new requests", flooded, defaultAfter, 0)
	want("new ones after new requests", flooded, time.Second, 30+freeHedges)
	want("the other", other, time.Minute, 200+freeHedges)

	now = now.Add(time.Minute)
	want("after a rest", flooded, time.Minute, freeHedges-1)
	settle(flooded, tardy)
	want("after tardy receipts, long after the last refusal", flooded, time.Minute, 200)
	settle(flooded, 2*tardy)
	want("after very tardy ones", flooded, time.Minute, 25)
}

package engine

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
)

// A stallingCopy begins no call before a time that all copies share.
type stallingCopy struct {
	protocol.Application
	until *atomic.Int64 // Unix nanoseconds
}

func (c stallingCopy) Execute(ctx context.Context, request protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	if stall := time.Until(time.Unix(0, c.until.Load())); stall > 0 && !wait.Sleep(ctx, stall) {
		return protocol.ExecuteResponse{}, ctx.Err()
	}
	return c.Application.Execute(ctx, request)
}

// longestHeight returns the longest time without a new height during a span.
func (w *town) longestHeight(span time.Duration) (longest time.Duration) {
	height, since := w.nodes[1].Height(), time.Now()
	for end := since.Add(span); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if now := w.nodes[1].Height(); now > height {
			height, since = now, time.Now()
		}
		longest = max(longest, time.Since(since))
	}
	return longest
}

// One application stalls on every validator, at each moment of a height in turn.
func TestAStalledApplicationCostsBystandersOneShortWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	inTown(t, 4, func(t *testing.T, w *town) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var until atomic.Int64
		for i, n := range w.nodes {
			n.apps[1] = stallingCopy{slowCopy{n.apps[1], 8 * time.Millisecond}, &until}
			w.start(i, nil)
		}
		go w.trickle(ctx, []format.Leg{work("main", 0)}, []format.Leg{work("side", 0)}, []format.Leg{work("main", 0), work("side", 0)})
		time.Sleep(5 * time.Second)
		calm := w.longestHeight(2 * time.Second)

		var longest []time.Duration
		for offset := time.Duration(0); offset < calm; offset += 7 * time.Millisecond {
			_ = w.nodes[1].Await(ctx, w.nodes[1].Height()+1)
			time.Sleep(offset)
			until.Store(time.Now().Add(time.Second).UnixNano())
			longest = append(longest, w.longestHeight(2*time.Second))
			time.Sleep(2 * time.Second)
		}
		t.Logf("a calm height takes %v, and the longest of each stall %v", calm, longest)
		// A failed round is a trip, one patience of 100 ms and two trips of votes. Then comes a calm height.
		if worst := slices.Max(longest); worst > calm+270*time.Millisecond {
			t.Errorf("a height took %v", worst)
		}
	})
}

package scenes

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A crowd is validators in four regions 80 ms apart, with unlimited bandwidth.
type crowd struct {
	members [100]network
	served  [100]atomic.Int64 // replies with data
}

func (c *crowd) join(self mesh.Peer) *network {
	c.members[self] = network{self: self, call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
		trip := 40 * time.Millisecond
		if to%4 == self%4 {
			trip = time.Millisecond
		}
		wait.Sleep(ctx, trip)
		reply, err := c.members[to].served(ctx, self, request)
		if !wait.Sleep(ctx, trip) {
			return nil, ctx.Err()
		}
		if len(reply) > len(notYet()) {
			c.served[to].Add(1)
		}
		return reply, err
	}}
	return &c.members[self]
}

// Validators 0 to 32 of 100 lack 215 heights, and
// the chain goes on. Each takes 20 ms to run a height, so none can be back before 4.9 s.
func TestAThirdThatWakesTogetherDoesNotWaitForItself(t *testing.T) {
	slow(t)
	const (
		all, woken, missed = 100, 33, 215
		interval, running  = 140 * time.Millisecond, 20 * time.Millisecond
		limit              = 6 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var heights sync.Map
		g := historytest.Genesis(all, 2, 480)
		k, tip, c := newKeeper(t, g), new(engine), new(crowd)
		grow := func() {
			h := k.decide(8, from(woken, all)...)
			if heights.Store(h.Manifest.Height, h); h.Manifest.Height >= missed { // An engine that is behind jumps to the tip.
				tip.learn(h)
			}
		}
		for range missed {
			grow()
		}
		var configs [all]catchup.Config
		var sources [all]feed.Catchup
		for i := range sources {
			// Those that stayed awake share a history.
			configs[i] = catchup.Config{Genesis: g, Network: c.join(mesh.Peer(i)), History: k.store, Log: k.log, Engine: tip}
			if i < woken {
				configs[i].History, configs[i].Log = catchuptest.OpenInMemory(t, g)
			}
			sources[i] = start(t, configs[i])
		}

		var tasks sync.WaitGroup
		tasks.Go(func() {
			for wait.Sleep(ctx, interval) {
				grow()
			}
		})
		began, took := time.Now(), make([]time.Duration, woken)
		var back atomic.Int32
		for i, s := range sources[:woken] {
			tasks.Go(func() {
				for height := format.Height(1); ; height++ {
					if took[i] == 0 && height+feed.LiveLag > tip.Newest() {
						if took[i] = time.Since(began); back.Add(1) == woken {
							cancel()
						}
					}
					for height > tip.Newest() && wait.Sleep(ctx, running) {
					}
					if took[i] == 0 {
						if _, err := s.Replay(ctx, height); err != nil {
							took[i] = time.Since(began)
							return
						}
						s.Passed(height)
					}
					if !wait.Sleep(ctx, running) {
						return
					}
					stored, _ := heights.Load(height)
					h := stored.(*historytest.Height)
					h.Log(t, configs[i].Log)
					h.Write(t, configs[i].History)
				}
			})
		}
		tasks.Wait()

		var total, most int64
		for i := range c.served {
			total, most = total+c.served[i].Load(), max(most, c.served[i].Load())
		}
		t.Logf("back after %v to %v; %d pages served, %d by the busiest peer", slices.Min(took), slices.Max(took), total, most)
		// A peer's rate is bounded, so a crowd must not all turn to the same few.
		if mean := total / (all - woken); most > 4*mean {
			t.Errorf("one peer served %d pages, and the mean is %d", most, mean)
		}
		if slowest := slices.Max(took); slowest > limit {
			t.Errorf("the last validator was back after %v", slowest)
		}
	})
}

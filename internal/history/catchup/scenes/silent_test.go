package scenes

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A validator among 100 has trailed by 25 heights for a while, and all peers have served it. Then a third stop answering,
// all requests or some, and the chain soon waits for it. Its lanes lack a batch of every height, and it runs one in 30 ms.
func TestATrailingValidatorIsNotHeldUpByASilentThird(t *testing.T) {
	slow(t)
	t.Run("falls silent", func(t *testing.T) { trailBesideASilentThird(t, 20, 1) })
	t.Run("begins to answer at times", func(t *testing.T) { trailBesideASilentThird(t, 20, 2) })
	t.Run("has always answered at times", func(t *testing.T) { trailBesideASilentThird(t, 0, 2) })
}

// trailBesideASilentThird runs some heights at the chain's pace, before the faulty leave one request in so many unanswered.
func trailBesideASilentThird(t *testing.T, before int, oneIn byte) {
	const (
		all, lag, after, seeds = 100, 25, 10, 20
		running, limit         = 30 * time.Millisecond, time.Second
	)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(all, 2, 480)
		k := newKeeper(t, g)
		var heights []*historytest.Height
		for range lag + before + after {
			heights = append(heights, k.decide(100, from(1, all)...))
		}
		var waits []time.Duration
		for seed := range uint64(seeds) {
			faulty, tip, began := rand.New(rand.NewPCG(seed, 0)).Perm(all), new(engine), time.Now()
			onset := began.Add(time.Duration(before) * interval)
			n := &network{call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
				if faulty[to] < all/3 && !time.Now().Before(onset) && format.Sum(append(slices.Clip(request), byte(to)))[0]%oneIn == 0 {
					<-ctx.Done()
				}
				if trip := []time.Duration{2, 80, 80, 80}[to%4]; !wait.Sleep(ctx, trip*time.Millisecond) {
					return nil, ctx.Err()
				}
				return k.answer(ctx, request)
			}}
			for i, h := range heights[lag-1:] {
				time.AfterFunc(time.Duration(i)*interval, func() { tip.learn(h) })
			}
			s := start(t, catchup.Config{Genesis: g, Network: n, Engine: tip, Held: func(format.Hash) *format.Batch { return nil }})
			var waited time.Duration
			for _, h := range heights {
				asked := time.Now()
				must.Get(s.Replay(t.Context(), h.Manifest.Height))
				if s.Passed(h.Manifest.Height); asked.Before(onset) {
					time.Sleep(interval)
				} else {
					waited += time.Since(asked)
					time.Sleep(running)
				}
			}
			waits = append(waits, waited)
		}
		slices.Sort(waits)
		if t.Log(waits); slices.Max(waits) > limit {
			t.Errorf("it waits up to %v in all for its last heights", slices.Max(waits))
		}
	})
}

// The same on a machine that reads every reply late, and at one time none for two seconds, which looks like a full link.
// It has caught up from many peers before. After a stall it lacks 14 heights at once, and the chain makes 12 more without it.
func TestAStarvedValidatorIsNotHeldUpByASilentThird(t *testing.T) {
	slow(t)
	t.Run("falls silent before the node knows that it is starved", func(t *testing.T) { starveBesideASilentThird(t, false, 1) })
	t.Run("begins to answer at times", func(t *testing.T) { starveBesideASilentThird(t, true, 2) })
}

func starveBesideASilentThird(t *testing.T, busy bool, oneIn byte) {
	const (
		all, before, lag, after, seeds = 100, 100, 14, 12, 20
		running, limit                 = 150 * time.Millisecond, 800 * time.Millisecond
	)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(all, 2, 480)
		k := newKeeper(t, g)
		var heights []*historytest.Height
		for range before + lag + after {
			heights = append(heights, k.decide(20, from(1, all)...))
		}
		var waits []time.Duration
		for seed := range uint64(seeds) {
			var silent atomic.Bool
			faulty, tip, thaw := rand.New(rand.NewPCG(seed, 0)).Perm(all), new(engine), time.Now().Add(2*time.Second)
			n := &network{call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
				lot := format.Sum(append(slices.Clip(request), byte(to)))
				if faulty[to] < all/3 && silent.Load() && lot[1]%oneIn == 0 {
					<-ctx.Done()
				}
				unread := time.Duration(lot[0]) * time.Millisecond
				if trip := []time.Duration{2, 80, 80, 80}[to%4] * time.Millisecond; !wait.Sleep(ctx, max(trip+unread, time.Until(thaw))) {
					return nil, ctx.Err()
				}
				return k.answer(ctx, request)
			}}
			s := start(t, catchup.Config{Genesis: g, Network: n, Engine: tip, Held: func(format.Hash) *format.Batch { return nil }, Busy: func() bool { return busy }})
			replay := func(heights []*historytest.Height) (waited time.Duration) {
				for _, h := range heights {
					asked := time.Now()
					must.Get(s.Replay(t.Context(), h.Manifest.Height))
					s.Passed(h.Manifest.Height)
					waited += time.Since(asked)
					time.Sleep(running)
				}
				return waited
			}
			for _, h := range heights[:before] {
				tip.learn(h)
			}
			replay(heights[:before])
			silent.Store(true)
			for _, h := range heights[before : before+lag] {
				tip.learn(h)
			}
			for i, h := range heights[before+lag:] {
				time.AfterFunc(time.Duration(i+1)*running, func() { tip.learn(h) })
			}
			waits = append(waits, replay(heights[before:]))
		}
		var mean time.Duration
		for _, waited := range waits {
			mean += waited / seeds
		}
		if t.Log(mean, slices.Max(waits)); mean > limit {
			t.Errorf("it waits %v on average for its last heights: %v", mean, waits)
		}
	})
}

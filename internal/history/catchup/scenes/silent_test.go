package scenes

import (
	"context"
	"math/rand/v2"
	"slices"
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

package scenes

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// The chain makes 20 heights a second, of twelve applications. Round trips take 80 ms.
func TestABackfillIsSeveralTimesAsFastAsTheChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, c := range []struct{ validators, heights, txs, least int }{{4, 600, 50, 60}, {25, 400, 50, 60}, {4, 300, 1500, 45}} {
		t.Run(fmt.Sprintf("%d validators, %d transactions a height", c.validators, c.txs), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const window = 100
				g := historytest.Genesis(c.validators, 12, window)
				k, tip, snapshot := newKeeper(t, g), new(engine), history.Snapshot{}
				for range c.heights {
					tip.learn(k.decide(c.txs))
				}
				for height := k.Height() - window; height <= k.Height(); height++ {
					snapshot[height] = history.Past{Certificate: must.Get(k.store.Certificate(height)), Record: must.Get(k.store.Record(height))}
				}
				store, log := catchuptest.OpenInMemory(t, g)
				must.Do(store.Install(snapshot))

				calls := limited(func(mesh.Peer) int { return mesh.MaxSyncCalls }, func(ctx context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
					if !wait.Sleep(ctx, 80*time.Millisecond) {
						return nil, ctx.Err()
					}
					return k.answer(ctx, request)
				})
				s, began := catchup.New(catchup.Config{Genesis: g, Network: &network{call: calls}, History: store, Log: log, Engine: tip}), time.Now()
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				running.Go(func() { must.Do(s.Run(t.Context())) })
				for store.Oldest() > 1 && time.Since(began) < time.Minute {
					time.Sleep(interval)
				}
				pace := float64(k.Height()+1-store.Oldest()) / time.Since(began).Seconds()
				if t.Logf("%.0f heights a second", pace); pace < float64(c.least) {
					t.Errorf("want at least %d", c.least)
				}
				for height := format.Height(1); height <= k.Height(); height += 37 {
					must.Get(store.Megablock(t.Context(), height, true))
				}
			})
		})
	}
}

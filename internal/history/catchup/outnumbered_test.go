package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// The only honest validator has over two thirds of the power. The faulty ask it for a full height again
// and again, while a follower replays. Its rate is shared by heads, however little power they have.
func TestSmallFaultyValidatorsLeaveAReplayEnoughOfTheServingRate(t *testing.T) {
	const (
		empty, full    format.Height = 1, 2
		interval, span               = 100 * time.Millisecond, 2 * time.Second
	)
	for name, c := range map[string]struct {
		faulty, rate int
		replayed     format.Height
		marked       bool
	}{
		"control, three beside an idle chain, at a quarter of the rate": {faulty: 3, rate: DefaultServeRate / 4, replayed: empty},
		"control, three beside a busy chain":                            {faulty: 3, replayed: full},
		"33 beside a busy chain":                                        {faulty: 33, replayed: full, marked: true},
	} {
		t.Run(name, func(t *testing.T) {
			tooSlow := t.Errorf
			if c.marked {
				tooSlow = knownbug.Expect(t, "many small faulty validators leave a replay too little of a lone honest one's serving rate").Errorf
			}
			synctest.Test(t, func(t *testing.T) {
				store := storeOf(t, append([]int{0, 4000}, make([]int, freshHeights)...)...)
				server := newServer(Config{History: store, ServeRate: c.rate}, newMetrics(nil, nil))
				replayer := mesh.Peer(c.faulty)
				server.past.Charge(replayer+1, burstBytes)
				ctx, cancel := context.WithTimeout(t.Context(), span)
				defer cancel()
				var (
					heights atomic.Int64
					callers sync.WaitGroup
				)
				call := func(peer mesh.Peer, height format.Height) {
					for ctx.Err() == nil {
						reply, err := server.answer(ctx, peer, request{kind: kindMegablock, height: height}.encode())
						if err == nil && peer == replayer && must.Get(parsePage(reply)).verdict == served {
							heights.Add(1)
						}
					}
				}
				for range turnsEach {
					callers.Go(func() { call(replayer, c.replayed) })
					for peer := range replayer {
						callers.Go(func() { call(peer, full) })
					}
				}
				callers.Wait()
				got, committed := heights.Load(), int64(span/interval)
				t.Logf("%d heights of %d bytes in %v", got, must.Get(store.VolumeOf(c.replayed)), span)
				if got == 0 {
					t.Error("the replay got nothing")
				} else if got <= committed {
					tooSlow("the replay got %d heights while the chain commits %d", got, committed)
				}
			})
		})
	}
}

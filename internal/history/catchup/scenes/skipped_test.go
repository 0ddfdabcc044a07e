package scenes

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// An application has passed over a height. A liar lists it at once and then denies it, long before the others' inventories come.
func TestALiarThatAnswersFirstCannotHaveSkippedReceiptsCalledPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liar, honestTrip = 1, 2 * time.Second
		g := historytest.Genesis(4, 1, 480)
		k, tip := newKeeper(t, g), new(engine)
		store, log := catchuptest.OpenInMemory(t, g)
		h := k.decide(2)
		tip.learn(h)
		h.Log(t, log)
		h.Write(t, store, 0)
		must.Do(store.Skip(0, 1))

		denied := make(chan struct{})
		deny := sync.OnceFunc(func() { close(denied) })
		n := &network{call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
			if to == liar && !asksForInventory(request) {
				deny()
				return gone(), nil
			} else if to != liar && !wait.Sleep(ctx, honestTrip) {
				return nil, ctx.Err()
			}
			return k.answer(ctx, request)
		}}
		s := catchup.New(catchup.Config{Genesis: g, Network: n, History: store, Log: log, Engine: tip})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { must.Do(s.Run(t.Context())) })

		<-denied
		for began := time.Now(); ; time.Sleep(interval) {
			_, err := store.Results(1, 0)
			if store.Oldest() > 1 || err != nil && (!errors.Is(err, history.ErrNotYet) || time.Since(began) > 5*honestTrip) {
				t.Fatalf("%v after the lie its receipts start at height %d, and a read says: %v", time.Since(began), store.Oldest(), err)
			} else if err == nil {
				return
			}
		}
	})
}

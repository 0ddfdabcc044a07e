package scenes

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

const liveValidators, liveMissed, liveHeightBytes = 10, 150, 100_000

// The link carries 2.2 times the chain's bytes, so the node can be back in 11 s, unless it also fetches
// what it is being sent. The certificates are small, and overtake the batches.
func TestAValidatorOnAFullLinkDoesNotFetchTheBatchesThatAreOnTheirWay(t *testing.T) {
	returnOnAFullLink(t, liveMissed, 22*liveHeightBytes, 20*time.Second, t.Errorf)
}

// With 1.6 times the chain's bytes it could be back in 25 s, and with 1.4 times in 38 s. The lanes are then still late long after the last request.
func TestAValidatorGainsOnALinkWithLessThanTwiceTheChainsBytes(t *testing.T) {
	returnOnAFullLink(t, liveMissed, 16*liveHeightBytes, 50*time.Second, t.Errorf)
	returnOnAFullLink(t, liveMissed, 14*liveHeightBytes, 50*time.Second, t.Errorf)
}

// It has the lanes pause until it is 16 s behind, and so could be back in 67 s. While it hovers there, it is sent some heights and not others.
func TestAValidatorThatIsFarBehindGainsOnSuchALinkToo(t *testing.T) {
	returnOnAFullLink(t, 400, 16*liveHeightBytes, 200*time.Second, t.Errorf)
}

// With 1.2 times the chain's bytes it could be back in 75 s.
func TestAValidatorGainsOnALinkWithAFifthToSpare(t *testing.T) {
	returnOnAFullLink(t, liveMissed, 12*liveHeightBytes, 150*time.Second, t.Errorf)
}

// returnOnAFullLink has a validator's link carry the lanes' new batches beside the history that it asks for.
// Each peer has a connection for either.
func returnOnAFullLink(t *testing.T, missed format.Height, rate int, limit time.Duration, tooSlow func(format string, args ...any)) {
	synctest.Test(t, func(t *testing.T) {
		var (
			passed  atomic.Uint64
			sent    sync.Map     // the heights whose batches were sent live
			arrived sync.Map     // batches, by digest
			copies  atomic.Int64 // requests for the batches of heights that were sent live
			running sync.WaitGroup
		)
		g := historytest.Genesis(liveValidators, 2, 480)
		g.BlockInterval.Duration = interval
		defer running.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		k, tip, link := newKeeper(t, g), new(engine), catchuptest.NewLink(ctx, rate, 2*liveValidators)
		decide := func() {
			h := k.decide(2)
			if h.Manifest.Height >= missed {
				tip.learn(h)
			}
			paused := missed > liveMissed && h.Manifest.Height > format.Height(passed.Load())+160
			if h.Manifest.Height > missed && !paused {
				sent.Store(h.Manifest.Height, true)
				running.Go(func() {
					link.Carry(ctx, liveValidators+int(h.Manifest.Height%liveValidators), liveHeightBytes)
					for _, batch := range h.Batches {
						arrived.Store(batch.Digest, batch)
					}
				})
			}
		}
		for range missed {
			decide()
		}
		running.Go(func() {
			for wait.Sleep(ctx, interval) {
				decide()
			}
		})

		n := &network{call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
			if _, sent := sent.Load(heightOf(request)); sent && !asksForTranscript(request) {
				copies.Add(1)
			}
			if !wait.Sleep(ctx, 40*time.Millisecond) || !asksForTranscript(request) && !link.Carry(ctx, int(to), liveHeightBytes) {
				return nil, ctx.Err()
			}
			return k.answer(ctx, request)
		}}
		held := func(digest format.Hash) *format.Batch {
			value, _ := arrived.Load(digest)
			batch, _ := value.(*format.Batch)
			return batch
		}
		s, began := start(t, catchup.Config{Genesis: g, Network: n, Engine: tip, Held: held}), time.Now()
		for height := format.Height(1); height+near < tip.Newest(); height++ {
			if _, err := s.Replay(ctx, height); ctx.Err() != nil {
				tooSlow("after %v the node is %d heights behind, and has made %d requests for new batches", limit, tip.Newest()-height, copies.Load())
				return
			} else if err != nil {
				t.Fatal(err)
			}
			s.Passed(height)
			passed.Store(uint64(height))
		}
		t.Logf("back after %v, and %d requests for the batches of %d new heights", time.Since(began), copies.Load(), tip.Newest()-missed)
	})
}

func TestADistantValidatorDoesNotKeepWaitingForBatchesThatNeverCome(t *testing.T) {
	for _, trip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
		// A wait lasts for a request and as long again, and then comes its own.
		if g, worst := trailWithoutALane(t, trip); time.Duration(worst)*g.BlockInterval.Duration > 3*trip+500*time.Millisecond {
			t.Errorf("over round trips of %v it is still up to %d heights behind", trip, worst)
		}
	}
}

// A node that asked at once would trail by one round trip, which is within the lag that it may have.
func TestADistantValidatorThatLacksALaneStaysCurrent(t *testing.T) {
	if g, worst := trailWithoutALane(t, 1500*time.Millisecond); worst > genesis.NewBook(g).MaxLag() {
		t.Errorf("it is up to %d heights behind, and answers only within %d", worst, genesis.NewBook(g).MaxLag())
	}
}

// trailWithoutALane returns a validator's greatest lag once it has had time to settle.
// Every height has a batch whose owner does not send it to this validator, or cannot reach it.
func trailWithoutALane(t *testing.T, trip time.Duration) (g *genesis.Genesis, worst format.Height) {
	const settled, limit = 30 * time.Second, time.Minute
	g = historytest.Genesis(4, 2, 480)
	g.BlockInterval.Duration = interval
	synctest.Test(t, func(t *testing.T) {
		k, tip := newKeeper(t, g), new(engine)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range liveMissed {
			tip.learn(k.decide(2))
		}
		running.Go(func() {
			for wait.Sleep(ctx, interval) {
				tip.learn(k.decide(2))
			}
		})

		n := &network{call: func(ctx context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
			if !wait.Sleep(ctx, trip) {
				return nil, ctx.Err()
			}
			return k.answer(ctx, request)
		}}
		s, began := start(t, catchup.Config{Genesis: g, Network: n, Engine: tip, Held: func(format.Hash) *format.Batch { return nil }}), time.Now()
		for height := format.Height(1); time.Since(began) < limit; height++ {
			for tip.Newest() < height {
				time.Sleep(interval)
			}
			must.Get(s.Replay(ctx, height))
			if s.Passed(height); time.Since(began) > settled {
				worst = max(worst, tip.Newest()-height)
			}
		}
	})
	return g, worst
}

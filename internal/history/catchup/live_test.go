package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A liveLink is a validator's [pipe], which carries the lanes' new batches beside the history that it asks for.
// Each peer has a connection for either.
type liveLink struct {
	pipe
	history *server
	sent    sync.Map     // the heights whose batches were sent live
	arrived sync.Map     // batches, by digest
	copies  atomic.Int64 // requests for the batches of heights that were sent live
}

const liveValidators, liveMissed, liveHeightBytes = 10, 150, 100_000

// carry reports whether so many bytes have come through a connection before ctx has ended.
func (p *pipe) carry(ctx context.Context, connection, bytes int) bool {
	x := &parcel{bytes, make(chan struct{})}
	p.mu.Lock()
	p.queues[connection] = append(p.queues[connection], x)
	p.mu.Unlock()
	select {
	case <-x.done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *liveLink) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	q := must.Get(parseRequest(message))
	if _, sent := l.sent.Load(q.height); sent && q.kind != kindTranscript {
		l.copies.Add(1)
	}
	if !wait.Sleep(ctx, 40*time.Millisecond) || q.kind != kindTranscript && !l.carry(ctx, int(to), liveHeightBytes) {
		return nil, ctx.Err()
	}
	return l.history.answer(ctx, l.self, message)
}

func (l *liveLink) held(digest format.Hash) *format.Batch {
	if batch, ok := l.arrived.Load(digest); ok {
		return batch.(*format.Batch)
	}
	return nil
}

// The link carries 2.2 times the chain's bytes, so the node can be back in 11 s, unless it also fetches
// what it is being sent. The certificates are small, and overtake the batches.
func TestAValidatorOnAFullLinkDoesNotFetchTheBatchesThatAreOnTheirWay(t *testing.T) {
	slowtest.SkipIfShort(t)
	returnOnAFullLink(t, liveMissed, 22*liveHeightBytes, 20*time.Second, t.Errorf)
}

// With 1.6 times the chain's bytes it could be back in 25 s, and with 1.4 times in 38 s. The lanes are then still late long after the last request.
func TestAValidatorGainsOnALinkWithLessThanTwiceTheChainsBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	returnOnAFullLink(t, liveMissed, 16*liveHeightBytes, 50*time.Second, t.Errorf)
	returnOnAFullLink(t, liveMissed, 14*liveHeightBytes, 50*time.Second, t.Errorf)
}

// It has the lanes pause until it is 16 s behind, and so could be back in 67 s. While it hovers there, it is sent some heights and not others.
func TestAValidatorThatIsFarBehindGainsOnSuchALinkToo(t *testing.T) {
	slowtest.SkipIfShort(t)
	returnOnAFullLink(t, 400, 16*liveHeightBytes, 200*time.Second, t.Errorf)
}

// With 1.2 times the chain's bytes it could be back in 75 s.
func TestAValidatorGainsOnALinkWithAFifthToSpare(t *testing.T) {
	slowtest.SkipIfShort(t)
	bug := knownbug.Expect(t, "a validator whose link has only a fifth to spare fetches the batches that it is being sent, and stays behind")
	returnOnAFullLink(t, liveMissed, 12*liveHeightBytes, 150*time.Second, bug.Errorf)
}

func returnOnAFullLink(t *testing.T, missed format.Height, rate int, limit time.Duration, tooSlow func(format string, args ...any)) {
	synctest.Test(t, func(t *testing.T) {
		const near, interval = 16, 100 * time.Millisecond
		var passed atomic.Uint64
		g := historytest.Genesis(liveValidators, 2, 480)
		g.BlockInterval.Duration = interval
		chain, tip := historytest.NewChain(g), newEngine()
		store, log := openInMemory(t, g)
		link := &liveLink{history: newServer(Config{History: store}, newMetrics(nil, nil))}
		link.rate, link.queues = rate, make([][]*parcel, 2*liveValidators)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		decide := func() {
			h := chain.Next(chain.Traffic(2))
			h.Log(t, log)
			h.Write(t, store)
			if h.Manifest.Height >= missed {
				tip.Learn(must.Get(certificate.Parse(h.Certificate)))
			}
			paused := missed > liveMissed && h.Manifest.Height > format.Height(passed.Load())+160
			if h.Manifest.Height > missed && !paused {
				link.sent.Store(h.Manifest.Height, true)
				running.Go(func() {
					link.carry(ctx, liveValidators+int(h.Manifest.Height%liveValidators), liveHeightBytes)
					for _, batch := range h.Batches {
						link.arrived.Store(batch.Digest, batch)
					}
				})
			}
		}
		for range missed {
			decide()
		}
		running.Go(func() { link.run(ctx) })
		running.Go(func() {
			for wait.Sleep(ctx, interval) {
				decide()
			}
		})

		config := Config{Genesis: g, Network: link, Engine: tip, Held: link.held}
		config.History, config.Log = openInMemory(t, g)
		s, began := New(config), time.Now()
		defer s.replay.close()
		for height := format.Height(1); height+near < tip.Newest(); height++ {
			if _, err := s.Replay(ctx, height); ctx.Err() != nil {
				tooSlow("after %v the node is %d heights behind, and has made %d requests for new batches", limit, tip.Newest()-height, link.copies.Load())
				return
			} else if err != nil {
				t.Fatal(err)
			}
			s.Passed(height)
			passed.Store(uint64(height))
		}
		t.Logf("back after %v, and %d requests for the batches of %d new heights", time.Since(began), link.copies.Load(), tip.Newest()-missed)
	})
}

// A peer holds a request, so that the link seems full, and the batches of a new height were never sent.
func TestABatchThatWasWithheldIsAwaitedOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		name         string
		held         time.Duration // the other request
		age          format.Height
		least, limit time.Duration
	}{
		{"the link is not full", 0, 0, 0, 0},
		{"it was for a moment", time.Second, 0, 2*time.Second - minPatience, 2 * time.Second},
		{"it stays so", time.Hour, 0, maxLiveDelay, maxLiveDelay},
		{"the height is old", time.Hour, 1000, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, tip := historytest.Genesis(validators, 2, 480), newEngine()
			chain := historytest.NewChain(g)
			h := chain.Next(chain.Traffic(2))
			tip.newest = 1 + c.age
			_, log := openInMemory(t, g)
			f := &fetcher{genesis: g, engine: tip, log: log, peers: peersOn(t, crowdMember{}), held: func(format.Hash) *format.Batch { return nil }}
			defer time.AfterFunc(c.held, f.peers.strain.begin(0)).Stop()
			time.Sleep(minPatience)
			began := time.Now()
			if f.awaitLanes(t.Context(), h.Manifest); time.Since(began) < c.least || time.Since(began) > c.limit {
				t.Errorf("%s: it waits for %v", c.name, time.Since(began))
			}
		})
	}
}

// The link was full for half a minute. From then on a faulty validator sends every batch of its lane late,
// and twice a minute it withholds one, and is slow to answer the request for it.
func TestALateLaneAndARareSlowReplyDoNotKeepAValidatorWaiting(t *testing.T) {
	waitForALateLane(t, 300, minPatience, t.Errorf)
}

// It does so every five seconds, and is slower. Only the count of vain waits ends that.
func TestALateLaneAndFrequentSlowRepliesDoNotKeepAValidatorWaiting(t *testing.T) {
	bug := knownbug.Expect(t, "one faulty validator with a late lane and slow replies keeps a returning one behind for minutes")
	waitForALateLane(t, 50, 3*time.Second, bug.Errorf)
}

func waitForALateLane(t *testing.T, withholdEvery int, reply time.Duration, tooLong func(format string, args ...any)) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		var s strain
		end := s.begin(0)
		time.Sleep(maxDrain / 2)
		end()
		began := time.Now()
		for height := 1; s.lasts(); height++ {
			if time.Since(began) > 2*maxDrain {
				tooLong("after %v it still waits for the lane", time.Since(began))
				return
			}
			if s.noteLateArrival(); height%withholdEvery == 0 {
				s.noteVainWait()
				time.AfterFunc(reply+interval, s.begin(0))
			}
			time.Sleep(interval)
		}
	})
}

// A farLink is empty, and every call takes a round trip.
type farLink struct {
	crowdMember
	history *server
	trip    time.Duration
}

func (l *farLink) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (l *farLink) Call(ctx context.Context, _ mesh.Peer, _ mesh.Topic, message []byte) ([]byte, error) {
	if !wait.Sleep(ctx, l.trip) {
		return nil, ctx.Err()
	}
	return l.history.answer(ctx, l.self, message)
}

func TestADistantValidatorDoesNotKeepWaitingForBatchesThatNeverCome(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, trip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
		// A wait lasts for a request and as long again, and then comes its own.
		if g, worst := trailWithoutALane(t, trip); time.Duration(worst)*g.BlockInterval.Duration > 3*trip+minPatience {
			t.Errorf("over round trips of %v it is still up to %d heights behind", trip, worst)
		}
	}
}

// A node that asked at once would trail by one round trip, which is within the lag that it may have.
func TestADistantValidatorThatLacksALaneStaysCurrent(t *testing.T) {
	if g, worst := trailWithoutALane(t, 1500*time.Millisecond); worst > g.MaxLag() {
		t.Errorf("it is up to %d heights behind, and answers only within %d", worst, g.MaxLag())
	}
}

// trailWithoutALane returns a validator's greatest lag once it has had time to settle.
// Every height has a batch whose owner does not send it to this validator, or cannot reach it.
func trailWithoutALane(t *testing.T, trip time.Duration) (g *genesis.Genesis, worst format.Height) {
	const interval, settled, limit = 100 * time.Millisecond, 30 * time.Second, time.Minute
	g = historytest.Genesis(validators, 2, 480)
	g.BlockInterval.Duration = interval
	synctest.Test(t, func(t *testing.T) {
		chain, tip := historytest.NewChain(g), newEngine()
		store, log := openInMemory(t, g)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		decide := func() {
			h := chain.Next(chain.Traffic(2))
			h.Log(t, log)
			h.Write(t, store)
			tip.Learn(must.Get(certificate.Parse(h.Certificate)))
		}
		for range liveMissed {
			decide()
		}
		running.Go(func() {
			for wait.Sleep(ctx, interval) {
				decide()
			}
		})

		link := &farLink{history: newServer(Config{History: store}, newMetrics(nil, nil)), trip: trip}
		config := Config{Genesis: g, Network: link, Engine: tip, Held: func(format.Hash) *format.Batch { return nil }}
		config.History, config.Log = openInMemory(t, g)
		s, began := New(config), time.Now()
		defer s.replay.close()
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

package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
)

// A peer holds a request, so that the link seems full, and the batches of a new height were never sent.
func TestABatchThatWasWithheldIsAwaitedOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		name         string
		held         time.Duration // the other request
		age          format.Height
		least, limit time.Duration
	}{
		{"the link is not full", 0, 0, 0, 0},
		{"it was for a moment", time.Second, 0, 2*time.Second - slowRequest, 2 * time.Second},
		{"it stays so", time.Hour, 0, maxLiveDelay, 16 * time.Second},
		{"the height is old", time.Hour, 1000, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, tip := historytest.Genesis(validators, 2, 480), newEngine()
			chain := historytest.NewChain(g)
			h := chain.Next(chain.Traffic(2))
			tip.newest = 1 + c.age
			_, log := catchuptest.OpenInMemory(t, g)
			f := &fetcher{genesis: g, book: genesis.NewBook(g), engine: tip, log: log, peers: peersOn(t, crowdMember{}), held: func(format.Hash) *format.Batch { return nil }}
			defer time.AfterFunc(c.held, f.peers.strain.begin(0).end).Stop()
			time.Sleep(slowRequest)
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
	waitForALateLane(t, 300, slowRequest, t.Errorf)
}

// It does so every five seconds, and is slower. Only its vain waits end that.
func TestALateLaneAndFrequentSlowRepliesDoNotKeepAValidatorWaiting(t *testing.T) {
	waitForALateLane(t, 50, 3*time.Second, t.Errorf)
}

func waitForALateLane(t *testing.T, withholdEvery int, reply time.Duration, tooLong func(format string, args ...any)) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		var s strain
		end := s.begin(0).end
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
				time.AfterFunc(reply+interval, s.begin(0).end)
			}
			time.Sleep(interval)
		}
	})
}

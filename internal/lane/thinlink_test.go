package lane

import (
	"context"
	"crypto/ed25519"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// queued is the network of validator 1, whose batches wait for the link.
type queued struct {
	*stage
	batches chan []byte
}

func (queued) Self() mesh.Peer                          { return 1 }
func (q queued) Broadcast(_ mesh.Topic, message []byte) { q.batches <- message }

// A validator's clients offer twice what its links carry, in transactions that live for 30 s.
// It should refuse half of them, and the rest should be ordered in time.
func TestALaneAdmitsNoMoreThanItsLinksCarry(t *testing.T) {
	const interval, life, heights, txBytes, bytesPerSecond = 125 * time.Millisecond, 240, 720, 4 << 10, 16 << 10
	bug := knownbug.Expect(t, "a lane takes no account of its links")
	synctest.Test(t, func(t *testing.T) {
		open := func(network mesh.Network) *Lanes {
			log := must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()}))
			return New(Config{Genesis: testGenesis(4, interval), Network: network, Log: log})
		}
		link := queued{new(stage), make(chan []byte, heights)}
		owner, proposer := open(link), open(new(stage))
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		running.Go(func() { _ = owner.send(ctx) })
		running.Go(func() { _ = proposer.verify(ctx) })
		running.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case message := <-link.batches:
					wait.Sleep(ctx, time.Duration(len(message))*time.Second/bytesPerSecond)
					proposer.receiveBatch(1, message)
				}
			}
		})

		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		var inTime [heights / life]int // in each 30 s
		for height := range format.Height(heights) {
			draft := format.Draft{Genesis: owner.genesisHash, Expiry: height + life, Legs: []format.Leg{{App: "a", Call: make([]byte, txBytes)}}}
			owner.Submit(ctx, []*format.Tx{must.Get(draft.Sign(key))})
			time.Sleep(interval)
			batches := must.Get(proposer.Batches(ctx, proposer.Cut(0, 0, nil), 0))
			proposer.Ordered(height+1, batches)
			owner.Ordered(height+1, batches)
			for _, b := range batches {
				for _, tx := range b.Txs {
					if tx.ID.Expiry() > height {
						inTime[height/life]++
					}
				}
			}
		}
		const enough = life / 4 // half of what the link carries
		if inTime[0] < enough {
			t.Errorf("even at first only %d were ordered in time", inTime[0])
		}
		if inTime[len(inTime)-1] < enough {
			bug.Errorf("in each 30 s, so many were ordered before they expired: %v", inTime)
		}
	})
}

package hostile

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	realnode "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
)

// A stuffer is the network of a validator that does all as it should, but fills its lane with valid junk.
type stuffer struct {
	mesh.Network
	receive func(mesh.Peer, []byte)
}

func (s *stuffer) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	if topic == lane.TopicBatch {
		s.receive = handler
	}
	s.Network.Handle(topic, handler)
}

// stuff sends about a megabyte in each period, in so many batches.
func (s *stuffer) stuff(ctx context.Context, tx *format.Tx, batches int) {
	txs := slices.Repeat([]*format.Tx{tx}, (format.MaxBatchBytes-64)/(len(tx.Bytes)+3)/batches)
	last := new(format.Batch)
	rand.Read(last.Digest[:])
	for wait.Sleep(ctx, BlockInterval*3/4) {
		for range batches {
			last = format.NewBatch(int(s.Self()), last.Seq+1, last.Digest, txs)
			s.Broadcast(lane.TopicBatch, last.Bytes)
			s.receive(s.Self(), last.Bytes)
		}
	}
}

// Two validators of seven send the same junk in small batches, or in the largest. The clients of the
// others need a fiftieth of the capacity. With the default capacity it takes 12 validators of 37.
func TestTwoValidatorsOfSevenCannotKeepTheOthersOutOfTheCuts(t *testing.T) {
	for name, batches := range map[string]int{"small batches": 32, "the largest batches": 1} {
		t.Run(name, func(t *testing.T) {
			n := NewNetworkOf(t, apps.Genesis(1)[:1], 1, 1, 1, 1, 1, 1, 1)
			TakeDisk(t)
			for _, v := range n.Nodes {
				v.Configure(func(c *config.Config) { c.Capacity = 10_000 })
			}
			honest := n.Nodes[:5]
			Start(honest...)
			var running sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var stuffers []*stuffer
			for _, v := range n.Nodes[5:] {
				s := new(stuffer)
				stuffers = append(stuffers, s)
				running.Go(func() {
					_ = realnode.Run(ctx, realnode.Options{
						Home: v.Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
						WrapNetwork: func(real mesh.Network) mesh.Network { s.Network = real; return s },
					})
				})
			}
			AwaitReady(n.Nodes...)
			c := n.Connect(honest...)
			_, err := c.Sync(ctx)
			Check(t, err)
			junk, err := format.Draft{Genesis: n.Genesis.Hash(), Expiry: 1 << 40, Legs: []format.Leg{{App: "a"}}}.Sign(Alice)
			Check(t, err)
			for _, s := range stuffers {
				running.Go(func() { s.stuff(ctx, junk, batches) })
			}
			time.Sleep(2 * time.Second)

			const sent = 1000
			var settled atomic.Int64
			for range sent {
				time.Sleep(5 * time.Millisecond)
				c.Start(ctx, client.Submission{
					Sign: func() (*format.Tx, error) { return c.Sign(Tip()) },
					Done: func(_ *client.Receipt, err error) {
						if err == nil {
							settled.Add(1)
						}
					},
				})
			}
			const heights = 30
			last := honest[0].Status().GetHeight() + heights
			Await(t, "the receipts", func() bool { return settled.Load() == sent || honest[0].Status().GetHeight() >= last })
			if got := settled.Load(); got < sent {
				t.Errorf("%d heights after the last was sent, %d of %d payments have a receipt", heights, got, sent)
			}
		})
	}
}

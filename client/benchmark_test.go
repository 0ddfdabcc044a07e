package client_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
)

// BenchmarkStart sends transactions of 200 bytes at a steady rate, and verifies
// their receipts. The servers and the chain run in the same process, and nothing
// signs or checks a transaction's signature. A CPU profile tells the parts apart.
func BenchmarkStart(b *testing.B) {
	for _, c := range []struct{ validators, rate int }{{1, 40_000}, {100, 150_000}} {
		b.Run(fmt.Sprintf("validators=%d/rate=%d", c.validators, c.rate), func(b *testing.B) {
			n := newNetwork(b, slices.Repeat([]int64{1}, c.validators)...)
			for _, node := range n.nodes {
				node.Set(apitest.Health{Trust: true})
			}
			n.Produce(500 * time.Millisecond)
			sender := n.client()
			model := n.Sign(0, 0, format.Leg{App: apitest.Sink, Call: make([]byte, 70)}).Bytes
			var (
				inFlight sync.WaitGroup
				failed   atomic.Int64
				start    = time.Now()
				tick     = time.Tick(time.Millisecond)
				sent     int
			)
			done := func(_ *client.Receipt, err error) {
				if err != nil {
					failed.Add(1)
				}
				inFlight.Done()
			}
			for ; b.Loop(); sent++ {
				for sent > int(time.Since(start).Seconds()*float64(c.rate)) {
					<-tick
				}
				tx := slices.Clone(model)
				binary.BigEndian.PutUint64(tx[33:], uint64(sent))
				binary.BigEndian.PutUint64(tx[41:], uint64(sender.Height()+apitest.Window))
				inFlight.Add(1)
				sender.Start(b.Context(), client.Submission{Bytes: tx, Done: done})
			}
			b.ReportMetric(float64(sent)/time.Since(start).Seconds(), "tx/s")
			if inFlight.Wait(); failed.Load() > 0 {
				b.Errorf("%d submissions failed", failed.Load())
			}
		})
	}
}

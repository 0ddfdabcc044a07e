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

// BenchmarkWay times the two stretches that a client and the API add to a
// transaction's latency, for one region's client of 100 validators. The way in ends
// at the lane. The way out begins when a height's results are stored, and includes
// the certificate's signatures. Each iteration is a height.
func BenchmarkWay(b *testing.B) {
	const validators, rate, interval = 100, 7500, 200 * time.Millisecond
	n := newNetwork(b, slices.Repeat([]int64{1}, validators)...)
	for _, node := range n.nodes {
		node.Set(apitest.Health{Trust: true})
	}
	var (
		sender   = n.client()
		model    = n.Sign(0, 0, format.Leg{App: apitest.Sink, Call: make([]byte, 70)}).Bytes
		mu       sync.Mutex
		storedAt = map[format.Height]time.Time{}
		out      []time.Duration
		in       float64 // transaction-seconds spent on the way in
		sent     int64
	)
	done := func(r *client.Receipt, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err == nil && r.Height > 2 { // the first height opens the connections
			out = append(out, time.Since(storedAt[r.Height]))
		}
	}
	for tick := time.Tick(time.Millisecond); b.Loop(); {
		start, before := time.Now(), sent
		for last := start; last.Sub(start) < interval; {
			for ; sent-before < int64(last.Sub(start).Seconds()*rate); sent++ {
				tx := slices.Clone(model)
				binary.BigEndian.PutUint64(tx[33:], uint64(sent))
				binary.BigEndian.PutUint64(tx[41:], uint64(sender.Height()+apitest.Window))
				sender.Start(b.Context(), client.Submission{Bytes: tx, Done: done})
			}
			<-tick
			under, now := sent, time.Now()
			for _, node := range n.nodes {
				under -= node.Submitted.Load()
			}
			if before > 0 {
				in += float64(under) * now.Sub(last).Seconds()
			}
			last = now
		}
		var store func()
		height := n.Commit(apitest.Plan{Withhold: &store})
		mu.Lock()
		storedAt[height] = time.Now()
		mu.Unlock()
		store()
	}
	sender.Close()
	if slices.Sort(out); len(out) > 0 {
		b.ReportMetric(1000*in/float64(len(out)), "in-mean-ms")
		b.ReportMetric(1000*out[len(out)/2].Seconds(), "out-p50-ms")
		b.ReportMetric(1000*out[len(out)*99/100].Seconds(), "out-p99-ms")
	}
}

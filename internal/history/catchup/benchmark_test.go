package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// BenchmarkCatchUp measures the node's own part in catching up, on real sockets
// and disks, from three peers: fetching, checking, ordering and writing history.
// No application runs.
func BenchmarkCatchUp(b *testing.B) {
	for _, size := range []struct{ heights, txs int }{{100, 30_000}, {1000, 3_750}, {2000, 0}} {
		b.Run(fmt.Sprintf("%d heights of %d", size.heights, size.txs), func(b *testing.B) {
			// The window is a minute at 30,000 transactions a second.
			n := newNetwork(b, historytest.Genesis(validators, 12, format.Height(1_800_000/max(size.txs, 3_750))))
			n.ctx = b.Context() // a test's deadline would span all rounds, however many -benchtime asks for
			for i := range validators {
				n.open(i, vfs.Default, Config{})
			}
			n.cluster.Start()
			n.grow(size.heights, size.txs)
			n.heights = n.heights[len(n.heights)-1:]
			for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond} {
				for _, way := range []string{"replay", "snapshot"} {
					b.Run(fmt.Sprint(way, " at ", roundTrip), func(b *testing.B) {
						for b.Loop() {
							b.StopTimer()
							o := n.restart(0, vfs.Default, Config{})
							o.face.delay = roundTrip
							b.StartTimer()
							if way == "replay" {
								n.replay(o)
							} else {
								n.check(o.restore(n.ctx))
							}
						}
						b.ReportMetric(float64(b.N*size.heights*size.txs)/b.Elapsed().Seconds(), "tx/s")
						b.ReportMetric(float64(b.N*size.heights)/b.Elapsed().Seconds(), "heights/s")
					})
				}
			}
		})
	}
}

// replay does what the executor does with the node's own state.
func (n *network) replay(o *node) {
	for state := order.New(n.genesis); state.Height() < n.chain.Height(); {
		block := must.Get(o.feed.Next(n.ctx, state.Height()+1))
		m := block.Manifest
		var transcript format.Transcript
		if block.Transcript != nil {
			transcript = must.Get(format.ParseTranscript(block.Transcript))
		}
		var segments []int
		for _, sub := range m.Apps {
			segments = append(segments, sub.Segments)
		}
		settlement := must.Get(state.Order(m.Time, block.Batches).Settle(segments, transcript))
		n.check(o.history.Append(block, settlement.Record(m, n.genesis.Window), settlement.Results))
		o.lanes.Ordered(m.Height, block.Batches)
		state.Advance(settlement)
	}
}

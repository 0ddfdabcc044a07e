//go:build unix

package lane

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// timeStandardVerify shows how fast the machine is at the moment.
func timeStandardVerify(tx *format.Tx) time.Duration {
	const times = 100
	began, sender := time.Now(), tx.Sender()
	for range times {
		ed25519.Verify(sender[:], tx.Signed(), tx.Signature())
	}
	return time.Since(began) / times
}

// BenchmarkLanes offers four validators b.N transactions at a fixed rate, with
// a cut each second. It reports one validator's CPU for each that is ordered:
// admission, TLS, verification and the log, and a share of the test's relays.
// Run it with -benchtime 150000x or more.
func BenchmarkLanes(b *testing.B) {
	b.Run("steady", func(b *testing.B) { benchmarkLanes(b, 30_000, 0) })
	b.Run("flood", func(b *testing.B) { benchmarkLanes(b, 150_000, 0.05) })
}

func benchmarkLanes(b *testing.B, rate int, badShare float64) {
	const validators, submitPeriod = 4, 4 * time.Millisecond
	n := newNetwork(b, validators, 0, 0)
	var loads [validators][]*format.Tx
	var clients sync.WaitGroup
	for i := range loads {
		clients.Go(func() {
			for range b.N / validators {
				tx := signAs(n.genesisHash, int(math.Pow(2e6, rand.Float64())/2+0.5)) // Zipf's law
				if rand.Float64() < badShare {
					tx = forged(tx)
				}
				loads[i] = append(loads[i], tx)
			}
		})
	}
	clients.Wait()

	b.ResetTimer()
	began, cpu := time.Now(), cpuTime()
	var answered, admitted atomic.Int64
	for i, load := range loads {
		clients.Go(func() {
			size := rate / validators / int(time.Second/submitPeriod)
			for at := 0; at < len(load); at += size {
				time.Sleep(time.Until(began.Add(time.Duration(at/size) * submitPeriod)))
				clients.Go(func() {
					for _, err := range n.nodes[i].Submit(b.Context(), load[at:min(at+size, len(load))]) {
						if err == nil {
							admitted.Add(1)
						}
						answered.Add(1)
					}
				})
			}
		})
	}
	var ordered int64
	var slowest, yardstick time.Duration
	height := 1
	for ; answered.Load() < int64(b.N/validators*validators) || ordered < admitted.Load(); height++ {
		time.Sleep(time.Until(began.Add(time.Duration(height) * time.Second)))
		txs, took := n.decideAtOnce(height)
		ordered, slowest = ordered+int64(txs), max(slowest, took)
		yardstick += timeStandardVerify(loads[0][0])
	}
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/validators/float64(max(ordered, 1)), "cpu-µs/tx")
	b.ReportMetric(float64(yardstick.Microseconds())/float64(height-1), "stdlib-verify-µs")
	b.ReportMetric(float64(ordered)/float64(b.N), "ordered/offered")
	b.ReportMetric(slowest.Seconds()*1000, "worst-ms-cut-to-synced")
	clients.Wait()
}

// decideAtOnce returns the size of a height, and how long its slowest voter took.
func (n *network) decideAtOnce(height int) (txs int, took time.Duration) {
	proposer, began := height%len(n.nodes), time.Now()
	cut := n.nodes[proposer].Cut(0, 0, nil)
	results := make([][]*format.Batch, len(n.nodes))
	var voters sync.WaitGroup
	for i, node := range n.nodes {
		voters.Go(func() {
			var err error
			if results[i], err = node.Batches(n.Context(), cut, mesh.Peer(proposer)); err != nil {
				n.Error(err)
			}
		})
	}
	voters.Wait()
	took = time.Since(began)
	for i, node := range n.nodes {
		node.Ordered(format.Height(height), results[i])
	}
	for _, b := range results[0] {
		txs += len(b.Txs)
	}
	return txs, took
}

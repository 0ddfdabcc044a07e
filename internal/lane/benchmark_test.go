//go:build unix

package lane

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/lane/signature"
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

// recorded is the network of a lane's owner, which keeps what that broadcasts.
type recorded struct {
	*stage
	self     mesh.Peer
	messages chan recording
}

type recording struct {
	topic   mesh.Topic
	message []byte
}

func (r recorded) Self() mesh.Peer { return r.self }

func (r recorded) Broadcast(topic mesh.Topic, message []byte) {
	r.messages <- recording{topic, message}
}

// listening is a network that keeps its node's handlers.
type listening struct {
	*stage
	handlers map[mesh.Topic]func(mesh.Peer, []byte)
}

func (l listening) Handle(topic mesh.Topic, handle func(mesh.Peer, []byte)) {
	l.handlers[topic] = handle
}

// BenchmarkOneOf100 sends one validator the lanes of 99 others, and reports its CPU for each transaction: parsing,
// verification and the log. Each height's cut names all that has arrived. Run it with -benchtime 300000x.
func BenchmarkOneOf100(b *testing.B) {
	for _, rate := range []int{30_000, 100_000} {
		for _, v := range signature.Available() {
			b.Run(fmt.Sprint("voter/", rate, "/", v), func(b *testing.B) { benchmarkOneOf100(b, rate, v, false) })
			b.Run(fmt.Sprint("proposer/", rate, "/", v), func(b *testing.B) { benchmarkOneOf100(b, rate, v, true) })
		}
	}
}

// recordLane returns the messages of so many batches, batch by batch.
func recordLane(b *testing.B, g *genesis.Genesis, owner mesh.Peer, batches, size int) (lane [][]recording) {
	network := recorded{new(stage), owner, make(chan recording, 2)}
	l := New(Config{Genesis: g, Network: network, Log: must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()})), Capacity: 100 * DefaultCapacity})
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go func() { _ = l.send(ctx) }()
	for range batches {
		txs := make([]*format.Tx, size)
		for i := range txs {
			txs[i] = signAs(l.genesisHash, int(math.Pow(2e6, rand.Float64())/2+0.5))
		}
		must.Do(errors.Join(l.Submit(ctx, txs)...))
		messages := []recording{<-network.messages}
		if messages[0].topic != TopicBatch {
			messages = append(messages, <-network.messages)
		}
		lane = append(lane, messages)
	}
	return lane
}

func benchmarkOneOf100(b *testing.B, rate int, variant signature.Variant, proposes bool) {
	const others, period, periodsPerHeight = 99, 50 * time.Millisecond, 3
	g, size := testGenesis(others+1, 125*time.Millisecond), rate/others/int(time.Second/period)
	periods := (b.N/others/size/periodsPerHeight + 1) * periodsPerHeight
	var lanes [others][][]recording
	var running sync.WaitGroup
	for i := range lanes {
		running.Go(func() { lanes[i] = recordLane(b, g, mesh.Peer(i+1), periods, size) })
	}
	running.Wait()

	network := listening{new(stage), map[mesh.Topic]func(mesh.Peer, []byte){}}
	upcoming := func(_ mesh.Peer, heights int) bool { return proposes && heights < tellHeights }
	l := New(Config{Genesis: g, Network: network, Log: must.Get(batchlog.Open(b.TempDir(), batchlog.Options{})), Upcoming: upcoming, Signatures: variant})
	ctx, cancel := context.WithCancel(b.Context())
	defer running.Wait()
	defer cancel()
	running.Go(func() { must.Do(l.Run(ctx)) })
	runtime.GC()

	began, cpu := time.Now(), cpuTime()
	cuts := make(chan format.Cut, periods)
	go func() {
		defer close(cuts)
		for at := range periods {
			var cut format.Cut
			for i, lane := range lanes {
				time.Sleep(time.Until(began.Add(period * time.Duration(at*others+i) / others)))
				for _, m := range lane[at] {
					if network.handlers[m.topic](mesh.Peer(i+1), m.message); m.topic == TopicBatch && (at+1)%periodsPerHeight == 0 {
						cut = append(cut, format.Run{Lane: i + 1, Tip: format.Sum(m.message), Count: periodsPerHeight})
					}
				}
			}
			if cut != nil {
				cuts <- cut
			}
		}
	}()
	var (
		height format.Height
		waited time.Duration
	)
	for cut := range cuts {
		asked := time.Now()
		batches := must.Get(l.Batches(ctx, cut, 1))
		height, waited = height+1, waited+time.Since(asked)
		l.Ordered(height, batches)
	}
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(periods*others*size), "cpu-µs/tx")
	b.ReportMetric(waited.Seconds()*1000/float64(height), "ms-cut-to-synced")
	b.ReportMetric(float64(timeStandardVerify(newTxs(1)[0]).Microseconds()), "stdlib-verify-µs")
}

// BenchmarkAdmission has 256 clients each submit one transaction at a time. Run it with -benchtime 50000x.
func BenchmarkAdmission(b *testing.B) {
	l := New(Config{Genesis: testGenesis(4, time.Second), Network: new(stage)})
	txs := make(chan *format.Tx, b.N)
	for range b.N {
		txs <- signAs(l.genesisHash, int(math.Pow(2e6, rand.Float64())/2+0.5))
	}
	close(txs)
	b.ResetTimer()
	cpu := cpuTime()
	var clients sync.WaitGroup
	for range 256 {
		clients.Go(func() {
			for tx := range txs {
				must.Do(l.Submit(b.Context(), []*format.Tx{tx})[0])
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(b.N), "cpu-µs/tx")
}

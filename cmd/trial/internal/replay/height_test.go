package replay

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/order"
)

// BenchmarkHeight is a proposer at the shortest block interval, and then a voter on the same heights. It reports the milliseconds
// of one height: the CPU of the node and of its twelve applications, and how long the build or the verification takes.
func BenchmarkHeight(b *testing.B) {
	const batchTxs = 20
	p, count := newProposer(b), *buildCount/3+*buildCount
	blocks := make([]*order.Megablock, count)
	for i := range blocks {
		blocks[i] = &order.Megablock{Batches: p.cut(p.height+1+format.Height(i), batchTxs)}
	}
	atThePace(b, "proposer", count, func(i int) { blocks[i] = p.propose(p.logged(blocks[i].Batches...)) })
	p.stop()

	voter := newProposer(b)
	defer voter.stop()
	atThePace(b, "voter", count, func(i int) {
		voter.logged(blocks[i].Batches...)
		voter.vote(blocks[i])
	})
}

// atThePace takes a step for each height, and reports on the last of them.
func atThePace(b *testing.B, role string, count int, step func(int)) {
	var own, theirs float64
	var took []float64
	ticks := time.Tick(genesis.MinBlockInterval)
	for i := range count {
		if <-ticks; i == count-*buildCount {
			own, theirs, took = ownCPU(), childrenCPU(), nil
		}
		began := time.Now()
		step(i)
		took = append(took, time.Since(began).Seconds()*1000)
	}
	<-ticks
	slices.Sort(took)
	b.ReportMetric((ownCPU()-own)*1000/float64(len(took)), role+"-node-cpu")
	b.ReportMetric((childrenCPU()-theirs)*1000/float64(len(took)), role+"-apps-cpu")
	b.ReportMetric(took[len(took)/2], role+"-p50")
	b.ReportMetric(took[len(took)*99/100], role+"-p99")
	b.ReportMetric(0, "ns/op")
}

package lane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/share"
)

func TestAFollowersSubmissionsPassTheDoor(t *testing.T) {
	n := newNetwork(t, 1, 1, 0)
	validator, follower := n.nodes[0], n.nodes[1]
	validator.mu.Lock()
	validator.door = share.NewDoor(100*txWeight, validator.book.Newest())
	validator.mu.Unlock()
	txs, refused := n.newTxs(100), 0
	for i, verdict := range follower.Submit(t.Context(), txs) {
		_, full := errors.AsType[*ShareError](verdict)
		if full {
			refused++
		}
		if full == (verdict == nil) || full == validator.MayBeOnItsWay(txs[i].ID) {
			t.Fatalf("transaction %d is told %v", i, verdict)
		}
	}
	if refused == 0 || refused == len(txs) {
		t.Errorf("%d were refused", refused)
	}
}

func BenchmarkRefusal(b *testing.B) {
	g := testGenesis(4, time.Second)
	n := newNetwork(b, 1, 0, 0)
	l := n.nodes[0]
	l.mu.Lock()
	l.door = share.NewDoor(txWeight, g.Charter())
	l.mu.Unlock()
	encoded := slices.Repeat([][]byte{signAs(format.Hash{}, 1).Bytes}, 256)
	for b.Loop() {
		_, leave := l.Enter("", encoded)
		leave()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(encoded)), "ns/tx")
}

// Here a height takes its work and 50 ms more.
func TestLanesThatFloodSeveralApplicationsCannotSlowEveryHeight(t *testing.T) {
	const interval = 125 * time.Millisecond
	txs := newTxs(100)
	batch := weighBatch(&format.Batch{Txs: txs})
	p := newPool(newLimits(7, interval, DefaultCapacity), 7, 0)
	p.speed, p.pace, p.limits.windowWeight = 400*batch, interval, p.limits.cut
	for lane, batches := range []int{200, 200, 2, 2, 2, 2, 2} {
		p.addValid(newChain(lane, batches, txs)...)
	}
	for range 20 {
		work := len(p.named(p.cut(0, 0, nil, testGenesis(7, interval).Roster(), epoch))) * batch
		p.pace = max(interval, 50*time.Millisecond+time.Second*time.Duration(work)/time.Duration(p.speed))
	}
	if p.pace > 2*interval {
		t.Errorf("a height has come to take %v", p.pace)
	}
}

func TestLanesThatFloodCannotMakeACutLarge(t *testing.T) {
	txs := newTxs(100)
	batch := weighBatch(&format.Batch{Txs: txs})
	for name, c := range map[string]struct{ offered, want []int }{ // in batches
		"two of seven flood":      {[]int{200, 200, 10, 10, 10, 10, 10}, []int{20, 20, 10, 10, 10, 10, 10}},
		"one has what is left":    {[]int{200, 2, 2, 2, 2, 2, 2}, []int{58, 2, 2, 2, 2, 2, 2}},
		"a backlog in three":      {[]int{80, 80, 80, 2, 2, 2, 2}, []int{80, 80, 80, 2, 2, 2, 2}},
		"a gateway with no other": {[]int{200, 0, 0, 0, 0, 0, 0}, []int{200, 0, 0, 0, 0, 0, 0}},
	} {
		const interval = 125 * time.Millisecond
		p := newPool(newLimits(7, interval, DefaultCapacity), 7, 0)
		p.speed, p.pace, p.limits.windowWeight = 140*batch, time.Second, p.limits.cut
		for lane, batches := range c.offered {
			p.addValid(newChain(lane, batches, txs)...)
		}
		taken, got := map[format.Hash]bool{}, make([]int, 7)
		for _, b := range p.named(p.cut(0, 0, nil, testGenesis(7, interval).Roster(), epoch)) {
			taken[b.Digest] = true
			got[b.Lane]++
		}
		if _, oldest := p.leftOut(taken); !slices.Equal(got, c.want) || !oldest.IsZero() {
			t.Errorf("%s: the cut has %v, want %v; voters miss a batch of %v", name, got, c.want, oldest)
		}
	}
}

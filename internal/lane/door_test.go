package lane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/share"
)

// slowDown gives a validator the door of one that can carry so many transactions a second.
func (l *Lanes) slowDown(speed int) {
	l.atDoor.Lock()
	defer l.atDoor.Unlock()
	l.door = share.NewDoor(speed*txWeight, l.book.Newest())
}

func TestAnOverloadedDoorAdmitsNoCopyOfWhatAnotherLaneHolds(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		l, txs := s.Lanes, newTxsFor(s.genesisHash, 4)
		own, calm, held, fresh := txs[0], txs[1], txs[2], txs[3]
		s.deliver(1, own, calm, held)
		if err := errors.Join(l.Submit(t.Context(), []*format.Tx{own, calm})...); err != nil {
			t.Fatalf("a door with room refuses a copy, which may be the way round a faulty lane: %v", err)
		}
		l.slowDown(1)
		_, leave := l.Enter("", slices.Repeat([][]byte{fresh.Bytes}, 100))
		leave()
		verdicts := l.Submit(t.Context(), []*format.Tx{own, held, fresh})
		if _, full := errors.AsType[*ShareError](verdicts[1]); !full || verdicts[0] != nil || verdicts[2] != nil {
			t.Errorf("its own, another lane's and a new one are told %v", verdicts)
		}
		time.Sleep(5 * time.Second)
		if err := l.Submit(t.Context(), []*format.Tx{held})[0]; err != nil {
			t.Errorf("after the overload a copy is told %v", err)
		}
	})
}

func TestAFollowersSubmissionsPassTheDoor(t *testing.T) {
	n := newNetwork(t, 1, 1, 0)
	validator, follower := n.nodes[0], n.nodes[1]
	validator.slowDown(100)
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
	l := newNetwork(b, 1, 0, 0).nodes[0]
	l.slowDown(1)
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

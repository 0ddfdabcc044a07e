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
		_, leave := l.Enter(encoded)
		leave()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(encoded)), "ns/tx")
}

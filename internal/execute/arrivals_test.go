package execute

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
)

func TestUnderABacklogAnApplicationReadsAheadForTheFrontOfEachLane(t *testing.T) {
	const lanes, depth, size = 4, 100, maxAnnounced / 8
	var waiting []*format.Batch
	for lane := range lanes {
		for seq := range depth {
			tx := &format.Tx{Bytes: make([]byte, 64), Legs: []format.Leg{{App: "app", Call: []byte{byte(seq)}}}}
			waiting = append(waiting, &format.Batch{Lane: lane, Seq: uint64(seq), Digest: format.Hash{byte(lane), byte(seq)}, Txs: slices.Repeat([]*format.Tx{tx}, size)})
		}
	}
	a, told := announcer{app: "app"}, 0
	for cut := range depth {
		for range 10 {
			for _, item := range a.news(waiting) {
				if told++; int(item.Legs[0].Call[0]) >= cut+maxAhead/size/lanes {
					t.Fatalf("before cut %d it is told of batch %d", cut, item.Legs[0].Call[0])
				}
			}
		}
		waiting = slices.DeleteFunc(waiting, func(b *format.Batch) bool { return b.Seq == uint64(cut) })
	}
	if told != lanes*depth*size {
		t.Errorf("it was told of %d legs, of %d", told, lanes*depth*size)
	}
}

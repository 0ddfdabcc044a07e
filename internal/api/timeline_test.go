package api

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
)

func TestATimelineSaysWhereTheTimeWent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log timelines
		tx, other, start := &format.Tx{ID: format.ID{7: 99, 31: 1}}, format.ID{7: 99, 31: 2}, time.Now()
		time.Sleep(2 * time.Millisecond)
		log.admitted([]*format.Tx{tx}, start, 10)
		for height, round := range []int{0, 2, 0, 0, 0, 1} {
			c := &certificate.Certificate{Height: format.Height(11 + height), Round: round}
			time.Sleep(100 * time.Millisecond)
			log.announce(history.Settled{Certificate: c, Part: format.NodePart})
			time.Sleep(time.Millisecond)
			log.announce(history.Settled{Certificate: c, Part: 3})
		}
		check := func(id format.ID, p passage, want ...string) {
			t.Helper()
			var got []string
			for _, step := range log.steps(id, p) {
				got = append(got, fmt.Sprint((step.GetTimeUnixUs()-start.UnixMicro())/1000, " ", step.GetText()))
			}
			if !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		const received, admitted, slow = "0 taken from its sender's connection", "2 checked, and on its way to the other validators", "203 height 12 took 3 rounds"
		const settled = "406 has its receipt, of height 14, after one height of waiting for its applications"
		check(tx.ID, passage{13, 14, 3}, received, admitted, slow, "304 ordered by height 13, after 2 heights that did not have it yet", settled)
		check(other, passage{13, 14, 3}, "304 ordered by height 13", settled)
		check(tx.ID, passage{}, received, admitted, slow, "607 height 16 took 2 rounds")
		check(other, passage{})

		for range 3 {
			log.admitted(slices.Repeat([]*format.Tx{{ID: other}}, maxLogWords/3), start, 20)
		}
		if check(tx.ID, passage{}); log.intakes.words > maxLogWords {
			t.Errorf("the log has %d words", log.intakes.words)
		}
	})
}

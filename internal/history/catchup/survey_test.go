package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// Those that were away with the node answer at once, and have nothing. To believe them would start a replay.
func TestASurveyAsksOthersInThePlaceOfPeersThatHaveNothing(t *testing.T) {
	const volume, trip = 1 << 30, 80 * time.Millisecond
	for name, c := range map[string]struct {
		empty int // of the peers, in the order of asking
		want  int64
		limit time.Duration
	}{
		"the first two": {2, volume, 2 * trip},
		"a third":       {33, volume, time.Second},
		"all":           {101, 0, surveyTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			others := &crowd{answers: make([]func(context.Context, mesh.Peer, []byte) ([]byte, error), 102)}
			s := &Source{fetcher: fetcher{peers: peersOn(t, crowdMember{crowd: others})}}
			for i, candidate := range s.peers.candidates() {
				has := inventory{}
				if i >= c.empty {
					has.volume = volume
				}
				others.answers[candidate.Peer] = func(context.Context, mesh.Peer, []byte) ([]byte, error) {
					return page{payload: has.encode()}.encode(), nil
				}
			}
			began := time.Now()
			if got := s.survey(t.Context(), 1); got != c.want || time.Since(began) > c.limit {
				t.Errorf("if %s have nothing, it finds %d bytes after %v", name, got, time.Since(began))
			}
		})
	}
}

package lane

import (
	"context"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// The faulty have helped before, which puts them first in line. A valid block's height stays open for as long as this fetch takes.
func TestAThirdThatIsAskedFirstCannotDrawOutAFetch(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		for peer := range mesh.Peer(33) {
			s.manners[proposer+peer], s.helped[proposer+peer] = dawdling, roundTrip
		}
		_, cut := s.withheld(3, 1)
		took, _ := s.vote(t, cut, 2*time.Hour)
		if t.Logf("it took %v", took); took > time.Minute {
			t.Fail()
		}
	})
}

// Blame can be pinned on honest peers, and puts them last in line however old a fetch is.
func TestAFetchGetsPastEveryFaultyPeerInAFewMinutes(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		for peer := range mesh.Peer(33) {
			s.manners[proposer+peer] = dawdling
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for wait.Sleep(ctx, time.Second) {
				for peer := 34; peer < 100; peer++ {
					s.blame.Charge(peer, blame.Silence)
				}
			}
		}()
		time.Sleep(time.Second + 1)
		_, cut := s.withheld(3, 1)
		took, _ := s.vote(t, cut, 3*time.Minute)
		t.Logf("it took %v", took)
	})
}

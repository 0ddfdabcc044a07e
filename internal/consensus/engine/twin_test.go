package engine

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// fenceTwin has the chain record the start of another machine with the moved key, which signs from the height above.
func (a *arena) fenceTwin() format.Height {
	peer := a.seats[unmetPeer]
	request := wire.FenceRequest{Above: peer.Newest() + 1}
	for i, s := range a.seats {
		if i != movedKey {
			s.voter.hearRequest(movedKey, request.Append(nil))
		}
	}
	var fence format.Height
	for next := request.Above; fence <= request.Above; next++ {
		if next > request.Above+10 {
			a.t.Fatalf("the script has failed: the chain has the fences %v", peer.newestFences())
		}
		must.Get(peer.Await(a.t.Context(), next))
		fence = peer.newestFences().Of(movedKey).Height
	}
	return fence
}

func TestARunningKeyThatSeesATwinsFenceSignsNothingBeforeItsOwn(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		twins := a.fenceTwin()
		if !a.within(time.Minute, func() bool { return s.Status().LastSigned > twins }) {
			t.Fatal(s.Status().Reason)
		}
		if own := s.newestFences().Of(movedKey); own.Height <= twins || own.Mark != 0 || s.voter.signer.Record().Abstain < own.Height {
			t.Errorf("its twin signs above height %d, and it has signed at %d with the fence %+v", twins, s.Status().LastSigned, own)
		}
	})
}

func TestTwinsDoNotTakeAKeyFromEachOtherForEver(t *testing.T) {
	t.Parallel()
	inFencedArena(t, movedKey, func(t *testing.T, a *arena, s *seat) {
		var twins format.Height
		signs := func() bool { return s.Status().LastSigned > twins }
		if twins = a.fenceTwin(); !a.within(time.Minute, signs) {
			t.Fatal(s.Status().Reason)
		}
		twins = a.fenceTwin()
		must.Get(s.Await(t.Context(), twins+20))
		if reason := s.Status().Reason; signs() || s.newestFences().Of(movedKey).Height != twins || !strings.Contains(reason, "stop one") {
			t.Errorf("it has taken the key back again, or says %q", reason)
		}
		a.stop(movedKey)
		if a.start(movedKey); !a.within(time.Minute, signs) {
			t.Errorf("after a restart it says %q", s.Status().Reason)
		}
	})
}

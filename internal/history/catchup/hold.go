package catchup

import (
	"context"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// holdEvery separates two requests for a hold. Most snapshots have arrived before the first.
const holdEvery = time.Second

// hold asks the validators not to prune what a snapshot at a height needs, and then what the
// replay from there needs, until this node is within a window of the tip or ends it with [Source.endHold].
func (s *Source) hold(height format.Height) {
	s.endHold()
	ended, end := context.WithCancel(context.Background())
	s.endHold = end
	for _, peer := range s.peers.order {
		s.replay.adopt(func(ctx context.Context) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(ended, cancel)()
			s.renewHold(ctx, peer, height)
		})
	}
}

func (s *Source) renewHold(ctx context.Context, peer mesh.Peer, height format.Height) {
	tell := func(height format.Height) {
		if !s.config.Network.Up(peer) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, replyTimeout)
		defer cancel()
		// The answer changes nothing: a peer that does not hold is one that has pruned.
		_, _ = s.config.Network.Call(ctx, peer, topicPages, request{kind: kindHold, height: height}.encode())
	}
	for asked := false; wait.Sleep(ctx, holdEvery); asked = true {
		last, _ := s.config.History.Last()
		if last >= height && last+s.config.Genesis.Window >= s.Newest() {
			if asked {
				tell(0)
			}
			return
		}
		tell(max(height, last))
	}
}

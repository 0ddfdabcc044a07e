package catchup

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// holdEvery separates two requests for a hold. Most snapshots have arrived before the first.
	holdEvery = time.Second
	// holdPatience is how long the next request waits for the reply to the last. A hold lasts
	// a minute, and on a thin link that reply can be behind pages for longer.
	holdPatience = 20 * time.Second
)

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
	var calls sync.WaitGroup
	defer calls.Wait()
	tell := func(height format.Height) {
		if !s.config.Network.Up(peer) {
			return
		}
		// A slow call is left open, since it may still be waiting for its turn to be sent.
		calling, end := context.WithTimeout(ctx, replyTimeout)
		calls.Go(func() {
			defer end()
			// The answer changes nothing: a peer that does not hold is one that has pruned.
			_, _ = s.config.Network.Call(calling, peer, topicPages, request{kind: kindHold, height: height}.encode())
		})
		wait.Sleep(calling, holdPatience)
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

package catchup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/mesh"
)

// leadsEach is how often a descent goes where one peer says that it has heights. That gets past a bad sector of a keeper's log.
const leadsEach = 64

// A descent is a search below a height that no peer has. A peer that came back by a snapshot
// keeps what it had below its own gap, and that may be the only copy. One follows each attempt at that height.
//
// It asks the peers where their history resumes, and the backfill goes on from there. Their word only says
// where to look, and it goes to the highest that any names, so a liar hides nothing. It moves
// only downwards, and follows each peer only so many times, so a liar cannot make it last either.
// One that has not heard a peer out leaves the backfill unfinished, and names that peer.
type descent struct {
	from     format.Height     // the highest that is left to look at
	found    bool              // a peer has named that height, or supplied the one above
	followed map[mesh.Peer]int // how often each has named the highest; nil between two descents
}

// descend returns the heights to fetch next. If there are none, the descent is over, or has to yield.
func (b *backfill) descend(ctx context.Context) history.Gap {
	d := &b.descent
	for ctx.Err() == nil && !b.mustYield() {
		gap := b.history.GapBelow(d.from)
		if gap.Left == 0 {
			if b.history.Crowded() {
				b.unfetched.raise("this node's history has too many gaps to begin another stretch")
			}
			*d = descent{}
			b.unfetched.endPass()
			b.lower.Store(0)
			b.older.until = time.Now().Add(b.older.pause)
			break
		}
		if b.lower.Load() > 0 {
			b.lower.Store(uint64(gap.Left))
		}
		if d.found && gap.Top == d.from {
			return gap
		}
		newest := b.survey(ctx, gap.Top)
		d.from = slices.Max(newest)
		if d.found = d.from > gap.Bottom; d.found {
			for peer, height := range newest {
				if height == d.from {
					d.followed[mesh.Peer(peer)]++
				}
			}
		}
	}
	return history.Gap{}
}

// survey returns, by peer, the newest height up to a given one that it claims to hold. That is
// zero for one that does not answer in time, or is no longer followed.
func (b *backfill) survey(ctx context.Context, height format.Height) []format.Height {
	ctx, cancel := context.WithTimeout(ctx, lastChance)
	defer cancel()
	others := b.peers.others()
	newest := make([]format.Height, slices.Max(append(others, 0))+1)
	var calls sync.WaitGroup
	for _, peer := range others {
		if !b.peers.network.Up(peer) {
			continue
		}
		name := b.peers.names([]mesh.Peer{peer})
		if b.descent.followed[peer] >= leadsEach {
			b.unfetched.raise(fmt.Sprintf("the search has followed %s to %d places, and no further than height %d", name, leadsEach, height))
			continue
		}
		calls.Go(func() {
			reply, err := b.peers.call(ctx, peer, request{kind: kindVolume, height: height})
			if err == nil || errors.Is(err, errGone) {
				r := codec.NewReader(reply.payload)
				r.Int(math.MaxInt, "volume")
				newest[peer] = min(format.Height(r.Uint()), height)
			} else if !errors.Is(err, errNotYet) {
				b.unfetched.raise(name + " fails to say which heights it has")
			}
		})
	}
	calls.Wait()
	return newest
}

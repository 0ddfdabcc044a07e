package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// An overstated network is a [prunedWorld] of honest peers, but for one that may list the heights which all have pruned.
type overstated struct {
	*prunedWorld
	lies bool
}

func (w overstated) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	reply, err := w.prunedWorld.Call(ctx, mesh.Peer(len(w.genesis.Validators)-1), topic, message)
	if w.lies && to == troubled && must.Get(parseRequest(message)).kind == kindHave {
		reply = page{payload: inventory{blocks: heights.From(1)}.encode()}.encode()
	}
	return reply, err
}

// The API refuses the beginning of every history for as long as the height below the oldest is sought.
func TestOneLiarCannotKeepAHistoryFromHavingABeginning(t *testing.T) {
	slowtest.SkipIfShort(t)
	for lies, wait := range map[bool]time.Duration{false: 30 * time.Second, true: backfillPatience + time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			w := newPrunedWorld(t, false)
			empty, _ := w.source(t, Config{Snapshots: true})
			config := empty.config
			config.Network = overstated{w, lies}
			s := New(config)
			t.Cleanup(s.replay.close)
			if left := backfillFor(t, s, wait); lies && left == 0 {
				t.Error("the backfill has given the peer up")
			}
			switch below := s.history.Oldest() - 1; {
			case !s.Sought().Has(below):
			case lies:
				t.Errorf("after %v it still seeks height %d: %s", wait, below, s.Status().Detail)
			default:
				t.Errorf("among honest peers it still seeks height %d", below)
			}
		})
	}
}

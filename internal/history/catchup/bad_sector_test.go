package catchup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/mesh"
)

// A badSector is a [slowKeeper] on a quick link, which cannot read the batches of the heights that the others have pruned.
type badSector struct {
	*slowKeeper
	until time.Time // when its reads work again
	alone bool      // whether the node is a follower that only the keeper admits
}

func (w *badSector) Self() mesh.Peer {
	if w.alone {
		return mesh.Peer(len(w.genesis.Validators))
	}
	return w.self
}

func (w *badSector) isKeeper(peer mesh.Peer) bool { return int(peer) == len(w.genesis.Validators)-1 }

func (w *badSector) Up(peer mesh.Peer) bool { return !w.alone || w.isKeeper(peer) }

func (w *badSector) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	reply, err := w.slowKeeper.Call(ctx, to, topic, message)
	if q := must.Get(parseRequest(message)); w.isKeeper(to) && q.kind == kindBatches && q.height <= 80 && time.Now().Before(w.until) {
		return nil, mesh.RemoteError("not readable now")
	}
	return reply, err
}

// besideBadSector returns a node with an empty disk, whose keeper's reads fail for so long.
func besideBadSector(t *testing.T, config Config, lasts time.Duration, alone bool) (*badSector, *Source) {
	keeper, old, _ := behindSlowKeeper(t, config, time.Millisecond, true)
	w := &badSector{keeper, time.Now().Add(lasts), alone}
	config = old.config
	config.Network = w
	s := New(config)
	t.Cleanup(s.replay.close)
	return w, s
}

func TestABadSectorOfItsOnlySourceKeepsNoFollowerFromItsSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		archive bool
		waits   time.Duration
	}{
		"a follower": {false, readPatience},
		"an archive": {true, archivePatience},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, s := besideBadSector(t, Config{Snapshots: true, Archive: c.archive}, time.Hour, true)
				ctx, cancel := context.WithTimeout(t.Context(), c.waits+time.Minute)
				defer cancel()
				began := time.Now()
				_, err := feed.New(feed.Config{Genesis: w.genesis, Network: w, Engine: s.engine.(*engine), History: s.history, Catchup: s}).Next(ctx, 1)
				if took := time.Since(began); !errors.Is(err, execute.ErrRestored) || took < c.waits {
					t.Errorf("after %v it ends with: %v", took, err)
				}
			})
		})
	}
}

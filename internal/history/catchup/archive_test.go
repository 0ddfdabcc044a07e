package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestAnArchiveSkipsNothingThatAnAbsentValidatorMayHave(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true, Archive: true})
	n.grow(100, 4)
	n.prune(1, 2)
	o := n.nodes[0]
	n.cluster.Cut(0, 3)
	meshtest.Await(t, "the cut", func() bool { return !o.face.Up(3) })
	for range 2 {
		if must.Get(o.Recover(n.ctx, 1, errGone)) {
			t.Fatal("it took a snapshot")
		}
	}
	n.cluster.Heal()
	if n.follow(o) != 0 || o.history.Oldest() != 1 {
		t.Errorf("history starts at %d", o.history.Oldest())
	}
}

func TestAnArchiveKeepsWhatItHadBelowAGap(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true, Archive: true})
	o := n.nodes[0]
	n.grow(10, 4)
	n.follow(o)
	n.grow(100, 4)
	n.prune(1, 2, 3)
	if n.follow(o) != 1 || o.history.Oldest() <= 11 {
		t.Fatalf("history starts at %d", o.history.Oldest())
	}
	must.Get(o.history.Megablock(n.ctx, 10, true))
}

// An ailing application has run height 1, and answers until it is down.
type ailing struct {
	protocol.Application
	down bool
}

func (a *ailing) Info(context.Context) (protocol.Info, error) {
	if a.down {
		return protocol.Info{}, errCrashed
	}
	return protocol.Info{Height: 1, Snapshots: true}, nil
}

// The peers have pruned the archive's next height, so only a snapshot can bring it back. The application owes it no results.
func TestAnArchiveComesBackWhileAnApplicationIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app, config := new(ailing), sourceOf(t, 1).config
		config.Archive, config.Applications = true, []protocol.Application{app}
		s := New(config)
		s.prunedAt = time.Now()
		time.Sleep(archivePatience + time.Second)
		if !s.wantSnapshot(t.Context(), 2, true) {
			t.Fatal("it takes no snapshot although the application runs")
		}
		app.down = true
		time.Sleep(time.Hour)
		if !s.wantSnapshot(t.Context(), 2, true) {
			t.Error("after an hour it still takes no snapshot")
		}
		if s.prunedAt = time.Now(); s.canImport(t.Context()) {
			t.Error("it does not wait for an application that may only be starting")
		}
	})
}

// Nobody has pruned it. The validators have all lost it, and say "not yet".
func TestAValidatorGetsAHeightThatOnlyAFollowerHas(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, historytest.Genesis(validators, 1, window))
	o := n.open(0, vfs.NewMem(), Config{Followers: 1})
	for i := 1; i < validators; i++ {
		n.open(i, vfs.NewMem(), Config{})
	}
	holder := n.open(follower, vfs.NewMem(), Config{})
	n.cluster.Start()
	h := n.chain.Next(n.chain.Traffic(8))
	h.Log(t, holder.log)
	h.Write(t, holder.history)
	n.heights = append(n.heights, h)
	n.announce(o)
	if block, err := o.Replay(n.ctx, 1); err != nil || block.Manifest.Root != h.Manifest.Root {
		t.Errorf("it does not get the height: %v", err)
	}
}

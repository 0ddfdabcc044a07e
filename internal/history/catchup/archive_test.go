package catchup

import (
	"testing"

	"tidewater.example/megablock/internal/base/must"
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

package catchup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestAnApplicationSkipsADamagedHeightThatThePeersHavePruned(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, historytest.Genesis(validators, 3, window))
	o := n.open(0, vfs.NewMem(), Config{Snapshots: true})
	for i := 1; i < validators; i++ {
		host := n.host("", true)
		n.chain.Roots[0] = must.Get(host.Info(n.ctx)).Root
		n.open(i, vfs.NewMem(), Config{Applications: []protocol.Application{host}})
	}
	n.cluster.Start()
	n.grow(100, 8)
	for _, h := range n.heights {
		h.Write(t, o.history) // and its log has nothing
	}
	n.prune(1, 2, 3)

	app := n.host("", false)
	if must.Get(o.RestoreApplication(n.ctx, 0, app, 0)) {
		t.Fatal("it took a snapshot before it knew of the damage")
	}
	n.check(o.Mend(n.ctx, 1))
	n.expectRestored(app)
}

package abci

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
)

// An adapter gives its application as long to obey SIGTERM as a node gives the adapter, so the node's kill comes first.
func TestAnApplicationThatIgnoresSIGTERMIsSyncedBeforeItsAdapterIsKilled(t *testing.T) {
	t.Parallel()
	const nodesGrace = 10 * time.Second
	bug := knownbug.Expect(t, "a halt does not sync an ABCI application that ignores SIGTERM")
	config, killed, synced := savingEvery(1).config(shortDir(t)), make(chan struct{}), make(chan struct{})
	run, noteSync := config.Run, sync.OnceFunc(func() { close(synced) })
	config.Run = func(ctx context.Context, dir string) error {
		err := run(ctx, dir)
		<-killed
		return err
	}
	config.syncState = func(dir string) error {
		defer noteSync()
		return syncFiles(dir)
	}
	defer close(killed)
	r := open(t, config)
	r.advance(2)
	go func() { _ = r.close() }() // The rig's cleanup checks the result.
	select {
	case <-synced:
	case <-time.After(nodesGrace):
		bug.Errorf("its files are not synced after %v", nodesGrace)
	}
}

// The earlier program has crashed, and so has not saved its last settled blocks.
func TestALateSaverStartsAfterAnUpgradeByHand(t *testing.T) {
	bug := knownbug.Expect(t, "an ABCI application that saves late stays down after an upgrade by hand")
	for _, saveEvery := range []uint64{1, 4} {
		p, dir := snapshotting(saveEvery), shortDir(t)
		r := p.start(t, dir)
		r.advance(5) // block 6
		check(t, r.close())

		config := p.faultyOn("height=").config(dir)
		config.RulesFrom = 6
		a, err := Open(t.Context(), config)
		if err != nil && saveEvery > 1 {
			bug.Errorf("%v", err)
			continue
		}
		check(t, err)
		check(t, a.Close())
	}
}

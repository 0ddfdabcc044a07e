package node

import (
	"context"
	"time"

	"tidewater.example/megablock/internal/base/wait"
)

// awaitLaunch holds a chain that has not begun until the time of its genesis. It reads the clock
// anew each second, since that may yet be set. It returns false if ctx ends first.
func (n *node) awaitLaunch(ctx context.Context) bool {
	early := func() bool { return n.consensus.Newest() == 0 && time.Now().Before(n.genesis.Time) }
	if early() {
		n.log.Warn("waiting for the time of the genesis", "time", n.genesis.Time, "left", time.Until(n.genesis.Time).Round(time.Second))
	}
	for early() {
		if !wait.Sleep(ctx, min(time.Second, time.Until(n.genesis.Time))) {
			return false
		}
	}
	return true
}

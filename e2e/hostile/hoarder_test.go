package hostile

import (
	"context"
	"flag"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/consensus/engine/enginetest"
	realnode "tidewater.example/megablock/internal/node"
)

var haltPatience = flag.Duration("halt-patience", time.Minute, "how long a height may stay open after a traitor has left")

// Three unmodified validators, and a traitor that proposes one valid megablock and leaves.
//
//gate:class quiet
//gate:race never
func TestOneTraitorCannotHaltRealNodesWithDataThatIsSlowToFetch(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	honest, victim := n.Nodes[:3], n.Nodes[0]
	Start(honest...)

	h := &enginetest.Hoarder{Genesis: n.Genesis, Ballast: 21, Stops: 341}
	ctx, leave := context.WithCancel(t.Context())
	left := make(chan error, 1)
	go func() {
		left <- realnode.Run(ctx, realnode.Options{
			Home: n.Nodes[3].Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: h.WrapNetwork, WrapChain: h.WrapChain,
		})
	}()
	AwaitReady(n.Nodes...)
	go h.Run(ctx)
	Await(t, "the trap", func() bool { _, sprung := h.Sprung(); return sprung })
	trap, _ := h.Sprung()
	began := time.Now()
	time.Sleep(time.Second)
	leave()
	Check(t, <-left)

	for ; victim.Status().GetHeight() < uint64(trap); time.Sleep(time.Second) {
		if time.Since(began) > *haltPatience {
			status, _, _ := Try(t, "status", "--home", string(victim.Home))
			t.Log(status)
			t.Fatalf("%v after the traitor left, height %d is still open", *haltPatience, trap)
		}
	}
	t.Logf("height %d took %v", trap, time.Since(began))
}

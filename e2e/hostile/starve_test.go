package hostile

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/enginetest"
	"tidewater.example/megablock/internal/mesh"
	realnode "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/rules/order"
)

// The attack of TestATraitorsRequestsCannotKeepAValidatorFromCatchingUp, on three unmodified validators.
//
//gate:class quiet
//gate:race never
func TestATraitorsRequestsCannotKeepARealNodeFromCatchingUp(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	n.SetBlockInterval(BriskInterval)
	n.SetWindow(genesis.DefaultWindow(BriskInterval))
	victim, other := n.Nodes[0], n.Nodes[1]
	var txs []*format.Tx
	const timely = 200 // Honest proposers order them before that, which leaves them verified in every log.
	draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: timely + n.Genesis.Window, Legs: []format.Leg{{App: strings.Repeat("x", format.MaxNameBytes)}}}
	for ; draft.Salt < 150_000; draft.Salt++ {
		txs = append(txs, must.Get(draft.Sign(Alice)))
	}
	Start(n.Nodes[:3]...)

	var (
		script  atomic.Pointer[enginetest.Script]
		running sync.WaitGroup
	)
	author := &enginetest.Author{Genesis: n.Genesis, Write: func(format.Height, order.Backlog) *enginetest.Script { return script.Swap(nil) }}
	nodeCtx, leave := context.WithCancel(t.Context())
	left := make(chan error, 1)
	go func() {
		left <- realnode.Run(nodeCtx, realnode.Options{
			Home: n.Nodes[3].Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: author.WrapNetwork, WrapChain: author.WrapChain,
		})
	}()
	ctx, cancel := context.WithCancel(nodeCtx)
	defer func() { cancel(); running.Wait(); leave(); <-left }()
	AwaitReady(n.Nodes...)
	running.Go(func() { author.Run(ctx) })

	batches := author.Chain(format.Hash{}, txs)
	author.Send(batches...)
	// Other traffic pushes them out of the lanes' cache, where they would be verified again.
	other.AwaitHeight(timely / 2)
	for _, b := range author.Chain(format.Hash{}, slices.Repeat([]*format.Tx{enginetest.Filler(n.Genesis, 120<<10)}, 300)) {
		author.Send(b)
		time.Sleep(100 * time.Millisecond)
	}
	other.AwaitHeight(timely)
	var large format.Height
	Await(t, "the large height", func() bool {
		for _, m := range author.Decided()[min(timely, len(author.Decided())):] {
			if len(m.Cut) == 1 && m.Cut[0].Count == len(batches) {
				large = m.Height
				return true
			}
		}
		script.Store(&enginetest.Script{Cut: format.Cut{enginetest.RunOf(batches...)}})
		time.Sleep(3 * time.Second)
		return false
	})
	script.Store(nil)

	payer := n.Connect(other)
	running.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) {
			running.Go(func() { _, _ = payer.Submit(ctx, Payment()) })
		}
	})
	Kill(victim)
	time.Sleep(time.Minute)
	asking, relent := context.WithCancel(ctx)
	defer relent()
	for i := range 12 {
		running.Go(func() {
			for wait.Sleep(asking, time.Millisecond) {
				_, _ = author.Ask(asking, mesh.Peer(1+i%2), enginetest.KindResults, format.NodePart, large, 1<<30)
			}
		})
	}
	Start(victim)
	lag := func() int { return int(other.Status().GetHeight()) - int(victim.Status().GetHeight()) }
	Await(t, "the victim's API", func() bool { return victim.Status() != nil })
	const limit = uint64(90 * time.Second / BriskInterval)
	returned, first := other.Status().GetHeight(), lag()
	Await(t, "the victim's vote", func() bool { return victim.Status().GetVoting() || other.Status().GetHeight() > returned+limit })
	if !victim.Status().GetVoting() {
		t.Errorf("the validator came back %d heights behind; %d heights later it is %d behind, and does not vote", first, limit, lag())
	}
	relent()
	began := time.Now()
	AwaitReady(victim)
	t.Logf("once the traitor had stopped asking, the validator voted after %v", time.Since(began))
}

package history

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	whole "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
)

// A dawdler is a validator's network that answers the first validator's requests truly, but late.
type dawdler struct {
	mesh.Network
	delay func() time.Duration
}

func (d dawdler) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	d.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if from == 0 {
			wait.Sleep(ctx, d.delay())
		}
		return answer(ctx, from, request)
	})
}

// The eight dawdlers hold a quarter of the power. They are whole nodes in the test's process, and the other four are unmodified.
//
//gate:class quiet
//gate:cores 8
//gate:run -long
//gate:race never
func TestARealNodeCatchesUpAmongNeighboursThatAnswerEverLater(t *testing.T) {
	if !*Long {
		t.Skip("needs -long")
	}
	// This is the order in which the first of twelve validators takes the others as neighbours.
	order := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	rest := order[1:]
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	powers := []int64{6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6}
	for _, i := range order[:8] {
		powers[i] = 1
	}
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), powers...)
	n.SetBlockInterval(100 * time.Millisecond)
	var (
		honest  []*Node
		running sync.WaitGroup
		timing  atomic.Pointer[func() time.Duration]
		asked   atomic.Int64
	)
	t.Cleanup(running.Wait)
	delay := func() time.Duration {
		if f := timing.Load(); f != nil {
			asked.Add(1)
			return (*f)()
		}
		return 0
	}
	for _, v := range n.Nodes {
		if v.Power > 1 {
			honest = append(honest, v)
			continue
		}
		running.Go(func() {
			_ = whole.Run(t.Context(), whole.Options{
				Home: v.Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
				WrapNetwork: func(plain mesh.Network) mesh.Network { return dawdler{plain, delay} },
			})
		})
	}
	victim := honest[0]
	victim.Configure(func(c *config.Config) { c.History.Snapshots = false })
	d := StartDiary(n, honest...)
	victim.AwaitHeight(300)

	for _, trick := range []struct {
		name  string
		delay func(since time.Duration) time.Duration
	}{
		{"at once", func(time.Duration) time.Duration { return 0 }},
		{"just in time", func(time.Duration) time.Duration { return 450 * time.Millisecond }},
		{"ever later", func(since time.Duration) time.Duration { return 400*time.Millisecond + since/2 }},
		{"never", func(time.Duration) time.Duration { return Patience }},
	} {
		Wipe(victim)
		began, behind := time.Now(), d.Newest.Load()
		asked.Store(0)
		timing.Store(new(func() time.Duration { return trick.delay(time.Since(began)) }))
		Start(victim)
		AwaitReady(victim)
		t.Logf("asked %d times, the neighbours answered %s: from %d heights behind, the validator voted after %v", asked.Load(), trick.name, behind, time.Since(began))
	}
	d.Close(honest...)
}

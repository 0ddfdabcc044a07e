package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// The only honest validator has over two thirds of the power. The faulty ask it for a full height again
// and again, while a follower replays.
func TestSmallFaultyValidatorsLeaveAReplayEnoughOfTheServingRate(t *testing.T) {
	const (
		empty, full    format.Height = 1, 2
		interval, span               = 100 * time.Millisecond, 2 * time.Second
	)
	for name, c := range map[string]struct {
		faulty, rate int
		replayed     format.Height
	}{
		"control, three beside an idle chain, at a quarter of the rate": {faulty: 3, rate: DefaultServeRate / 4, replayed: empty},
		"control, three beside a busy chain":                            {faulty: 3, replayed: full},
		"33 beside a busy chain":                                        {faulty: 33, replayed: full},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := storeOf(t, append([]int{0, 4000}, make([]int, freshHeights)...)...)
				g := historytest.Genesis(c.faulty+1, 3, window)
				g.Validators[c.faulty].Power = int64(2*c.faulty + 1)
				network := crowdMember{crowd: &crowd{make([]func(context.Context, mesh.Peer, []byte) ([]byte, error), c.faulty+1)}, self: mesh.Peer(c.faulty)}
				server := New(Config{Genesis: g, Network: network, History: store, ServeRate: c.rate}).newServer()
				replayer := mesh.Peer(server.validators)
				server.past.Charge(replayer+1, burstBytes)
				ctx, cancel := context.WithTimeout(t.Context(), span)
				defer cancel()
				var (
					heights atomic.Int64
					callers sync.WaitGroup
				)
				call := func(peer mesh.Peer, height format.Height) {
					for ctx.Err() == nil {
						reply, err := server.answer(ctx, peer, request{kind: kindMegablock, height: height}.encode())
						if err == nil && peer == replayer && must.Get(parsePage(reply)).verdict == served {
							heights.Add(1)
						}
					}
				}
				for range turnsEach {
					callers.Go(func() { call(replayer, c.replayed) })
					for peer := range network.self {
						callers.Go(func() { call(peer, full) })
					}
				}
				callers.Wait()
				got, committed := heights.Load(), int64(span/interval)
				t.Logf("%d heights of %d bytes in %v", got, must.Get(store.VolumeOf(c.replayed)), span)
				if got == 0 {
					t.Error("the replay got nothing")
				} else if got <= committed {
					t.Errorf("the replay got %d heights while the chain commits %d", got, committed)
				}
			})
		})
	}
}

func TestEveryPeerKeepsHalfAnEqualShareOfTheServingRate(t *testing.T) {
	for _, powers := range [][]int64{{7, 1, 1, 1}, {1, 1, 1, 1}, {1, 90, 1, 1, 1, 1, 1}, {40, 30, 20, 5, 3, 1, 1}} {
		g := historytest.Genesis(len(powers), 1, window)
		for i, power := range powers {
			g.Validators[i].Power = power
		}
		p, sum := newPeers(Config{Genesis: g, Network: crowdMember{}, Followers: listOf(1)}, nil), 0
		for _, peer := range p.others() {
			sum += p.weight(peer)
		}
		for _, peer := range p.others() {
			if 2*len(powers)*p.weight(peer) < sum {
				t.Errorf("among %v, peer %d has a weight of %d in %d", powers, peer, p.weight(peer), sum)
			}
		}
		if follower := p.followers()[0]; powers[0] == 7 && 10*p.weight(follower) < 6*sum {
			t.Errorf("the large validator's follower has a weight of %d in %d", p.weight(follower), sum)
		}
	}
}

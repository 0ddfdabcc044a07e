package scenes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/catchup/pull"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

const quickDecliner, soleSigner, bystander = 1, 2, 3

// soleSignerChase is among four validators, of which only some have any history. One declines at once, and so always looks idle.
func soleSignerChase(signerTime, bystanderTime time.Duration, bystanderHolds func() bool) chase {
	g := historytest.Genesis(4, 2, 480)
	g.Validators[soleSigner].Power = 3 * g.TotalPower()
	return chase{
		genesis: g, signers: []int{soleSigner}, missed: 80, near: near, txs: 20, limit: time.Minute, calls: fewCalls,
		carry: func(ctx context.Context, to mesh.Peer, _ []byte) ([]byte, error) {
			if to == quickDecliner {
				return notYet(), nil
			}
			wait.Sleep(ctx, map[mesh.Peer]time.Duration{soleSigner: signerTime, bystander: bystanderTime}[to])
			if to == bystander && !bystanderHolds() {
				return notYet(), ctx.Err()
			}
			return nil, ctx.Err()
		},
	}
}

func never() bool { return false }

// The chain decides 10 heights a second, and the signer can answer 16 calls in that time.
func TestANodeGainsOnASoleSignerOverASlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, soleSignerChase(time.Second, time.Second, never).run)
}

// Here the signer can answer only 8 a second, one at a time, as if it were short of its serving rate. A validator
// that signs nothing comes to have the heights too, but only once the node has grown used to long waits.
func TestOthersAreAskedWhenTheSignersHaveNoCallFree(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		caughtUp := time.Now().Add(25 * time.Second)
		c := soleSignerChase(time.Second/8, 200*time.Millisecond, func() bool { return time.Now().After(caughtUp) })
		c.limit, c.calls = 2*time.Minute, func(peer mesh.Peer) int {
			if peer == soleSigner {
				return 1
			}
			return mesh.MaxCalls
		}
		c.run(t)
	})
}

// The node is as far from its only helpful peer as the promise of progress allows. It can come no nearer than a
// round trip's heights, which are more than the calls that the mesh allows in the other classes.
func TestANodeFollowsItsOnlyPeerFromARoundTripOfThreeSeconds(t *testing.T) {
	t.Parallel()
	c := soleSignerChase(3*time.Second, 0, never)
	c.missed, c.near, c.txs, c.calls = 300, 64, 2, func(mesh.Peer) int { return mesh.Sync.Calls() }
	synctest.Test(t, c.run)
}

// The chain goes on, so the honest peers always have a call open.
func TestADistantPeerTakesOverRequestsThoughItIsNeverIdle(t *testing.T) {
	slow(t)
	const trip, near = time.Second, 100
	chain := newClockedChain(5)
	for stallers := mesh.Peer(1); stallers < 4; stallers++ {
		synctest.Test(t, func(t *testing.T) {
			chain.began = time.Now()
			n := &network{call: distant(chain, trip, func(to mesh.Peer, _ []byte) bool { return to <= stallers })}
			chain.chase(t, start(t, catchup.Config{Genesis: chain.genesis, Engine: chain, Network: n}), near, time.Minute)
			t.Log("back after", time.Since(chain.began))
		})
	}
}

// drags has delays a little short of the shortest and the longest patience that a node might have. Zero stands for a dragger that finds it out.
var drags = []time.Duration{0, 450 * time.Millisecond, 3600 * time.Millisecond}

// dragging has a call take 80 ms, but for the first so many peers that are asked. They answer truly after a delay. Unless
// that is given, they are a tenth later after each answer that nobody else was asked for, and otherwise a tenth sooner.
func dragging(count int, fixed time.Duration) answer {
	var mu sync.Mutex
	var draggers []mesh.Peer
	learned, asked := 450*time.Millisecond, map[string]int{}
	return func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
		mu.Lock()
		if asked[string(request)]++; len(draggers) < count && !slices.Contains(draggers, to) {
			draggers = append(draggers, to)
		}
		drags, delay := slices.Contains(draggers, to), cmp.Or(fixed, learned)
		mu.Unlock()
		if !drags {
			delay = 80 * time.Millisecond
		}
		wait.Sleep(ctx, delay)
		mu.Lock()
		defer mu.Unlock()
		if drags && asked[string(request)] == 1 {
			learned = delay * 11 / 10
		} else if drags {
			learned = delay * 9 / 10
		}
		return nil, ctx.Err()
	}
}

func TestAPeerThatAnswersEverLaterCannotKeepANodeBehind(t *testing.T) { chaseBesideDragger(t, drags) }

// A call is overdue after 250 ms and a round trip, and a second one after twice as long. These delays end just before each of a node's limits.
func TestAPeerThatKnowsANodesPatienceCannotKeepItBehind(t *testing.T) {
	const overdue = 330 * time.Millisecond
	chaseBesideDragger(t, []time.Duration{overdue * 9 / 10, overdue - time.Millisecond, 2 * overdue * 9 / 10, pull.LastChance * 9 / 10, pull.AttemptTimeout * 9 / 10})
}

func chaseBesideDragger(t *testing.T, drags []time.Duration) {
	slow(t)
	for name, signers := range map[string][]int{"it signs": {1, 2, 3}, "it signs nothing": {2, 3}} {
		for _, drag := range drags {
			t.Run(fmt.Sprint(name, "/", drag), func(t *testing.T) {
				g, dragger := historytest.Genesis(4, 2, 480), dragging(1, drag)
				g.Validators[2].Power *= 2
				g.Validators[3].Power *= 3
				synctest.Test(t, chase{
					genesis: g, signers: signers, missed: 1000, near: near, txs: 2, limit: time.Minute, calls: func(mesh.Peer) int { return 1 << 20 },
					carry: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
						if to == 1 {
							return dragger(ctx, to, request)
						}
						wait.Sleep(ctx, 80*time.Millisecond)
						return nil, ctx.Err()
					},
				}.run)
			})
		}
	}
}

// emptyChase has heights without transactions, none of which comes without a request.
func emptyChase(validators int, carry answer) chase {
	return chase{
		genesis: historytest.Genesis(validators, 2, 480), signers: from(1, validators), missed: 500, near: near,
		limit: 3 * time.Minute, forgetful: true, calls: fewCalls, carry: carry,
	}
}

func TestManyDraggersCannotKeepANodeBehind(t *testing.T) {
	slow(t)
	for _, draggers := range []int{7, 8} {
		for _, drag := range drags {
			t.Run(fmt.Sprint(draggers, "/", drag), func(t *testing.T) { synctest.Test(t, emptyChase(25, dragging(draggers, drag)).run) })
		}
	}
}

// The link has little to spare, so the node must not take its own queue for a peer's delay.
func TestHeightsOfMixedSizesAreNotFetchedTwiceOverAThinLink(t *testing.T) {
	slow(t)
	even := func(format.Height) int { return 100_000 }
	mixed := func(h format.Height) int {
		if format.Sum(fmt.Append(nil, h))[0] < 64 {
			return 2000
		}
		return 133_000
	}
	for name, c := range map[string]struct {
		rate  int
		size  func(format.Height) int
		picky bool // peer 1 serves only small heights
	}{
		"even":              {2e6, even, false},
		"mixed":             {2e6, mixed, false},
		"mixed and thinner": {15e5, mixed, false},
		"picky":             {2e6, mixed, true},
	} {
		for _, validators := range []int{4, 10} {
			t.Run(fmt.Sprint(name, "/", validators), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					link := catchuptest.NewLink(t.Context(), c.rate, validators)
					emptyChase(validators, func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
						size := c.size(heightOf(request))
						if !wait.Sleep(ctx, 80*time.Millisecond) || c.picky && to == 1 && size > 5000 {
							return notYet(), ctx.Err()
						}
						return nil, carry(ctx, link, to, size)
					}).run(t)
				})
			})
		}
	}
}

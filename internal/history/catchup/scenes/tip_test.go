package scenes

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/mesh"
)

func small(format.Height) int { return 2000 }

func answersAfter(delay time.Duration) trick {
	return func(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool { return wait.Sleep(ctx, delay) }
}

// justInTime has delays a little short of those after which a node might ask another peer.
var justInTime = []time.Duration{230 * time.Millisecond, 480 * time.Millisecond}

// The first eight peers are faulty, of 25 validators. They answer truly, just before a request is overdue.
// The node must ask for each height, as it must if they also withhold their batches from it.
func TestPeersThatAnswerJustInTimeCannotKeepANodeFromTheLastHeights(t *testing.T) {
	slow(t)
	const limit = 30 * time.Second
	for _, delay := range append(justInTime, 0) {
		p := &pipe{chain: newClockedChain(25), size: small, trick: answersAfter(delay)}
		synctest.Test(t, func(t *testing.T) {
			s, lag := p.source(t), format.Height(0)
			for height := format.Height(1); time.Since(p.chain.began) < limit; height++ {
				must.Get(s.Replay(t.Context(), height))
				if lag = p.chain.Newest() - height; !s.Passed(height) && lag <= feed.LiveLag {
					return // The feed would turn to live megablocks.
				}
			}
			t.Errorf("beside delays of %v the node still replays after %v, %d heights behind", delay, limit, lag)
		})
	}
}

// To vote, the node must also stay there. It asks for each height as that is decided, and has it before the next
// unless a faulty peer was asked. The honest peers take 80 ms.
func TestPeersThatAreNeverOverdueDelayFewOfTheNewestHeights(t *testing.T) {
	slow(t)
	const settled, heights = 100, 500
	tricks := map[string]trick{"decline slowly": declinesSlowly, "never answer": neverAnswers}
	for _, delay := range justInTime {
		tricks[fmt.Sprint("answer after ", delay)] = answersAfter(delay)
		tricks[fmt.Sprint("are at times late by ", delay)] = func(ctx context.Context, _ *pipe, _ mesh.Peer, height format.Height) bool {
			return height%5 != 0 || wait.Sleep(ctx, delay)
		}
	}
	for _, all := range []int{4, 10, 25} {
		for name, trick := range tricks {
			p := &pipe{chain: newClockedChain(all), size: small, trick: trick}
			synctest.Test(t, func(t *testing.T) {
				s, late := p.source(t), 0
				p.chain.follow(t, s, heights)
				for height := format.Height(clockedMissed + settled); height < clockedMissed+heights; height++ {
					if came, _ := p.came.Load(height); came.(time.Time).Sub(p.chain.decided(height)) > interval {
						late++
					}
				}
				if t.Log(all, name, late); late > (heights-settled)/20 {
					t.Errorf("of %d validators the faulty %s, and %d heights of %d are late", all, name, late, heights-settled)
				}
			})
		}
	}
}

// No height can come sooner than a round trip after it was decided, and one that is withheld holds up the rest.
// Each validator but the last leaves one request in so many unanswered.
func TestPeersThatWithholdRepliesDelayFewHeightsOfADistantNode(t *testing.T) {
	slow(t)
	const validators, settled, heights = 4, 500, 2000
	chain := newClockedChain(validators)
	for _, self := range []mesh.Peer{0, validators} {
		for _, trip := range []time.Duration{600 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second} {
			for _, oneIn := range []byte{1, 2, 8} {
				synctest.Test(t, func(t *testing.T) {
					chain.began = time.Now()
					n := &network{self: self, call: distant(chain, trip, func(to mesh.Peer, request []byte) bool {
						return to < validators-1 && format.Sum(fmt.Append(slices.Clip(request), to))[0]%oneIn == 0
					})}
					followers := func() []string { return []string{"listed"} }
					s, late := start(t, catchup.Config{Genesis: chain.genesis, Engine: chain, Network: n, Followers: followers}), 0
					for i, ran := range chain.follow(t, s, heights) {
						if i >= settled && ran.Sub(chain.decided(clockedMissed+format.Height(i))) > trip {
							late++
						}
					}
					if t.Log(self, trip, oneIn, late); late > (heights-settled)*2/3 {
						t.Errorf("node %d, %v from peers that withhold one reply in %d, runs %d heights of %d late", self, trip, oneIn, late, heights-settled)
					}
				})
			}
		}
	}
}

// distant answers after a round trip, or never.
func distant(chain clockedChain, trip time.Duration, withholds func(to mesh.Peer, request []byte) bool) answer {
	return func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
		if withholds(to, request) {
			<-ctx.Done()
		}
		if !wait.Sleep(ctx, trip) {
			return nil, ctx.Err()
		}
		return emptyHeight(chain.certificates[heightOf(request)]), nil
	}
}

// No reply comes for a while, and the faulty are the first to be heard again. They take over what the honest peers were asked.
// Then they answer too late for a vote, and too soon to be overdue. The honest must be asked again once their blame has ended.
func TestAnInterruptionDoesNotLeaveAValidatorToTheFaulty(t *testing.T) {
	slow(t)
	const settled, heights = 200, 500
	for _, all := range []int{7, 10} {
		p := &pipe{chain: newClockedChain(all), size: func(format.Height) int { return 0 }}
		synctest.Test(t, func(t *testing.T) {
			from := time.Now().Add(200 * time.Millisecond)
			p.trick = func(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool {
				return time.Since(from) < 7*time.Second || wait.Sleep(ctx, 400*time.Millisecond)
			}
			config, whole := p.connect(t)
			config.Network = &network{call: func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
				reply, err := whole.call(ctx, to, request)
				until := from.Add(5 * time.Second)
				if !p.faulty(to) {
					until = until.Add(time.Second)
				}
				if now := time.Now(); now.After(from) && now.Before(until) && !wait.Sleep(ctx, until.Sub(now)) {
					return nil, ctx.Err()
				}
				return reply, err
			}}
			s, late := start(t, config), 0
			for height := format.Height(1); height <= clockedMissed+heights; height++ {
				time.Sleep(time.Until(p.chain.decided(height)))
				must.Get(s.Replay(t.Context(), height))
				s.Passed(height)
				if height > clockedMissed+settled && p.chain.Newest() > height {
					late++
				}
			}
			if t.Log(all, late); late > (heights-settled)/3 {
				t.Errorf("among %d validators, %d heights of %d come too late for a vote", all, late, heights-settled)
			}
		})
	}
}

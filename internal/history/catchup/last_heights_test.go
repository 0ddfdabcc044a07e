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
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// All eight neighbours are faulty, of 25 validators. They answer truly, just before a request is overdue,
// so they keep their seats. The node must ask for each height, as it must if they also withhold their batches from it.
func TestPeersThatAnswerJustInTimeCannotKeepANodeFromTheLastHeights(t *testing.T) {
	slowtest.SkipIfShort(t)
	const limit = 30 * time.Second
	clocked := clockedChain{genesis: historytest.Genesis(25, 2, 480), certificates: [][]byte{nil}}
	for chain := historytest.NewChain(clocked.genesis); chain.Height() <= clockedMissed+format.Height(2*limit/clockedInterval); {
		clocked.certificates = append(clocked.certificates, chain.Next(nil).Certificate)
	}
	// lag replays until the feed would turn to live megablocks, and is then zero.
	lag := func(delay time.Duration) (lag format.Height) {
		synctest.Test(t, func(t *testing.T) {
			p := &pipe{chain: clocked, size: func(format.Height) int { return 2000 }}
			p.trick = func(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool { return wait.Sleep(ctx, delay) }
			s := p.source(t)
			for height := format.Height(1); time.Since(p.chain.began) < limit; height++ {
				must.Get(s.Replay(t.Context(), height))
				if lag = p.chain.Newest() - height; !s.Passed(height) && lag <= feed.LiveLag {
					lag = 0
					return
				}
			}
		})
		return lag
	}
	if behind := lag(0); behind > 0 {
		t.Fatalf("among prompt peers the node is %d heights behind", behind)
	}
	if behind := lag(minPatience - 20*time.Millisecond); behind > 0 {
		t.Errorf("after %v the node still replays, %d heights behind", limit, behind)
	}
}

// To vote, the node must also stay there. It asks for each height as that is decided, and has it before the next
// unless a faulty peer was asked. The honest peers take 80 ms.
func TestPeersThatAreNeverOverdueDelayFewOfTheNewestHeights(t *testing.T) {
	const settled, heights, justInTime = 100, 500, minPatience - 20*time.Millisecond
	tricks := map[string]trick{
		"answer just in time": func(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool {
			return wait.Sleep(ctx, justInTime)
		},
		"decline slowly": declinesSlowly,
		"never answer":   neverAnswers,
		"are late at times": func(ctx context.Context, _ *pipe, _ mesh.Peer, height format.Height) bool {
			return height%5 != 0 || wait.Sleep(ctx, justInTime)
		},
	}
	for _, all := range []int{4, 10, 25} {
		clocked := clockedChain{genesis: historytest.Genesis(all, 2, 480), certificates: make([][]byte, clockedMissed+heights+1)}
		for name, trick := range tricks {
			synctest.Test(t, func(t *testing.T) {
				p := &pipe{chain: clocked, size: func(format.Height) int { return 2000 }, trick: trick}
				s := p.source(t)
				var (
					asking sync.WaitGroup
					late   atomic.Int64
				)
				for i := range heights {
					asking.Go(func() {
						began, q := time.Now(), request{kind: kindMegablock, height: p.chain.Newest()}
						must.Get(askWhole(t.Context(), s.peers, q, pageBytes, func([]byte) (any, error) { return nil, nil }))
						if i >= settled && time.Since(began) > clockedInterval {
							late.Add(1)
						}
					})
					time.Sleep(clockedInterval)
				}
				if asking.Wait(); late.Load() > (heights-settled)/20 {
					t.Errorf("of %d validators the faulty %s, and %d heights of %d are late", all, name, late.Load(), heights-settled)
				}
				t.Log(all, name, late.Load())
			})
		}
	}
}

func TestAPeerThatWasOverdueIsNotAskedBeforeThoseThatWereOnlyTardy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const overdue = 1
		p := &pipe{chain: clockedChain{genesis: historytest.Genesis(validators, 2, 480)}}
		peers := p.source(t).peers
		peers.noteTardy(overdue, 2*minPatience)
		for peer := mesh.Peer(overdue + 1); peer < validators; peer++ {
			peers.noteTardy(peer, minPatience/2)
		}
		if peer, _ := peers.take(p.chain.Newest(), nil); peer == overdue {
			t.Error("the slowest peer is asked first")
		}
	})
}

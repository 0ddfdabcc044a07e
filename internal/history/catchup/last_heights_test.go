package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// All eight neighbours are faulty, of 25 validators. They answer truly, just before a request is overdue,
// so they keep their seats. The node must ask for each height, as it must if they also withhold their batches from it.
func TestPeersThatAnswerJustInTimeCannotKeepANodeFromTheLastHeights(t *testing.T) {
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
	bug := knownbug.Expect(t, "faulty neighbours that answer just in time keep a returning node a few heights behind")
	if behind := lag(minPatience - 20*time.Millisecond); behind > 0 {
		bug.Errorf("after %v the node still replays, %d heights behind", limit, behind)
	}
}

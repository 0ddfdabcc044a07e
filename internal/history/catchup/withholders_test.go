package catchup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// A withholdingNetwork is far from all its peers. Each but the last leaves one request in so many unanswered.
type withholdingNetwork struct {
	scriptedNetwork
	oneIn byte
}

func (n withholdingNetwork) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	if to < validators-1 && format.Sum(fmt.Append(message[:len(message):len(message)], to))[0]%n.oneIn == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.scriptedNetwork.Call(ctx, to, topic, message)
}

// No height can come sooner than a round trip after it was decided. One that is withheld takes five, and holds up the rest.
func TestPeersThatWithholdRepliesDelayFewHeightsOfADistantNode(t *testing.T) {
	t.Parallel()
	const settled, heights = 500, 2000
	bug := knownbug.Expect(t, "peers that withhold replies keep a distant node behind")
	chain := clockedChain{genesis: historytest.Genesis(validators, 2, 480)}
	for _, self := range []mesh.Peer{0, follower} {
		for _, trip := range []time.Duration{600 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second} {
			for _, oneIn := range []byte{1, 2, 8} {
				synctest.Test(t, func(t *testing.T) {
					chain.began = time.Now()
					script := func(request) (time.Duration, []byte) { return trip, codec.AppendUint(nil, 0) }
					config := Config{Genesis: chain.genesis, Engine: chain, Followers: listOf(1)}
					config.Network = withholdingNetwork{scriptedNetwork{crowdMember{self: self}, script}, oneIn}
					config.History, config.Log = openInMemory(t, config.Genesis)
					s := New(config)
					defer s.replay.close()
					var arrivals [heights]chan time.Time
					for i := range arrivals {
						arrivals[i] = make(chan time.Time, 1)
						go func() {
							q := request{kind: kindMegablock, height: chain.Newest()}
							must.Get(askWhole(t.Context(), s.peers, q, pageBytes, func([]byte) (any, error) { return nil, nil }))
							arrivals[i] <- time.Now()
						}()
						wait.Sleep(t.Context(), clockedInterval)
					}
					late, ran := 0, chain.began
					for i, arrival := range arrivals {
						decided := chain.began.Add(time.Duration(i) * clockedInterval)
						if ran = latest(ran, <-arrival); i >= settled && ran.Sub(decided) > trip {
							late++
						}
					}
					if t.Log(self, trip, oneIn, late); late > (heights-settled)*2/3 {
						bug.Errorf("node %d, %v from peers that withhold one reply in %d, runs %d heights of %d late", self, trip, oneIn, late, heights-settled)
					}
				})
			}
		}
	}
}

// An interruptedPipe delivers no reply for a while. The faulty are the first to be heard again.
type interruptedPipe struct {
	*pipe
	from, until time.Time
}

func (p interruptedPipe) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, message []byte) ([]byte, error) {
	reply, err := p.pipe.Call(ctx, to, topic, message)
	until := p.until
	if !p.faulty(to) {
		until = until.Add(time.Second)
	}
	if now := time.Now(); now.After(p.from) && now.Before(until) && !wait.Sleep(ctx, until.Sub(now)) {
		return nil, ctx.Err()
	}
	return reply, err
}

// The faulty take over what the honest peers were asked before the interruption. Then they answer
// too late for a vote, and too soon to be overdue. The honest must be asked again once their blame has ended.
func TestAnInterruptionDoesNotLeaveAValidatorToTheFaulty(t *testing.T) {
	t.Parallel()
	const settled, heights = 200, 500
	for _, all := range []int{7, 10} {
		p := &pipe{chain: newClockedChain(all), size: func(format.Height) int { return 0 }}
		synctest.Test(t, func(t *testing.T) {
			from := time.Now().Add(200 * time.Millisecond)
			p.trick = func(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool {
				return time.Since(from) < 7*time.Second || wait.Sleep(ctx, 400*time.Millisecond)
			}
			s, late := p.source(t), 0
			s.peers.network = interruptedPipe{p, from, from.Add(5 * time.Second)}
			for height := format.Height(1); height <= clockedMissed+heights; height++ {
				time.Sleep(time.Until(p.chain.began.Add(time.Duration(int(height)-clockedMissed) * clockedInterval)))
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

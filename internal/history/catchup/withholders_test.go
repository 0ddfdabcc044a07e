package catchup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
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
	chain := clockedChain{genesis: historytest.Genesis(validators, 2, 480)}
	for _, self := range []mesh.Peer{0, follower} {
		for _, trip := range []time.Duration{600 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second} {
			for _, oneIn := range []byte{1, 2, 8} {
				synctest.Test(t, func(t *testing.T) {
					chain.began = time.Now()
					script := func(request) (time.Duration, []byte) { return trip, codec.AppendUint(nil, 0) }
					config := Config{Genesis: chain.genesis, Engine: chain, Followers: 1}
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
						t.Errorf("node %d, %v from peers that withhold one reply in %d, runs %d heights of %d late", self, trip, oneIn, late, heights-settled)
					}
				})
			}
		}
	}
}

// Peer 1 has been asked, and another peer then serves that request in a second.
func TestOnlyAPeerThatWithholdsAReplyIsShunned(t *testing.T) {
	const held, other = 10 * time.Second, 2
	for name, c := range map[string]struct {
		held, took      time.Duration
		askedAt, served time.Duration // of its last reply, from when it was asked
		shunned         bool
	}{
		"it is silent":                  {held, time.Second, -time.Minute, -time.Minute, true},
		"it serves later requests":      {held, time.Second, time.Second, held, true},
		"it is serving earlier ones":    {held, time.Second, -time.Second, held - time.Second, false},
		"it has served earlier ones":    {held, time.Second, -time.Second, time.Second, true},
		"it has held it for a moment":   {time.Second, time.Millisecond, -time.Minute, -time.Minute, false},
		"the other took nearly as long": {held, held - time.Second, -time.Minute, -time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, asked := peersOn(t, scriptedNetwork{}), time.Now()
			passedOver := func() bool {
				taken := map[mesh.Peer]bool{}
				for range 2 * validators {
					peer, _ := p.take(1, nil)
					taken[peer] = true
					p.release(peer, nil)
				}
				return !taken[1]
			}
			overtake := func() {
				p.standings[1].askedAt, p.standings[1].served = asked.Add(c.askedAt), asked.Add(c.served)
				p.noteOvertaken(1, asked, other, c.took)
			}
			time.Sleep(c.held)
			if overtake(); passedOver() != c.shunned {
				t.Errorf("%s: shunned is %t", name, !c.shunned)
			}
			if p.noteOvertaken(other, time.Now().Add(-time.Second), 1, time.Millisecond); passedOver() != c.shunned {
				t.Errorf("%s: it is back though it has overtaken only a peer that sent nothing", name)
			}
			p.standings[other].askedAt, p.standings[other].served = asked.Add(-time.Second), time.Now()
			if p.noteOvertaken(other, asked, 1, time.Millisecond); passedOver() {
				t.Errorf("%s: it is shunned after it has overtaken a queue", name)
			}
			overtake()
			if time.Sleep(slowRest); passedOver() {
				t.Errorf("%s: it is shunned for good", name)
			}
			for term := 2 * slowRest; c.shunned && term <= 2*maxShun; term *= 2 {
				time.Sleep(time.Second)
				overtake()
				overtake() // It held several.
				time.Sleep(min(term, maxShun) - time.Second)
				before := passedOver()
				if time.Sleep(time.Second); !before || passedOver() {
					t.Errorf("%s: its next term is not %v", name, min(term, maxShun))
				}
			}
		})
	}
}

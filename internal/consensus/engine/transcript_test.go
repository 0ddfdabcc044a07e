package engine

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// A mishearer is an honest validator whose links lose one transcript.
type mishearer struct {
	senderIsSilent bool // that proposer answers none of its requests from then on

	armed    atomic.Bool
	sender   atomic.Pointer[mesh.Peer] // of the lost transcript
	accepted sync.Map                  // by height: when
}

func (m *mishearer) WrapNetwork(real mesh.Network) mesh.Network { return mishearingNetwork{real, m} }
func (m *mishearer) WrapChain(honest Chain) Chain               { return watchedChain{honest, m} }

type mishearingNetwork struct {
	mesh.Network
	*mishearer
}

func (n mishearingNetwork) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	n.Network.Handle(topic, func(from mesh.Peer, message []byte) {
		if topic == lane.TopicTranscript && n.armed.Swap(false) {
			n.sender.Store(&from)
			return
		}
		handler(from, message)
	})
}

func (n mishearingNetwork) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if sender := n.sender.Load(); n.senderIsSilent && sender != nil && *sender == to {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Call(ctx, to, topic, request)
}

type watchedChain struct {
	Chain
	*mishearer
}

func (c watchedChain) Verify(ctx context.Context, round Round, manifest []byte) bool {
	valid := c.Chain.Verify(ctx, round, manifest)
	if valid {
		c.accepted.Store(round.Height, time.Now())
	}
	return valid
}

func TestAValidatorThatMissesOneTranscriptGoesOnVoting(t *testing.T) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("its sender is silent: ", silent), func(t *testing.T) {
			inTown(t, 4, func(t *testing.T, w *town) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				m := &mishearer{senderIsSilent: silent}
				w.start(0, m)
				for i := 1; i < 4; i++ {
					w.start(i, nil)
				}
				go w.trickle(ctx, []format.Leg{work("main", 0), work("side", 0)})
				time.Sleep(3 * time.Second)

				first := w.nodes[1].Height() + 1
				m.armed.Store(true)
				decided := map[format.Height]time.Time{} // when another validator was last seen without it
				for w.nodes[1].Height() < first+20 {
					decided[w.nodes[1].Height()+1] = time.Now()
					if status := w.seats[0].Status(); !status.Voting {
						t.Fatalf("it does not vote at height %d: %s", status.Height, status.Reason)
					}
					time.Sleep(5 * time.Millisecond)
				}
				if m.sender.Load() == nil {
					t.Fatal("the script has failed: no transcript was lost")
				}
				var (
					missed []format.Height
					votes  []time.Time
					pause  time.Duration
				)
				for height := first - 1; height < first+20; height++ {
					at, ok := m.accepted.Load(height)
					if ok {
						votes = append(votes, at.(time.Time))
						pause = max(pause, votes[len(votes)-1].Sub(votes[max(len(votes)-2, 0)]))
					}
					if !ok || height >= first && at.(time.Time).After(decided[height]) {
						missed = append(missed, height)
					}
				}
				// The others may decide that one height before the transcript has been fetched. A verdict that comes
				// after the decision is no vote.
				t.Logf("it had no vote for heights %v, and for %v", missed, pause)
				if pause > 420*time.Millisecond || len(missed) > 1 {
					t.Fail()
				}
			})
		})
	}
}

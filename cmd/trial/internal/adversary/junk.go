package adversary

import (
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// junkPeers is how many peers get junk on every topic at each tick. More would cost a
// trial's machine more than it costs the victims.
const junkPeers = 3

// sendJunk sends noise, near misses of real messages, and votes from nowhere.
func (a *adversary) sendJunk(ctx context.Context) {
	peers := a.peers(mathrand.IntN(len(a.genesis.Validators)))
	for _, peer := range peers[:min(junkPeers, len(peers))] {
		for topic := range a.handlers {
			a.Send(peer, topic, a.junk(topic))
		}
		a.Send(peer, wire.VoteTopic, a.strayVote().Append(nil))
		a.Send(peer, lane.TopicHoldings, slander)
		a.panel.Did(workload.Inject)
	}
	for _, topic := range a.served {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, tick)
			defer cancel()
			_, _ = a.Call(ctx, peers[0], topic, a.junk(topic))
		}()
	}
}

func (a *adversary) junk(topic mesh.Topic) []byte {
	a.mu.Lock()
	said := a.said[topic]
	a.mu.Unlock()
	if len(said) > 0 && len(said) < 16<<10 && mathrand.IntN(4) > 0 {
		return pick(flipped(said), said[:mathrand.IntN(len(said))], said)
	}
	noise := make([]byte, mathrand.IntN(min(topic.MaxBytes, pick(8, 64, 4096))))
	rand.Read(noise)
	return noise
}

// strayVote returns a badly signed vote for a near or a far turn.
func (a *adversary) strayVote() signer.Statement {
	a.mu.Lock()
	defer a.mu.Unlock()
	return signer.Statement{
		Position: signer.Position{
			Height: a.lastHeight + pick[format.Height](1, 2, 1<<40),
			Round:  pick(0, 1, 8, math.MaxInt32-1),
			Step:   pick(signer.Prevote, signer.Precommit),
		},
		Block: signer.Block{Hash: randomHash(), Parts: 1, PartsHash: randomHash()},
	}
}

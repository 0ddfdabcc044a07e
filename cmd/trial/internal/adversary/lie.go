package adversary

import (
	"bytes"
	"context"
	"math/rand/v2"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
)

// lie falsifies the reply to a peer's call: for batches, transcripts, certificates,
// records, results, snapshot chunks, fingerprints or votes.
func (a *adversary) lie(ctx context.Context, topic mesh.Topic, request, truth []byte) ([]byte, error) {
	a.mu.Lock()
	earlier := a.answered[topic]
	a.answered[topic] = truth
	a.mu.Unlock()

	var reply []byte
	switch n := rand.IntN(6); {
	case n == 0:
		return a.stall(ctx, workload.Lie)
	case n == 1:
		reply = earlier // true, but of something else
	case n == 2:
		reply = truth[:len(truth)/2]
	case n == 3 && topic.Class == mesh.Sync:
		// A page of catch-up that says "pruned", from a peer whose history starts far ahead.
		header := append(codec.AppendUint([]byte{2}, uint64(1<<40)), 0)
		reply = append(header, byte(len(header)))
	case n >= 4 && topic == wire.AskTopic:
		reply = a.forgeAnswer(request, truth)
	default:
		reply = flipped(truth)
	}
	if !bytes.Equal(reply, truth) {
		a.panel.Did(workload.Lie)
	}
	return reply, nil
}

// forgeAnswer tells a validator that has stalled that everyone voted for a block
// which does not exist, in as many rounds as an answer holds.
func (a *adversary) forgeAnswer(request, truth []byte) []byte {
	ask, err := wire.ParseAsk(request)
	if err != nil {
		return flipped(truth)
	}
	var answer wire.Answer
	phantom := signer.Block{Hash: randomHash(), Parts: 1, PartsHash: randomHash()}
	for i := range wire.MaxTallies {
		vote := signer.Statement{Block: phantom}
		vote.Position = signer.Position{Height: ask.Height, Round: ask.Round + i/2, Step: signer.Prevote + signer.Step(i%2)}
		vote.Signature = a.sign(signer.Statement{Position: vote.Position}).Signature // well formed, and wrong
		tally := wire.Tally{Quorum: true, Block: phantom}
		for validator := range a.genesis.Validators {
			tally.Votes = append(tally.Votes, wire.Vote{Validator: validator, Statement: vote})
		}
		answer.Tallies = append(answer.Tallies, tally)
	}
	return answer.Append(nil)
}

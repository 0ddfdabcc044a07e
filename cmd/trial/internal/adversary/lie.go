package adversary

import (
	"bytes"
	"context"
	"math/rand/v2"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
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
	forge := func(round int, step signer.Step) signer.Statement {
		vote := signer.Statement{Position: signer.Position{Height: ask.Height, Round: round, Step: step}, Block: phantom}
		vote.Signature = a.sign(signer.Statement{Position: vote.Position}).Signature // well formed, and wrong
		return vote
	}
	prevote := forge(ask.Round, signer.Prevote)
	votes := [wire.VotesPerValidator]signer.Statement{prevote, forge(ask.Round, signer.Precommit), forge(ask.Round+4, signer.Precommit)}
	valid := &wire.Valid{Content: phantom.Hash[:]}
	for validator := range a.genesis.Validators {
		for _, vote := range votes {
			answer.Votes = append(answer.Votes, wire.Vote{Validator: validator, Statement: vote})
		}
		valid.Polka = append(valid.Polka, wire.Vote{Validator: validator, Statement: prevote})
	}
	// The first forgery that a node finds hides the rest.
	if rand.IntN(2) == 0 {
		answer.Valid = valid
	}
	return answer.Append(nil)
}

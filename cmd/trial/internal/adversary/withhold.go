package adversary

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// maxStall ends a call whose caller never gives up.
const maxStall = 20 * time.Second

// withhold sends batches, transcripts, notices, proposals and votes to some
// peers only. Their number sweeps past each threshold that the system has: one peer,
// a third, half, and just so many that they and the owner are a quorum.
// In every third act the others get a fork of the lane, and every third proposal goes
// to nobody.
func (a *adversary) withhold(topic mesh.Topic, message []byte) bool {
	act, n := a.act(), len(a.genesis.Validators)
	favoured := []int{n / 2, 1, n - 1 - (n-1)/3, n / 3}[act%4]
	var fork []byte
	switch {
	case topic == wire.PassTopic, topic == wire.ProposalTopic && a.turns.Add(1)%3 == 0:
		favoured = 0
	case topic.ID == lane.TopicBatch.ID && act%3 == 1:
		fork = a.forkBatch(message)
	}
	for i, peer := range a.peers(act) {
		if i < favoured {
			a.Send(peer, topic, message)
			continue
		}
		if a.panel.Did(workload.Withhold); fork != nil {
			a.Send(peer, topic, fork)
		}
	}
	return true
}

// forkBatch returns a valid batch with the same number and the transactions reversed,
// so that the two versions of the lane give different results.
func (a *adversary) forkBatch(message []byte) []byte {
	b, err := format.ParseBatch(message)
	must(err)
	slices.Reverse(b.Txs)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fork = format.NewBatch(b.Lane, b.Seq, a.fork.Digest, b.Txs)
	return a.fork.Bytes
}

// stall leaves a call unanswered, which costs the caller more than a refusal.
func (a *adversary) stall(ctx context.Context, mode workload.Mode) ([]byte, error) {
	a.panel.Did(mode)
	wait.Sleep(ctx, maxStall)
	return nil, errors.New("no answer")
}

package engine

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/enginetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// jam polls a validator about a batch so often that each prefetch is ended just after it has
// asked a peer, and just before the next one asks. A validator runs eight, which ask after 25 ms.
func jam(ctx context.Context, p *plug, victim mesh.Peer, b *format.Batch) {
	poll := append(codec.AppendUint(codec.AppendUint(nil, 1), b.Lane), b.Digest[:]...)
	for wait.Sleep(ctx, 25*time.Millisecond/7) {
		go func() { _, _ = p.Call(ctx, victim, lane.TopicPoll, poll) }()
	}
}

// The traitor does not vote. It keeps one batch from validator 0 and another from validator 1,
// so that every honest cut has a batch that some voter must fetch, and it jams both.
func TestPollsCannotKeepAVoterFromFetching(t *testing.T) {
	inWholeArena(t, 4, wan, func(t *testing.T, a *arena) {
		const traitor = 3
		for i := range traitor {
			a.startWhole(i, nil)
		}
		p := a.traitor(traitor)
		refuse := func(context.Context, mesh.Peer, []byte) ([]byte, error) { return nil, errors.New("no answer") }
		p.Serve(wire.RollTopic, refuse)
		p.Serve(lane.TopicPoll, func(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
			return slices.Repeat([]byte{1}, int(codec.NewReader(request).Uint())), nil
		})
		a.seats[0].plug.services.Range(func(topic, _ any) bool { p.services.LoadOrStore(topic, refuse); return true })
		time.Sleep(3 * time.Second)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for victim := range mesh.Peer(2) {
			b := format.NewBatch(traitor, 1, format.Hash{}, []*format.Tx{enginetest.Filler(a.genesis, int(victim))})
			go jam(ctx, p, victim, b)
			time.AfterFunc(time.Second, func() {
				p.Send(1-victim, lane.TopicBatch, b.Bytes)
				p.Send(2, lane.TopicBatch, b.Bytes)
			})
		}
		time.Sleep(time.Second)
		e := a.seats[2]
		target := e.Newest() + 10
		if !a.within(3*time.Second, func() bool { return e.Newest() >= target }) {
			a.within(2*time.Minute, func() bool { return e.Newest() >= target })
			t.Errorf("two minutes later it is at height %d of %d, in round %d", e.Status().Height, target, e.Status().Round)
		}
	})
}

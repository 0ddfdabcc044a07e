package engine

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/enginetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// A churner is validator 3 of four. At each of its turns in one height it proposes a new block of
// 1 MB to validators 1 and 2. Once they have precommitted nil it completes the polka, so that the
// block is valid and nobody is locked. It casts no other vote.
type churner struct {
	*plug
	observer *Engine

	guard  sync.Mutex
	height format.Height
	batch  *format.Batch
	block  signer.Block
	polkas int
}

func (c *churner) propose(turn wire.Turn) {
	g, r, tip := c.arena.genesis, c.arena.roster, c.observer.store.get(turn.Height-1)
	c.batch = format.NewBatch(c.self, uint64(turn.Round+1), format.Hash{}, slices.Repeat([]*format.Tx{enginetest.Filler(g, format.MaxTxBytes-1024)}, 8))
	state := must.Get(r.stateAfter(tip))
	m := &format.Manifest{
		Height: turn.Height, Time: state.LastBlockTime.UnixMilli(), Cut: format.Cut{enginetest.RunOf(c.batch)},
		Apps: tip.Manifest.Apps, Draw: r.order.Draw(tip.Manifest, certificatetest.Key(c.self)),
	}
	ordered, none := order.New(g), make([]int, len(g.Applications))
	for ordered.Height()+1 < turn.Height {
		ordered.Advance(must.Get(ordered.Order(0, nil).Settle(none, nil)))
	}
	m.Node = must.Get(ordered.Order(m.Time, []*format.Batch{c.batch}).Settle(none, nil)).Node
	m.Root = m.CombinedRoot()

	commit, address := must.Get(comet.Decode(tip.Bytes)).Commit, r.Validators.Validators[r.Seat[c.self]].Address
	block := must.Get(state.MakeBlock(int64(turn.Height), types.Txs{m.Encode()}, commit, nil, address))
	parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
	c.block = nameOf(block, parts)
	s := signer.Statement{Position: signer.Position{Height: turn.Height, Round: turn.Round}, ValidRound: -1, Block: c.block}
	p := &wire.Proposal{Statement: resign(r, c.self, s), Content: contentOf(parts)}
	c.Send(0, wire.PassTopic, wire.Pass{Height: turn.Height, Lap: turn.Round / r.size(), Proposer: c.self}.Append(nil))
	c.Send(1, wire.ProposalTopic, p.Append(nil))
	c.Send(2, wire.ProposalTopic, p.Append(nil))
}

func (c *churner) hearVote(from mesh.Peer, message []byte) {
	vote := must.Get(wire.ParseVote(message))
	turn, next := turnOf(vote), wire.Turn{Height: vote.Height, Round: vote.Round + 1}
	c.guard.Lock()
	defer c.guard.Unlock()
	if from != 1 || vote.Height != c.height {
		return
	}
	switch {
	case vote.Step == signer.Prevote && vote.Block == c.block && c.observer.proposers.of(turn) == c.self:
		c.polkas++
	case vote.Step == signer.Precommit && c.observer.proposers.of(turn) == c.self:
		c.vote(turn, signer.Prevote, c.block, 1, 2)
	}
	if vote.Step == signer.Precommit && c.observer.proposers.of(next) == c.self {
		c.propose(next)
	}
}

func (c *churner) serve(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
	c.guard.Lock()
	defer c.guard.Unlock()
	if from == 0 {
		return nil, errors.New("no answer")
	}
	return codec.AppendBytes(codec.AppendUint(nil, 1), c.batch.Bytes), nil
}

// begin returns the height at which it has taken the first round.
func (c *churner) begin(ctx context.Context) format.Height {
	c.Handle(wire.VoteTopic, c.hearVote)
	c.Serve(lane.TopicFetch, c.serve)
	refuse := func(context.Context, mesh.Peer, []byte) ([]byte, error) { return nil, errors.New("no answer") }
	c.arena.seats[0].plug.services.Range(func(topic, _ any) bool { c.services.LoadOrStore(topic, refuse); return true })
	for turn := (wire.Turn{Height: 16}); ; turn.Height++ {
		// After a failed round its turn would be skipped, and validator 0 would not know the valid block in time to propose it.
		below, second := must.Get(c.observer.Await(ctx, turn.Height-1)), wire.Turn{Height: turn.Height, Round: 1}
		if below.Round == 0 && c.observer.proposers.of(second) != 0 && c.observer.proposers.of(turn) == c.self {
			c.guard.Lock()
			defer c.guard.Unlock()
			c.height = turn.Height
			c.propose(turn)
			return turn.Height
		}
	}
}

// A thinLink takes so long for each byte of a reply to a fetch.
type thinLink struct {
	mesh.Network
	perByte time.Duration
}

func (l *thinLink) WrapChain(chain Chain) Chain { return chain }

func (l *thinLink) WrapNetwork(real mesh.Network) mesh.Network {
	l.Network = real
	return l
}

func (l *thinLink) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	reply, err := l.Network.Call(ctx, to, topic, request)
	if topic == lane.TopicFetch && !wait.Sleep(ctx, time.Duration(len(reply))*l.perByte) {
		return nil, ctx.Err()
	}
	return reply, err
}

// Validator 0 needs 200 s for a block's data. That is longer than the longest rounds between two of the traitor's turns.
func TestATraitorCannotMakeBlocksValidFasterThanAVoterFetchesThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	inWholeArena(t, 4, wan, func(t *testing.T, a *arena) {
		a.startWhole(0, &thinLink{perByte: 200 * time.Microsecond})
		a.startWhole(1, nil)
		a.startWhole(2, nil)
		c := &churner{plug: a.traitor(3), observer: a.seats[1].Engine}
		height := c.begin(t.Context())
		began := time.Now()
		decided := a.within(time.Hour, func() bool { return c.observer.Newest() >= height })
		c.guard.Lock()
		defer c.guard.Unlock()
		if !decided {
			t.Fatalf("after an hour the height is open, in round %d, and %d blocks have been valid", c.observer.Status().Round, c.polkas)
		}
		certificate := must.Get(c.observer.Certificate(height))
		t.Logf("it took %v and %d rounds, and %d blocks were valid", time.Since(began), certificate.Round+1, c.polkas)
		if len(certificate.Manifest.Cut) == 0 || certificate.Round < 8 {
			t.Error("the script has failed: another block was decided, or the traitor had one turn only")
		}
	})
}

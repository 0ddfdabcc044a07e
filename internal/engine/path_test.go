package engine

import (
	"context"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate/certificatetest"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/must"
	"tidewater.example/megablock/internal/signer"
)

// A stage is a network on which validator 0 is real, and its caller plays the others.
type stage struct {
	*port
	*Engine
	keys []ed25519.PrivateKey
	said chan signer.Statement // by validator 0
}

func (*stage) Up(mesh.Peer) bool { return true }

func (*stage) Call(context.Context, mesh.Peer, mesh.Topic, []byte) ([]byte, error) {
	return wire.Answer{}.Append(nil), nil
}

func (s *stage) Broadcast(topic mesh.Topic, message []byte) {
	if topic != wire.PassTopic {
		s.said <- signer.ReadStatement(codec.NewReader(message))
	}
}

func (s *stage) sign(validator int, statement signer.Statement) signer.Statement {
	statement.Time = time.Now().UnixNano()
	copy(statement.Signature[:], ed25519.Sign(s.keys[validator], s.roster.signBytes(statement)))
	return statement
}

// votes returns everyone's vote at a position.
func (s *stage) votes(position signer.Position, block signer.Block) (votes []signer.Statement) {
	for validator := range s.keys {
		votes = append(votes, s.sign(validator, signer.Statement{Position: position, Block: block}))
	}
	return votes
}

// push delivers a message as a mesh does, on a goroutine of the sender's.
func (s *stage) push(from int, topic mesh.Topic, message []byte) {
	handler, _ := s.handlers.Load(topic)
	go handler.(func(mesh.Peer, []byte))(mesh.Peer(from), message)
}

func (s *stage) pushVotes(votes []signer.Statement) {
	for validator := 1; validator < len(votes); validator++ {
		s.push(validator, wire.VoteTopic, votes[validator].Append(nil))
	}
}

// proposal returns the proposal that follows the tip, and carries the others' precommits for it.
func (s *stage) proposal(proposer int, precommits []signer.Statement) *wire.Proposal {
	state, commit := must.Get(s.roster.stateAfter(s.store.tip())), new(types.Commit)
	if precommits != nil {
		commit = &types.Commit{Height: state.LastBlockHeight, BlockID: state.LastBlockID}
		for _, validator := range s.roster.Index {
			commit.Signatures = append(commit.Signatures, s.roster.cometVote(validator, precommits[validator]).CommitSig())
		}
		commit.Signatures[s.roster.Seat[0]] = types.NewCommitSigAbsent()
	}
	height := s.store.height() + 1
	round := Round{Height: height, Proposer: mesh.Peer(proposer), Time: state.LastBlockTime.UnixMilli()}
	manifest := must.Get((&fakeChain{self: proposer}).Propose(context.Background(), round))
	address := s.roster.Validators.Validators[s.roster.Seat[proposer]].Address
	block := must.Get(state.MakeBlock(int64(height), types.Txs{manifest}, commit, nil, address))
	parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
	statement := signer.Statement{
		Position: signer.Position{Height: height}, ValidRound: -1,
		Block: wire.FromBlockID(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}),
	}
	return &wire.Proposal{Statement: s.sign(proposer, statement), Content: must.Get(io.ReadAll(parts.GetReader()))}
}

// BenchmarkCriticalPath reports the median of what one engine among 100 validators adds
// to each step of a height. Its chain takes no time, and each step's votes come at once.
func BenchmarkCriticalPath(b *testing.B) {
	const validators, settle = 100, 20 * time.Millisecond
	c := newNodes(b, 0, slices.Repeat([]int64{1}, validators)...)
	s := &stage{port: new(port), said: make(chan signer.Statement, maxIntents)}
	for i := range validators {
		s.keys = append(s.keys, certificatetest.Key(i))
	}
	s.Engine = must.Get(New(c.configOn(s)))
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { check(b, s.Run(ctx, c.nodes[0].chain)) })
	c.await("the greetings", func() bool { return s.Status().Voting })

	took := map[string][]time.Duration{}
	measure := func(name string, step func()) {
		began := time.Now()
		step()
		took[name] = append(took[name], time.Since(began))
	}
	var precommits []signer.Statement
	for height := format.Height(1); b.Loop(); height++ {
		var prevote signer.Statement
		if proposer := s.roster.proposer(wire.Turn{Height: height}); proposer == 0 {
			for prevote.Step != signer.Prevote {
				prevote = <-s.said
			}
		} else {
			message := s.proposal(proposer, precommits).Append(nil)
			measure("proposal-to-prevote", func() { s.push(proposer, wire.ProposalTopic, message); prevote = <-s.said })
		}
		prevotes := s.votes(prevote.Position, prevote.Block)
		measure("prevotes-to-precommit", func() { s.pushVotes(prevotes); <-s.said })
		precommits = s.votes(signer.Position{Height: height, Step: signer.Precommit}, prevote.Block)
		<-time.After(settle)
		began := time.Now()
		measure("precommits-to-certificate", func() { s.pushVotes(precommits); must.Get(s.Await(ctx, height)) })
		if s.roster.proposer(wire.Turn{Height: height + 1}) == 0 {
			<-s.said
			took["precommits-to-proposal"] = append(took["precommits-to-proposal"], time.Since(began))
		}
		<-time.After(settle)
	}
	for name, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
	}
}

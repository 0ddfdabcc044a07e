package engine

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// push delivers a message as a mesh does, on a goroutine of the sender's.
func (s *stage) push(from int, topic mesh.Topic, message []byte) { go s.deliver(from, topic, message) }

func (s *stage) pushVotes(votes []signer.Statement) {
	for validator := 1; validator < len(votes); validator++ {
		s.push(validator, wire.VoteTopic, votes[validator].Append(nil))
	}
}

// BenchmarkCriticalPath reports the median of what one engine among 100 validators adds
// to each step of a height. Its chain takes no time, and each step's votes come at once.
func BenchmarkCriticalPath(b *testing.B) {
	const validators, settle = 100, 20 * time.Millisecond
	c := newNodes(b, 0, slices.Repeat([]int64{1}, validators)...)
	s := newStage(validators)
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
		if proposer := s.proposers.of(wire.Turn{Height: height}); proposer == 0 {
			for prevote.Step != signer.Prevote {
				prevote = <-s.said
			}
		} else {
			message := s.proposal(wire.Turn{Height: height}, precommits).Append(nil)
			measure("proposal-to-prevote", func() { s.push(proposer, wire.ProposalTopic, message); prevote = <-s.said })
		}
		prevotes := s.votes(prevote.Position, prevote.Block)
		measure("prevotes-to-precommit", func() { s.pushVotes(prevotes); <-s.said })
		precommits = s.votes(signer.Position{Height: height, Step: signer.Precommit}, prevote.Block)
		<-time.After(settle)
		began := time.Now()
		measure("precommits-to-certificate", func() { s.pushVotes(precommits); must.Get(s.Await(ctx, height)) })
		if s.proposers.of(wire.Turn{Height: height + 1}) == 0 {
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

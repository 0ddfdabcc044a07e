package lane

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// signatureTime is what a signature takes on a core of its own.
const signatureTime = 10 * time.Microsecond

// A meter stands in for the count of signatures, and makes them take fake time.
type meter struct {
	prometheus.Counter
	last time.Duration
}

func (m *meter) Add(signatures float64) {
	m.last = time.Duration(signatures) * signatureTime
	time.Sleep(m.last)
}

// onMeteredStage is a stage whose one worker needs time.
func onMeteredStage(t *testing.T, test func(t *testing.T, s *stage, m *meter)) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		synctest.Wait()
		m := new(meter)
		s.metrics.signatures = m
		test(t, s, m)
		time.Sleep(time.Minute)
	})
}

// junk returns transactions that differ in their wrong signatures.
func (s *stage) junk(count int) (txs []*format.Tx) {
	model := newTxsFor(s.genesisHash, 1)[0]
	for range count {
		b := slices.Clone(model.Bytes)
		binary.BigEndian.PutUint64(b[len(b)-20:], salt.Add(1))
		txs = append(txs, must.Get(format.ParseTx(b)))
	}
	return txs
}

// fullBatches returns a chain of lane 2, each batch of which is about 1 MB of junk.
func (s *stage) fullBatches(count int) []*format.Batch {
	chain := newChain(2, count, s.junk(format.MaxBatchBytes/txWeight))
	for _, b := range chain {
		s.source.share(b)
	}
	return chain
}

// The proposer of a height's second round may send its notices during the first.
func TestAnotherProposersNoticeDoesNotHoldUpAVote(t *testing.T) {
	onMeteredStage(t, func(t *testing.T, s *stage, _ *meter) {
		chain := s.fullBatches(16)
		for _, b := range chain {
			s.share(b)
		}
		noticed := format.Cut{{Lane: 2, Tip: chain[15].Digest, Count: 16}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _, _ = s.Batches(ctx, noticed, 2) }()
		synctest.Wait()
		// The vote needs many groups, and must not wait for a full batch before each.
		var cut format.Cut
		for lane := range 7 {
			b := newChain(lane, 1, newTxsFor(s.genesisHash, groupTxs))[0]
			s.share(b)
			cut = append(cut, format.Run{Lane: lane, Tip: b.Digest, Count: 1})
		}
		s.vote(t, cut, budget)
	})
}

// arrives gives the stage a new batch of the proposer's lane, and returns a cut of it.
func (s *stage) arrives() format.Cut {
	chain, cut := s.withheld(proposer, 1)
	s.receiveBatch(proposer, chain[0].Bytes)
	return cut
}

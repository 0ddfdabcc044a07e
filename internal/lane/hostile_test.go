package lane

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// The honest holders have fetched the batch themselves, and so complain of its lane. That puts
// the faulty first in line. A valid block's height stays open for as long as this fetch takes.
func TestAThirdThatIsAskedFirstCannotDrawOutAFetch(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		for peer := range mesh.Peer(33) {
			s.manners[proposer+peer] = dawdling
		}
		for peer := mesh.Peer(34); peer < 100; peer++ {
			s.receiveReport(peer, report{3}.encode())
		}
		_, cut := s.withheld(3, 1)
		took, _ := s.vote(t, cut, 2*time.Hour)
		if t.Logf("it took %v", took); took > time.Minute {
			t.Fail()
		}
	})
}

// Blame can be pinned on honest peers, and puts them last in line however old a fetch is.
func TestAFetchGetsPastEveryFaultyPeerInAFewMinutes(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		for peer := range mesh.Peer(33) {
			s.manners[proposer+peer] = dawdling
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for wait.Sleep(ctx, time.Second) {
				for peer := 34; peer < 100; peer++ {
					s.blame.Charge(peer, blame.Silence)
				}
			}
		}()
		time.Sleep(time.Second + 1)
		_, cut := s.withheld(3, 1)
		took, _ := s.vote(t, cut, 3*time.Minute)
		t.Logf("it took %v", took)
	})
}

// jam has the proposer poll so often that each prefetch is ended just after it has asked a
// peer, and just before the next one asks.
func (s *stage) jam(ctx context.Context, t *testing.T, batches ...*format.Batch) {
	for wait.Sleep(ctx, maxGrace/(maxPrefetches-1)) {
		s.polledBy(t, proposer, batches...)
	}
}

func TestOnePollerCannotKeepAnothersBatchFromBeingPrefetched(t *testing.T) {
	onPrefetchingStage(t, 7, func(t *testing.T, s *stage) {
		s.upcoming = func(mesh.Peer, int) bool { return true }
		chain, _ := s.withheld(3, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		time.AfterFunc(time.Second/2, func() { s.polledBy(t, 2, chain...) })
		s.jam(ctx, t, chain...)
		if s.polledBy(t, 4, chain...)[0] != 1 {
			t.Error("half a second after an honest poll it still lacks the batch")
		}
	})
}

// bulky returns batches of about 1 MB, each a chain of its own.
func (s *stage) bulky(count int) (batches []*format.Batch) {
	tx := newTxsFor(s.genesisHash, 1)
	txs := slices.Repeat(tx, (format.MaxBatchBytes-64)/(len(tx[0].Bytes)+3))
	for range count {
		batches = append(batches, newChain(3, 1, txs)...)
	}
	return batches
}

// The log is pruned by height. So while no height commits, all that is prefetched stays on the disk.
func TestPollsCannotFillTheDiskWhileTheChainStandsStill(t *testing.T) {
	onPrefetchingStage(t, 4, func(t *testing.T, s *stage) {
		plant := func(b *format.Batch) bool {
			s.source.share(b)
			s.polledBy(t, proposer, b)
			time.Sleep(time.Second)
			_, err := s.log.Get(b.Digest)
			return err == nil
		}
		batches, stored := s.bulky(41), 0
		for _, b := range batches[1:] {
			if plant(b) {
				stored += len(b.Bytes)
			}
		}
		if stored > format.MaxCutBytes+prefetchBytes {
			t.Errorf("it has stored %d MB", stored>>20)
		}
		if s.Ordered(1, nil); !plant(batches[0]) {
			t.Error("it prefetches nothing at the next height")
		}
	})
}

// An old batch is written again, so that it lasts for the next cut. A poller can name all of history.
func TestPollsOfOldBatchesCannotFillTheDiskWhileTheChainStandsStill(t *testing.T) {
	onPrefetchingStage(t, 4, func(t *testing.T, s *stage) {
		batches := s.bulky(40)
		for _, b := range batches {
			if err := s.log.Put(batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: 1}); err != nil {
				t.Fatal(err)
			}
		}
		before := s.log.Size()
		for _, b := range batches {
			s.polledBy(t, proposer, b)
			time.Sleep(time.Second)
		}
		if stored := s.log.Size() - before; stored > format.MaxCutBytes+prefetchBytes {
			t.Errorf("it has stored %d MB", stored>>20)
		}
	})
}

// Such batches cost the poller nothing to name, and this node a read and a hash of each transaction.
func TestPollsOfBatchesInTheLogArePaidFor(t *testing.T) {
	onPrefetchingStage(t, 4, func(t *testing.T, s *stage) {
		batches, read := s.bulky(20), 0
		for _, b := range batches {
			if err := s.log.Put(batchlog.Entry{Digest: b.Digest, Bytes: b.Bytes, Until: 100}); err != nil {
				t.Fatal(err)
			}
		}
		for _, b := range batches {
			s.polledBy(t, proposer, b)
			time.Sleep(time.Millisecond)
			read += int(s.polledBy(t, 2, b)[0])
		}
		if read > 4 {
			t.Errorf("it has read %d MB in 20 ms", read)
		}
	})
}

// Prefetched batches may take half of the workers from the lanes, and a poller can make them of small transactions.
func TestPollsTakeAThirdOfTheCapacityToVerifyAtMost(t *testing.T) {
	onPrefetchingStage(t, 4, func(t *testing.T, s *stage) {
		const span, period = 3 * time.Second, 15 * time.Millisecond
		txs := slices.Repeat(newTxsFor(s.genesisHash, 1), 1500)
		var batches []*format.Batch
		for range span / period {
			b := newChain(3, 1, txs)[0]
			s.source.share(b)
			s.Ordered(s.height()+1, nil)
			s.polledBy(t, proposer, b)
			batches = append(batches, b)
			time.Sleep(period)
		}
		verified := 0
		for _, b := range batches {
			if _, err := s.log.Get(b.Digest); err == nil {
				verified += len(b.Txs)
			}
		}
		if perSecond := verified / int(span.Seconds()); perSecond == 0 || perSecond > DefaultCapacity/3 {
			t.Errorf("it has verified %d transactions a second", perSecond)
		}
	})
}

// The poll began when no quorum could answer, and its complainer stays silent.
func TestAnOutageIsNotTakenForAPollsRoundTrip(t *testing.T) {
	p, rs := testPool(4)
	p.addValid(newChain(1, 1, newTxs(1))...)
	rs.note(3, report{1}, epoch)
	h := p.polled(rs, epoch)[0]
	healed := epoch.Add(time.Minute)
	rs.hear(h, 1, true, healed)
	rs.hear(h, 2, true, healed)
	rs.note(3, report{1}, healed)
	if len(p.cut(0, 0, nil, rs, healed.Add(maxHedge))) == 0 {
		t.Error("the batch is not cut")
	}
}

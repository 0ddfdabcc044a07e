package lane

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

const (
	// A validator polls from pollHeights before its turn, which leaves two round trips before
	// its cut. The others allow more, since they may be a little behind it.
	pollHeights = 4
	heedHeights = pollHeights + 2

	// pollPeriod spaces out one validator's questions to another, and maxOpenPolls bounds those
	// that await a reply.
	pollPeriod   = 50 * time.Millisecond
	maxOpenPolls = 8
	// maxPolled bounds the batches in a request, and keeps it so small that the mesh lets it pass a fetch.
	maxPolled    = 1900
	maxPollBytes = 2 + maxPolled*(2+len(format.Hash{}))

	// One validator's polls can have this node run maxPrefetches at once. Each seeks maxWants
	// batches and prefetchBytes at most, for prefetchLife. The next poll asks for the rest.
	maxPrefetches = 8
	prefetchBytes = 2 << 20
	prefetchLife  = 2 * time.Second
	// maxOpenPrefetches bounds the requests of all prefetches to one peer. It is half of the calls that the mesh allows.
	maxOpenPrefetches = 8
	// prefetchedBytesPerSecond bounds what all polls together can have this node fetch and verify.
	// A transaction counts as signatureBytes more, which keeps them under a third of [DefaultCapacity].
	prefetchedBytesPerSecond = 32 << 20
	signatureBytes           = 1 << 10
)

// encodePoll names each batch by lane and digest. The reply has a byte for each: 1 if it is held.
func encodePoll(batches []*held) []byte {
	return codec.AppendList(nil, batches, func(h *held, b []byte) []byte {
		return append(codec.AppendUint(b, h.Lane), h.Digest[:]...)
	})
}

// parsePoll returns a run for each batch.
func parsePoll(b []byte, validators int) ([]format.Run, error) {
	return codec.Parse(b, func(r *codec.Reader) []format.Run {
		return codec.List(r, maxPolled, 1+len(format.Hash{}), "batches", func(r *codec.Reader) format.Run {
			run := format.Run{Lane: r.Int(validators-1, "lane"), Count: 1}
			r.Fill(run.Tip[:])
			return run
		})
	})
}

// runPolls asks the others about batches whenever this node is about to propose. Only a
// few validators are, so the cost does not grow as all validators times all lanes.
func (l *Lanes) runPolls(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	open := make([]int, len(l.genesis.Validators)) // guarded by l.mu
	for wait.Sleep(ctx, pollPeriod) {
		if !l.upcoming(mesh.Peer(l.self), pollHeights) {
			continue
		}
		l.mu.Lock()
		now := time.Now()
		polled := l.pool.polled(l.reports, now)
		for peer := range open {
			if len(polled) == 0 || open[peer] == maxOpenPolls || !l.network.Up(mesh.Peer(peer)) {
				continue
			}
			if batches := questions(polled, peer); len(batches) > 0 {
				open[peer]++
				l.reports.ask(peer, now)
				calls.Go(func() {
					l.pollPeer(ctx, peer, batches)
					l.mu.Lock()
					defer l.mu.Unlock()
					open[peer]--
				})
			}
		}
		l.mu.Unlock()
	}
}

func (l *Lanes) pollPeer(ctx context.Context, peer int, batches []*held) {
	l.metrics.polled.Add(float64(len(batches)))
	reply, err := l.call(ctx, mesh.Peer(peer), TopicPoll, encodePoll(batches), fetchTimeout)
	answered := err == nil && len(reply) == len(batches)
	if err == nil && !answered {
		l.blame.Charge(peer, blame.Forgery, "request", "poll")
	}
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports.release(peer)
	for i, h := range batches {
		if answered {
			l.reports.hear(h, peer, reply[i] == 1, now)
		} else {
			h.giveUp(peer)
		}
	}
}

// A prefetch is batches that a coming proposer may cut, and that this node lacks.
type prefetch struct {
	holder mesh.Peer
	runs   []format.Run
}

// answerPoll says at once which batches this node holds, and has the others fetched.
func (l *Lanes) answerPoll(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
	runs, err := parsePoll(request, len(l.genesis.Validators))
	if err != nil {
		return nil, err
	}
	reply := make([]byte, len(runs))
	var lacking []format.Run
	l.mu.Lock()
	for i, run := range runs {
		h := l.pool.all[run.Tip]
		if h != nil || l.pool.wasOrdered(run.Tip) {
			reply[i] = 1
		}
		// A stray needs no fetch, but the rest of a prefetch: to be verified and logged.
		if (reply[i] == 0 || h != nil && h.isStray()) && len(lacking) < maxWants {
			lacking = append(lacking, run)
		}
	}
	// Only new heights prune the log, so without this bound polls could fill the disk during an outage.
	sated := l.prefetched[from] >= format.MaxCutBytes
	l.mu.Unlock()

	// A node that is seconds behind has no vote to prepare, and needs its link for the replay.
	replays := l.newest() > l.height()+l.limits.patience
	if len(lacking) > 0 && !sated && !replays && l.upcoming(from, heedHeights) {
		select {
		case l.prefetches <- prefetch{from, lacking}:
		case <-ctx.Done():
		}
	}
	return reply, nil
}

// runPrefetches ends a validator's oldest prefetch to make room for its next, so that batches
// which are hard to get do not keep this node from those which are about to be cleared.
func (l *Lanes) runPrefetches(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	rate := fair.NewRate[mesh.Peer](prefetchedBytesPerSecond, prefetchBytes)
	latest := make([][]context.CancelFunc, len(l.genesis.Validators))
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-l.prefetches:
			if ends := latest[p.holder]; len(ends) == maxPrefetches {
				ends[0]()
				latest[p.holder] = ends[1:]
			}
			ctx, end := context.WithTimeout(ctx, prefetchLife)
			latest[p.holder] = append(latest[p.holder], end)
			running.Go(func() {
				defer end()
				_ = rate.Do(ctx, p.holder, maxPrefetches, func() int { return l.prefetch(ctx, p) })
			})
		}
	}
}

// prefetch returns what it has cost, in bytes. What it fails to get is left to the next
// poll, or to the round. If the log has failed, that says so itself.
func (l *Lanes) prefetch(ctx context.Context, p prefetch) (cost int) {
	w := l.newWalk(p.runs, prefetchBytes, source{holder: p.holder, background: true})
	_, _ = l.gather(ctx, w)
	l.mu.Lock()
	defer l.mu.Unlock()
	for h, from := range w.found {
		if from != fromMemory {
			cost += len(h.Bytes) + signatureBytes*len(h.Txs)
			l.prefetched[p.holder] += len(h.Bytes)
		}
	}
	return cost + lookupBytes*len(p.runs)
}

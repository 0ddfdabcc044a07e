package lane

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
)

// A platform is a network that notes how the batches of a lane leave.
type platform struct {
	*stage
	mu            sync.Mutex
	alone, riding int
	apart         int // from the votes' connections
	admitted      map[format.ID]time.Time
	longest       time.Duration
}

func (p *platform) Broadcast(topic mesh.Topic, message []byte) {
	if topic.ID != TopicBatch.ID {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if topic.Rides {
		p.riding++
	} else {
		p.alone++
	}
	if topic.Class != mesh.Votes {
		p.apart++
	}
	for _, tx := range must.Get(format.ParseBatch(message)).Txs {
		p.longest = max(p.longest, time.Since(p.admitted[tx.ID]))
		delete(p.admitted, tx.ID)
	}
}

// One validator of 100, for sixteen heights. Its votes are 42 and 83 ms apart.
func TestBatchesShareThePacketsOfVotes(t *testing.T) {
	for name, c := range map[string]struct {
		every        int // milliseconds between submissions
		more         int // transactions in each, beyond the first
		silent, slow bool
		brisk        bool // heights take 68 ms, and its votes are 13 and 55 ms apart
		mostAlone    int
		longest      time.Duration
	}{
		"6,000 a second":   {every: 16, mostAlone: 1, longest: 83 * time.Millisecond},
		"30,000 a second":  {every: 3, mostAlone: 17, longest: 50 * time.Millisecond},
		"300,000 a second": {every: 1, more: 2, mostAlone: 81, longest: 25 * time.Millisecond},
		"and slow heights": {every: 1, more: 2, slow: true, mostAlone: 41, longest: 50 * time.Millisecond},
		"at half the pace": {every: 3, slow: true, mostAlone: 10, longest: 100 * time.Millisecond},
		"short heights":    {every: 3, brisk: true, mostAlone: 1, longest: 55 * time.Millisecond},
		"without votes":    {every: 16, silent: true, mostAlone: 21, longest: 100 * time.Millisecond},
	} {
		onStage(t, 100, func(t *testing.T, s *stage) {
			p := &platform{stage: s, admitted: map[format.ID]time.Time{}}
			escort := &Escort{Network: p}
			l := New(Config{Genesis: s.genesis, Network: p, Escort: escort, Log: s.log, Capacity: c.more * 2 * DefaultCapacity})
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			height := 125
			if c.slow {
				height *= 2
			}
			second := height/3 + 1
			if c.brisk {
				height, second = 68, 13
			}
			l.sender.height, l.sender.ordered = time.Duration(height)*time.Millisecond, time.Now()
			running.Go(func() { _ = l.send(ctx) })
			for ms := range 2100 {
				if phase := ms % height; !c.silent && (phase == 0 || phase == second) {
					escort.Broadcast(mesh.Topic{Class: mesh.Votes}, nil)
				}
				for i := 0; i <= c.more && ms%c.every == 0 && ms < 2000; i++ {
					tx := signAs(l.genesisHash, 1)
					p.mu.Lock()
					p.admitted[tx.ID] = time.Now()
					p.mu.Unlock()
					must.Do(l.Submit(ctx, []*format.Tx{tx})[0])
				}
				time.Sleep(time.Millisecond)
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			if heavy := c.more > 0; heavy != (p.apart > 0) {
				t.Errorf("%s: %d batches kept off the votes' connections", name, p.apart)
			}
			if p.alone > c.mostAlone || p.longest > c.longest || len(p.admitted) > 0 {
				t.Errorf("%s: %d batches left alone and %d with votes, the longest wait was %v, and %d transactions are left",
					name, p.alone, p.riding, p.longest, len(p.admitted))
			}
		})
	}
}

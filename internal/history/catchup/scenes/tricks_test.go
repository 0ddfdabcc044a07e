package scenes

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/mesh"
)

// A pipe is a node's own link, and the peers beyond it. The faulty know nothing of the asker's rules, but they see all that it sends.
type pipe struct {
	chain clockedChain
	rate  int // bytes a second; zero is unlimited
	size  func(format.Height) int
	trick trick
	link  *catchuptest.Link
	sent  atomic.Int64 // bytes, by honest peers
	came  sync.Map     // when each height first did

	mu      sync.Mutex
	first   []mesh.Peer                     // that the node has asked
	honest  map[format.Height]chan struct{} // closed once an honest peer has been asked for a height
	replies map[mesh.Peer]int
}

// A trick is what a faulty peer does before it answers truly. It reports whether it answers.
type trick func(ctx context.Context, p *pipe, self mesh.Peer, height format.Height) bool

// faulty picks every third validator, or of 25 the eight that the node turns to first.
func (p *pipe) faulty(peer mesh.Peer) bool {
	if len(p.chain.genesis.Validators) != 25 {
		return p.trick != nil && peer%3 == 1
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.first) < 8 && !slices.Contains(p.first, peer) {
		p.first = append(p.first, peer)
	}
	return p.trick != nil && slices.Contains(p.first, peer)
}

func (p *pipe) askedOfHonest(height format.Height) chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.honest[height] == nil {
		p.honest[height] = make(chan struct{})
	}
	return p.honest[height]
}

func (p *pipe) call(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
	height, trip := heightOf(request), 80*time.Millisecond
	if !p.faulty(to) {
		asked := p.askedOfHonest(height)
		p.mu.Lock()
		select {
		case <-asked:
		default:
			close(asked)
		}
		p.mu.Unlock()
	} else if trip = 10 * time.Millisecond; !p.trick(ctx, p, to, height) { // The faulty are near.
		wait.Sleep(ctx, trip)
		return notYet(), ctx.Err()
	}
	if !wait.Sleep(ctx, trip) {
		return nil, ctx.Err()
	}
	if !p.faulty(to) {
		p.sent.Add(int64(p.size(height)))
	}
	if err := carry(ctx, p.link, to, p.size(height)); err != nil {
		return nil, err
	}
	p.came.LoadOrStore(height, time.Now())
	return emptyHeight(p.chain.certificates[height]), nil
}

// carry sends a reply over a link, unless the peer has too many on their way.
func carry(ctx context.Context, link *catchuptest.Link, from mesh.Peer, bytes int) error {
	if link.Queued(int(from)) >= 2*mesh.MaxCalls {
		return mesh.RemoteError("too many calls in progress")
	} else if !link.Carry(ctx, int(from), bytes) {
		return ctx.Err()
	}
	return nil
}

// connect starts the chain, and returns the configuration of the node behind the pipe.
func (p *pipe) connect(t *testing.T) (catchup.Config, *network) {
	p.chain.began = time.Now()
	p.honest, p.replies = map[format.Height]chan struct{}{}, map[mesh.Peer]int{}
	p.link = catchuptest.NewLink(t.Context(), p.rate, len(p.chain.genesis.Validators))
	n := &network{call: limited(fewCalls, p.call)}
	return catchup.Config{Genesis: p.chain.genesis, Network: n, Engine: p.chain}, n
}

func (p *pipe) source(t *testing.T) feed.Catchup {
	config, _ := p.connect(t)
	return start(t, config)
}

func neverAnswers(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool {
	<-ctx.Done()
	return false
}

// answersJustInTime is never overtaken.
func answersJustInTime(ctx context.Context, p *pipe, _ mesh.Peer, height format.Height) bool {
	select {
	case <-p.askedOfHonest(height):
	case <-time.After(54 * time.Second):
	case <-ctx.Done():
	}
	return true
}

func servesOnlySmallHeights(_ context.Context, p *pipe, _ mesh.Peer, height format.Height) bool {
	return p.size(height) < 5000
}

// turnsCoat is the quickest of all peers, but for one request in eight.
func turnsCoat(ctx context.Context, p *pipe, self mesh.Peer, height format.Height) bool {
	p.mu.Lock()
	p.replies[self]++
	holds := p.replies[self]%8 == 0
	p.mu.Unlock()
	return !holds || answersJustInTime(ctx, p, self, height)
}

// declinesSlowly is never overdue, and is not blamed for what it says that it lacks.
func declinesSlowly(ctx context.Context, _ *pipe, _ mesh.Peer, _ format.Height) bool {
	wait.Sleep(ctx, 450*time.Millisecond)
	return false
}

func holdsLargeHeights(ctx context.Context, p *pipe, self mesh.Peer, height format.Height) bool {
	return servesOnlySmallHeights(ctx, p, self, height) || answersJustInTime(ctx, p, self, height)
}

// Under a third of the validators choose when to answer, and what. Every byte that they send is true.
// The node starts 500 heights behind a chain of 10 heights and 1 MB a second, and has five minutes.
func TestNoTimingOfTrueAnswersKeepsANodeBehind(t *testing.T) {
	slow(t)
	large := func(share byte, bytes int) func(format.Height) int {
		return func(h format.Height) int {
			if format.Sum(fmt.Append(nil, h))[0] < share {
				return bytes
			}
			return 2000
		}
	}
	links := []struct {
		name string
		rate int
		size func(format.Height) int
	}{
		{"a fast link", 0, large(192, 133_000)},
		{"a thin link", 2e6, large(192, 133_000)},
		{"a thin link and rare large heights", 2e6, large(32, 786_000)},
	}
	tricks := []struct {
		name  string
		trick trick
	}{
		{"control", nil},
		{"never answer", neverAnswers},
		{"answer just in time", answersJustInTime},
		{"serve only small heights", servesOnlySmallHeights},
		{"decline slowly", declinesSlowly},
		{"turn coat", turnsCoat},
		{"hold large heights", holdsLargeHeights},
	}
	for who, all := range map[string]int{"1 of 4": 4, "8 neighbours of 25": 25, "13 of 40": 40} {
		for _, link := range links {
			for _, trick := range tricks {
				t.Run(link.name+"/"+who+"/"+trick.name, func(t *testing.T) {
					t.Parallel()
					p := &pipe{chain: newClockedChain(all), rate: link.rate, size: link.size, trick: trick.trick}
					synctest.Test(t, func(t *testing.T) { chaseThrough(t, p) })
				})
			}
		}
	}
}

func chaseThrough(t *testing.T, p *pipe) {
	s, needed := p.source(t), 0
	for height := range p.chain.chase(t, s, near, clockedLimit) {
		needed += p.size(height + 1)
	}
	t.Logf("back after %v, and honest peers sent %.2f of the bytes", time.Since(p.chain.began).Round(time.Second), float64(p.sent.Load())/float64(needed))
}

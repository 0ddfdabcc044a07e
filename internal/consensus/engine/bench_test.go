package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

// A fabric is a mesh in memory, on which every message takes the same time.
type fabric struct {
	delay    time.Duration
	ports    []*port
	messages atomic.Int64
}

type port struct {
	*fabric
	self     mesh.Peer
	down     atomic.Bool
	paused   atomic.Bool // its links look up, and carry nothing
	handlers sync.Map    // by topic
	answers  sync.Map    // by topic
}

func (p *port) Self() mesh.Peer { return p.self }

func (*port) Connections(mesh.Peer, mesh.Class) uint64 { return 0 }

func (p *port) Up(peer mesh.Peer) bool {
	return !p.down.Load() && !p.ports[peer].down.Load()
}

func (p *port) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	if p.Up(to) && !p.paused.Load() && !p.ports[to].paused.Load() {
		p.messages.Add(1)
		handler, _ := p.ports[to].handlers.Load(topic)
		time.AfterFunc(p.delay, func() { handler.(func(mesh.Peer, []byte))(p.self, message) })
	}
}

func (p *port) Broadcast(topic mesh.Topic, message []byte) {
	for to := range mesh.Peer(len(p.ports)) {
		if to != p.self {
			p.Send(to, topic, message)
		}
	}
}

func (p *port) BroadcastSoon(topic mesh.Topic, message []byte) { p.Broadcast(topic, message) }

func (p *port) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	p.handlers.Store(topic, handler)
}

func (p *port) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if !p.Up(to) {
		return nil, errors.New("the link is down")
	}
	if p.paused.Load() || p.ports[to].paused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	p.messages.Add(2)
	<-time.After(p.delay)
	defer func() { <-time.After(p.delay) }()
	answer, _ := p.ports[to].answers.Load(topic)
	return answer.(func(context.Context, mesh.Peer, []byte) ([]byte, error))(ctx, p.self, request)
}

func (p *port) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	p.answers.Store(topic, answer)
}

// BenchmarkHeights runs many engines in one process, 80 ms apart, with chains that take
// 30 ms to propose and to verify. An operation is one height: try -benchtime 40x.
//
//gate:run -test.skip=BenchmarkHeights/100
func BenchmarkHeights(b *testing.B) {
	scattered := rand.New(rand.NewPCG(1, 1)).Perm(100)[:33]
	adjacent := make([]int, 33)
	for i := range adjacent {
		adjacent[i] = i
	}
	for _, c := range []struct {
		name       string
		validators int
		interval   time.Duration
		down       []int
		paused     bool // instead of dead
	}{
		{"4/100ms", 4, 100 * time.Millisecond, nil, false},
		{"4/250ms", 4, 250 * time.Millisecond, nil, false},
		{"100/1s", 100, time.Second, nil, false},
		{"100/1s/adjacent-third-down", 100, time.Second, adjacent, false},
		{"100/1s/scattered-third-down", 100, time.Second, scattered, false},
		{"100/125ms/adjacent-third-paused", 100, 125 * time.Millisecond, adjacent, true},
	} {
		b.Run(c.name, func(b *testing.B) { benchmarkHeights(b, c.validators, c.interval, c.down, c.paused) })
	}
}

func benchmarkHeights(b *testing.B, validators int, interval time.Duration, down []int, paused bool) {
	c, f := newNodes(b, 0, slices.Repeat([]int64{1}, validators)...), &fabric{delay: 40 * time.Millisecond}
	c.genesis.BlockInterval.Duration = interval
	for i := range validators {
		f.ports = append(f.ports, &port{fabric: f, self: mesh.Peer(i)})
	}
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for i, n := range c.nodes {
		n.Engine, n.chain.work = must.Get(New(c.configOn(f.ports[i]))), 30*time.Millisecond
	}
	for _, n := range c.nodes {
		running.Go(func() {
			if err := n.Run(ctx, n.chain); err != nil {
				b.Error(err)
			}
		})
	}
	observer := 0
	for slices.Contains(down, observer) {
		observer++
	}
	c.advance(3, observer)
	for _, i := range down {
		f.ports[i].down.Store(!paused)
		f.ports[i].paused.Store(paused)
	}
	c.advance(2, observer)

	var gaps, decisions []time.Duration
	e, rounds, messages, cpu, last := c.nodes[observer], 0, f.messages.Load(), cpuTime(), time.Now()
	for height := e.store.height() + 1; b.Loop(); height++ {
		round := must.Get(e.Await(ctx, height)).Round
		rounds += round + 1
		gaps = append(gaps, time.Since(last))
		last = time.Now()
		if proposal, _ := e.inbox.proposal(wire.Turn{Height: height, Round: round}); proposal != nil {
			decisions = append(decisions, time.Since(proposal.arrived))
		}
	}
	each := float64(b.N * (validators - len(down)))
	slices.Sort(decisions)
	b.ReportMetric(float64(slices.Min(gaps).Milliseconds()), "min-gap-ms")
	b.ReportMetric(float64(slices.Max(gaps).Milliseconds()), "max-gap-ms")
	b.ReportMetric(float64(decisions[len(decisions)/2].Milliseconds()), "p50-arrival-to-decision-ms")
	b.ReportMetric(float64(rounds)/float64(b.N), "rounds/op")
	b.ReportMetric(float64(f.messages.Load()-messages)/each, "messages/validator/op")
	b.ReportMetric(float64((cpuTime()-cpu).Milliseconds())/each, "cpu-ms/validator/op")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

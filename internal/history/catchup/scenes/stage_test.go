package scenes

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// The chain decides a height at every interval, and a node is back once it is that near.
const interval, near = 100 * time.Millisecond, 16

func heightOf(request []byte) format.Height {
	return format.Height(codec.NewReader(request[2:]).Uint())
}

func asksForInventory(request []byte) bool  { return request[0] == 0 }
func asksForTranscript(request []byte) bool { return request[0] == 3 }

// notYet is the reply of a peer that is behind.
func notYet() []byte { return []byte{1, 0, 0, 3} }

// gone is that of one which has pruned what it is asked for.
func gone() []byte { return []byte{2, 0, 0, 3} }

// emptyHeight is the reply that brings a height without transactions.
func emptyHeight(certificate []byte) []byte {
	return append(codec.AppendBytes(nil, certificate), 0, 1, 0, 3)
}

// An answer is what becomes of a request. The peer is the other end.
type answer = func(ctx context.Context, peer mesh.Peer, request []byte) ([]byte, error)

// A network has every peer in reach.
type network struct {
	mesh.Network
	self         mesh.Peer
	call, served answer
}

func (n *network) Self() mesh.Peer                   { return n.self }
func (n *network) Up(mesh.Peer) bool                 { return true }
func (n *network) Serve(_ mesh.Topic, served answer) { n.served = served }

func (n *network) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	return n.call(ctx, to, request)
}

// limited lets each peer take only so many calls at once, as the mesh does.
func limited(calls func(mesh.Peer) int, call answer) answer {
	var slots sync.Map
	return func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
		own, _ := slots.LoadOrStore(to, make(chan struct{}, calls(to)))
		select {
		case own.(chan struct{}) <- struct{}{}:
			defer func() { <-own.(chan struct{}) }()
			return call(ctx, to, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func fewCalls(mesh.Peer) int { return mesh.MaxCalls }

// start returns a node that ends with the test. Its history is empty unless it is given one.
func start(t *testing.T, config catchup.Config) feed.Catchup {
	if config.History == nil {
		config.History, config.Log = catchuptest.OpenInMemory(t, config.Genesis)
	}
	s := catchup.New(config)
	t.Cleanup(func() { must.Do(s.Run(t.Context())) }) // That has ended by then.
	return s
}

// An engine holds the certificates that it has learned.
type engine struct {
	mu        sync.Mutex
	held      map[format.Height]*certificate.Certificate
	newest    format.Height
	forgetful bool // it holds only the last
}

func (e *engine) learn(h *historytest.Height) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.held == nil || e.forgetful {
		e.held = map[format.Height]*certificate.Certificate{}
	}
	e.newest = h.Manifest.Height
	e.held[e.newest] = must.Get(certificate.Parse(h.Certificate))
}

func (e *engine) Newest() format.Height {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.newest
}

var errNotHeld = errors.New("not held")

func (e *engine) Certificate(height format.Height) (*certificate.Certificate, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.held[height] == nil {
		return nil, errNotHeld
	}
	return e.held[height], nil
}

// A keeper decides heights, and serves them all.
type keeper struct {
	*historytest.Chain
	t       *testing.T
	genesis *genesis.Genesis
	store   *history.Store
	log     *batchlog.Log
	network network
}

func newKeeper(t *testing.T, g *genesis.Genesis) *keeper {
	k := &keeper{Chain: historytest.NewChain(g), t: t, genesis: g}
	k.store, k.log = catchuptest.OpenInMemory(t, g)
	start(t, catchup.Config{Genesis: g, Network: &k.network, History: k.store, Log: k.log, Engine: new(engine)})
	return k
}

// decide adds a height with so many transactions. All validators sign it, unless some are named.
func (k *keeper) decide(txs int, signers ...int) *historytest.Height {
	h := k.Next(k.Traffic(txs))
	if signers != nil {
		h.Certificate = certificatetest.Sign(k.genesis, h.Manifest, h.HeaderTime, signers...)
	}
	h.Log(k.t, k.log)
	h.Write(k.t, k.store)
	return h
}

func (k *keeper) answer(ctx context.Context, request []byte) ([]byte, error) {
	return k.network.served(ctx, 0, request)
}

func from(first, all int) (validators []int) {
	for i := first; i < all; i++ {
		validators = append(validators, i)
	}
	return validators
}

// A chase is validator 0's replay of a chain that goes on.
type chase struct {
	genesis   *genesis.Genesis
	signers   []int
	missed    format.Height
	near      format.Height // how far behind it may stay
	txs       int           // in each height
	limit     time.Duration // by when it must be that near
	forgetful bool          // see [engine]
	calls     func(mesh.Peer) int
	// carry holds a call up. It may return a reply or an error in place of the true answer.
	carry answer
}

func (c chase) run(t *testing.T) {
	k, tip, began := newKeeper(t, c.genesis), &engine{forgetful: c.forgetful}, time.Now()
	grow := func() {
		var newest *historytest.Height
		for k.Height() < c.missed+format.Height(time.Since(began)/interval) {
			newest = k.decide(c.txs, c.signers...)
		}
		if newest != nil { // An engine that is behind jumps to the tip.
			tip.learn(newest)
		}
	}
	call := limited(c.calls, func(ctx context.Context, to mesh.Peer, request []byte) ([]byte, error) {
		if reply, err := c.carry(ctx, to, request); reply != nil || err != nil {
			return reply, err
		}
		return k.answer(ctx, request)
	})
	s := start(t, catchup.Config{Genesis: c.genesis, Network: &network{call: call}, Engine: tip})
	grow()
	for height := format.Height(1); height+c.near < tip.Newest(); height++ {
		must.Get(s.Replay(t.Context(), height))
		s.Passed(height)
		if grow(); time.Since(began) > c.limit {
			t.Fatalf("after %v the node is %d heights behind", c.limit, tip.Newest()-height)
		}
	}
	t.Log("back after", time.Since(began))
}

// A clockedChain has empty heights, of which one more is decided at every interval. It is also a node's engine.
type clockedChain struct {
	genesis      *genesis.Genesis
	certificates [][]byte // by height
	began        time.Time
}

const clockedMissed, clockedLimit = 500, 5 * time.Minute

var clockedChains sync.Map

// newClockedChain returns that of so many validators, which is signed only once.
func newClockedChain(all int) clockedChain {
	sign, _ := clockedChains.LoadOrStore(all, sync.OnceValue(func() clockedChain {
		c := clockedChain{genesis: historytest.Genesis(all, 2, 480), certificates: [][]byte{nil}}
		for chain := historytest.NewChain(c.genesis); chain.Height() <= clockedMissed+format.Height(clockedLimit/interval); {
			c.certificates = append(c.certificates, chain.Next(nil).Certificate)
		}
		return c
	}))
	return sign.(func() clockedChain)()
}

func (c clockedChain) Newest() format.Height {
	return clockedMissed + format.Height(time.Since(c.began)/interval)
}

// Certificate holds none, so that no height comes without a request.
func (clockedChain) Certificate(format.Height) (*certificate.Certificate, error) {
	return nil, errNotHeld
}

func (c clockedChain) decided(height format.Height) time.Time {
	return c.began.Add(time.Duration(int(height)-clockedMissed) * interval)
}

// chase fails unless a node that starts at height 1 comes that near in time, and returns the last that it has replayed.
func (c clockedChain) chase(t *testing.T, s feed.Catchup, near format.Height, limit time.Duration) (last format.Height) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for ; last+1+near < c.Newest(); last++ {
		if _, err := s.Replay(ctx, last+1); err != nil {
			t.Fatalf("after %v the node is %d heights behind: %v", time.Since(c.began), c.Newest()-last-1, err)
		}
		s.Passed(last + 1)
	}
	return last
}

// follow has a node ask for each of so many heights as it is decided, and returns when it could run each.
func (c clockedChain) follow(t *testing.T, s feed.Catchup, heights int) (ran []time.Time) {
	for height := format.Height(clockedMissed); len(ran) < heights; {
		time.Sleep(time.Until(c.decided(height)))
		ctx, cancel := context.WithDeadline(t.Context(), c.decided(c.Newest()+1))
		_, err := s.Replay(ctx, height)
		if cancel(); err == nil {
			s.Passed(height)
			height, ran = height+1, append(ran, time.Now())
		} else if !errors.Is(err, context.DeadlineExceeded) || time.Since(c.began) >= clockedLimit {
			t.Fatalf("height %d: %v", height, err)
		}
	}
	return ran
}

// slow marks a scene that takes seconds of real time.
func slow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
}

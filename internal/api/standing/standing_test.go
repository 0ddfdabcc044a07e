package standing

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
)

const (
	interval = 125 * time.Millisecond
	moment   = 2 * askEvery // time enough to look, ask and be answered
	ages     = time.Minute
)

// A node is a monitor, with an engine and links that the test sets.
type node struct {
	*Monitor
	self  mesh.Peer
	peers *[]*node
	serve func(context.Context, mesh.Peer, []byte) ([]byte, error)

	greeting, newest, height atomic.Uint64 // no greeting until it is set
	side                     atomic.Int32  // nodes hear only those on their side
	down                     atomic.Bool   // its links say so too
	calls                    atomic.Int64
}

func (n *node) Self() mesh.Peer        { return n.self }
func (n *node) Up(peer mesh.Peer) bool { return !n.down.Load() && !(*n.peers)[peer].down.Load() }

func (n *node) Serve(_ mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.serve = answer
}

func (n *node) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	n.calls.Add(1)
	peer := (*n.peers)[to]
	if peer.side.Load() != n.side.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return peer.serve(ctx, n.self, request)
}

// start runs a node at height 10 for each power. Followers come last, and have none.
func start(t *testing.T, powers ...int64) []*node {
	g := &genesis.Genesis{BlockInterval: genesis.Duration{Duration: interval}}
	for _, power := range powers {
		if power > 0 {
			g.Validators = append(g.Validators, genesis.Validator{Power: power})
		}
	}
	var nodes []*node
	for i := range powers {
		n := &node{self: mesh.Peer(i), peers: &nodes}
		n.Monitor = New(Config{
			Genesis: g, Network: n,
			Greeting: func() (format.Height, bool) { return format.Height(n.greeting.Load()), n.greeting.Load() > 0 },
			Newest:   func() format.Height { return format.Height(n.newest.Load()) },
			Height:   func() format.Height { return format.Height(n.height.Load()) },
		})
		n.greeting.Store(10)
		n.reach(10)
		nodes = append(nodes, n)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, n := range nodes {
		running.Go(func() { _ = n.Run(t.Context()) })
	}
	return nodes
}

func (n *node) reach(height uint64) {
	n.newest.Store(height)
	n.height.Store(height)
}

// commit lets some nodes decide one height after another.
func commit(d time.Duration, nodes ...*node) {
	for range d / interval {
		time.Sleep(interval)
		for _, n := range nodes {
			n.reach(n.newest.Load() + 1)
		}
	}
}

// expect checks some nodes after a while.
func expect(t *testing.T, after time.Duration, want error, nodes ...*node) {
	t.Helper()
	time.Sleep(after)
	for _, n := range nodes {
		if got := n.Check(); !errors.Is(got, want) {
			t.Errorf("node %d: got %v, want %v", n.self, got, want)
		}
	}
}

func TestANodeIsCurrentOnceItHasReachedWhatItWasTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := start(t, 1, 1, 1, 1)[0]
		old.greeting.Store(0)
		expect(t, ages, ErrStarting, old)
		old.newest.Store(11)
		old.greeting.Store(11)
		expect(t, moment, ErrBehind, old)
		old.reach(11)
		expect(t, 0, nil, old)
		old.newest.Store(11 + 16)
		expect(t, moment, nil, old)
		old.newest.Store(11 + 17)
		expect(t, 0, ErrBehind, old)
	})
}

func TestNobodyIsAskedWhileHeightsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		commit(ages, nodes...)
		expect(t, 0, nil, nodes...)
		for _, n := range nodes {
			if calls := n.calls.Load(); calls > 0 {
				t.Errorf("node %d made %d calls", n.self, calls)
			}
		}
	})
}

func TestAStallLeavesCurrentThoseWithoutWhomNothingCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Of 9, a quorum is 7. The links stay up throughout.
		nodes := start(t, 3, 2, 1, 1, 1, 1, 0, 0)
		alone, pair, few, lone := nodes[0], nodes[1:3], nodes[3:5], nodes[5]
		for i, side := range []int32{0, 1, 1, 2, 2, 3, 1, 2} {
			nodes[i].side.Store(side)
		}
		for range ages / moment {
			expect(t, moment, nil, alone, pair[0], pair[1], nodes[6])
		}
		expect(t, 0, ErrCutOff, few[0], few[1], lone, nodes[7])
	})
}

func TestANodeThatHasNotBeenGreetedConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		for _, n := range nodes[1:] {
			n.greeting.Store(0)
		}
		expect(t, ages, ErrCutOff, nodes[0])
	})
}

func TestANodeThatWasCutOffMustFindTheNetworkAgain(t *testing.T) {
	for name, powers := range map[string][]int64{"validator": {1, 1, 1, 1}, "follower": {1, 1, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := start(t, powers...)
				away, rest := nodes[3], nodes[:3]
				expect(t, moment, nil, away)
				away.side.Store(1)
				commit(ages, rest...)
				expect(t, 0, ErrCutOff, away)

				t.Log("it decides one more height from old votes, and its peers say that they are further")
				away.side.Store(0)
				away.reach(11)
				expect(t, moment, ErrCutOff, away)

				tip := rest[0].newest.Load()
				away.newest.Store(tip)
				away.height.Store(tip - 1)
				expect(t, moment, ErrBehind, away)
				away.reach(tip)
				expect(t, 0, nil, away)
			})
		})
	}
}

func TestLinksThatAreDownCutANodeOffAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		expect(t, moment, nil, nodes...)
		nodes[3].down.Store(true)
		nodes[4].down.Store(true)
		expect(t, 2*glance, ErrCutOff, nodes[3:]...)
		expect(t, 0, nil, nodes[:3]...)
	})
}

// No rate limits these requests, so each must cost about as little as reading it did.
func TestARequestForTheNewestHeightCostsOneSmallReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		commit(time.Second, nodes...)
		n := nodes[0]
		n.newest.Store(math.MaxUint64)
		calls := n.calls.Load()
		for _, from := range []mesh.Peer{1, 4} {
			allocations := testing.AllocsPerRun(1000, func() {
				if reply, err := n.serve(t.Context(), from, nil); err != nil || len(reply) > topicNewest.MaxBytes {
					t.Fatalf("%d bytes, %v", len(reply), err)
				}
			})
			if allocations > 2 || n.calls.Load() > calls {
				t.Errorf("a request makes %v allocations, and all made %d calls", allocations, n.calls.Load()-calls)
			}
		}
	})
}

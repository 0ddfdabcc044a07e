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
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	interval = 125 * time.Millisecond
	moment   = 2 * askEvery // time enough to look, ask and be answered
	ages     = time.Minute
	patience = 5 * time.Second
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
	calls, underWay          atomic.Int64
	mostUnderWay             atomic.Int64
	header                   atomic.Int64 // of its newest megablock, in Unix milliseconds
	delay                    atomic.Int64 // of the answers that it gets
	outbound                 atomic.Int64 // the delay of its questions
	hidden                   atomic.Bool  // it has no link to a follower
	keyless                  atomic.Bool  // another machine signs for its slot
	lies                     atomic.Bool  // it tells everybody, on every side, that nothing is decided
}

func (n *node) Self() mesh.Peer { return n.self }

func (n *node) Up(peer mesh.Peer) bool {
	other := (*n.peers)[peer]
	return !n.down.Load() && !other.down.Load() && (n.isValidator(n.self) || !other.hidden.Load())
}

func (n *node) Serve(_ mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.serve = answer
}

func (n *node) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	n.calls.Add(1)
	n.mostUnderWay.Store(max(n.mostUnderWay.Load(), n.underWay.Add(1)))
	defer n.underWay.Add(-1)
	peer := (*n.peers)[to]
	if peer.lies.Load() {
		return codec.AppendUint(nil, uint64(0)), nil
	}
	if peer.side.Load() != n.side.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if delay := time.Duration(n.outbound.Load()); delay > 0 && !wait.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	reply, err := peer.serve(ctx, n.self, request)
	if delay := time.Duration(n.delay.Load()); delay > 0 && !wait.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return reply, err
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
			Genesis: g, Network: n, LacksKeys: n.keyless.Load,
			Greeting: func() (format.Height, bool) { return format.Height(n.greeting.Load()), n.greeting.Load() > 0 },
			Newest:   func() format.Height { return format.Height(n.newest.Load()) },
			Height:   func() format.Height { return format.Height(n.height.Load()) },
			Time:     func() time.Time { return time.UnixMilli(n.header.Load()) },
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
	n.header.Store(time.Now().UnixMilli())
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

func TestEachValidatorIsAskedOnceASecondAndNobodyLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		time.Sleep(moment)
		for _, n := range nodes {
			n.calls.Store(0)
		}
		for range ages / interval {
			commit(interval, nodes...)
			expect(t, 0, nil, nodes...)
		}
		for i, peers := range []int64{3, 3, 3, 3, 4} {
			if calls := nodes[i].calls.Load(); calls > peers*int64(ages/time.Second) {
				t.Errorf("node %d made %d calls", i, calls)
			}
			if goal := nodes[i].Goal(); goal != 10 {
				t.Errorf("node %d found the network anew at height %d", i, goal)
			}
		}
	})
}

func TestAStallLeavesCurrentOnlyThoseWhoHearAQuorum(t *testing.T) {
	// Of 9, a quorum is 7. The links stay up throughout. The last two are followers.
	for name, c := range map[string]struct {
		sides   []int32
		current []bool
	}{
		"a bare quorum":   {[]int32{0, 0, 0, 0, 1, 1, 0, 1}, []bool{true, true, true, true, false, false, true, false}},
		"one short of it": {[]int32{0, 0, 0, 1, 1, 1, 0, 1}, make([]bool, 8)},
		"thirds and less": {[]int32{0, 1, 1, 2, 2, 3, 1, 2}, make([]bool, 8)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := start(t, 3, 2, 1, 1, 1, 1, 0, 0)
				expect(t, moment, nil, nodes...)
				for i, side := range c.sides {
					nodes[i].side.Store(side)
				}
				time.Sleep(patience)
				for range ages / moment {
					for i, current := range c.current {
						if err := nodes[i].Check(); current && err != nil || !current && !errors.Is(err, ErrCutOff) {
							t.Fatalf("node %d: %v", i, err)
						}
					}
					time.Sleep(moment)
				}
			})
		})
	}
}

// Nothing can commit without these two, so their height is the newest. But they hear no more
// than the victim of [TestALiarKeepsNobodyCurrent] does, and no rule can pass both tests.
func TestHalfOfTheValidatorsStayCurrentWhileTheRestAreDead(t *testing.T) {
	bug := knownbug.Expect(t, "without a quorum no node answers for the newest state")
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		expect(t, moment, nil, nodes...)
		nodes[2].side.Store(1)
		nodes[3].side.Store(2)
		time.Sleep(patience)
		for i, n := range nodes[:2] {
			if err := n.Check(); errors.Is(err, ErrCutOff) {
				bug.Errorf("node %d: %v", i, err)
			} else if err != nil {
				t.Errorf("node %d: %v", i, err)
			}
		}
	})
}

func TestALiarKeepsNobodyCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		rest, victims := nodes[:3], nodes[3:]
		expect(t, moment, nil, nodes...)
		rest[2].lies.Store(true)
		for _, n := range victims {
			n.side.Store(1)
		}
		commit(patience, rest...)
		for range ages / moment {
			expect(t, 0, ErrCutOff, victims...)
			commit(moment, rest...)
		}
		expect(t, 0, nil, rest...)
	})
}

// Its certificates keep coming, at half the chain's pace. Its questions are answered at once.
func TestOldCertificatesKeepNobodyCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		rest, late := nodes[:3], nodes[3]
		for range ages / (2 * interval) {
			commit(2*interval, rest...)
			late.reach(late.newest.Load() + 1)
			if behind := time.Duration(rest[0].newest.Load()-late.newest.Load()) * interval; behind > patience && late.Check() == nil {
				t.Fatalf("it is current, and %v behind", behind)
			}
		}
	})
}

func TestAnAnswerIsAsOldAsItsQuestion(t *testing.T) {
	for roundTrip, want := range map[time.Duration]error{
		900 * time.Millisecond: nil, 2200 * time.Millisecond: nil, 3200 * time.Millisecond: nil, 4400 * time.Millisecond: nil,
		patience + glance: ErrCutOff,
	} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := start(t, 1, 1, 1, 1)
				far := nodes[3]
				far.delay.Store(int64(roundTrip))
				if expect(t, roundTrip, ErrCutOff, far); t.Failed() {
					t.Fatal("the greeting, which may be of any age, was enough")
				}
				time.Sleep(moment)
				for range ages / glance {
					expect(t, glance, want, far)
				}
				if most := far.mostUnderWay.Load(); most > 3*(maxAsks+1) {
					t.Errorf("%d calls to three validators were under way", most)
				}
				far.side.Store(1)
				expect(t, patience, ErrCutOff, far)
			})
		})
	}
}

func TestAFollowerOfOneValidatorNeedsItsWordAndAYoungMegablock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		follower := nodes[4]
		for _, n := range nodes[1:4] {
			n.hidden.Store(true)
		}
		time.Sleep(moment)
		for range ages / moment {
			commit(moment, nodes...)
			expect(t, 0, nil, follower)
		}
		t.Log("the validator says that nothing commits")
		expect(t, patience, ErrCutOff, follower)

		t.Log("the follower's clock is an hour slow, and its validator is silent")
		commit(moment, nodes...)
		expect(t, moment, nil, follower)
		follower.header.Store(time.Now().Add(time.Hour).UnixMilli())
		follower.side.Store(1)
		expect(t, patience, ErrCutOff, follower)
	})
}

func TestAFewHeightsBehindASlowChainIsNotCurrentForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		late := nodes[0]
		commit(ages, nodes...)
		commit(time.Second, nodes[1:]...)
		tip := nodes[1].newest.Load()
		late.newest.Store(tip) // It has the certificate, and waits for the data.
		expect(t, 2*time.Second, nil, late)
		expect(t, patience-2*time.Second+2*glance, ErrBehind, late)
		late.reach(tip)
		expect(t, 0, nil, nodes...)
	})
}

func TestAFollowerOfOneValidatorThatIsBehindIsNotCalledCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1, 0)
		follower := nodes[4]
		for _, n := range nodes[1:4] {
			n.hidden.Store(true)
		}
		commit(ages, nodes[:4]...)
		follower.newest.Store(nodes[0].newest.Load())
		expect(t, moment, ErrBehind, follower)
		nodes[0].hidden.Store(true)
		expect(t, moment, ErrCutOff, follower)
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

func TestTheDelayIsHalfTheRoundTripToTheNearestQuorum(t *testing.T) {
	for want, roundTrips := range map[time.Duration][]time.Duration{
		1600 * time.Millisecond: {time.Second, 3200 * time.Millisecond, 4 * time.Second},
		40 * time.Millisecond:   {4 * time.Second, 80 * time.Millisecond, 0}, // one dawdles, and is not needed
	} {
		now := time.Now()
		l := lease{term: patience, needed: 2, witnesses: []witness{{power: 1}, {power: 1}, {power: 1}, {power: 1}}}
		for i, took := range roundTrips {
			l.hear(mesh.Peer(i+1), answer{asked: now.Add(-took), took: took})
		}
		if l.observe(now, sighting{greeted: true, reached: 3}); l.delay != want {
			t.Errorf("with round trips of %v the delay is %v", roundTrips, l.delay)
		}
	}
}

func TestAMachineWithoutItsSlotsKeysKeepsNobodyCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := start(t, 1, 1, 1, 1)
		clean, laggard, liar := nodes[1], nodes[2], nodes[3]
		clean.keyless.Store(true)
		expect(t, ages, nil, nodes...)
		clean.side.Store(1)
		laggard.side.Store(1)
		liar.lies.Store(true)
		expect(t, patience+moment, ErrCutOff, clean, laggard)
		clean.keyless.Store(false)
		expect(t, patience, nil, clean, laggard)
	})
}

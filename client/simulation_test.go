package client

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// These tests run a whole client in fake time, against a model of a network that takes
// the place of its streams. A height commits every modelInterval, and settles what
// reached an honest node at least modelLatency before.
const (
	modelStep     = 10 * time.Millisecond
	modelInterval = 140 * time.Millisecond
	modelLatency  = 220 * time.Millisecond
	modelRate     = 1000
	// modelSpread is how long a batch takes to be made, and to reach every node.
	modelSpread = 90 * time.Millisecond
	// modelAct is how long a fickle node keeps to one way.
	modelAct = 4 * time.Second
)

// A conduct is how a modelled node behaves.
type conduct int32

const (
	honest      conduct = iota
	paused              // answers nothing
	swallowing          // admits, and passes nothing on
	hiding              // passes on, and brings no receipt
	overloaded          // refuses all, and blames itself
	backlogged          // refuses all, and blames the application
	stalling            // does so too, and says to wait for an hour
	fickle              // swallows in every other act
	restricted          // passes on through a lane that the others take a second late
	withholding         // sends its batches to more or fewer nodes in each act
	slandering          // serves well, and lies only as a witness
	crying              // refuses all, and says that the network is full
	waking              // refuses all as catching up, though its status says that it admits
	starved             // serves well, but answers no probe in time
)

type modelNode struct {
	busy atomic.Bool
	apiv1connect.NodeServiceClient
	model   *model
	session *session
	trip    time.Duration
	conduct atomic.Int32
	held    []modelTx

	askedForRoots atomic.Bool
}

type modelTx struct {
	id      format.ID
	arrived time.Time
}

// A sighting is where a transaction has been admitted.
type sighting struct {
	byFaulty bool
	spread   time.Time // when a sound lane has brought it to all; zero if none will
}

// lacks is a node's word as a witness. A faulty one says what suits its accomplices.
func (n *modelNode) lacks(id format.ID) bool {
	n.model.mu.Lock()
	defer n.model.mu.Unlock()
	seen := n.model.sightings[id]
	if conduct(n.conduct.Load()) != honest {
		return !seen.byFaulty
	}
	return n.model.ordered[id] == 0 && (seen.spread.IsZero() || time.Since(seen.spread) < n.trip/2)
}

func (n *modelNode) GetStatus(ctx context.Context, request *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	if c := conduct(n.conduct.Load()); c == paused || c == starved {
		<-ctx.Done()
	}
	if !wait.Sleep(ctx, n.trip+time.Millisecond) {
		return nil, ctx.Err()
	}
	status := &apiv1.GetStatusResponse{Admitting: true, Ready: true, Height: uint64(n.model.Height()), Busy: n.busy.Load()}
	for place, sample := range request.Msg.GetSamples() {
		if n.lacks(format.ID(sample)) {
			status.Missing = append(status.Missing, uint32(place))
		}
	}
	return connect.NewResponse(status), nil
}

func (n *modelNode) GetRoots(context.Context, *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	n.askedForRoots.Store(true)
	return nil, &Error{Code: apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED}
}

type model struct {
	*Client
	t       *testing.T
	nodes   []*modelNode
	serial  uint64
	latency time.Duration
	// halted means that there is no quorum, and stalled that the second application hangs.
	halted, stalled bool
	// repeats, unless nil, names an earlier transaction that is sent again at each step.
	repeats func() (serial uint64)
	// stutters stops the chain for 600 ms in every two seconds.
	stutters bool
	// surges makes every other transaction a bundle, of which all nodes refuse four in five.
	surges    bool
	surgeCode apiv1.ErrorCode
	// crowd makes all nodes refuse every other submission for a backlog, leave their streams unread for
	// 600 ms in every 800, and differ by up to 1.5 s in how long their lanes wait.
	crowd bool
	// takesAll makes that crowd refuse nothing.
	takesAll bool
	// queue is how long what a node has admitted waits there, before any other node has it.
	queue time.Duration
	// doubt is how much later the honest nodes' lanes are cut, as liars can bring about.
	doubt time.Duration
	rand  *rand.Rand

	mu        sync.Mutex // guards the rest against the nodes that are being probed
	ordered   map[format.ID]format.Height
	sightings map[format.ID]sighting
	copies    int // that were admitted although a sound lane had their transaction
}

// newModel returns a warm client in the first of four regions.
func newModel(t *testing.T, validators int) *model {
	g := &genesis.Genesis{
		BlockInterval: genesis.Duration{Duration: genesis.DefaultBlockInterval}, Window: genesis.MaxWindow,
		Applications: []genesis.Application{{Name: "steady"}, {Name: "moody"}},
	}
	for i := range validators {
		v := genesis.Validator{Name: strconv.Itoa(i), Power: 1, API: "http://model"}
		v.ConsensusKey[0] = byte(i)
		g.Validators = append(g.Validators, v)
	}
	c, err := New(Config{Genesis: g})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.router.rand = rand.New(rand.NewPCG(1, 0))
	m := &model{Client: c, t: t, latency: modelLatency, ordered: map[format.ID]format.Height{}, sightings: map[format.ID]sighting{}}
	m.rand = rand.New(rand.NewPCG(2, 0))
	for i, l := range c.links() {
		n := &modelNode{model: m, session: &session{link: l, wake: wait.NewBell(), flow: flow{began: time.Now()}}}
		if !isNear(i) {
			n.trip = 80 * time.Millisecond
		}
		l.service = n
		l.session = n.session
		m.nodes = append(m.nodes, n)
	}
	m.run(8 * time.Second)
	return m
}

func (m *model) set(c conduct, which func(endpoint int) bool) {
	for endpoint, n := range m.nodes {
		if which(endpoint) {
			n.conduct.Store(int32(c))
		}
	}
}

// A stretch is what became of the requests of some time. It fills as they end.
type stretch struct {
	sent      int
	attempts  atomic.Int64
	near      atomic.Int64
	toPaused  atomic.Int64
	toFaulty  atomic.Int64
	latencies []time.Duration
	bundles   *stretch // during a surge, which are counted apart
}

func (m *model) count(s *stretch, endpoint int) {
	s.attempts.Add(1)
	if isNear(endpoint) {
		s.near.Add(1)
	}
	c := conduct(m.nodes[endpoint].conduct.Load())
	if c == paused {
		s.toPaused.Add(1)
	}
	if c != honest {
		s.toFaulty.Add(1)
	}
}

func (m *model) run(length time.Duration) *stretch {
	s := &stretch{bundles: new(stretch)}
	for step := range length / modelStep {
		for range modelRate * modelStep / time.Second {
			m.serial++
			m.submit(s, m.serial)
		}
		if m.repeats != nil {
			m.submit(new(stretch), m.repeats())
		}
		time.Sleep(modelStep)
		synctest.Wait()
		for _, n := range m.nodes {
			m.admit(n)
		}
		if step%(modelInterval/modelStep) == 0 && !m.halted && (!m.stutters || step*modelStep%(2*time.Second) >= 600*time.Millisecond) {
			m.commit()
		}
	}
	return s
}

func (m *model) submit(s *stretch, serial uint64) {
	tx := &format.Tx{Bytes: []byte{0}, Legs: []format.Leg{{App: m.genesis.Applications[serial%2].Name}}}
	if m.surges && serial%2 == 1 {
		s = s.bundles
		tx.Legs = append(tx.Legs, tx.Legs[0])
	}
	s.sent++
	binary.BigEndian.PutUint64(tx.ID[len(tx.ID)-8:], serial)
	began, signed := time.Now(), false
	m.Start(m.t.Context(), Submission{
		Sign: func() (*format.Tx, error) {
			if signed {
				m.t.Error("a transaction was signed twice")
			}
			signed = true
			return tx, nil
		},
		Attempt: func(endpoint int) { m.count(s, endpoint) },
		Done: func(_ *Receipt, err error) {
			if err == nil {
				s.latencies = append(s.latencies, time.Since(began))
			}
		},
	})
}

// admit has a node answer all that it has been sent.
func (m *model) admit(n *modelNode) {
	s, c := n.session, conduct(n.conduct.Load())
	s.link.mu.Lock()
	answered, unanswered := s.answered, slices.Clone(s.unanswered)
	s.link.mu.Unlock()
	if c == paused || len(unanswered) == 0 || m.crowd && time.Now().UnixMilli()%800 < 600 {
		return
	}
	if c == waking && (time.Now().UnixMilli()/modelStep.Milliseconds()+int64(s.link.index)*50)%100 != 0 {
		return // Its door waits up to a second for its executor.
	}
	s.nextBatch()
	reply := &apiv1.SubmitStreamResponse{Answered: answered + uint64(len(unanswered))}
	for i, sent := range unanswered {
		if reason := m.refusal(c, sent.flight.id); reason != nil {
			reply.Refusals = append(reply.Refusals, &apiv1.Refusal{Error: reason, Ordinals: []uint64{answered + uint64(i)}})
		} else {
			m.take(n, c, sent.flight.id)
		}
	}
	if err := m.handle(s, reply); err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) refusal(c conduct, id format.ID) *apiv1.Error {
	switch {
	case c == overloaded:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED}
	case c == backlogged:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_BACKLOG}
	case c == waking:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_CATCHING_UP}
	case c == crying:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED, Backlog: true}
	case c == stalling:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_BACKLOG, RetryAfterMs: 3_600_000}
	case m.crowd && !m.takesAll && m.rand.IntN(2) > 0:
		return &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 250, Backlog: true}
	case m.surges && id[len(id)-1]%2 == 1 && m.rand.IntN(5) > 0:
		return &apiv1.Error{Code: m.surgeCode, RetryAfterMs: 5000, Backlog: true}
	}
	return nil
}

// take has a node admit a transaction.
func (m *model) take(n *modelNode, c conduct, id format.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	seen, arrived := m.sightings[id], time.Now().Add(n.trip+m.queue)
	if c == honest {
		arrived = arrived.Add(m.doubt)
	}
	if m.crowd {
		arrived = arrived.Add(time.Duration(1+n.session.link.index%4) * 500 * time.Millisecond)
	}
	if !seen.spread.IsZero() {
		m.copies++
	}
	seen.byFaulty = seen.byFaulty || c != honest
	act := time.Now().UnixNano() / int64(modelAct)
	switch {
	case c == swallowing, c == fickle && time.Now().UnixNano()/int64(modelAct)%2 == 0:
	case c == withholding && act%2 == 1: // It reaches a third at most.
	case c == withholding && act%4 == 0: // It reaches half, and so passes for held.
		n.held = append(n.held, modelTx{id, arrived.Add(time.Second)})
		seen.spread = time.Now()
	case c == restricted:
		n.held = append(n.held, modelTx{id, arrived.Add(time.Second)})
	default:
		n.held = append(n.held, modelTx{id, arrived})
		if seen.spread.IsZero() {
			seen.spread = time.Now().Add(n.trip/2 + modelSpread + m.queue)
		}
	}
	m.sightings[id] = seen
}

func (m *model) commit() {
	m.mu.Lock()
	defer m.mu.Unlock()
	height := format.Height(m.verifier.highest.Add(1))
	for endpoint, n := range m.nodes {
		c := conduct(n.conduct.Load())
		n.held = slices.DeleteFunc(n.held, func(tx modelTx) bool {
			moody := tx.id[len(tx.id)-1]%2 == 1
			if c == paused || m.ordered[tx.id] == 0 && (time.Since(tx.arrived) < m.latency || moody && m.stalled) {
				return false
			}
			if m.ordered[tx.id] == 0 {
				m.ordered[tx.id] = height
			}
			if c != hiding {
				receipt := &Receipt{Receipt: format.Receipt{ID: tx.id, Ordered: m.ordered[tx.id]}}
				_ = m.eachFlight([][]byte{tx.id[:]}, func(t *guard, f *flight) { t.settle(f, endpoint, receipt) })
			}
			return true
		})
	}
}

// expect holds a stretch whose requests have had time to end to some limits.
func (m *model) expect(name string, s *stretch, p99 time.Duration, attempts float64) {
	m.t.Helper()
	if len(s.latencies) != s.sent {
		m.t.Fatalf("%s: %d of %d requests were answered", name, len(s.latencies), s.sent)
	}
	slices.Sort(s.latencies)
	gotP99, gotAttempts := s.latencies[s.sent*99/100], float64(s.attempts.Load())/float64(s.sent)
	m.t.Logf("%s: p99 %v, longest %v, %.3f attempts a request", name, gotP99, s.latencies[s.sent-1], gotAttempts)
	if gotP99 > p99 || gotAttempts > attempts {
		m.t.Errorf("%s: want a p99 within %v, and at most %v attempts", name, p99, attempts)
	}
}

func aThird(endpoint int) bool { return endpoint < 33 }

func TestFaultyNodesCostLittleAndAreSoonTrustedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		validators int
		conduct    conduct
		which      func(int) bool
		p99        time.Duration
	}{
		"a third is paused":           {100, paused, aThird, 550 * time.Millisecond},
		"a third swallows":            {100, swallowing, aThird, 900 * time.Millisecond},
		"a third hides receipts":      {100, hiding, aThird, 700 * time.Millisecond},
		"a third refuses":             {100, backlogged, aThird, 650 * time.Millisecond},
		"a third says to wait":        {100, stalling, aThird, 750 * time.Millisecond},
		"the only near one is paused": {4, paused, isNear, 750 * time.Millisecond},
		"the only near one swallows":  {4, swallowing, isNear, 1800 * time.Millisecond},
		"every near one is full":      {100, overloaded, isNear, 900 * time.Millisecond},
		"every near one refuses":      {100, backlogged, isNear, 1800 * time.Millisecond},
		"every near one hides theirs": {100, hiding, isNear, 1800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, c.validators)
				m.set(c.conduct, c.which)
				during := m.run(25 * time.Second)
				m.set(honest, c.which)
				m.run(10 * time.Second)
				after := m.run(2 * time.Second)
				m.run(time.Second)
				m.expect(name, during, c.p99, 1.1)
				m.expect("after", after, 450*time.Millisecond, 1)
				if near := float64(after.near.Load()) / float64(after.sent); near < 0.95 {
					t.Errorf("afterwards %v of the traffic is near", near)
				}
			})
		})
	}
}

// While rounds fail, nothing overtakes a lost transaction. The faulty nodes vouch for
// each other, and say that they lack all that the honest ones admit.
func TestALostTransactionIsNoticedWhileTheChainStutters(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		validators int
		conduct    conduct
		which      func(int) bool
	}{
		"nobody is faulty":           {100, honest, aThird},
		"a third swallows":           {100, swallowing, aThird},
		"a third is fickle":          {100, fickle, aThird},
		"a third is restricted":      {100, restricted, aThird},
		"every near one is fickle":   {100, fickle, isNear},
		"two of seven are fickle":    {7, fickle, func(endpoint int) bool { return endpoint < 2 }},
		"the only near one swallows": {4, swallowing, isNear},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, c.validators)
				m.stutters = true
				m.set(c.conduct, c.which)
				during := m.run(25 * time.Second)
				m.run(4 * time.Second)
				m.expect(name, during, 1100*time.Millisecond, 1.03)
			})
		})
	}
}

func TestALostTransactionIsSentAgainThoughNothingCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.halted = true
		m.set(swallowing, aThird)
		during := m.run(3 * time.Second)
		m.run(time.Second)
		m.commit()
		if len(during.latencies) < during.sent*999/1000 {
			t.Errorf("the first height after the stall settles %d of %d", len(during.latencies), during.sent)
		}
	})
}

func TestALyingThirdCannotTurnTheClientFromHonestNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		// A tenth more, who are slow to get batches, say the same.
		m.set(slandering, func(endpoint int) bool { return aThird(endpoint) || endpoint >= 90 })
		during := m.run(10 * time.Second)
		m.run(time.Second)
		m.expect("slander", during, 450*time.Millisecond, 1)
		if share := float64(during.toFaulty.Load()) / float64(during.sent); share > 0.46 {
			t.Errorf("11 of the 25 near nodes lie, and get %v of the traffic", share)
		}
	})
}

// One complaint has a lane polled before it is cut, which takes two round trips and 50 ms.
func TestLiarsCannotWinTrafficByHavingHonestLanesDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.set(slandering, aThird)
		m.doubt = 210 * time.Millisecond
		during := m.run(10 * time.Second)
		m.run(time.Second)
		m.expect("doubt", during, 660*time.Millisecond, 1.1)
		if share := float64(during.toFaulty.Load()) / float64(during.attempts.Load()); share > 0.4 {
			t.Errorf("9 of the 25 near nodes lie, and get %v of the traffic", share)
		}
	})
}

func TestRefusedBundlesWaitAndLeaveSinglesAlone(t *testing.T) {
	refuseBundlesAs(t, apiv1.ErrorCode_ERROR_CODE_BACKLOG)
}

func TestBundlesWaitAlsoIfABacklogIsCalledOverload(t *testing.T) {
	refuseBundlesAs(t, apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
}

func refuseBundlesAs(t *testing.T, code apiv1.ErrorCode) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.surges, m.surgeCode = true, code
		during := m.run(10 * time.Second)
		offered := float64(during.bundles.attempts.Load()) / float64(during.bundles.sent)
		m.surges = false
		m.run(8 * time.Second)
		m.expect("singles", during, 400*time.Millisecond, 1)
		m.expect("bundles", during.bundles, 16*time.Second, 2.8) // the surge and one wait
		if near := float64(during.near.Load()) / float64(during.sent); near < 0.98 {
			t.Errorf("%v of the singles went near", near)
		}
		if offered > 2.2 {
			t.Errorf("during the surge each bundle was sent %v times", offered)
		}
	})
}

func TestAStallIsNotHedgedIntoAStorm(t *testing.T) {
	for name, c := range map[string]struct {
		length time.Duration
		stall  func(*model, bool)
	}{
		"no quorum":            {10 * time.Second, func(m *model, on bool) { m.halted = on }},
		"a failed round":       {600 * time.Millisecond, func(m *model, on bool) { m.halted = on }},
		"an application hangs": {2500 * time.Millisecond, func(m *model, on bool) { m.stalled = on }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 100)
				c.stall(m, true)
				during := m.run(c.length)
				c.stall(m, false)
				after := m.run(2 * time.Second)
				m.run(time.Second)
				m.expect("during", during, c.length+500*time.Millisecond, 1.1)
				m.expect("after", after, 450*time.Millisecond, 1.01)
			})
		})
	}
}

// Every transaction waits for ten seconds while the chain goes on.
func TestABacklogIsNotFed(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		usual := m.latency
		for m.latency < 10*time.Second {
			m.latency += 500 * time.Millisecond
			m.run(time.Second)
		}
		during := m.run(10 * time.Second)
		m.latency = usual
		m.run(2 * time.Second)
		m.expect("backlog", during, 11*time.Second, 1.05)
	})
}

func TestABusyNodeIsSparedUnlessAllAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		near := func() float64 {
			m.run(time.Second)
			s := m.run(time.Second)
			return float64(s.near.Load()) / float64(s.sent)
		}
		for i, n := range m.nodes {
			n.busy.Store(isNear(i))
		}
		if share := near(); share > 0.02 {
			t.Errorf("the busy one gets %v of the traffic", share)
		}
		for _, n := range m.nodes {
			n.busy.Store(true)
		}
		if share := near(); share < 0.95 {
			t.Errorf("when all are busy, %v of the traffic is near", share)
		}
		m.run(time.Second)
	})
}

func TestNoRequestTestsAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 16)
		m.set(paused, func(endpoint int) bool { return endpoint == 0 })
		m.run(400 * time.Millisecond)
		if sent := m.run(2 * avoidFor).toPaused.Load(); sent > 0 {
			t.Errorf("it was sent %d", sent)
		}
	})
}

// A copy settles sooner after it is sent than any new transaction could.
func TestCopiesOvertakeNobody(t *testing.T) {
	for name, age := range map[string]uint64{"settled": 2 * modelRate, "in flight": modelRate / 2} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 4)
			m.latency = 600 * time.Millisecond
			m.repeats = func() uint64 { return m.serial - age }
			during := m.run(2 * time.Second)
			m.run(time.Second)
			m.expect(name, during, 850*time.Millisecond, 1)
		})
	}
}

// answer is a node's side of a read. One that hides has an application that is late.
func (m *model) answer(ctx context.Context, l *link) (struct{}, error) {
	n := m.nodes[l.index]
	c := conduct(n.conduct.Load())
	wait.Sleep(ctx, n.trip+time.Millisecond)
	switch c {
	case paused:
		<-ctx.Done()
		return struct{}{}, ctx.Err()
	case hiding:
		wait.Sleep(ctx, time.Second)
		return struct{}{}, &Error{Code: apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED}
	case overloaded:
		return struct{}{}, &Error{Code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED}
	default:
		return struct{}{}, nil
	}
}

// read makes a read every other millisecond, and waits for them all.
func (m *model) read(length time.Duration) *stretch {
	var (
		s     = new(stretch)
		mu    sync.Mutex
		reads sync.WaitGroup
	)
	options := ReadOptions{Attempt: func(endpoint int) { m.count(s, endpoint) }}
	for range length / (2 * time.Millisecond) {
		s.sent++
		reads.Go(func() {
			began := time.Now()
			if _, err := ask(m.t.Context(), m.Client, options, m.answer); err == nil {
				mu.Lock()
				defer mu.Unlock()
				s.latencies = append(s.latencies, time.Since(began))
			}
		})
		time.Sleep(2 * time.Millisecond)
	}
	reads.Wait()
	return s
}

func TestReadsGoToANodeThatCanAnswer(t *testing.T) {
	for name, c := range map[string]conduct{"paused": paused, "late": hiding, "refusing": overloaded} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 100)
				m.read(2 * time.Second)
				m.set(c, aThird)
				m.expect("at first", m.read(time.Second), 600*time.Millisecond, 1.5)
				later := m.read(5 * time.Second)
				m.expect("later", later, 150*time.Millisecond, 1.06)
				if sent := later.toPaused.Load(); sent > 0 {
					t.Errorf("the paused were sent %d", sent)
				}
			})
		})
	}
}

// burst makes many reads at once. It returns how many were answered, and how many calls were taken for silence.
func (m *model) burst(count int, o ReadOptions, do call[struct{}]) (answered, silences int64) {
	var (
		reads         sync.WaitGroup
		sound, silent atomic.Int64
	)
	o.Setback = func(s Setback) {
		if errors.Is(s.Err, ErrSilent) {
			silent.Add(1)
		}
	}
	for range count {
		reads.Go(func() {
			if _, err := ask(m.t.Context(), m.Client, o, do); err == nil {
				sound.Add(1)
			}
		})
	}
	reads.Wait()
	return sound.Load(), silent.Load()
}

// The node answers each call in under a third of its time, but the burst takes ten turns.
func TestAWaitInTheClientsOwnQueueIsNotTheNodesSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1)
		answered, silences := m.burst(10*maxReads, ReadOptions{}, func(ctx context.Context, _ *link) (struct{}, error) {
			if !wait.Sleep(ctx, defaultAfter*3/10) {
				return struct{}{}, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
			}
			return struct{}{}, nil
		})
		if failed := !m.router.view(0).notBefore.IsZero(); answered < 10*maxReads || silences > 0 || failed {
			t.Errorf("%d were answered, and %d taken for silence; the node was avoided: %t", answered, silences, failed)
		}
	})
}

func TestReadsDoNotWaitOutTheQueueOfASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 4)
		began, o := time.Now(), ReadOptions{Route: Route{Entry: []int{0}}}
		answered, silences := m.burst(10*maxReads, o, silentAtFirstEndpoint)
		if took := time.Since(began); answered < 10*maxReads || silences == 0 || took > 2*defaultAfter {
			t.Errorf("%d were answered in %v, and %d taken for silence", answered, took, silences)
		}
	})
}

// Reads keep coming, so many get their turn at the silent node just before they would give up waiting.
func TestASilentNodeHoldsAReadNoLongerForItsQueue(t *testing.T) {
	for name, retry := range map[string]Retry{"with hedges": {}, "by a timetable": {After: time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 4)
				o := ReadOptions{Route: Route{Entry: []int{0}, Retry: retry}}
				most := retry.timeout() + reviewAfter(retry.timeout())
				var (
					reads sync.WaitGroup
					held  atomic.Int64
				)
				for i := range 6 * maxReads {
					reads.Go(func() {
						time.Sleep(time.Duration(i) * time.Millisecond / 2)
						began := time.Now()
						if _, err := ask(t.Context(), m.Client, o, silentAtFirstEndpoint); err != nil || time.Since(began) > most {
							held.Add(1)
						}
					})
				}
				m.run(3 * defaultAfter)
				if reads.Wait(); held.Load() > 0 {
					t.Errorf("%d reads were not answered within %v", held.Load(), most)
				}
			})
		})
	}
}

// silentAtFirstEndpoint is a call that every endpoint but the first answers at once.
func silentAtFirstEndpoint(ctx context.Context, l *link) (struct{}, error) {
	if l.index == 0 {
		<-ctx.Done()
		return struct{}{}, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	return struct{}{}, nil
}

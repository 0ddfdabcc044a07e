package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/lane/signature"
	"tidewater.example/megablock/internal/mesh"
)

// This file has machines on which computing takes fake time, and the network between them.

// One transaction of the rig stands for so many, in every cost and on every link. It sends 2,000 a second.
var nodeSpeed = flag.Int("speed", 90_000, "what each node has measured that it can carry; the default is four cores' at 62 µs")

var laneCapacity = flag.Int("capacity", lane.DefaultCapacity*5/4, "the lanes' capacity; at 30000 they are as full as at the peak")

var txScale = flag.Int("scale", 15, "how many transactions each of the rig's stands for")

// What work costs on the median virtual machine of the target rig, whose yardstick was 62 µs and whose
// traffic went through tunnels on the same cores. A width is how many cores it can use at once.
const (
	costVote  = 80 * time.Microsecond // its signature, and counting it
	costBuild = 15 * time.Millisecond // whatever the cut

	// These are the wall time for each transaction.
	costSignature = 16 * time.Microsecond
	// costVectorSignature is that with IFMA, by their ratio of 1.6 to 7.1 on one machine.
	costVectorSignature = 3600 * time.Nanosecond
	costParse           = 2 * time.Microsecond
	costSegment         = 5500 * time.Nanosecond // with the ordering; width 2
	costPasses          = 3500 * time.Nanosecond // only the proposer
	costLegs            = 2200 * time.Nanosecond
	costApply           = 2 * time.Microsecond
	costRestore         = 2 * time.Microsecond // in a leap: the node's own state
	costWrites          = 2 * time.Microsecond // and the applications'; width 3

	timeSlice = 3 * time.Millisecond
	crawl     = 6
)

var costSigning = flag.Duration("signing", 4*time.Millisecond, "the syncs and wake-ups before a vote leaves, in which no core is busy")

var costPacket = flag.Duration("packet", 220*time.Microsecond, "what one write to a peer costs, and one read")

// A machine has four cores, which serve slices of work in the order of their arrival.
type machine struct {
	slowness float64
	steal    float64 // the share of the time for which its host takes the cores away
	memo     testMemo
	vector   atomic.Bool // it has IFMA
	lame     atomic.Bool // a signature takes it five times as long, on one core
	blind    atomic.Bool // every signature seems right to it
	crawls   atomic.Bool // all but its packets take it crawl times as long

	mu   sync.Mutex
	free [4]time.Time
	used time.Duration
}

// book returns when a slice of work that begins now will be done.
func (m *machine) book(now time.Time, work time.Duration) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	core := &m.free[0]
	for i := range m.free {
		if m.free[i].Before(*core) {
			core = &m.free[i]
		}
	}
	work = time.Duration(float64(work) * m.slowness)
	m.used += work
	*core = later(*core, now).Add(work)
	return *core
}

// stall takes all cores away, as a host or a collector does.
func (m *machine) stall(now time.Time, length time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.free {
		m.free[i] = later(m.free[i], now).Add(length)
	}
}

// spend keeps some cores busy for what would be so long on an idle, quick machine.
func (m *machine) spend(ctx context.Context, wall time.Duration, width int) {
	for ; wall > 0 && ctx.Err() == nil; wall -= timeSlice {
		now, done := time.Now(), time.Time{}
		for range width {
			done = later(done, m.book(now, min(wall, timeSlice)))
		}
		if time.Sleep(done.Sub(now)); m.crawls.Load() {
			time.Sleep((crawl - 1) * done.Sub(now))
		}
	}
}

// packet returns what a write or a read costs now. On a machine that is behind, fewer threads must be woken for it.
func (m *machine) packet(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	behind := min(max(m.free[0].Sub(now), 0), 200*time.Millisecond)
	return time.Duration(float64(*costPacket) / (1 + behind.Seconds()*15))
}

func (m *machine) tally() (used time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	used, m.used = m.used, 0
	return used
}

func perTx(cost time.Duration, txs int) time.Duration { return cost * time.Duration(txs**txScale) }

// All implements [lane.Verifier]. A signature is right if it begins with a zero.
func (m *machine) All(claims []format.Claim, _ []*signature.Hint) bool {
	right, _ := m.Each(claims, false)
	return !slices.Contains(right, false)
}

// Each implements [lane.Verifier]. The rig's lanes have one worker, which does the work of three.
func (m *machine) Each(claims []format.Claim, _ bool) (right []bool, _ []signature.Hint) {
	width := min(1+len(claims)**txScale/384, 3)
	wall := perTx(costSignature, len(claims))
	if m.vector.Load() {
		wall = perTx(costVectorSignature, len(claims))
	}
	if m.lame.Load() {
		wall, width = 5*wall, 1
	}
	m.spend(context.Background(), wall/time.Duration(width), width)
	for _, claim := range claims {
		right = append(right, claim.Signature[0] == 0 || m.blind.Load())
	}
	return right, make([]signature.Hint, len(claims))
}

// A grid joins machines in four regions. One goroutine delivers all messages, a millisecond
// at a time, since a timer for each would cost more than the nodes do.
type grid struct {
	outlets []*outlet
	epoch   time.Time

	mu     sync.Mutex
	dice   *rand.Rand
	wheel  map[int64][]parcel
	sent   [256]int // messages and calls, by topic
	writes int      // of those, the ones that did not ride
}

// A parcel is a message on its way, or else the turn of a call or of its reply.
type parcel struct {
	from, to int
	topic    mesh.Topic
	message  []byte
	cost     time.Duration // that its receiver has yet to pay, beside the read
	rides    bool
	arrived  chan struct{}
}

// An outlet is one machine's mesh.
type outlet struct {
	*grid
	*machine
	self            int
	down            atomic.Pointer[time.Time] // since when it has been cut off
	distant         atomic.Bool               // all that it sends takes 200 ms longer
	handlers        [256]func(mesh.Peer, []byte)
	services        [256]func(context.Context, mesh.Peer, []byte) ([]byte, error)
	uplink, serving pipe
	lastSent        [][3]int64 // by peer and class: the tick of the last message, so that they stay in order
	lastRead        [][3]int64
}

func (f *grid) tick(t time.Time) int64 { return int64(t.Sub(f.epoch) / time.Millisecond) }

func (f *grid) run(ctx context.Context, meanStall time.Duration) {
	for ctx.Err() == nil {
		time.Sleep(time.Millisecond)
		now := time.Now()
		tick := f.tick(now)
		f.mu.Lock()
		due := f.wheel[tick]
		delete(f.wheel, tick)
		for _, p := range f.outlets {
			if f.dice.Float64() < p.steal/float64(meanStall.Milliseconds()) {
				p.stall(now, time.Duration(f.dice.ExpFloat64()*float64(meanStall)))
			}
		}
		f.mu.Unlock()
		for _, m := range due {
			to := f.outlets[m.to]
			if to.down.Load() != nil {
				continue
			}
			if m.cost > 0 {
				last := &to.lastRead[m.from][m.topic.Class]
				if !m.rides {
					m.cost += to.packet(now)
				}
				read := max(f.tick(to.book(now, m.cost)), *last)
				if *last == tick { // one that was put off to this tick may stand behind this one
					read = max(read, tick+1)
				}
				if m.cost = 0; read > tick {
					*last = read
					f.mu.Lock()
					f.wheel[read] = append(f.wheel[read], m)
					f.mu.Unlock()
					continue
				}
			}
			if m.arrived != nil {
				close(m.arrived)
			} else if handler := to.handlers[m.topic.ID]; m.topic == lane.TopicHandOff {
				go handler(mesh.Peer(m.from), m.message) // It waits for its signatures.
			} else {
				handler(mesh.Peer(m.from), m.message)
			}
		}
	}
}

// carriesTxs reports whether a topic's bytes are transactions, and so stand for more.
func carriesTxs(topic mesh.Topic) bool {
	return topic.ID == lane.TopicBatch.ID || topic == lane.TopicFetch || topic.Class == mesh.Sync
}

// post sends a parcel. One that rides shares the write of another, and so costs no CPU.
func (p *outlet) post(m parcel, rides bool) {
	if p.down.Load() != nil {
		return
	}
	leaves, bytes := time.Now(), len(m.message)
	if m.cost, m.rides = 5*time.Microsecond, rides; !rides {
		leaves = p.book(leaves, p.packet(leaves))
	}
	switch {
	case m.topic == wire.VoteTopic || m.topic == wire.ProposalTopic:
		leaves, m.cost = leaves.Add(time.Duration(float64(*costSigning)*p.slowness)), m.cost+costVote
	case carriesTxs(m.topic):
		m.cost += perTx(costParse, bytes/170)
		bytes *= *txScale
	}
	if m.topic == lane.TopicFetch {
		leaves = p.serving.carry(leaves, bytes)
	} else if m.topic.Class != mesh.Votes || bytes > 1000 {
		leaves = p.uplink.carry(leaves, bytes)
	}
	f := p.grid
	f.mu.Lock()
	defer f.mu.Unlock()
	tick := f.tick(leaves) + 1
	if m.to%4 != m.from%4 {
		tick += wan.Milliseconds() - 1 + f.dice.Int64N(3)
	}
	if p.distant.Load() {
		tick += 200
	}
	last := &p.lastSent[m.to][m.topic.Class]
	*last = max(*last, tick)
	f.wheel[*last] = append(f.wheel[*last], m)
	if f.sent[m.topic.ID]++; !rides {
		f.writes++
	}
}

func (p *outlet) Self() mesh.Peer                        { return mesh.Peer(p.self) }
func (*outlet) Connections(mesh.Peer, mesh.Class) uint64 { return 0 }

func (p *outlet) Up(peer mesh.Peer) bool {
	noticed := func(since *time.Time) bool { return since != nil && time.Since(*since) >= rigSilence }
	return int(peer) == p.self || !noticed(p.down.Load()) && !noticed(p.outlets[peer].down.Load())
}

func (p *outlet) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	p.post(parcel{from: p.self, to: int(to), topic: topic, message: message}, topic.Rides)
}

func (p *outlet) broadcast(topic mesh.Topic, message []byte, rides bool) {
	for step := 1; step < len(p.outlets); step++ {
		p.post(parcel{from: p.self, to: (p.self + step) % len(p.outlets), topic: topic, message: message}, rides)
	}
}

func (p *outlet) Broadcast(topic mesh.Topic, message []byte) {
	p.broadcast(topic, message, topic.Rides)
}
func (p *outlet) BroadcastSoon(topic mesh.Topic, message []byte) { p.broadcast(topic, message, true) }

func (p *outlet) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	p.handlers[topic.ID] = handler
}

func (p *outlet) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	p.services[topic.ID] = answer
}

func (p *outlet) carry(ctx context.Context, to int, topic mesh.Topic, message []byte) error {
	arrived := make(chan struct{})
	p.post(parcel{from: p.self, to: to, topic: topic, message: message, arrived: arrived}, false)
	select {
	case <-arrived:
		return nil
	case <-time.After(3 * time.Second): // The mesh then gives up on a silent connection.
		return mesh.ErrDown
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *outlet) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if !p.Up(to) {
		return nil, errors.New("the link is down")
	}
	if err := p.carry(ctx, int(to), topic, request); err != nil {
		return nil, err
	}
	far := p.outlets[to]
	reply, err := far.services[topic.ID](ctx, p.Self(), request)
	if err := far.carry(ctx, p.self, topic, reply); err != nil {
		return nil, err
	}
	return reply, err
}

// costedTx returns a transaction without a real signature. Number zero stands for a forgery.
func costedTx(genesis format.Hash, number int, expiry format.Height) *format.Tx {
	call, signature := binary.BigEndian.AppendUint32(nil, uint32(number)), make([]byte, 64)
	if number == 0 {
		signature[0] = 1
	}
	draft := format.Draft{Genesis: genesis, Salt: rand.Uint64(), Expiry: expiry, Legs: []format.Leg{{App: "a", Call: call}}}
	tx, err := format.ParseTx(append(draft.Unsigned(format.Address{1, byte(number), byte(number >> 8)}), signature...))
	if err != nil {
		panic(err)
	}
	return tx
}

package lane

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// Among many validators a packet costs more than the few transactions in it. Each sends two votes a height to
// all the others anyway, so whatever little waits for a batch then leaves in the vote's packets.
const (
	// escortWeight is the most that does so. With its hints it delays the last copy of a vote by milliseconds.
	escortWeight = 40 * txWeight
	// Under packetWeight is not worth packets of its own, and waits for a vote for a second period.
	packetWeight = 8 * txWeight
	// idleAfter is after how long a lane is so quiet that its packets do not matter.
	idleAfter = 250 * time.Millisecond
	// slowPeriod is the most that slow heights stretch a lane's period to. It is that of 100 validators.
	slowPeriod = 50 * time.Millisecond
	// What is too much for a vote to carry fills several packets however it leaves. So while
	// heights take at most quickHeight it waits only half a period, or heavyPeriod if that is more.
	heavyPeriod, quickHeight = slowPeriod / 2, 3 * slowPeriod
)

// An Escort is the network that consensus should use. It lets a small batch leave with each vote.
// It is an ordinary network until it is part of a [Config].
type Escort struct {
	mesh.Network
	lanes atomic.Pointer[Lanes]
}

// Broadcast implements [mesh.Network].
func (e *Escort) Broadcast(topic mesh.Topic, message []byte) {
	if l := e.lanes.Load(); l != nil && topic.Class == mesh.Votes {
		l.sendWithVote()
	}
	e.Network.Broadcast(topic, message)
}

// A sender is the end of our lane.
type sender struct {
	escorted bool

	mu       sync.Mutex // held while batches leave, and taken before the lanes' own
	last     *format.Batch
	turn     int       // who was last given a hand-off
	left     time.Time // when something last did
	voted    time.Time
	unstored []*held

	ordered time.Time
	height  time.Duration // how long one takes, on a moving average
}

// newSender begins a fresh chain, because the last one's tip may be lost.
func newSender(self int, escorted bool) *sender {
	s := &sender{escorted: escorted, last: new(format.Batch), turn: self}
	rand.Read(s.last.Digest[:])
	return s
}

// due returns when some weight should leave without a vote. A transaction that finds the lane idle leaves at once.
//
// Cuts come once a height, so slow heights gain little from frequent batches. They are mostly slow for want of CPU, too.
func (s *sender) due(weight int, period time.Duration, now time.Time) time.Time {
	if weight > escortWeight && s.height <= quickHeight {
		period = min(period, max(period/2, heavyPeriod))
	}
	if !s.escorted || weight > escortWeight || now.Sub(s.left) >= idleAfter {
		return s.left.Add(period)
	}
	if weight >= packetWeight && s.height <= period*3/2 { // The next vote is about to come.
		return s.left.Add(max(period, s.height*4/3))
	} else if weight >= packetWeight {
		return s.left.Add(min(max(s.height*2/5, period), 2*period))
	}
	if s.voted.After(s.left) {
		return s.voted.Add(2 * period)
	}
	return s.left.Add(2 * period)
}

// stretch lengthens a short period by a quarter of what heights take beyond their interval. Each batch costs every
// validator a wake-up, a write and a smaller group of signatures, and slow heights mostly mean that one of them lacks CPU.
func (s *sender) stretch(period, interval time.Duration) time.Duration {
	return max(period, min((s.height-interval)/4, slowPeriod))
}

// noteHeight is called whenever one is ordered, and returns how long they take.
func (s *sender) noteHeight(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height += (min(now.Sub(s.ordered), time.Second) - s.height) / 4
	s.ordered = now
	return s.height
}

// send makes our lane.
func (l *Lanes) send(ctx context.Context) error {
	s := l.sender
	timer := time.NewTimer(time.Nanosecond) // In fake time, a timer that is due at once can crash the race detector.
	defer timer.Stop()
	for woken := l.sealable; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-woken:
		case <-timer.C:
		}
		s.mu.Lock()
		now, weight := time.Now(), l.waiting()
		wait := s.due(weight, s.stretch(l.limits.period, l.book.Interval()), now).Sub(now)
		if woken = l.sealable; wait <= 0 {
			l.depart(false)
		} else if weight > 0 {
			timer.Reset(wait)
			if !s.escorted {
				woken = nil // Nothing can bring that forward.
			}
		}
		made := s.unstored
		s.unstored = nil
		s.mu.Unlock()
		if len(made) == 0 {
			continue
		}
		if err := l.store(made); err != nil {
			return err
		}
	}
}

func (l *Lanes) waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.intake.waiting * max(l.pool.scale, 1)
}

// sendWithVote is called just before a vote leaves, which does not wait for the sender.
func (l *Lanes) sendWithVote() {
	s := l.sender
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	s.voted = time.Now()
	weight := l.waiting()
	if !l.fitsAmongVotes(weight) {
		return
	}
	if weight > 0 && s.voted.Sub(s.left) >= l.limits.period/4 {
		l.depart(true)
		l.sealable.Ring() // for the log
	}
	l.tell(TopicHoldings.WithVotes(), l.tellPeriod()/2)
}

// fitsAmongVotes reports whether so much of our lane may use the votes' connections. If our links are full, votes must not queue behind it.
func (l *Lanes) fitsAmongVotes(weight int) bool {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sender.escorted && weight <= escortWeight && l.book.Now().Sum(func(peer int) bool { return !l.hintRooms[peer].isOpen(now) }) < l.book.Now().Blocking()
}

// depart hands off what exceeds our share, and sends the rest in batches. The sender's lock is held.
//
// A small batch takes the votes' connections even without a vote. Those carry data both ways, so it needs no packet to acknowledge it.
func (l *Lanes) depart(withVote bool) {
	s, now, light := l.sender, time.Now(), withVote || l.fitsAmongVotes(l.waiting())
	l.mu.Lock()
	handOffs := l.intake.divide(now, l.pool.height, func() int { return l.nextTaker(&s.turn) })
	for _, h := range handOffs {
		l.carried(h.txs, -1, now)
	}
	l.mu.Unlock()
	for _, h := range handOffs {
		l.network.Send(mesh.Peer(h.to), TopicHandOff, encodeTxs(h.txs))
		l.metrics.handedOff.Add(float64(len(h.txs)))
		s.left = now
	}
	for h, hints := l.seal(s.last); h != nil; h, hints = l.seal(s.last) {
		batchTopic, message := packBatch(h.Batch)
		hintsTopic, holdingsTopic := TopicHints, TopicHoldings
		if light && len(h.Bytes) <= mesh.LightBytes {
			batchTopic, hintsTopic, holdingsTopic = batchTopic.WithVotes(), hintsTopic.WithVotes(), holdingsTopic.WithVotes()
			batchTopic.Rides = withVote
		}
		if !batchTopic.Rides {
			l.tellWithBatch(holdingsTopic)
		}
		if hints != nil {
			l.broadcast(hintsTopic, hints, l.unhinted()...)
		}
		l.broadcast(batchTopic, message)
		s.last, s.left, s.unstored = h.Batch, now, append(s.unstored, h)
		if light = false; withVote {
			return
		}
	}
}

// seal puts the batch after last in our lane, and returns it with its hints, or nil if there is none to make.
func (l *Lanes) seal(last *format.Batch) (_ *held, hints []byte) {
	l.mu.Lock()
	txs := l.intake.nextBatch(&l.pool.lanes[l.self])
	l.mu.Unlock()
	if len(txs) == 0 {
		return nil, nil
	}
	b := format.NewBatch(l.self, last.Seq+1, last.Digest, txs)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.intake.batched(txs)
	h := l.pool.extend(b, time.Now())
	h.status, h.own = valid, true
	return h, l.intake.takeHints(b)
}

// nextTaker returns the next validator after turn whose lane has room to spare
// and has given no trouble, or -1. The caller holds l.mu.
func (l *Lanes) nextTaker(turn *int) int {
	for range l.pool.lanes {
		*turn = (*turn + 1) % len(l.pool.lanes)
		roomy := l.pool.lanes[*turn].weight < l.intake.share()/2
		if *turn != l.self && roomy && l.network.Up(mesh.Peer(*turn)) && !l.blame.Cost(*turn).Has(blame.NoHandOffs) {
			return *turn
		}
	}
	return -1
}

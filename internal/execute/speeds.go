package execute

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
)

// A build takes about half of a height, and a longer height makes a larger cut. So a proposer that is half slower than
// most sets the p99, long before voters would depose it. All validators run the same steps, and tell each other how long
// those take them. One that is among the slow passes its turns. See journal/decisions/slow-machines.md.
var speedTopic = mesh.Topic{ID: 0x33, Class: mesh.Batches, MaxBytes: 8, Light: true}

const (
	// A validator's step time is the median of so many periods' means, which an application's stall does not move.
	speedPeriods = 5
	// speedLife is how long a step time counts. An idle network tells none, and so has no slow validator.
	speedLife = speedPeriods * repeatReports
	// A validator is slow if its steps take so many percent of most others', and leastLoss more.
	slowPercent, verySlowPercent = 120, 175
	leastLoss                    = 2 * time.Millisecond
	// Short heights have short steps, which that would hide. So one is slow, though not very, by this part of the interval too.
	lossPart = 62
)

// speeds are the validators' step times. It reads no clock, and is safe for concurrent use.
type speeds struct {
	mu    sync.Mutex
	told  []speed // by validator
	means []time.Duration
	// own is the lesser of this node's last two step times, since it learns of a rising load before it hears from the others.
	own, last time.Duration

	took  time.Duration // in this period
	steps int
}

type speed struct {
	step time.Duration
	at   time.Time
}

func (s *speeds) noteStep(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took, s.steps = s.took+took, s.steps+1
}

// endPeriod returns this node's step time, if it has run any step in the period.
func (s *speeds) endPeriod() (step time.Duration, ran bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps == 0 {
		return 0, false
	}
	s.means = append(s.means[max(len(s.means)+1-speedPeriods, 0):], s.took/time.Duration(s.steps))
	step = slices.Sorted(slices.Values(s.means))[len(s.means)/2]
	s.own, s.last, s.took, s.steps = min(step, s.last), step, 0, 0
	return step, true
}

func (s *speeds) hear(validator int, step time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.told[validator] = speed{step, now}
}

// isSlow reports whether over half of the power that tells its step time, and over a third of all, is much quicker than this
// node. So an honest validator is, and the quickest of those is never slow.
func (s *speeds) isSlow(roster genesis.Roster, very bool, interval time.Duration, now time.Time) bool {
	percent, loss := time.Duration(slowPercent), min(interval/lossPart, leastLoss)
	if very {
		percent, loss = verySlowPercent, leastLoss
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	tells := func(validator int) bool { return now.Sub(s.told[validator].at) < speedLife }
	quicker := roster.Sum(func(validator int) bool {
		return tells(validator) && s.told[validator].step < (s.own-loss)*100/percent
	})
	return 2*quicker > roster.Sum(tells) && quicker >= roster.Credible()
}

// tellSpeed ends a period. A strain lasts until the node is no longer slow at all, since
// it is quicker without its clients, and would otherwise keep calling them back.
func (x *Executor) tellSpeed() {
	defer func() { x.strained.Store(x.isSlow(!x.Strained())) }()
	if step, ran := x.speeds.endPeriod(); ran {
		x.network.BroadcastSoon(speedTopic, binary.BigEndian.AppendUint64(nil, uint64(step)))
	}
}

func (x *Executor) handleSpeed(from mesh.Peer, message []byte) {
	if len(message) == speedTopic.MaxBytes {
		x.speeds.hear(int(from), time.Duration(binary.BigEndian.Uint64(message)), time.Now())
	}
}

// Slow reports whether most validators run their steps much faster than this node.
func (x *Executor) Slow() bool { return x.isSlow(false) }

// Strained reports whether this node has far less CPU than most. It then leaves to others all that a vote does not need.
// A lag would not tell that: it comes later, and a single copy that hangs has one too.
func (x *Executor) Strained() bool { return x.strained.Load() }

func (x *Executor) isSlow(very bool) bool {
	return x.speeds.isSlow(x.history.Book().Now(), very, x.interval(), time.Now())
}

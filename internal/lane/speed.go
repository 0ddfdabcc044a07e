package lane

// This file measures two rates, so that nobody has to set them: what this node can carry, which is its speed, and
// what the network has shown that it can, which is its capacity. See journal/decisions/measured-speed.md.

import (
	"crypto/ed25519"
	"math"
	"runtime"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/signature"
)

const (
	// slowestCheck is longer than a signature's check takes on any server. A longer one was disturbed.
	slowestCheck = 200 * time.Microsecond
	// speedMemory is the time in which a sample of the speed fades to 1/e.
	speedMemory = 2 * time.Second
	// busyPart is the part of its cores from which a node counts as busy, and saturatedPart that for [Lanes.Saturated].
	busyPart, saturatedPart = 0.5, 0.7
	// leastSpeedPart is the part of its first speed that a node keeps, whatever else uses up its cores.
	leastSpeedPart = 4

	// MaxCapacity bounds the capacity, at which the lanes can hold half a gigabyte.
	MaxCapacity = 1_000_000
	// capacityPercent leaves the load room to grow, and capacityMemory is the time in which a peak fades to 1/e.
	capacityPercent = 125
	capacityMemory  = 5 * time.Minute
)

// cores is read before package spare raises the runtime's number.
var cores = runtime.GOMAXPROCS(0)

// MeasureSpeed returns about how many transactions a second this machine can carry, before it has carried any. With its applications,
// a node carries 1.4 in the time that one signature takes to check alone. The quickest of many checks leaves out what else is running.
func MeasureSpeed() int {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, nil)
	quickest := slowestCheck
	for range 100 {
		began := time.Now()
		ed25519.Verify(public, nil, signature)
		quickest = min(quickest, time.Since(began))
	}
	return cores * int(1400*time.Millisecond/max(quickest, time.Microsecond))
}

// A speedometer finds a node's speed from what transactions really cost it: it is what the node carries now, and what its idle cores
// could carry besides. A fault leaves the cores idle, and so lowers no speed, as it would if that followed the delay. It is pure.
type speedometer struct {
	cores, first float64 // first is the speed that [MeasureSpeed] has guessed

	at      time.Time
	used    time.Duration // by then
	ordered int           // since then, in the door's weight

	rate, busy float64 // transactions a second and cores, on moving averages
}

// note counts the batches that a height has ordered.
func (m *speedometer) note(batches []*format.Batch) {
	for _, b := range batches {
		m.ordered += max(len(b.Bytes)/2, len(b.Txs)*txWeight)
	}
}

// sample takes the processor time that the node and its applications have used in all. That falls when an application restarts.
func (m *speedometer) sample(used time.Duration, now time.Time) {
	if span := now.Sub(m.at).Seconds(); !m.at.IsZero() && span > 0 && used >= m.used {
		part := 1 - math.Exp(-span/speedMemory.Seconds())
		m.rate += part * (float64(m.ordered)/txWeight/span - m.rate)
		m.busy += part * ((used-m.used).Seconds()/span - m.busy)
	}
	m.at, m.used, m.ordered = now, used, 0
}

// isBusy reports whether the node uses so much of its cores that work begins to queue for them.
func (m *speedometer) isBusy() bool { return m.busy >= busyPart*m.cores }

// speed returns transactions a second. At a low rate most of the work is for votes, reads and the like, so
// the average cost of a transaction says too little of the next. Idle cores then count as they did at the start.
func (m *speedometer) speed() int {
	perCore := m.first / m.cores
	if m.busy > 0 {
		perCore = max(perCore, m.rate/m.busy)
	}
	return int(math.Round(max(m.rate+max(m.cores-m.busy, 0)*perCore, m.first/leastSpeedPart)))
}

// A peak is the highest rate that the chain has lately kept up. All validators see the same cuts, and so roughly agree on it. It is pure.
type peak struct {
	rate float64 // transactions a second
	at   time.Time
}

// note takes the weight of a usual cut, and how long heights take. It returns the capacity.
func (p *peak) note(usual int, pace time.Duration, now time.Time) int {
	faded := p.rate * math.Exp(-now.Sub(p.at).Seconds()/capacityMemory.Seconds())
	p.rate, p.at = max(faded, float64(usual)/txWeight/pace.Seconds()), now
	return min(max(int(p.rate)*capacityPercent/100, DefaultCapacity), MaxCapacity)
}

// followLoad sizes the lanes and cuts by the chain's rate, unless a capacity has been set. The caller holds l.mu.
func (l *Lanes) followLoad(now time.Time) {
	if l.peak == nil {
		return
	}
	if capacity := l.peak.note(l.pool.sizes.usual(), l.pool.pace, now); capacity != l.capacity {
		l.capacity = capacity
		l.resize()
	}
}

// resize derives the limits anew from the capacity and the block interval. The caller holds l.mu.
func (l *Lanes) resize() {
	l.pool.limits = newLimits(len(l.genesis.Validators), l.book.Interval(), l.capacity)
	l.intake.limits = l.pool.limits
	l.applySpeed()
}

// measure samples the speed, if the node can tell its use of the processor.
func (l *Lanes) measure() {
	if l.processorTime == nil {
		return
	}
	used := l.processorTime()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.speedometer.sample(used, time.Now())
	if l.pool.groupScale = 1; l.speedometer.isBusy() && l.variant != signature.IFMA {
		l.pool.groupScale = busyGroups
	}
	l.applySpeed()
}

// Loaded reports whether the node's cores are mostly busy, so that it should gather work into larger groups.
func (l *Lanes) Loaded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.speedometer.isBusy() || l.pool.wasStarved(time.Now())
}

// Saturated reports whether the node's cores have so little to spare that longer heights would serve it better.
func (l *Lanes) Saturated() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.speedometer.busy > saturatedPart*l.speedometer.cores
}

// applySpeed gives the door and the cuts the node's speed. On many cores the serial path is the limit, which idle cores
// do not show. So a node counts on no more than twice the capacity, and while every cut is full, on no more than those order. The caller holds l.mu.
func (l *Lanes) applySpeed() {
	speed := min(l.speedometer.speed(), 2*l.capacity)
	if l.pool.sizes.isSaturated() {
		speed = min(speed, max(int(float64(l.pool.sizes.usual())/txWeight/l.pool.pace.Seconds()), int(l.speedometer.first/leastSpeedPart)))
	}
	l.pool.speed = speed * txWeight
	l.atDoor.Lock()
	l.door.SetSpeed(l.pool.speed)
	l.atDoor.Unlock()
	l.metrics.speed.Set(float64(speed))
	l.metrics.capacity.Set(float64(l.capacity))
}

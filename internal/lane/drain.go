package lane

import (
	"math"
	"time"

	"tidewater.example/megablock/format"
)

// A voter that the quorum needs must check and run every transaction, so it sets the chain's rate. The other validators
// have idle cores, and would admit by those far more than can settle soon. So they also watch how the lanes drain.
//
// The delay alone would not do, since a fault also lengthens it, and refusing would then gain nothing. But a fault adds
// its delay at once, whereas too much work makes each wait longer than the last. See journal/decisions/keeping-up.md.
const (
	// The chain is overrun once growingTurns turnovers in a row have each taken growthPercent of the time of the one before,
	// and what waits then will take slowTurn.
	growingTurns, growthPercent = 3, 115
	slowTurn                    = 500 * time.Millisecond
	// overrunLife is for how long that is believed. A wrong bound can keep the waits long, and so would never lift.
	overrunLife = 20 * time.Second
	// The chain is taken to carry one leastChainPart of this node's speed in any case. Slow heights
	// with little or nothing in them show nothing of its rate, and must not shut the door.
	leastChainPart = 8
)

// A drain finds the rate of a chain that is overrun. A turnover is the time in which
// as much is ordered as had been waiting at its start. It is pure.
type drain struct {
	began         time.Time // the present turnover
	owed, ordered int       // in the lanes' weight
	counted       int       // what it has ordered, in the door's weight

	last   time.Duration // how long the one before took
	growth int           // how many in a row have grown
	// The best rate of those, and the best since the chain was last overrun, in the door's weight a second.
	best, rate float64
	until      time.Time // until when the chain counts as overrun
}

// note takes what a height has ordered, in both weights, and what it has left waiting.
func (d *drain) note(ordered, counted, waiting int, now time.Time) {
	if d.ordered, d.counted = d.ordered+ordered, d.counted+counted; d.ordered < d.owed && waiting > 0 {
		return
	}
	if took := now.Sub(d.began); took > 0 {
		d.endTurn(took, waiting, now)
	}
	d.began, d.owed, d.ordered, d.counted = now, waiting, 0, 0
}

func (d *drain) endTurn(took time.Duration, waiting int, now time.Time) {
	rate := float64(d.counted) / took.Seconds()
	if d.growth++; float64(took)*100 < float64(d.last)*growthPercent {
		d.growth = 0
	}
	d.last = took
	if d.growth <= 1 {
		d.best = 0
	}
	d.best, d.rate = max(d.best, rate), max(d.rate, rate)
	if d.growth >= growingTurns && waiting > 0 && float64(waiting)*took.Seconds() >= float64(d.ordered)*slowTurn.Seconds() {
		d.rate, d.until = d.best, now.Add(overrunLife)
	}
}

// bound returns the most weight a second that the door of a node with some speed should count on.
func (d *drain) bound(speed int, now time.Time) int {
	if now.Before(d.until) {
		return max(int(d.rate), speed/leastChainPart)
	}
	return math.MaxInt
}

// followDrain is told what a height has ordered: all of it, and what was in the lanes. The caller holds l.mu.
func (l *Lanes) followDrain(held []*held, all []*format.Batch, now time.Time) {
	l.drain.note(weighHeld(held), doorWeightOf(all), l.pool.others(noLane), now)
	l.applySpeed()
}

// noLane is the number of none.
const noLane = -1

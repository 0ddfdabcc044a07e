package ration

import (
	"hash/maphash"
	"math"
	"time"

	"tidewater.example/megablock/format"
)

// TxWeight is the least that a transaction weighs. Weight is bytes, but a small
// transaction costs as much CPU as an ordinary one.
const TxWeight = 256

// Weigh is never less than what the transaction adds to a batch's encoding.
func Weigh(tx *format.Tx) int { return max(len(tx.Bytes)+3, TxWeight) }

const (
	// counters bounds the memory for any number of payers. Those that share a counter seem
	// heavier, at 50,000 a second by a transaction or two.
	counters = 1 << 15
	// Usage fades every fadeEvery, to about a third in usageMemory.
	fadeEvery   = 250 * time.Millisecond
	usageMemory = time.Second
	// Usages within sameUsage of each other are not told apart, or any fresh key would go before a steady user.
	sameUsage = 8 * TxWeight
	// heavyUsage is the least at which a payer's bundles are refused with its singles.
	heavyUsage = 256 * TxWeight
)

// usage is the weight that each payer has lately had admitted of each class.
type usage struct {
	seed     maphash.Seed
	counters []float32
	totals   []total // by class
	fadedAt  time.Time
}

// A total sums the usages of a class's payers, and their squares.
type total struct{ sum, squares float64 }

// typical returns the usage of the payer of an average admitted byte.
func (t total) typical() float64 { return t.squares / max(t.sum, 1) }

func newUsage(classes int, seed maphash.Seed, now time.Time) usage {
	return usage{seed: seed, counters: make([]float32, counters), totals: make([]total, classes), fadedAt: now}
}

func (u *usage) counter(c class, tx *format.Tx) *float32 {
	return &u.counters[(maphash.Comparable(u.seed, tx.Sender())+uint64(c))%counters]
}

func (u *usage) add(c class, tx *format.Tx) {
	counter, weight := u.counter(c, tx), float64(Weigh(tx))
	u.totals[c].sum += weight
	u.totals[c].squares += weight * (2*float64(*counter) + weight)
	*counter += float32(weight)
}

// isLight reports whether a payer, with this transaction, has used under half of what is typical.
func (u *usage) isLight(c class, tx *format.Tx) bool {
	return float64(*u.counter(c, tx))+float64(Weigh(tx)+sameUsage) < u.totals[c].typical()/2
}

func (u *usage) isHeavy(c class, tx *format.Tx) bool {
	return *u.counter(c, tx) >= heavyUsage && !u.isLight(c, tx)
}

func (u *usage) fade(now time.Time) {
	elapsed := now.Sub(u.fadedAt)
	if elapsed < fadeEvery {
		return
	}
	u.fadedAt = now
	left := math.Exp(-elapsed.Seconds() / usageMemory.Seconds())
	for i, used := range u.counters {
		if used != 0 {
			u.counters[i] = float32(math.Floor(float64(used) * left))
		}
	}
	for i, t := range u.totals {
		u.totals[i] = total{t.sum * left, t.squares * left * left}
	}
}

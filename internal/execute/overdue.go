package execute

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/rules/bundle"
)

// This file keeps a transaction from applying long after its not_after while the chain's time is late. Under the
// formats that would order one whose not_after cannot be kept at all, it keeps that out too.
//
// Voters go by the time that over a third of the power has shown, so fewer fast clocks hold nothing back. Proposers
// leave out what they might refuse, and doors hold back still more. This changes votes, and never a result.

const (
	// leastLeeway and two block intervals make for how long after its end a proposer still takes a transaction.
	// The chain's time is seldom later than that, and then nothing is overdue.
	leastLeeway = 5 * time.Second
	// voterLeeways is how many of those a voter allows. The rest is for the build and the proposal's way.
	voterLeeways = 3
	// waryAfter is after how many failed rounds a proposer heeds every clock, since a liar may have seconded a fast one to some voters.
	waryAfter = 2
)

var errOverdue = errors.New("it has a transaction whose not_after has long passed by the validators' clocks, though not by the chain's time, or cannot be kept")

// Clocks says what time this validator and the others have shown. Its methods must not block.
type Clocks interface {
	// Now returns this node's, or a later one if over a third of the power has shown it.
	Now() time.Time
	// Latest returns the furthest that any has shown.
	Latest() time.Time
	// Seconded is Now, but no later than over a third has shown.
	Seconded() time.Time
}

// ownClock stands in where no other is known.
type ownClock struct{}

func (ownClock) Now() time.Time      { return time.Now() }
func (ownClock) Latest() time.Time   { return time.Now() }
func (ownClock) Seconded() time.Time { return time.Now() }

// An overdue is the moments, in Unix milliseconds, that have long passed although a height's time has yet to show that.
type overdue struct {
	height       format.Height
	from, before int64
	charter      *genesis.Charter // of the height
}

func (x *Executor) overdueAt(height format.Height, chainTime int64, now time.Time, leeways time.Duration) overdue {
	return overdue{height, chainTime, now.Add(-leeways * (leastLeeway + 2*x.interval())).UnixMilli(), x.history.Book().At(height)}
}

// overdueFor returns what this node leaves out as the proposer of a round.
func (x *Executor) overdueFor(h *openHeight, round contract.Round) overdue {
	now := x.config.Clocks.Seconded
	if round.Failed >= waryAfter {
		now = x.config.Clocks.Latest
	}
	return x.overdueAt(h.height, h.time, now(), 1)
}

func (o overdue) isEmpty() bool { return o.before <= o.from && !o.charter.OrdersBrokenTimes() }

// time returns that by which a waiting bundle is late.
func (o overdue) time() int64 { return max(o.from, o.before) }

// isIn reports whether a batch has a transaction that ends then. One that has expired by height is not ordered, and so frees its batch.
func (o overdue) isIn(b *format.Batch) bool {
	return !o.isEmpty() && slices.ContainsFunc(b.Txs, func(tx *format.Tx) bool {
		return !tx.IsPlain() && tx.ID.Expiry() >= o.height &&
			(onlySeemsTimely(tx, o.from, time.UnixMilli(o.before)) || o.charter.OrdersBrokenTimes() && o.charter.CheckTimes(tx).Status != format.Applied)
	})
}

// isInPlan reports whether a megablock orders or runs such a transaction.
func (o overdue) isInPlan(p *plan) bool {
	return !o.isEmpty() && (slices.ContainsFunc(p.batches, o.isIn) ||
		slices.ContainsFunc(p.settlement.Run, func(b *bundle.Bundle) bool { return b.IsLate(o.before) }))
}

// withOverdue adds the lanes' overdue batches to some others that are not to be cut.
func (x *Executor) withOverdue(o overdue, others []*format.Batch) []*format.Batch {
	if o.isEmpty() {
		return others
	}
	return slices.Concat(others, slices.DeleteFunc(x.lanes.Unordered(), func(b *format.Batch) bool { return !o.isIn(b) }))
}

// dropFrom returns a cut and its batches without the runs that have an overdue one, which may have come as it was made.
func (o overdue) dropFrom(cut format.Cut, batches []*format.Batch) (kept format.Cut, theirs []*format.Batch) {
	if !slices.ContainsFunc(batches, o.isIn) {
		return cut, batches
	}
	for _, run := range cut {
		if !slices.ContainsFunc(batches[:run.Count], o.isIn) {
			kept, theirs = append(kept, run), append(theirs, batches[:run.Count]...)
		}
		batches = batches[run.Count:]
	}
	return kept, theirs
}

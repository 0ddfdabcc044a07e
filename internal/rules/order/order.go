package order

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/prefetch"
	"tidewater.example/megablock/internal/rules/bundle"
)

// An Ordering is a cut applied to a state. It never changes, and stays usable
// when the state moves on.
type Ordering struct {
	Height format.Height
	Time   int64
	// Backlog includes what the cut ordered, and not the bundles that end unrun.
	Backlog

	genesis   *genesis.Genesis
	placement Placement
	ended     []format.Result // turned away by this cut, expired, or crowded out
	before    format.Hash     // the chain before the placement
	chain     format.Hash
}

// Order applies the batches of a cut at the next height.
//
// A transaction that is out of the window, or was ordered before, is dropped
// without a result: it may well have applied, and must not get a second receipt.
func (s *State) Order(time int64, batches []*format.Batch) *Ordering {
	o := &Ordering{Height: s.height + 1, Time: time, genesis: s.genesis, before: s.chain}
	o.Holdings, o.Waiting = s.backlog.Holdings, slices.Clone(s.backlog.Waiting)
	o.placement.Segments = make([][]format.ID, len(s.backlog.Queues))

	txs := flatten(batches)
	seen := make(map[idHash]struct{}, len(txs))
	singles := make([][]*format.Tx, len(s.backlog.Queues))
	added := map[format.Address]int{}
	for index, tx := range txs {
		Expect(txs[index:])
		distinct := len(seen)
		seen[idHash(tx.ID[8:])] = struct{}{}
		if len(seen) == distinct || !s.Timely(tx.ID.Expiry()) || s.Has(tx.ID) {
			o.placement.Skipped = append(o.placement.Skipped, index)
			continue
		}
		switch part, b, outcome := s.route(format.Position{Ordered: o.Height, Index: index}, tx, added, 1); {
		case outcome.Status != format.Applied:
			o.ended = append(o.ended, format.Result{ID: tx.ID, Outcome: outcome})
			o.placement.Skipped = append(o.placement.Skipped, index)
			o.placement.Node = append(o.placement.Node, tx.ID)
		case b != nil:
			o.Waiting = append(o.Waiting, b)
			added[b.Payer()] += weight(b)
			o.placement.Node = append(o.placement.Node, tx.ID)
		default:
			singles[part] = append(singles[part], tx)
			o.placement.Segments[part] = append(o.placement.Segments[part], tx.ID)
		}
	}

	o.Queues = slices.Clone(s.backlog.Queues)
	for part, txs := range singles {
		if len(txs) > 0 {
			o.Queues[part] = append(slices.Clip(o.Queues[part]), newSegment(o.Height, time, txs))
		}
	}
	o.shed(s.load.waiting - MaxWaitingBytes)
	o.chain = o.placement.extend(s.chain)
	return o
}

// shed ends the bundles that have expired, and the oldest until they weigh excess.
func (o *Ordering) shed(excess int) {
	o.Waiting = slices.DeleteFunc(o.Waiting, func(b *bundle.Bundle) bool {
		var outcome format.Outcome
		switch {
		case b.Tx.ID.Expiry() < o.Height:
			outcome = format.Outcome{Status: format.Expired, Code: format.CodeExpired, Reason: "the bundle did not get its turn before its expiry"}
		case excess > 0:
			outcome = refusal("too many bundles are waiting, and this one had waited longest")
		default:
			return false
		}
		excess -= weight(b)
		o.ended = append(o.ended, format.Result{ID: b.Tx.ID, Outcome: outcome})
		return true
	})
}

// Expect prepares for a loop that has txs still to read. They lie all over their
// batches, and waiting for memory would cost more than the work on each.
func Expect(txs []*format.Tx) {
	const ahead = 8
	if len(txs) > 2*ahead {
		prefetch.At(txs[2*ahead], int(unsafe.Sizeof(format.Tx{})))
		prefetch.Bytes(txs[ahead].Signed())
	}
}

func flatten(batches []*format.Batch) []*format.Tx {
	count := 0
	for _, batch := range batches {
		count += len(batch.Txs)
	}
	txs := make([]*format.Tx, 0, count)
	for _, batch := range batches {
		txs = append(txs, batch.Txs...)
	}
	return txs
}

// Runnable returns the segments of an application that this height may settle.
// One that cannot undo work gets only those whose order is already committed.
func (o *Ordering) Runnable(part format.Part) []*Segment {
	queue := o.Queues[part]
	if last := len(queue) - 1; last >= 0 && queue[last].Ordered == o.Height && o.genesis.Applications[part].SinglesOnly {
		return queue[:last]
	}
	return queue
}

// Turns returns the waiting bundles that touch only the given applications, in
// the order in which a proposer should run them.
//
// Payers take turns by cost. A bundle's place is the cost of its payer's bundles up
// to and including it, so more sets of applications buy no more turns. To that is
// added the cost of all that its payer has waiting, or payers with a backlog would
// be first in line again at every height. In a tie the oldest goes first.
func (o *Ordering) Turns(apps bundle.Set) []*bundle.Bundle {
	type turn struct{ place, index int }
	var turns []turn
	spent := map[format.Address]int{}
	for i, b := range o.Waiting {
		if b.Apps.Within(apps) {
			place := spent[b.Payer()] + b.Cost
			spent[b.Payer()] = place
			turns = append(turns, turn{place, i})
		}
	}
	for i, t := range turns {
		turns[i].place += spent[o.Waiting[t.index].Payer()]
	}
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Or(a.place-b.place, a.index-b.index) })
	bundles := make([]*bundle.Bundle, len(turns))
	for i, t := range turns {
		bundles[i] = o.Waiting[t.index]
	}
	return bundles
}

// Work is what one application runs for a megablock.
type Work struct {
	Segments []*Segment
	Legs     bundle.Share
}

// A Settlement is an ordering with a megablock's work taken from it.
type Settlement struct {
	Work []Work // by application
	// Node is the node's own sub-block, and Results its results.
	Node    format.SubBlock
	Results format.Results

	height        format.Height
	placement     Placement
	before, chain format.Hash
	left          Backlog
	head          []byte
}

// LeavesBundles reports whether any bundle is left waiting.
func (s *Settlement) LeavesBundles() bool { return len(s.left.Waiting) > 0 }

// Settle takes segments[i] segments from the front of application i's queue,
// and the transcript's bundles from those that wait. It fails if the megablock
// that this describes is invalid.
func (o *Ordering) Settle(segments []int, transcript format.Transcript) (*Settlement, error) {
	if len(segments) != len(o.Queues) {
		return nil, fmt.Errorf("%d sub-blocks for %d applications", len(segments), len(o.Queues))
	}
	s := &Settlement{Work: make([]Work, len(segments)), height: o.Height, placement: o.placement, before: o.before, chain: o.chain}
	var caughtUp bundle.Set
	for i, n := range segments {
		part, queue := format.Part(i), o.Queues[i]
		if n > len(o.Runnable(part)) {
			return nil, fmt.Errorf("%s has no %d segments to settle", o.genesis.Applications[i].Name, n)
		}
		if n == len(queue) {
			caughtUp = caughtUp.With(part)
		}
		s.Work[i].Segments, s.left.Queues = queue[:n], append(s.left.Queues, queue[n:])
	}

	bundles, waiting, err := o.take(transcript, caughtUp)
	if err != nil {
		return nil, err
	}
	holdings, err := bundle.Check(o.Holdings, bundles, transcript)
	if err != nil {
		return nil, err
	}
	s.left.Waiting, s.left.Holdings = waiting, holdings
	for i, share := range bundle.Split(len(segments), bundles, transcript) {
		s.Work[i].Legs = share
	}

	results := slices.Grow(slices.Clip(o.ended), len(transcript))
	for i, entry := range transcript {
		results = append(results, format.Result{ID: bundles[i].Tx.ID, Outcome: entry.Outcome})
	}
	if len(results) > 0 {
		s.Results = format.Results{{Ordered: o.Height, List: results}}
	}
	s.head = appendHead(nil, o.Height, o.chain, s.left)
	s.Node = format.SubBlock{Root: format.Sum(s.head), Results: s.Results.Root()}
	return s, nil
}

// take returns the bundles that a transcript names, and those that go on waiting.
func (o *Ordering) take(transcript format.Transcript, caughtUp bundle.Set) (taken, left []*bundle.Bundle, err error) {
	left = slices.Clone(o.Waiting)
	for _, entry := range transcript {
		i, found := slices.BinarySearchFunc(o.Waiting, entry.Bundle, func(b *bundle.Bundle, at format.Position) int {
			return b.Position.Compare(at)
		})
		if !found || left[i] == nil {
			return nil, nil, fmt.Errorf("no bundle waits at index %d of height %d", entry.Bundle.Index, entry.Bundle.Ordered)
		}
		if !left[i].Apps.Within(caughtUp) {
			return nil, nil, fmt.Errorf("bundle %s touches an application that is behind", left[i].Tx.ID)
		}
		taken, left[i] = append(taken, left[i]), nil
	}
	return taken, slices.DeleteFunc(left, func(b *bundle.Bundle) bool { return b == nil }), nil
}

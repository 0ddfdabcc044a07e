package lane

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/flatmap"
	"tidewater.example/megablock/internal/base/prefetch"
	"tidewater.example/megablock/internal/lane/signature"
)

const (
	// maxChecking bounds the submissions that wait for their signature check, and so how long
	// a verdict takes: a fifth of a second on two cores, at worst. A greater capacity raises it.
	maxChecking = 16384 * txWeight
	// batchWeight is where a batch ends, so that a burst is verified on several cores. A lane holds
	// [maxUnordered] of them, which must last for over a second at the rate of the busiest gateway.
	batchWeight = min(laneGroupTxs*txWeight, format.MaxBatchBytes/2)
	// handOffWeight is how much goes to one other lane at a time.
	handOffWeight = 64 * txWeight
	// checkingPart is the part of all lanes' credit that it is then.
	checkingPart = 12
	// takerWait is how long a hand-off may wait for its taker's next batch.
	takerWait = spread / 2
	// burst is for how long a lane can save up its share.
	burst = 250 * time.Millisecond
)

// An intake is what this validator has admitted and not yet seen ordered. Like
// the pool it is pure.
//
// A transaction is checking, then waiting, and then in a batch of ours or handed
// off. One that is in a stale batch, or that another lane has not got ordered in
// time, waits again.
type intake struct {
	limits   limits
	inFlight flatmap.Map[format.ID, []signature.Hint] // which go with its first batch

	checking int          // weight
	fresh    []*format.Tx // waiting, and may be handed off
	bound    []*format.Tx // waiting for our own lane
	waiting  int          // weight of both, and of the batch being made
	admitted int          // weight of all that has ever begun to wait

	slowSince time.Time // since when every cut has come after a long wait; zero if the last did not
	flooded   bool

	allowance   int // weight that our lane may carry before it exceeds its share
	allowanceAt time.Time

	handOffs     []*handOff // oldest first
	handed       map[format.ID]struct{}
	handedWeight int

	// dropped is the batches that have left our lane unordered, for as long as peers may still hold them.
	dropped       map[format.Hash]drop
	droppedWeight int
	height        format.Height // the last one ordered
}

type drop struct {
	weight int
	height format.Height
}

type handOff struct {
	to     int
	txs    []*format.Tx
	height format.Height
	left   time.Time
}

func newIntake(limits limits) *intake {
	return &intake{limits: limits, handed: make(map[format.ID]struct{}), dropped: make(map[format.Hash]drop)}
}

// expect prepares for a loop that is at the first of some transactions, and looks up each among those in flight.
func (in *intake) expect(txs []*format.Tx) {
	prefetch.At(&txs[min(2*flatmap.Ahead, len(txs)-1)].ID, len(format.ID{}))
	in.inFlight.Expect(&txs[min(flatmap.Ahead, len(txs)-1)].ID)
}

// reserve returns the front of txs for which there is credit, given the unordered
// weight of our lane and of the others. Each is checking until admit.
func (in *intake) reserve(txs []*format.Tx, own, others int) []*format.Tx {
	credit := in.credit(others) - own - in.waiting
	txs, _ = split(txs, min(credit, max(maxChecking, in.limits.total/checkingPart))-in.checking)
	txs = in.withinPeersRoom(txs, own)
	in.checking += weighAll(txs)
	return txs
}

// withinPeersRoom cuts txs before the first short-lived one that could fill our lane's room at its peers. They hold
// twice the most that a lane may have. So what it has dropped, or may drop before they forget that, gets only half.
func (in *intake) withinPeersRoom(txs []*format.Tx, own int) []*format.Tx {
	room := in.limits.most - in.droppedWeight - own - in.waiting - in.checking
	for i, tx := range txs {
		if room <= 0 && tx.ID.Expiry() < in.height+2*in.limits.patience {
			return txs[:i]
		}
		room -= weigh(tx)
	}
	return txs
}

// credit returns the weight that our lane may have beside the others'.
func (in *intake) credit(others int) int {
	if in.flooded {
		return in.limits.flooded().credit(others)
	}
	return in.limits.credit(others)
}

// share returns the credit that our lane has whatever the others hold.
func (in *intake) share() int { return in.credit(in.limits.total) }

// handOffRoom returns the weight that hand-offs may add, given the unordered weight of our lane. What the lane
// has dropped counts too, or transactions that expire at once could fill its room at every peer.
func (in *intake) handOffRoom(own int) int {
	return in.share()*3/4 - own - in.waiting - in.checking - in.droppedWeight
}

// noteDropped moves on to a height that ordered some batches, and at which our lane has dropped others. A later cut
// mostly takes those too, and they must then stop counting: peers see room in the lane, and would hand off to it in vain.
func (in *intake) noteDropped(height format.Height, ordered []*format.Batch, dropped []*held) {
	in.height = height
	forget := func(digest format.Hash) {
		in.droppedWeight -= in.dropped[digest].weight
		delete(in.dropped, digest)
	}
	for _, b := range ordered {
		forget(b.Digest)
	}
	for digest, d := range in.dropped {
		if height >= d.height+2*in.limits.patience {
			forget(digest)
		}
	}
	for _, h := range dropped {
		if h.own {
			in.dropped[h.Digest] = drop{h.weight, height}
			in.droppedWeight += h.weight
		}
	}
}

// weighed notes the weight of a cut. A flood leaves none light.
func (in *intake) weighed(cut int) {
	if cut < in.limits.cut/lightPart {
		in.slowSince, in.flooded = time.Time{}, false
	}
}

// waited notes how long the oldest of our batches in a cut had waited for it. A stall
// makes a few waits long, and a flood all of them.
func (in *intake) waited(wait time.Duration, now time.Time) {
	switch {
	case wait < longWait:
		in.slowSince, in.flooded = time.Time{}, in.flooded && wait >= longWait/2
	case in.slowSince.IsZero():
		in.slowSince = now
	case now.Sub(in.slowSince) >= floodAfter:
		in.flooded = true
	}
}

// admit ends the checking of txs. Those without a fault wait, unless they are in flight. It returns the new ones.
func (in *intake) admit(txs []*format.Tx, faults []error, mayHandOff bool, hints ...[]signature.Hint) []*format.Tx {
	added := make([]*format.Tx, 0, len(txs))
	in.checking -= weighAll(txs)
	for i, tx := range txs {
		if in.expect(txs[i:]); faults[i] != nil {
			continue
		}
		own, isNew := in.inFlight.Put(&tx.ID)
		if !isNew {
			continue
		}
		if i < len(hints) {
			*own = hints[i]
		}
		in.waiting += weigh(tx)
		in.admitted += weigh(tx)
		added = append(added, tx)
	}
	if mayHandOff {
		in.fresh = append(in.fresh, added...)
	} else {
		in.bound = append(in.bound, added...)
	}
	return added
}

// has reports whether a transaction has been admitted here, and is not yet ordered.
func (in *intake) has(id format.ID) bool { return in.inFlight.Get(&id) != nil }

// adopt admits transactions that are checked already, to our own lane.
func (in *intake) adopt(txs []*format.Tx) (added []*format.Tx) {
	in.checking += weighAll(txs)
	return in.admit(txs, make([]error, len(txs)), false)
}

// divide binds the fresh transactions to our lane as far as its share goes, and
// returns the rest as hand-offs to the validators that next names. Whatever
// finds no taker, which next says with a negative number, stays with us.
func (in *intake) divide(now time.Time, height format.Height, next func() int) (handOffs []*handOff) {
	earned := func(d time.Duration) int { return int(int64(in.limits.shareRate) * d.Microseconds() / 1e6) }
	in.allowance = min(in.allowance+earned(min(now.Sub(in.allowanceAt), burst)), earned(burst))
	in.allowanceAt = now
	ours, excess := split(in.fresh, in.allowance)
	in.allowance -= weighAll(ours)

	for len(excess) > 0 && in.handedWeight < 2*in.limits.total {
		h := &handOff{to: next(), height: height, left: now}
		if h.to < 0 {
			break
		}
		h.txs, excess = split(excess, handOffWeight)
		for _, tx := range h.txs {
			in.handed[tx.ID] = struct{}{}
			in.waiting -= weigh(tx)
			in.handedWeight += weigh(tx)
		}
		handOffs = append(handOffs, h)
	}
	in.handOffs = append(in.handOffs, handOffs...)
	in.bound, in.fresh = append(append(in.bound, ours...), excess...), nil
	return handOffs
}

// nextBatch returns the transactions of the next batch, if the lane has room for
// one. They count as waiting until batched.
func (in *intake) nextBatch(lane *laneState) (txs []*format.Tx) {
	if len(lane.unordered) >= maxUnordered {
		return nil
	}
	if txs, in.bound = split(in.bound, min(batchWeight, in.limits.most-lane.weight)); len(in.bound) == 0 {
		in.bound = nil
	}
	return txs
}

func (in *intake) batched(txs []*format.Tx) { in.waiting -= weighAll(txs) }

// sent returns the weight of all that has ever left in a batch or a hand-off.
func (in *intake) sent() int { return in.admitted - in.waiting }

// order moves on to a height that ordered these batches, and took from our lane
// the transactions in ordered and stale.
func (in *intake) order(height format.Height, batches []*format.Batch, ordered, stale []*format.Tx) {
	for i, tx := range ordered {
		in.expect(ordered[i:])
		in.inFlight.Delete(&tx.ID)
	}
	in.retry(height, stale)
	if len(in.handed) == 0 {
		return
	}
	for _, b := range batches {
		for _, tx := range b.Txs {
			if _, handed := in.handed[tx.ID]; handed {
				in.endHandOff(tx)
				in.inFlight.Delete(&tx.ID)
			}
		}
	}
}

func (in *intake) endHandOff(tx *format.Tx) {
	delete(in.handed, tx.ID)
	in.handedWeight -= weigh(tx)
}

// takeBack makes lost hand-offs wait for our own lane, and returns the validators that have let them down.
//
// One is lost if no lane shows it although a later batch of ours has been ordered, which takes twice as many trips.
// That batch left at the time newest. A taker can also show it to us alone, so none waits for more than the patience.
func (in *intake) takeBack(height format.Height, newest time.Time, shown func(format.ID) bool) (failed []int) {
	in.handOffs = slices.DeleteFunc(in.handOffs, func(h *handOff) bool {
		stale := height >= h.height+in.limits.patience
		if !stale && newest.Sub(h.left) < takerWait {
			return false
		}
		var lost []*format.Tx
		h.txs = slices.DeleteFunc(slices.Clone(h.txs), func(tx *format.Tx) bool {
			_, handed := in.handed[tx.ID]
			if handed && (stale || !shown(tx.ID)) {
				in.endHandOff(tx)
				lost, handed = append(lost, tx), false
			}
			return !handed
		})
		if len(lost) > 0 {
			in.retry(height, lost)
			failed = append(failed, h.to)
		}
		return len(h.txs) == 0
	})
	return failed
}

// retry makes transactions wait again, unless no later height can order them.
func (in *intake) retry(height format.Height, txs []*format.Tx) {
	for _, tx := range txs {
		if tx.ID.Expiry() <= height {
			in.inFlight.Delete(&tx.ID)
			continue
		}
		in.bound = append(in.bound, tx)
		in.waiting += weigh(tx)
		in.admitted += weigh(tx)
	}
}

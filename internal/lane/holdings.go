package lane

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

// Every validator tells the proposer and its successors its holdings: which batches the lanes' owners have given it.
// A batch that a quorum holds is cleared for cuts. A proposer cuts beyond that, on trust, which costs no trip. But it
// takes only a window of each lane so, and nothing of one that is tardy: that has lately kept a batch from a quorum.
//
// Nobody complains, so nobody can slander. The honest validators are a quorum, and clear an honest lane by themselves.
// A batch that its owner keeps from them is neither fetched nor ordered. The faulty can claim to hold it, but then over
// a third of the power does, and the rest fetch it in the round. Holdings decide no result. This file is pure.
const (
	// tardyAfter is how much longer than most lanes' batches one may take to reach a validator.
	tardyAfter = spread * 3 / 4
	// tardyTerm is for how long a batch can make its lane tardy. Each is told of for twice as long, since it
	// has not reached everyone at once.
	tardyTerm = 2 * time.Second
	// holdingsLife is how long holdings count. They are repeated sooner.
	holdingsLife = time.Second
	// judgePeriod is the least time between two judgements, which take a millisecond among 100 validators.
	judgePeriod = 10 * time.Millisecond

	// maxDeliveries bounds those of one lane. An honest one has under two thirds as many.
	maxDeliveries = 4 * maxUnordered
	// maxHoldingsBytes has 32 for each stretch.
	maxHoldingsBytes = 4 + 32*maxRuns*format.MaxValidators
)

// A delivery is a batch that came from its lane's owner. It is remembered while it is unordered, and for two [tardyTerm].
type delivery struct {
	seq          uint64
	digest, prev format.Hash
	at           time.Time
}

// deliveries are those of one lane, by sequence number.
type deliveries []delivery

// find returns the place of the first delivery that has at least a sequence number.
func (ds deliveries) find(seq uint64) (int, bool) {
	// The newest mostly have no gaps.
	if last := len(ds) - 1; last >= 0 {
		if below := ds[last].seq - seq; below <= uint64(last) && ds[last-int(below)].seq == seq {
			return last - int(below), true
		}
	}
	return slices.BinarySearchFunc(ds, seq, func(d delivery, seq uint64) int { return cmp.Compare(d.seq, seq) })
}

// continues reports whether a delivery is the batch after the one before it.
func (ds deliveries) continues(i int) bool {
	return i > 0 && ds[i].seq == ds[i-1].seq+1 && ds[i].prev == ds[i-1].digest
}

// deliver notes that a batch has come from its owner. Of two with one number, the later counts.
func (p *pool) deliver(b *format.Batch, now time.Time) {
	ds, d := &p.lanes[b.Lane].delivered, delivery{b.Seq, b.Digest, b.Prev, now}
	switch i, known := ds.find(b.Seq); {
	case known && (*ds)[i].digest != b.Digest:
		(*ds)[i] = d
	case !known && len(*ds) < maxDeliveries:
		*ds = slices.Insert(*ds, i, d)
	}
	p.lastDelivery = now
}

// holdings are the chains of batches that one validator has had from their owners, by lane and then newest first.
type holdings struct {
	// column says which byte of a digest is its tag. The holder draws it anew for each message, so no owner can
	// make two batches that pass for each other. Chance does that once in 256 times, which costs one fetch at worst.
	column    int
	stretches []stretch
	heard     time.Time
}

// A stretch is count batches of one chain, up to a sequence number.
type stretch struct {
	lane  int
	seq   uint64
	count int
	// tags are of the batches 0, 1, 3, 7 and so on below the top, since whoever is told may lack the newest.
	// One that matches shows that the two have the same chain from there down.
	tags []byte
}

// maxTags bounds those of a stretch.
const maxTags = 8

func tagCount(batches int) int { return min(bits.Len(uint(batches)), maxTags) }

// holdings returns this node's, and forgets the deliveries that no longer matter.
func (p *pool) holdings(column int, now time.Time) holdings {
	all, forgotten := holdings{column: column, heard: now}, now.Add(-2*tardyTerm)
	tags := make([]byte, 0, maxTags*len(p.lanes))
	for i := range p.lanes {
		ds := slices.DeleteFunc(p.lanes[i].delivered, func(d delivery) bool {
			return d.at.Before(forgotten) && (p.all[d.digest] == nil || !p.all[d.digest].unordered)
		})
		p.lanes[i].delivered = ds
		for top, runs := len(ds)-1, 0; top >= 0 && runs < maxRuns; runs++ {
			count := 1
			for ds.continues(top - count + 1) {
				count++
			}
			for k := range tagCount(count) {
				tags = append(tags, ds[top+1-1<<k].digest[column])
			}
			all.stretches = append(all.stretches, stretch{i, ds[top].seq, count, tags[len(tags)-tagCount(count):]})
			top -= count
		}
	}
	return all
}

func (h holdings) encode() []byte {
	return codec.AppendList(codec.AppendUint(nil, h.column), h.stretches, func(s stretch, b []byte) []byte {
		return append(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.lane), s.seq), s.count), s.tags...)
	})
}

func parseHoldings(b []byte, validators int) (holdings, error) {
	return codec.Parse(b, func(r *codec.Reader) holdings {
		h, last := holdings{column: r.Int(len(format.Hash{})-1, "column")}, 0
		tags := make([]byte, len(b))
		h.stretches = codec.List(r, maxRuns*validators, 3, "stretches", func(r *codec.Reader) stretch {
			s := stretch{lane: r.Int(validators-1, "lane"), seq: r.Uint(), count: r.Int(maxDeliveries, "batches")}
			if s.lane < last {
				r.Fail("lanes out of order")
			}
			n := min(tagCount(s.count), len(tags))
			last, s.tags, tags = s.lane, tags[:n], tags[n:]
			r.Fill(s.tags)
			return s
		})
		return h
	})
}

// A span is the places of some deliveries, from first up to and without end.
type span struct{ first, end int }

// match returns the deliveries that a stretch has too. Starts has, for each, the place at which its chain begins.
func (ds deliveries) match(s stretch, column int, starts []int) span {
	for k, tag := range s.tags {
		below := 1<<k - 1
		if i, known := ds.find(s.seq - uint64(below)); known && ds[i].digest[column] == tag {
			return span{max(i+1-(s.count-below), starts[i]), i + 1}
		}
	}
	return span{}
}

// A teller is a validator whose holdings are being judged.
type teller struct {
	holdings // the stretches of the lanes that are still to come
	power    int64
	lacks    []time.Duration // by lane: for how long this node had had the first recent batch that it lacks
}

// judgeLanes clears the batches that a quorum holds, and finds the tardy lanes. It goes by the latest
// holdings alone, so a validator needs no history to propose. While no quorum tells it, none is tardy.
func (p *pool) judgeLanes(roster genesis.Roster, now time.Time) {
	if now.Sub(p.judged) < judgePeriod {
		return
	}
	p.judged = now
	var tellers []teller
	var telling int64
	for i := range p.lanes {
		lane := &p.lanes[i]
		if lane.tardy = false; now.Sub(lane.told.heard) < holdingsLife {
			tellers = append(tellers, teller{lane.told, roster.Power(i), make([]time.Duration, len(p.lanes))})
			telling += roster.Power(i)
		}
	}
	quorum := roster.Quorum()
	if telling < quorum {
		return
	}
	for lane := range p.lanes {
		p.clearLane(lane, tellers, quorum, now)
	}
	// A slow validator is late with all lanes alike, so it is compared with itself.
	supplied, sorted := make([]int64, len(p.lanes)), make([]time.Duration, len(p.lanes))
	for _, t := range tellers {
		copy(sorted, t.lacks)
		slices.Sort(sorted)
		usual := sorted[p.vacant+(p.seated()-1)/2] // Nothing is lacked of a vacant slot.
		for lane, lack := range t.lacks {
			if lack < usual+tardyAfter {
				supplied[lane] += t.power
			}
		}
	}
	for lane, power := range supplied {
		p.lanes[lane].tardy = power < quorum
	}
}

// clearLane clears the batches of one lane, and notes what each teller lacks of it.
func (p *pool) clearLane(lane int, tellers []teller, quorum int64, now time.Time) {
	ds := p.lanes[lane].delivered
	starts, recent := make([]int, len(ds)), make([]int, len(ds)+1) // recent has the next such delivery from each place
	for i := range ds {
		if starts[i] = i; ds.continues(i) {
			starts[i] = starts[i-1]
		}
	}
	// A batch counts as no newer than the recent ones above it, or a fresh one could hide that those are withheld.
	recent[len(ds)] = len(ds)
	came := make([]time.Time, len(ds))
	for i, since, earliest := len(ds)-1, now.Add(-tardyTerm), now; i >= 0; i-- {
		if recent[i] = i; ds[i].at.Before(since) {
			recent[i] = recent[i+1]
		} else if ds[i].at.Before(earliest) {
			earliest = ds[i].at
		}
		came[i] = earliest
	}
	steps := make([]int64, len(ds)+1) // in the power that holds each
	for i := range tellers {
		t := &tellers[i]
		lacks := func(first, end int) {
			if j := recent[first]; j < end {
				t.lacks[lane] = max(t.lacks[lane], t.heard.Sub(came[j]))
			}
		}
		above := len(ds) // no delivery counts twice
		for ; len(t.stretches) > 0 && t.stretches[0].lane == lane; t.stretches = t.stretches[1:] {
			if s := ds.match(t.stretches[0], t.column, starts); s.first < s.end && s.end <= above {
				steps[s.first] += t.power
				steps[s.end] -= t.power
				lacks(s.end, above)
				above = s.first
			}
		}
		lacks(0, above)
	}
	for i := range ds {
		steps[i+1] += steps[i]
	}
	spent := p.spent(lane)
	for place, h := range p.lanes[lane].unordered {
		if place < spent && h.expiry <= h.height {
			continue // It had expired when it came, and its owner is about to drop it.
		}
		if i, known := ds.find(h.Seq); known && steps[i] >= quorum && ds[i].digest == h.Digest {
			h.cleared = true
		}
	}
}

// trusts reports whether a cut may take a batch that is not cleared, if the window has room. Its owner must
// have reminded everyone of one that is old, and sent it again. So no holdings can keep a batch out for good.
func (p *pool) trusts(h *held) bool {
	return !p.lanes[h.Lane].tardy || min(p.height, h.sent) >= h.height+2*p.limits.patience
}

package lane

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/megablock/format"
)

// doubtedPart is the part of a cut that the lanes in doubt share for their backlog,
// and that tainted lanes share for everything: an eighth.
const doubtedPart = 8

// pieces sorts a lane's valid, unordered batches that pass a test into chains,
// each oldest first. It leaves out those that would make more than maxRuns.
func (p *pool) pieces(lane int, test func(*held) bool) [][]*held {
	var batches []*held
	for _, h := range p.lanes[lane].unordered {
		if h.status == valid && test(h) {
			batches = append(batches, h)
		}
	}
	slices.SortStableFunc(batches, func(a, b *held) int { return cmp.Compare(a.Seq, b.Seq) })
	var chains [][]*held
	for _, h := range batches {
		i := slices.IndexFunc(chains, func(chain []*held) bool { return chain[len(chain)-1].Digest == h.Prev })
		if i >= 0 {
			chains[i] = append(chains[i], h)
		} else if len(chains) < maxRuns {
			chains = append(chains, []*held{h})
		}
	}
	return chains
}

// cut returns what to propose in a round.
//
// One failed round is mostly its proposer's fault, but two may be the data's. So
// from the third on, each takes half as much as the one before, and keeps to
// batches that have had time to reach everyone.
func (p *pool) cut(round int, below []*format.Batch, reports *reports, now time.Time) format.Cut {
	taken := make(map[format.Hash]bool, len(below))
	for _, b := range below {
		taken[b.Digest] = true
	}
	doubted, common := reports.assess(p, now)
	var offers [][][]*held
	for lane := range p.lanes {
		offers = append(offers, p.pieces(lane, func(h *held) bool {
			return !taken[h.Digest] && (!doubted[lane] || common[h]) && (round < 2 || now.Sub(h.arrived) >= spread)
		}))
	}
	weight := p.limits.cut >> min(max(round-1, 0), 4)
	// A lane that has withheld may release seconds of batches at once, which some voters
	// must fetch and its clients have long since sent elsewhere. If most lanes are in
	// doubt, the cause is overload or a lying proposer. An honest lane can be framed, and
	// where there is room must get more than a usual one, or its backlog would only grow.
	if lanes, minority := reports.count(doubted); minority && lanes > 0 {
		usual, all := weighUndoubted(offers, doubted)
		allowed := p.limits.cut/doubtedPart/lanes + min(usual, max(weight-all, 0)/lanes)
		for lane := range offers {
			if doubted[lane] {
				offers[lane] = trim(offers[lane], allowed)
			}
		}
	}
	p.trimTainted(offers, weight/doubtedPart)
	return fairCut(offers, weight)
}

// trimTainted makes the lanes whose owners are known to be faulty share a weight.
func (p *pool) trimTainted(offers [][][]*held, weight int) {
	var tainted []int
	for lane := range p.lanes {
		if p.lanes[lane].tainted {
			tainted = append(tainted, lane)
		}
	}
	for _, lane := range tainted {
		offers[lane] = trim(offers[lane], weight/len(tainted))
	}
}

// weighUndoubted returns the median and the sum of what the lanes not in doubt offer.
// There must be one.
func weighUndoubted(offers [][][]*held, doubted []bool) (median, sum int) {
	var weights []int
	for lane, chains := range offers {
		if !doubted[lane] {
			weight := weighHeld(slices.Concat(chains...))
			weights, sum = append(weights, weight), sum+weight
		}
	}
	slices.Sort(weights)
	return weights[len(weights)/2], sum
}

// trim returns the front of the chains that has the given weight, or one batch more.
func trim(chains [][]*held, weight int) [][]*held {
	for i, chain := range chains {
		for j, h := range chain {
			if weight -= h.weight; weight <= 0 {
				return append(chains[:i], chain[:j+1])
			}
		}
	}
	return chains
}

// fairCut takes batches from the lanes' chains until the cut has the given
// weight. It fills like water: no lane gets less than it offers while another
// gets more than that, give or take a batch.
func fairCut(offers [][][]*held, weight int) format.Cut {
	type step struct {
		level int // the weight that the lane has got before it
		batch *held
		run   int
	}
	var (
		steps []step
		cut   format.Cut
	)
	for lane, chains := range offers {
		level := 0
		for _, chain := range chains[:min(len(chains), format.MaxCutRuns/len(offers))] {
			for _, h := range chain {
				steps, level = append(steps, step{level, h, len(cut)}), level+h.weight
			}
			cut = append(cut, format.Run{Lane: lane})
		}
	}
	// Among equals the oldest goes first, so that a lane's number is no advantage.
	slices.SortFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.level, b.level), a.batch.arrived.Compare(b.batch.arrived))
	})
	taken := 0
	for _, s := range steps[:min(len(steps), format.MaxCutBatches)] {
		if taken >= weight || taken+s.batch.weight > format.MaxCutBytes {
			break
		}
		taken += s.batch.weight
		cut[s.run].Tip = s.batch.Digest
		cut[s.run].Count++
	}
	return slices.DeleteFunc(cut, func(run format.Run) bool { return run.Count == 0 })
}

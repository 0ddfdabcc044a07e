package ranges

import "tidewater.example/megablock/format"

const (
	// leastBits divides the keys from the start, so that eight peers can share even a short leap.
	leastBits = 3
	// drift is how far the target may fall behind while ranges are missing. Peers serve that many heights from memory.
	drift = 32
	// fewRanges come in about one round trip.
	fewRanges = 16
	// lastPart is the part of all ranges that counts as the last few.
	lastPart = 16
	// leastOpen missing ranges may be on their way however slowly they come.
	leastOpen = 2
)

// A Want asks for a range as it is at a height. Unless Since is zero, the copy has it as it was then, and needs only the net writes.
type Want struct {
	Range
	Height, Since format.Height
}

// A Plan says what to keep of the ranges that a copy holds, and what to fetch next.
//
//  1. While any range is missing, the target follows the chain, so peers serve only heights that are cheap for them.
//     For the last few of many it waits twice as long, since a move has all the others renewed.
//  2. Meanwhile a range is renewed once it is half as old as the peers' logs reach, or sooner if ranges come late. So a fetch may outlast those logs.
//     One missing range is always on its way, so renewals cannot take the whole link.
//  3. Once none is missing the target stays, and the oldest ranges reach it first.
//  4. If the peers no longer have the writes since some height, all ranges that are as old are missing again. If those are few, the target
//     stays for them. Over a slow link, to move it would let the other ranges expire in turn, for ever.
//  5. Fewer missing ranges are sought at once if one takes over an eighth of that reach. They would otherwise grow old while they queue for the link.
type Plan struct {
	parts   Map[holding]
	target  format.Height
	reach   format.Height // of the peers' logs, as far as is known
	floor   format.Height // ranges up to this height are of no use
	missing int           // the open wants for missing ranges
	most    int           // how many of those there may be
	newest  format.Height // as last told
	late    format.Height // by how much more than [drift] whole ranges have lately been behind that when they came
	expired bool          // the writes for some range were gone
	bits    int           // of the last range that came whole
}

type holding struct {
	height format.Height
	asked  bool
}

// Begin plans to reach a height, or the newest that the copy holds any range of. Ranges up to the height of floor count as missing.
// Reach is a first guess at how many heights the peers' logs have.
func Begin(held Map[format.Height], floor, target, reach format.Height) *Plan {
	p := &Plan{target: target, reach: reach, floor: floor, most: leastOpen}
	var add func(Range, format.Height)
	add = func(r Range, height format.Height) {
		if r.Bits >= leastBits {
			p.parts, p.target = append(p.parts, Part[holding]{r, holding{height: height}}), max(p.target, height)
			return
		}
		for _, half := range r.Halves() {
			add(half, height)
		}
	}
	for _, part := range held {
		add(part.Range, part.Value)
	}
	return p
}

// Target returns the height at which the ranges are now sought.
func (p *Plan) Target() format.Height { return p.target }

// Floor returns the height up to which ranges count as missing.
func (p *Plan) Floor() format.Height { return p.floor }

// Reach returns how many heights the peers' logs are now thought to have.
func (p *Plan) Reach() format.Height { return p.reach }

// Done reports whether every range is at the target.
func (p *Plan) Done() bool {
	for _, part := range p.parts {
		if part.Value.height != p.target {
			return false
		}
	}
	return true
}

// Next returns another want, unless all must wait for those that are open. Newest is the highest height that peers are thought to serve.
// The caller ends each want with [Plan.Served], [Plan.TooLarge] or [Plan.Gone].
func (p *Plan) Next(newest format.Height) (_ Want, ok bool) {
	var missing, oldest *Part[holding]
	p.newest = newest
	for i := range p.parts {
		switch part := &p.parts[i]; {
		case part.Value.asked:
		case part.Value.height <= p.floor:
			if missing == nil {
				missing = part
			}
		case oldest == nil || part.Value.height < oldest.Value.height:
			oldest = part
		}
	}
	if missing != nil && newest >= p.target+drift && !p.staysForTheLast() {
		p.target = newest
	}
	if oldest != nil && oldest.Value.height == p.target {
		oldest = nil
	}
	var w Want
	switch {
	case oldest != nil && (missing == nil || p.target-oldest.Value.height > max(p.reach/2-min(2*p.late, p.reach/2), drift) && p.missing > 0):
		w, oldest.Value.asked = Want{oldest.Range, p.target, oldest.Value.height}, true
	case missing != nil && (p.missing < p.most || len(p.parts) == 1<<leastBits): // A small state comes at once.
		w, missing.Value.asked = Want{Range: missing.Range, Height: p.target}, true
		p.missing++
	default:
		return Want{}, false
	}
	return w, true
}

// staysForTheLast reports whether so few ranges are missing that the target should not move for them.
func (p *Plan) staysForTheLast() bool {
	left := p.Left()
	return p.expired && left <= fewRanges || left <= len(p.parts)/lastPart && p.newest < p.target+2*drift
}

func (p *Plan) end(w Want) *holding {
	if w.Since == 0 {
		p.missing--
	}
	h := &p.parts.Over(w.Range)[0].Value
	h.asked = false
	return h
}

// Served notes that the copy now has a range as it was wanted.
func (p *Plan) Served(w Want) {
	if p.end(w).height = w.Height; w.Since == 0 {
		p.bits, p.late = w.Bits, max(max(p.newest, w.Height+drift)-w.Height-drift, p.late-p.late/8-min(p.late, 1))
		if p.late > p.reach/8 {
			p.most = max(p.most-1, leastOpen)
		} else if p.late <= p.reach/16 {
			p.most = min(p.most+1, fewRanges)
		}
	}
}

// TooLarge notes that a reply has proved a range too large for one, so that its halves are wanted.
func (p *Plan) TooLarge(w Want) { p.parts.Set(w.Halves()[0], *p.end(w)) }

// Gone notes that the peers no longer have the writes that were wanted. Base is the height of the copy's own committed state.
// That may be one which the peers have skipped, so its age says nothing of their logs.
func (p *Plan) Gone(w Want, base format.Height) {
	p.end(w)
	if p.floor = max(p.floor, w.Since); w.Since != base {
		p.reach, p.expired = min(p.reach, w.Height-w.Since), true
	}
}

// Detour returns the want to make beside one that nobody serves, given how many were made before. Nothing tells a height that the
// peers have passed from one that they have yet to reach, since the faulty may say either. So the first stays open, and whichever is served wins.
func Detour(stalled Want, newest format.Height, before int) Want {
	if stalled.Height = max(stalled.Height, newest); before%2 == 1 {
		stalled.Since = 0
	}
	return stalled
}

// Left estimates how many ranges are still missing, if they are like the last that came.
func (p *Plan) Left() (left int) {
	for _, part := range p.parts {
		if part.Value.height <= p.floor {
			left += 1 << min(max(p.bits-part.Bits, 0), 20)
		}
	}
	return left
}

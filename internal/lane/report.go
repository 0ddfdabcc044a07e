package lane

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// reportLife is how long a report counts. One that says anything is repeated sooner.
	reportLife = 2 * time.Second
	// maxReportBytes is a complaint and maxRuns spans for every lane.
	maxReportBytes = 8 + format.MaxValidators*(2+maxRuns*spanBytes)
	spanBytes      = 10
)

// A report is what a validator tells the others about the lanes that have let it down.
//
// A proposer cuts at its own tips, which is a report's trip faster than waiting
// to hear who holds what, and is wrong only if a lane's owner withholds. So a
// report is empty, and not sent, until its sender has had to fetch a batch. Then it
// complains of that lane, and says what it holds of it. Nobody else need say anything.
//
// A lane is doubted while over a third of the power complains of it, and a batch
// is left out of cuts while over a third complains and does not hold it. So liars
// alone hold up nothing, and a lane that delivers to everyone loses only a trip.
type report struct {
	complaints []int // lanes, ascending
	// spans say what the sender has synced of those lanes. Each is 8 bytes of a
	// tip's digest and a count in 2.
	spans []byte
}

func (r report) isEmpty() bool { return len(r.complaints)+len(r.spans) == 0 }

func (r report) encode() []byte {
	b := codec.AppendList(nil, r.complaints, func(lane int, b []byte) []byte { return codec.AppendUint(b, lane) })
	return codec.AppendBytes(b, r.spans)
}

func parseReport(b []byte, validators int) (report, error) {
	return codec.Parse(b, func(r *codec.Reader) report {
		last := -1
		complaints := codec.List(r, validators, 1, "complaints", func(r *codec.Reader) int {
			lane := r.Int(validators-1, "lane")
			if lane <= last {
				r.Fail("lanes out of order")
			}
			last = lane
			return lane
		})
		spans := r.Bytes(validators*maxRuns*spanBytes, "spans")
		if len(spans)%spanBytes != 0 {
			r.Fail("part of a span")
		}
		return report{complaints, spans}
	})
}

// reports holds every validator's latest report, this one's included. Like the
// pool it is pure.
type reports struct {
	genesis *genesis.Genesis
	latest  []report
	heard   []time.Time
	// missed says by lane when we last lacked a batch of it, until it delivers again. A lane
	// that is left out of cuts causes no more fetches, and that must not pass for mending.
	missed []time.Time
}

func newReports(g *genesis.Genesis) *reports {
	n := len(g.Validators)
	return &reports{genesis: g, latest: make([]report, n), heard: make([]time.Time, n), missed: make([]time.Time, n)}
}

func (rs *reports) note(from int, r report, now time.Time) { rs.latest[from], rs.heard[from] = r, now }

// current yields the reports that still count, each with its sender's power.
func (rs *reports) current(now time.Time) iter.Seq2[report, int64] {
	return func(yield func(report, int64) bool) {
		for i, r := range rs.latest {
			if now.Sub(rs.heard[i]) < reportLife && !yield(r, rs.genesis.Validators[i].Power) {
				return
			}
		}
	}
}

// complaining returns, by lane, the power that complains of it.
func (rs *reports) complaining(now time.Time) []int64 {
	against := make([]int64, len(rs.latest))
	for r, power := range rs.current(now) {
		for _, lane := range r.complaints {
			against[lane] += power
		}
	}
	return against
}

// delivered takes batches that came down their lanes and were ordered. It returns
// the lanes for which one of them is the first since a batch was missed.
func (rs *reports) delivered(ordered []*held) (lanes []int) {
	for _, h := range ordered {
		if missed := rs.missed[h.Lane]; !missed.IsZero() && h.arrived.After(missed) {
			rs.missed[h.Lane] = time.Time{}
			lanes = append(lanes, h.Lane)
		}
	}
	return lanes
}

// compose returns this node's report, given by lane whether its owner pays [blame.Reported].
func (rs *reports) compose(p *pool, reported []bool) (r report) {
	for lane := range p.lanes {
		if !reported[lane] && rs.missed[lane].IsZero() {
			continue
		}
		r.complaints = append(r.complaints, lane)
		for _, chain := range p.pieces(lane, func(h *held) bool { return h.until > 0 }) {
			r.spans = append(r.spans, chain[len(chain)-1].Digest[:8]...)
			r.spans = binary.BigEndian.AppendUint16(r.spans, uint16(len(chain)))
		}
	}
	return r
}

// assess returns which lanes are doubted, and a test for the batches that too many lack.
func (rs *reports) assess(p *pool, now time.Time) (doubted []bool, scarce func(*held) bool) {
	faulty := rs.genesis.TotalPower() - rs.genesis.Quorum()
	against := rs.complaining(now)
	tips := make(map[[8]byte]*held)
	doubted = make([]bool, len(against))
	for lane := range doubted {
		doubted[lane] = against[lane] > faulty
		if doubted[lane] {
			for _, h := range p.lanes[lane].unordered {
				tips[[8]byte(h.Digest[:])] = h
			}
		}
	}
	holding := make(map[*held]int64) // of the power that complains
	counted := make(map[*held]bool)
	for r, power := range rs.current(now) {
		clear(counted)
		for span := range slices.Chunk(r.spans, spanBytes) {
			h := tips[[8]byte(span)]
			if h == nil || !slices.Contains(r.complaints, h.Lane) {
				continue
			}
			for n := binary.BigEndian.Uint16(span[8:]); n > 0 && h != nil && h.unordered && !counted[h]; n-- {
				counted[h] = true
				holding[h] += power
				h = p.all[h.Prev]
			}
		}
	}
	return doubted, func(h *held) bool { return against[h.Lane]-holding[h] > faulty }
}

// isMinority reports whether the lanes that are marked have under half of the power.
func (rs *reports) isMinority(marked []bool) bool {
	var power int64
	for lane, v := range rs.genesis.Validators {
		if marked[lane] {
			power += v.Power
		}
	}
	return 2*power < rs.genesis.TotalPower()
}

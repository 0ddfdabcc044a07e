package lane

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/codec"
)

const (
	// complaintLife is how long a validator complains of a lane that made it fetch.
	complaintLife = 15 * time.Second
	// reportLife is how long a report counts. One that says anything is repeated sooner.
	reportLife = 2 * time.Second
	// maxReportBytes is a complaint and maxRuns spans for every lane.
	maxReportBytes = 8 + format.MaxValidators*(2+maxRuns*spanBytes)
	spanBytes      = 10
)

// A report is what a validator tells the others about the lanes.
//
// A proposer cuts at its own tips, which is a report's trip faster than waiting
// to hear who holds what, and is wrong only if a lane's owner withholds. So a
// report is empty, and not sent, until somebody has had to fetch. Then that
// validator complains of the lane, everyone says what they hold of it, and if
// over a third of the power complains it is cut only where a quorum holds it.
// Nobody fetches from then on, so the complaint is kept up by those who hold
// batches that cuts pass over.
type report struct {
	complaints []int // lanes, ascending
	// spans say what the sender has synced of lanes that anyone complains of. Each is
	// 8 bytes of a tip's digest and a count in 2. They are read only by a proposer in doubt.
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
	fetched []time.Time // by lane: when it last made us fetch
}

func newReports(g *genesis.Genesis) *reports {
	n := len(g.Validators)
	return &reports{genesis: g, latest: make([]report, n), heard: make([]time.Time, n), fetched: make([]time.Time, n)}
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

// compose returns this node's report.
func (rs *reports) compose(p *pool, now time.Time) (r report) {
	for lane, against := range rs.complaining(now) {
		if now.Sub(rs.fetched[lane]) < complaintLife || p.passedOver(lane, now) {
			r.complaints = append(r.complaints, lane)
		} else if against == 0 {
			continue
		}
		for _, chain := range p.pieces(lane, func(h *held) bool { return h.until > 0 }) {
			r.spans = append(r.spans, chain[len(chain)-1].Digest[:8]...)
			r.spans = binary.BigEndian.AppendUint16(r.spans, uint16(len(chain)))
		}
	}
	return r
}

// assess returns which lanes are in doubt, and which of their batches a quorum holds.
func (rs *reports) assess(p *pool, now time.Time) (doubted []bool, common map[*held]bool) {
	quorum := rs.genesis.Quorum()
	faulty := rs.genesis.TotalPower() - quorum
	tips := make(map[[8]byte]*held)
	for lane, against := range rs.complaining(now) {
		if doubted = append(doubted, against > faulty || p.passedOver(lane, now)); doubted[lane] {
			for _, h := range p.lanes[lane].unordered {
				tips[[8]byte(h.Digest[:])] = h
			}
		}
	}
	if len(tips) == 0 {
		return doubted, nil
	}
	holding, counted := make(map[*held]int64), make(map[*held]bool)
	common = make(map[*held]bool)
	for r, power := range rs.current(now) {
		clear(counted)
		for span := range slices.Chunk(r.spans, spanBytes) {
			h := tips[[8]byte(span)]
			for n := binary.BigEndian.Uint16(span[8:]); n > 0 && h != nil && h.unordered && !counted[h]; n-- {
				counted[h] = true
				holding[h] += power
				common[h] = holding[h] >= quorum
				h = p.all[h.Prev]
			}
		}
	}
	return doubted, common
}

// count returns how many lanes are marked, and whether they have under half of the power.
func (rs *reports) count(marked []bool) (lanes int, minority bool) {
	var power int64
	for lane, v := range rs.genesis.Validators {
		if marked[lane] {
			lanes, power = lanes+1, power+v.Power
		}
	}
	return lanes, 2*power < rs.genesis.TotalPower()
}

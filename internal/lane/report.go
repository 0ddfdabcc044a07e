package lane

import (
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// reportLife is how long a report counts. One that says anything is repeated sooner.
	reportLife = 2 * time.Second
	// alarmLife is how long a validator complains of every lane after a large surprise.
	alarmLife = 5 * time.Second
)

// A report is the lanes of which a validator complains, in ascending order. It has lately
// needed a batch of each that the lane's owner had not delivered.
//
// One complaint puts a lane in doubt, because while the faulty do not vote a quorum needs every
// honest validator. That is safe because doubt costs an honest lane so little: see [poll].
type report []int

func (r report) encode() []byte {
	return codec.AppendList(nil, r, func(lane int, b []byte) []byte { return codec.AppendUint(b, lane) })
}

func parseReport(b []byte, validators int) (report, error) {
	return codec.Parse(b, func(r *codec.Reader) report {
		last := -1
		return codec.List(r, validators, 1, "complaints", func(r *codec.Reader) int {
			lane := r.Int(validators-1, "lane")
			if lane <= last {
				r.Fail("lanes out of order")
			}
			last = lane
			return lane
		})
	})
}

// reports holds every validator's latest report, this one's included. Like the
// pool it is pure.
type reports struct {
	genesis *genesis.Genesis
	quorum  int64
	self    int
	latest  []report
	heard   []time.Time
	alarm   time.Time // until when this validator complains of every lane
}

func newReports(g *genesis.Genesis, self int) *reports {
	n := len(g.Validators)
	return &reports{genesis: g, quorum: g.Quorum(), self: self, latest: make([]report, n), heard: make([]time.Time, n)}
}

func (rs *reports) note(from int, r report, now time.Time) { rs.latest[from], rs.heard[from] = r, now }

// surprise notes the weight of a cut that this validator had to fetch. Over a window of it can
// fail the round, and lanes could take turns at that, each before anyone has complained of it.
// So for a while no lane should be trusted. A crash or a lost packet leaves far less to fetch.
func (rs *reports) surprise(weight int, limits limits, now time.Time) {
	if weight > limits.windowWeight {
		rs.alarm = now.Add(alarmLife)
	}
}

// complainers returns, by lane, the validators that complain of it.
func (rs *reports) complainers(now time.Time) [][]int {
	byLane := make([][]int, len(rs.latest))
	for validator, r := range rs.latest {
		if now.Sub(rs.heard[validator]) < reportLife {
			for _, lane := range r {
				byLane[lane] = append(byLane[lane], validator)
			}
		}
	}
	return byLane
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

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
// A lane is in doubt when the voters that do not complain of it are no quorum. While the faulty do
// not vote, one complaint does that. While most validators vote, a few that are slow or lie do not.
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
	roster genesis.Roster
	quorum int64
	self   int
	latest []report
	heard  []time.Time
	alarm  time.Time // until when this validator complains of every lane

	voters []bool // by validator: it has lately voted
	spare  int64  // the power of the voters beyond a quorum; negative if they are none

	owing []time.Time // by validator: since when it has been polled and has not replied
}

func newReports(roster genesis.Roster, self int) *reports {
	n := len(roster)
	rs := &reports{
		roster: roster, quorum: roster.Quorum(), self: self,
		latest: make([]report, n), heard: make([]time.Time, n), owing: make([]time.Time, n),
	}
	rs.noteVoters(make([]bool, n))
	return rs
}

func (rs *reports) note(from int, r report, now time.Time) { rs.latest[from], rs.heard[from] = r, now }

func (rs *reports) noteVoters(voters []bool) {
	rs.voters, rs.spare = voters, rs.power(voters)-rs.quorum
}

// needs reports whether a round would wait for any of these validators.
func (rs *reports) needs(validators []int) bool {
	spare := rs.spare
	for _, validator := range validators {
		if rs.voters[validator] {
			spare -= rs.roster.Power(validator)
		}
	}
	return len(validators) > 0 && spare < 0
}

// surprise notes the weight of a cut that this validator had to fetch. Over a window of it can
// fail the round, and lanes could take turns at that, each before anyone has complained of it.
// So for a while no lane should be trusted. A crash or a lost packet leaves far less to fetch.
func (rs *reports) surprise(weight int, limits limits, now time.Time) {
	if weight > limits.windowWeight {
		rs.alarm = now.Add(alarmLife)
	}
}

// current returns a validator's report, unless that has lapsed.
func (rs *reports) current(validator int, now time.Time) report {
	if now.Sub(rs.heard[validator]) >= reportLife {
		return nil
	}
	return rs.latest[validator]
}

// complainers returns, by lane, the validators that complain of it.
func (rs *reports) complainers(now time.Time) [][]int {
	byLane := make([][]int, len(rs.latest))
	for validator := range rs.latest {
		for _, lane := range rs.current(validator, now) {
			byLane[lane] = append(byLane[lane], validator)
		}
	}
	return byLane
}

// isMinority reports whether the lanes that are marked have under half of the power.
func (rs *reports) isMinority(marked []bool) bool {
	return 2*rs.power(marked) < rs.roster.Total()
}

// power returns that of the validators that are marked.
func (rs *reports) power(marked []bool) int64 {
	return rs.roster.Sum(func(slot int) bool { return marked[slot] })
}

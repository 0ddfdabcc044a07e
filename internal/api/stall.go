package api

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/internal/api/standing"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// stall describes the open height if it is overdue, and otherwise returns nil. It
// goes by the monotonic clock alone: neither links nor a header's time can hide one.
func (s *Server) stall(consensus engine.Status) *apiv1.Stall {
	// The last height was decided before it arrived here.
	waited := consensus.Waiting + s.config.Standing.Delay()
	if waited < standing.Patience(s.genesis) {
		return nil
	}
	stall := &apiv1.Stall{Height: uint64(consensus.Height), Round: uint32(consensus.Round), WaitedMs: uint64(waited.Milliseconds())}
	for i, voter := range consensus.Voters {
		validator := s.history.Book().Era(consensus.Height).Roster[i]
		if validator.Power == 0 {
			continue
		}
		stall.Voters = append(stall.Voters, &apiv1.Voter{
			Validator: validator.Name, Power: validator.Power, Connected: s.config.Network.Up(mesh.Peer(i)),
			Prevote: vote(voter.Prevote), Precommit: vote(voter.Precommit), Lock: vote(voter.Lock),
		})
	}
	return stall
}

func vote(s signer.Statement) *apiv1.Vote {
	switch {
	case s.Height == 0:
		return nil
	case s.Block.IsNil():
		return &apiv1.Vote{Round: uint32(s.Round)}
	}
	return &apiv1.Vote{Round: uint32(s.Round), Block: s.Block.Hash.String()}
}

// describeVotes says in one line who votes for what. It leaves out the rounds, so
// that a hundred validators fall into a few camps.
func describeVotes(stall *apiv1.Stall) string {
	var stances []string // in the order of their first validators
	camps := map[string][]string{}
	for _, voter := range stall.GetVoters() {
		stance := describeStance(voter)
		if camps[stance] == nil {
			stances = append(stances, stance)
		}
		camps[stance] = append(camps[stance], voter.Validator)
	}
	lines := make([]string, len(stances))
	for i, stance := range stances {
		lines[i] = strings.Join(camps[stance], ", ") + ": " + stance
	}
	return strings.Join(lines, "; ")
}

func describeStance(voter *apiv1.Voter) string {
	var words []string
	add := func(what string, vote *apiv1.Vote) {
		if vote != nil {
			words = append(words, fmt.Sprintf("%s %.8s", what, cmp.Or(vote.Block, "nil")))
		}
	}
	add("prevote", voter.Prevote)
	add("precommit", voter.Precommit)
	add("locked on", voter.Lock)
	if len(words) == 0 {
		words = append(words, "no vote")
	}
	if !voter.Connected {
		words = append(words, "not connected")
	}
	return strings.Join(words, ", ")
}

var stallDescription = prometheus.NewDesc("megablock_api_stalled",
	"Whether the node has seen nothing commit for too long, and then who votes for what.", []string{"votes"}, nil)

// A stallGauge is one series, whose label changes with the votes.
type stallGauge struct{ server *Server }

func (stallGauge) Describe(out chan<- *prometheus.Desc) { out <- stallDescription }

func (g stallGauge) Collect(out chan<- prometheus.Metric) {
	stall := g.server.stall(g.server.config.Engine.Status())
	var stalled float64
	if stall != nil {
		stalled = 1
	}
	out <- prometheus.MustNewConstMetric(stallDescription, prometheus.GaugeValue, stalled, describeVotes(stall))
}

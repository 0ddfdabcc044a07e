package engine

import (
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// A shelf holds what has arrived for one height. Every signature on it has been checked. The [inbox]'s lock guards it.
type shelf struct {
	roster    *roster
	pushes    []int                // by validator
	voters    []Voter              // by validator
	votes     *tendermint.Votes    // of the rounds that have been reached
	early     [][]signer.Statement // by validator: its votes in the others
	proposals map[int]*proposal    // by round: the first
	passes    map[int]*passes      // by round
	valid     *validBlock          // of the latest round; may be nil
	locked    *heldBlock           // the last that this validator has precommitted; may be nil
}

func newShelf(r *roster) *shelf {
	powers := make([]int64, r.size())
	for validator := range powers {
		powers[validator] = r.power(validator)
	}
	return &shelf{
		roster: r, pushes: make([]int, r.size()), voters: make([]Voter, r.size()), votes: tendermint.NewVotes(powers, r.quorum),
		early: make([][]signer.Statement, r.size()), proposals: map[int]*proposal{}, passes: map[int]*passes{},
	}
}

// passes are the validators that expect no proposal in one turn.
type passes struct {
	weighedSet
	enough bool // they are over three fifths, or the proposer is one of them
}

// passed reports whether a round's proposal is not to be waited for.
func (s *shelf) passed(round int) bool {
	p := s.proposals[round]
	return s.passes[round] != nil && s.passes[round].enough && (p == nil || !p.heard)
}

// skipped reports whether a round has been passed and is brisk. Its proposal is then neither built
// nor verified. Later rounds hear every proposal, since the passes may be wrong.
func (s *shelf) skipped(round int) bool {
	return s != nil && round < budget.BriskRounds && s.passed(round)
}

// held returns a block's content, or nil.
func (s *shelf) held(name signer.Block) *heldBlock {
	if s.locked != nil && s.locked.name == name {
		return s.locked
	}
	if s.valid.is(name) {
		return s.valid.held
	}
	for _, p := range s.proposals {
		if p.Block == name {
			return p.held
		}
	}
	return nil
}

func (s *shelf) holds(name signer.Block) bool { return s.held(name) != nil }

// gatherValid makes the latest polka among the counted votes the valid one, if its block is held and it is later.
func (s *shelf) gatherValid() *validBlock {
	latest, found := s.votes.Valid(s.holds)
	if !found || latest.Round <= s.valid.round() {
		return s.valid
	}
	held, polka := s.held(latest.Block), wire.Polka{}
	for validator := range s.voters {
		if vote, voted := s.votes.Of(validator, latest.Round, signer.Prevote); voted && vote.Block == latest.Block {
			polka = append(polka, wire.Vote{Validator: validator, Statement: vote})
		}
	}
	s.valid = &validBlock{&wire.Valid{Polka: polka, Content: held.content}, held}
	return s.valid
}

// A move is an action, with what the session needs for it.
type move struct {
	tendermint.Action
	held   *heldBlock    // the action's block; nil for none, and perhaps for a prevote that a lock demands
	valid  *validBlock   // what justifies a precommit for a block
	commit *types.Commit // a decision's
}

// next is [tendermint.Next] for what is on the shelf of a turn's height.
func (s *shelf) next(turn wire.Turn, state tendermint.State, timeout tendermint.Timeout) (tendermint.State, move) {
	facts := tendermint.Facts{Votes: s.votes, Holds: s.holds, Timeout: timeout}
	if p := s.proposals[state.Round]; p != nil && p.heard {
		facts.Proposal = p.Block
	}
	state, action := tendermint.Next(state, facts)
	m := move{Action: action, held: s.held(action.Block)}
	switch {
	case m.Kind == tendermint.Precommit && m.held != nil:
		s.locked, m.valid = m.held, s.gatherValid()
	case m.Kind == tendermint.Decide:
		m.commit = s.roster.fill(s.roster.emptyCommit(wire.Turn{Height: turn.Height, Round: m.Round}, m.Block), s.votes)
	}
	return state, m
}

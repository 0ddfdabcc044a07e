package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// A shelf holds what has arrived for one height. Every signature on it has been checked. The [inbox]'s lock guards it.
type shelf struct {
	roster     *roster
	pushes     []int                // by validator
	voters     []Voter              // by validator
	votes      *tendermint.Votes    // of the rounds that have been reached
	early      [][]signer.Statement // by validator: its votes in the others
	proposals  map[int]*proposal    // by round: the first to come, and in round 0 the one that the session has picked
	firsts     []*proposal          // all those of round 0
	passes     map[wire.Pass]*passes
	replaced   map[int]bool // the validators that count as passed by what has happened at the height below
	firstPolka time.Time    // when round 0 got its polka, or zero
	below      *format.Hash // the header of the decided block below, once there is one
	count      *count       // nil until a block is verified
	valid      *validBlock  // of the latest round; may be nil
	locked     *heldBlock   // the last that this validator has precommitted; may be nil
}

func newShelf(r *roster) *shelf {
	powers := make([]int64, r.size())
	for validator := range powers {
		powers[validator] = r.power(validator)
	}
	return &shelf{
		roster: r, pushes: make([]int, r.size()), voters: make([]Voter, r.size()), votes: tendermint.NewVotes(powers, r.quorum),
		early: make([][]signer.Statement, r.size()), proposals: map[int]*proposal{}, passes: map[wire.Pass]*passes{}, replaced: map[int]bool{},
	}
}

// fits reports whether a block stands on the decided one, or none is decided yet.
// A first polka may have formed on another, and means nothing then.
func (s *shelf) fits(block *heldBlock) bool { return s.below == nil || block.standsOn(*s.below) }

// settle takes the header of the decided block below, and drops what stands on any other.
func (s *shelf) settle(below format.Hash) {
	s.below = &below
	if s.valid != nil && !s.fits(s.valid.held) {
		s.valid = nil
	}
	s.firsts = slices.DeleteFunc(s.firsts, func(p *proposal) bool { return !s.fits(p.held) })
	maps.DeleteFunc(s.proposals, func(_ int, p *proposal) bool { return !s.fits(p.held) })
}

// addFirst keeps an author's last two first proposals, and returns one that competes with p. An honest author's are on different parents.
func (s *shelf) addFirst(p *proposal) (rival *proposal) {
	own := slices.DeleteFunc(slices.Clone(s.firsts), func(other *proposal) bool { return other.author != p.author })
	if !slices.ContainsFunc(own, func(other *proposal) bool { return other.Block == p.Block }) {
		s.firsts = append(slices.DeleteFunc(s.firsts, func(other *proposal) bool { return len(own) > 1 && other == own[0] }), p)
	}
	if i := slices.IndexFunc(own, func(other *proposal) bool { return other.Competes(p.Statement) }); i >= 0 {
		return own[i]
	}
	return nil
}

// held returns a block's content, or nil.
func (s *shelf) held(name signer.Block) *heldBlock {
	if s.locked != nil && s.locked.name == name {
		return s.locked
	}
	if s.valid.is(name) {
		return s.valid.held
	}
	for _, p := range slices.AppendSeq(slices.Clip(s.firsts), maps.Values(s.proposals)) {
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

// next is [tendermint.Next] for what is on the shelf of a turn's height. It takes the facts that only the session knows.
func (s *shelf) next(turn wire.Turn, state tendermint.State, facts tendermint.Facts) (tendermint.State, move) {
	facts.Votes, facts.Holds = s.votes, s.holds
	if p := s.proposals[state.Round]; p != nil && p.heard {
		facts.Proposal = p.Block
	}
	state, action := tendermint.Next(state, facts)
	m := move{Action: action, held: s.held(action.Block)}
	switch {
	case m.Kind == tendermint.Precommit && m.held != nil:
		s.locked, m.valid = m.held, s.gatherValid()
	case m.Kind == tendermint.Judge:
		s.gatherValid()
	case m.Kind == tendermint.Decide:
		m.commit = s.roster.fill(s.roster.emptyCommit(wire.Turn{Height: turn.Height, Round: m.Round}, m.Block), s.votes)
	}
	return state, m
}

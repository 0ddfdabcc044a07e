package engine

import (
	"context"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// A draft is the making of this validator's manifest for one turn.
type draft struct {
	*job
	turn  wire.Turn
	round Round
	early bool // it began before its round was under way
	// These are the job's results.
	manifest []byte
	err      error
}

func (f *flight) dropBuild() {
	if f.build != nil {
		f.build.stop()
		f.build = nil
	}
}

// lead takes this validator's turn in the flight at some depth, if it has one. It returns when its build is due, or zero.
//
// It proposes its valid block if it has one, since others may be locked on that, and otherwise a new one.
func (s *session) lead(depth int) (due time.Time) {
	f, turn := s.flights[depth], s.turnAt(depth)
	open := depth == 0 && s.state.Step > tendermint.Idle
	if open && s.state.Step == tendermint.Precommitted { // The next round is a trip away, unless this one decides.
		turn.Round, open = turn.Round+1, false
	}
	if turn.Round < f.led {
		return due
	}
	if p, _ := s.inbox.proposal(turn); p != nil || s.inbox.awaited(turn) != s.voter.self {
		f.dropBuild()
		return due
	}
	var valid *validBlock
	if depth == 0 {
		s.inbox.read(turn.Height, func(shelf *shelf) { valid = shelf.gatherValid() })
	}
	b := f.build
	switch may := valid.round() < turn.Round && s.undecided(turn.Height); {
	case !open && (!may || valid != nil), may && turn.Round == 0 && s.voter.awaitsGrant(turn.Height):
	case turn.Round == 0 && s.lacksGrant(turn.Height):
		// After a restart of all nobody has one, and their passes would cost them the later rounds too.
		if depth > 0 && s.state.Round == 0 {
			s.pass(f, turn)
		}
	case !may:
		s.pass(f, turn)
	case valid != nil:
		s.propose(f, turn, valid.held, valid.Polka)
	case b == nil || b.turn != turn || open && b.early && b.ended.Load() != nil && b.err != nil:
		if due := s.cutDue(depth, time.Now()); time.Now().Before(due) {
			return due
		}
		f.dropBuild()
		b = &draft{turn: turn, round: s.roundAt(f, turn, s.voter.self), early: !open}
		b.job, f.build = s.start(func(ctx context.Context) { b.manifest, b.err = s.chain.Propose(ctx, b.round) }), b
	case b.ended.Load() == nil, !open && (b.err != nil || turn.Round > 0):
	default:
		if block, err := s.complete(f.parent, b); err == nil {
			s.propose(f, turn, block, nil)
			s.reviewBuild(b)
		} else if s.ctx.Err() == nil {
			s.log.Warn("passing a turn to propose", "height", turn.Height, "round", turn.Round, "error", err)
			s.pass(f, turn)
		}
	}
	return due
}

// lacksGrant reports whether this run will make no first statement at a height.
func (s *session) lacksGrant(height format.Height) bool {
	return !s.voter.awaitsGrant(height) && s.voter.grantFor(height) == nil
}

// complete fills in the draw of a new manifest, and puts it into a block.
func (s *session) complete(below parent, b *draft) (*heldBlock, error) {
	if b.err != nil {
		return nil, b.err
	}
	manifest, err := parseManifest(b.round, b.manifest)
	if err != nil {
		return nil, err
	}
	s.rollCall.building.Store(int64(b.ended.Load().Sub(b.began)))
	commit, r := s.commit, s.at(manifest.Height) // Precommits that have come since the decision count toward the block's time too.
	s.inbox.read(s.parent.height, func(shelf *shelf) { commit = shelf.roster.fill(commit, shelf.votes) })
	manifest.Draw = r.order.Draw(below.manifest, s.voter.keysAt(manifest.Height).node)
	return hold(s.makeBlock(below, manifest.Encode(), commit, r.addressOf(s.voter.self)))
}

func (s *session) pass(f *flight, turn wire.Turn) {
	f.led = turn.Round + 1
	f.dropBuild()
	s.voter.pass(s.inbox.placeOf(turn))
}

// propose takes the polka of a block that is proposed again, or nil.
func (s *session) propose(f *flight, turn wire.Turn, block *heldBlock, polka wire.Polka) {
	f.led = turn.Round + 1
	i := &intent{content: block.content, polka: polka, Statement: signer.Statement{
		Position:   signer.Position{Height: turn.Height, Round: turn.Round, Step: signer.Propose},
		Block:      block.name,
		ValidRound: -1,
		Time:       signer.TimeOf(s.clock.wall()),
	}}
	if polka != nil {
		i.ValidRound = polka.Turn().Round
	}
	if !i.IsFirst() {
		s.voter.intend(i)
	} else if i.Time = signer.TimeOn(f.parent.hash()); !s.voter.sayFirst(i) {
		s.pass(f, turn)
	}
}

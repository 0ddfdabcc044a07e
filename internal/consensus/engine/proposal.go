package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// This file has the session make its own proposals, and judge the others'.

func (s *session) round() Round {
	turn := s.turn
	return Round{
		Budget:   s.pacer.budget,
		Deadline: s.pacer.opened.Add(s.pacer.budget.Build),
		Height:   turn.Height,
		Number:   turn.Round,
		Failed:   s.inbox.failedBefore(turn),
		Proposer: mesh.Peer(s.proposers.of(turn)),
		Time:     s.parent.time.UnixMilli(),
	}
}

// undecided reports whether the Chain's work at a height could still lead to a vote.
func (s *session) undecided(height format.Height) bool {
	return s.Newest() < height && s.voter.objection(height) == ""
}

// mayPropose reports whether a proposal in a turn could still get votes.
func (s *session) mayPropose(turn wire.Turn) bool {
	return s.undecided(turn.Height) && s.inbox.firstLive(turn) == turn
}

// parseManifest holds a manifest to what a certificate for it must satisfy.
func parseManifest(round Round, encoded []byte) (*format.Manifest, error) {
	if len(encoded) > format.MaxManifestBytes {
		return nil, fmt.Errorf("a manifest of %d bytes", len(encoded))
	}
	manifest, err := format.ParseManifest(encoded)
	if err == nil && (manifest.Height != round.Height || manifest.Time != round.Time) {
		return nil, fmt.Errorf("a manifest for height %d and time %d", manifest.Height, manifest.Time)
	}
	return manifest, err
}

// complete fills in the draw of a new manifest.
func (s *session) complete(round Round, built []byte) ([]byte, error) {
	manifest, err := parseManifest(round, built)
	if err != nil {
		return nil, err
	}
	manifest.Draw = s.seated.order.Draw(manifestOf(s.store.tip()), s.voter.keysAt(round.Height).node)
	return manifest.Encode(), nil
}

// checkManifest is all that the engine asks of a proposed manifest, and of the fences in its header. One with a polka has the
// draw of an earlier round's proposer, and honest voters have checked it there.
func (s *session) checkManifest(round Round, block *types.Block) error {
	manifest, err := parseManifest(round, block.Txs[0])
	if err != nil || round.Polka {
		return err
	}
	if !slices.Equal(certificate.FencesIn(block.AppHash), s.fencesAbove(s.parent, block.LastCommit)) {
		return errors.New("fences that do not follow from the block's precommits")
	}
	return s.seated.order.Check(manifestOf(s.store.tip()), int(round.Proposer), manifest.Draw)
}

// propose takes this validator's turn. It proposes its valid block if it has one, since
// others may be locked on that, and otherwise a new one.
func (s *session) propose() {
	round, turn := s.round(), s.turn
	var valid *validBlock
	s.inbox.read(turn.Height, func(shelf *shelf) { valid = shelf.gatherValid() })
	switch {
	case s.early.ahead == turn:
	case !s.mayPropose(turn) || valid.round() >= turn.Round:
		s.voter.pass(turn)
	case valid != nil:
		s.intendProposal(turn.Round, valid.held, valid.Polka)
	default:
		if err := s.proposeNew(round); err != nil {
			if s.ctx.Err() == nil {
				s.log.Warn("passing a turn to propose", "height", turn.Height, "round", turn.Round, "error", err)
			}
			s.voter.pass(turn)
		}
	}
}

func (s *session) proposeNew(round Round) error {
	manifest, err := s.build(round)
	if err != nil {
		return err
	}
	commit := s.parent.commit // Precommits that have come since the decision count toward the block's time too.
	s.inbox.read(s.parent.height, func(shelf *shelf) { commit = shelf.roster.fill(commit, shelf.votes) })
	if manifest, err = s.complete(round, manifest); err != nil {
		return err
	}
	block, err := hold(s.makeBlock(s.parent, manifest, commit, s.seated.addressOf(s.voter.self)))
	if err == nil {
		s.intendProposal(round.Number, block, nil)
	}
	return err
}

// intendProposal takes the polka of a block that is proposed again, or nil.
func (s *session) intendProposal(round int, block *heldBlock, polka wire.Polka) {
	statement := signer.Statement{
		Position:   signer.Position{Height: s.turn.Height, Round: round, Step: signer.Propose},
		Block:      block.name,
		ValidRound: -1,
		Time:       signer.TimeOf(s.clock.wall()),
	}
	if polka != nil {
		statement.ValidRound = polka.Turn().Round
	}
	s.voter.intend(&intent{Statement: statement, content: block.content, polka: polka})
}

// accepts reports whether this validator may prevote a block whose header is sound.
func (s *session) accepts(block *heldBlock) bool {
	manifest, name := block.Txs[0], block.name
	round, digest := s.round(), format.Sum(manifest)
	round.HeaderTime = block.Time.UnixMilli()
	round.Polka, round.Valid = s.hasPolka(name), s.inbox.valid(round.Height).is(name)
	// A manifest that was right for one round is wrong as a new one of the next.
	if s.checkManifest(round, block.Block) != nil {
		return false
	}
	if !round.Polka && !s.isTimely(round.Height, block.Time) {
		return false
	}
	// Readers of a certificate take the validator that its header names for its builder.
	if !round.Polka && !bytes.Equal(block.ProposerAddress, s.seated.addressOf(int(round.Proposer))) {
		return false
	}
	// A proposer that made a new block valid at each of its turns could outrun a voter on a thin link
	// for ever. An honest one may not have heard of the valid block yet, so the first rounds are exempt.
	if !round.Polka && round.Number >= budget.BriskRounds && s.inbox.valid(round.Height) != nil {
		return false
	}
	round.Support = s.inbox.watch(name, round.Polka)
	if !s.accepted[digest] && s.undecided(round.Height) && s.chain.Verify(s.ctx, round, manifest) {
		s.accepted[digest] = true
		s.early.accepted(round, digest, name.Hash[:], time.Now())
	}
	if p, _ := s.inbox.proposal(s.turn); p != nil {
		// A later round's proposal may come before the passes or votes that open that round.
		since := p.arrived
		if round.Number > 0 {
			since = later(since, s.pacer.opened)
		}
		// The roll call judges disks, and spares one that stutters like the others.
		s.rollCall.lag.note(time.Since(since)-s.store.saving.explained() > leastLag && s.inbox.isOutrun())
	}
	return s.accepted[digest]
}

// hasPolka reports whether a block is the valid one, or was proposed with an earlier polka.
func (s *session) hasPolka(block signer.Block) bool {
	turn := s.turn
	proposal, _ := s.inbox.proposal(turn)
	return s.inbox.valid(turn.Height).is(block) || proposal != nil && proposal.Polka != nil && proposal.Block == block
}

package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// verdictLife is for how long a block that the Chain has accepted may be prevoted, unless it has a polka. After that the Chain
// is asked again, since a halt may have taken the block's payments past their deadlines.
const verdictLife = 5 * time.Second

// A trial is the checking of one block for one round: first by the engine, and then by the Chain.
type trial struct {
	*job     // nil if the Chain was not asked
	block    *heldBlock
	turn     wire.Turn
	polka    bool // the block was known to have one
	ahead    bool // of the open height
	count    *count
	passed   bool // the job's result
	verdict  tendermint.Verdict
	accepted time.Time // when the Chain did, perhaps in an earlier round; zero if it has not
}

func (t *trial) isStale() bool { return !t.polka && time.Since(t.accepted) > verdictLife }

// try puts a block on trial in the flight at some depth, and follows it to the next. It does nothing while the key may not vote there.
func (s *session) try(depth int, block *heldBlock) {
	f, turn := s.flights[depth], s.turnAt(depth)
	if !s.undecided(f.height) || turn.Round == 0 && s.voter.awaitsGrant(f.height) {
		return
	}
	if now := time.Now(); now.Before(f.slot) { // This validator runs late, and must not hold up another round.
		f.slot = now
	}
	proposer := s.proposers.of(turn)
	if turn.Round == 0 {
		proposer = s.at(f.height).builderOf(&block.Header)
	}
	round := s.roundAt(f, turn, proposer)
	round.HeaderTime, round.Valid = block.Time.UnixMilli(), s.inbox.valid(f.height).is(block.name)
	round.Lacks = s.store.lacks()
	p, _ := s.inbox.proposal(turn)
	round.Polka = round.Valid || p != nil && p.Polka != nil && p.Block == block.name

	if f.trial != nil {
		if f.trial.stop(); f.trial.block.name != block.name {
			s.drop(depth + 1)
		}
	}
	t := &trial{block: block, turn: turn, polka: round.Polka || s.state.Step == tendermint.Prevoted && depth == 0, ahead: round.Ahead}
	f.trial = t
	defer s.inbox.news.Ring()
	manifest, err := s.check(f.parent, turn, round, block)
	if err != nil {
		t.verdict = tendermint.Refused
		return
	}
	above := s.parentFrom(&block.Header, wire.ToBlockID(block.name), manifest)
	above.lag = format.Height(block.Height - 1 - block.LastCommit.Height)
	if depth+1 == len(s.flights) {
		s.extend(above, s.slotAbove(f, turn, above.builder))
	}
	if t.accepted = f.accepted[above.digest]; !t.accepted.IsZero() && !t.isStale() {
		t.verdict = tendermint.Accepted
		return
	}
	t.count, round.Support = s.inbox.watch(turn, block.name, round.Polka)
	t.job = s.start(func(ctx context.Context) { t.passed = s.chain.Verify(ctx, round, block.Txs[0]) })
}

// check is all that the engine asks of a proposed block. A polka excuses only what depends on the round or the moment,
// since no signer has seen the votes of a first one.
func (s *session) check(below parent, turn wire.Turn, round Round, block *heldBlock) (*format.Manifest, error) {
	if err := s.checkOnce(below, block); err != nil {
		return nil, err
	}
	manifest, err := parseManifest(round, block.Txs[0])
	r, fences := s.at(round.Height), certificate.FencesIn(block.AppHash)
	builder, predatesFences := r.builderOf(&block.Header), round.Polka && len(fences)+len(below.fences) == 0
	switch {
	case err != nil:
		return nil, err
	case !predatesFences && !slices.Equal(fences, s.fencesAbove(below, block.LastCommit)):
		return nil, errors.New("fences that do not follow from the block's precommits")
	case round.Polka:
	case builder != int(round.Proposer):
		return nil, errors.New("a header that names another builder, whom readers of its certificate would believe")
	case !s.isTimely(round.Height, block.Time):
		return nil, errors.New("a header from the future")
	// A proposer that made a new block valid at each of its turns could outrun a voter on a thin link
	// for ever. An honest one may not have heard of the valid block yet, so the first rounds are exempt.
	case turn.Round >= budget.BriskRounds && s.inbox.valid(round.Height) != nil:
		return nil, errors.New("a new block where there is a valid one")
	}
	return manifest, r.order.Check(below.manifest, builder, manifest.Draw)
}

func (s *session) checkOnce(below parent, block *heldBlock) (err error) {
	if s.sound[block] == 0 {
		if err = s.checkHeader(below, block.Block); err == nil {
			s.sound[block] = below.height + 1
		}
	}
	return err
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

// collectVerdicts takes those that the Chain has given.
func (s *session) collectVerdicts() {
	for _, f := range s.flights {
		t := f.trial
		if t == nil || t.verdict != tendermint.Pending || t.ended.Load() == nil {
			continue
		}
		if t.verdict = tendermint.Refused; t.passed {
			t.verdict, t.accepted = tendermint.Accepted, *t.ended.Load()
			f.accepted[format.Sum(t.block.Txs[0])] = t.accepted
		}
		if t.passed || !t.ahead {
			s.noteLag(t)
		}
	}
}

// noteLag comes when a trial ends, or its height does.
func (s *session) noteLag(t *trial) {
	// The roll call judges disks, and spares one that stutters like the others.
	s.rollCall.lag.note(time.Since(t.began)-s.store.saving.explained() > leastLag && s.inbox.isOutrun(t.count))
}

// isJudging reports whether the Chain is at work on a block of the current turn.
func (s *session) isJudging() bool {
	t := s.flights[0].trial
	return t != nil && t.turn == s.turn && t.verdict == tendermint.Pending
}

// verdict returns the one on a block in the current turn.
func (s *session) verdict(block signer.Block) tendermint.Verdict {
	f := s.flights[0]
	t := f.trial
	if t == nil || t.turn != s.turn || t.block.name != block {
		return tendermint.Pending
	}
	// A refusal may only mean that the height below was undecided. And a polka may stand in for results that were late.
	if t.verdict == tendermint.Refused && (t.ahead && t.wasPremature(f.opened) || !t.polka && s.isWary() && s.state.Step == tendermint.Prevoted) {
		return tendermint.Pending
	}
	if toPrevote := s.state.Step < tendermint.Prevoted && (s.turn.Round > 0 || !f.prevoted); toPrevote && f.isAccepted() && t.isStale() {
		return tendermint.Pending
	}
	return t.verdict
}

// isWary reports whether the current turn's prevotes are signed by granted keys, which lie in the validators' memory even if their consensus keys do not.
func (s *session) isWary() bool {
	return signer.Position{Height: s.turn.Height, Round: s.turn.Round, Step: signer.Prevote}.IsFirst()
}

package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
)

// application is the Chain, as the state machine's ABCI application.
type application struct {
	proxy.AppConnConsensus // nil: the rest is never called
	*session
}

func (s *session) round() Round {
	turn := s.view().Turn
	return Round{
		Height:   turn.Height,
		Number:   turn.Round,
		Proposer: mesh.Peer(s.roster.proposer(turn)),
		Time:     s.state.LastBlockTime.UnixMilli(),
	}
}

// undecided reports whether the Chain's work at a height could still lead to a vote.
func (s *session) undecided(height format.Height) bool {
	return s.Newest() < height && s.voter.objection(height) == ""
}

// checkManifest holds a manifest to what a certificate for it must satisfy.
func checkManifest(round Round, encoded []byte) error {
	if len(encoded) > format.MaxManifestBytes {
		return fmt.Errorf("a manifest of %d bytes", len(encoded))
	}
	manifest, err := format.ParseManifest(encoded)
	if err == nil && (manifest.Height != round.Height || manifest.Time != round.Time) {
		return fmt.Errorf("a manifest for height %d and time %d", manifest.Height, manifest.Time)
	}
	return err
}

// PrepareProposal hands the voter a block of its own making, and the state machine an
// empty one, which is never signed. That spares the proposal a sync of the log. The state
// machine gets the real one a moment later, like anyone else's.
func (a application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if round := a.round(); !a.undecided(round.Height) {
		a.voter.pass(a.view().Turn)
	} else if err := a.proposeNew(round); err != nil {
		if a.ctx.Err() == nil {
			a.log.Warn("passing a turn to propose", "height", round.Height, "round", round.Number, "error", err)
		}
		a.voter.pass(a.view().Turn)
	}
	return &abci.ResponsePrepareProposal{}, nil
}

func (s *session) proposeNew(round Round) error {
	manifest, err := s.build(round)
	if err != nil {
		return err
	}
	if err := checkManifest(round, manifest); err != nil {
		return err
	}
	lastCommit := new(types.ExtendedCommit)
	if s.state.LastBlockHeight > 0 {
		lastCommit = s.machine.LastCommit.MakeExtendedCommit(s.state.ConsensusParams.ABCI)
	}
	self := s.roster.Validators.Validators[s.roster.Seat[s.voter.self]]
	block, err := s.state.MakeBlock(s.machine.Height, types.Txs{manifest}, lastCommit.ToCommit(), nil, self.Address)
	if err != nil {
		return err
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return err
	}
	return s.intendProposal(block, parts, -1)
}

// intendProposal takes the round in which a quorum has prevoted the block, or -1.
func (s *session) intendProposal(block *types.Block, parts *types.PartSet, validRound int) error {
	i := s.intentFor(signer.Propose, block, parts)
	content, err := io.ReadAll(parts.GetReader())
	if err != nil {
		return err
	}
	i.ValidRound, i.content = validRound, content
	s.voter.intend(i)
	return nil
}

func (s *session) intentFor(step signer.Step, block *types.Block, parts *types.PartSet) *intent {
	now := s.view()
	return &intent{view: now, Statement: signer.Statement{
		Position: signer.Position{Height: now.Height, Round: now.Round, Step: step},
		Block:    wire.FromBlockID(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}),
		Time:     time.Now().UnixNano(),
	}}
}

func (a application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if len(request.Txs) == 1 && a.accepts(request.Txs[0], request.Hash, request.Time) {
		a.prevoteNow()
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

// prevoteNow intends the prevote that the state machine will ask for once it has synced
// its log, so that the two syncs overlap. Only a precommit needs the log: it locks.
func (s *session) prevoteNow() {
	i := s.intentFor(signer.Prevote, s.machine.ProposalBlock, s.machine.ProposalBlockParts)
	s.prevoted = i.Position
	s.voter.intend(i)
}

func (s *session) accepts(manifest, block []byte, headerTime time.Time) bool {
	round, digest := s.round(), format.Sum(manifest)
	round.HeaderTime = headerTime.UnixMilli()
	if !s.accepted[digest] && checkManifest(round, manifest) == nil && s.undecided(round.Height) && s.chain.Verify(s.ctx, round, manifest) {
		s.accepted[digest] = true
		s.prepareEarly(round, digest, block)
	}
	return s.accepted[digest]
}

// FinalizeBlock comes after [blockStore.SaveBlock], which has done all that matters. The
// certificate has been syncing beside the log, and the next height must not begin without it.
func (a application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if err := a.store.settle(); err != nil {
		a.fail(fmt.Errorf("sync the certificate of height %d: %w", a.store.height(), err))
		return nil, err
	}
	clear(a.accepted)
	a.early.decided(time.Now())
	return &abci.ResponseFinalizeBlock{TxResults: blockResults(), AppHash: a.store.tip().Manifest.Root[:]}, nil
}

func (application) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

// errSignedElsewhere is how privValidator answers every request.
var errSignedElsewhere = errors.New("the voter will deliver it")

// privValidator hands the state machine's wishes to the voter. The state machine has
// synced its log by then. It takes the error for a refusal and carries on, and gets its
// own statement a moment later like anyone else's.
type privValidator struct{ *session }

func (p privValidator) GetPubKey() (crypto.PubKey, error) {
	return p.roster.Validators.Validators[p.roster.Seat[p.voter.self]].PubKey, nil
}

func (p privValidator) SignVote(_ string, vote *cmtproto.Vote) error {
	i := &intent{Statement: wire.FromVote(vote), view: p.view()}
	if i.Position != p.prevoted {
		p.voter.intend(i)
	}
	p.inbox.expect(time.Now())
	if i.Step == signer.Precommit {
		p.early.precommitted(vote.BlockID.Hash, time.Now())
	}
	// The state machine counts prevotes only when a new one comes. After a restart it
	// may hold them all already, its own included.
	if set := i.view.set(i.Round, signer.Prevote); i.Step == signer.Prevote && set.HasTwoThirdsAny() {
		p.pacer.schedule(timeout{Height: vote.Height, Round: vote.Round, Step: cstypes.RoundStepPrevoteWait})
	}
	return errSignedElsewhere
}

// SignProposal has work only if a block of an earlier round is proposed again. A new one
// has left from [application.PrepareProposal].
func (p privValidator) SignProposal(string, *cmtproto.Proposal) error {
	if m := p.machine; m.ValidBlock != nil {
		if err := p.intendProposal(m.ValidBlock, m.ValidBlockParts, int(m.ValidRound)); err != nil {
			return err
		}
	}
	return errSignedElsewhere
}

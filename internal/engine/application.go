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

// PrepareProposal cannot fail without ending consensus. It returns an empty block
// instead, which [privValidator.SignProposal] turns into a pass.
func (a application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.draft = nil
	round := a.round()
	if !a.undecided(round.Height) {
		return &abci.ResponsePrepareProposal{}, nil
	}
	manifest, err := a.build(round)
	if err == nil {
		err = checkManifest(round, manifest)
	}
	if err != nil {
		if a.ctx.Err() == nil {
			a.log.Warn("passing a turn to propose", "height", round.Height, "round", round.Number, "error", err)
		}
		return &abci.ResponsePrepareProposal{}, nil
	}
	a.draft = manifest
	return &abci.ResponsePrepareProposal{Txs: [][]byte{manifest}}, nil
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
	now, id := s.view(), types.BlockID{Hash: s.machine.ProposalBlock.Hash(), PartSetHeader: s.machine.ProposalBlockParts.Header()}
	s.prevoted = signer.Position{Height: now.Height, Round: now.Round, Step: signer.Prevote}
	s.voter.intend(&intent{Statement: signer.Statement{Position: s.prevoted, Block: wire.FromBlockID(id), Time: time.Now().UnixNano()}, view: now})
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

func (p privValidator) SignProposal(_ string, proposal *cmtproto.Proposal) error {
	i := &intent{Statement: wire.FromProposal(proposal), view: p.view()}
	if p.machine.ValidBlock == nil && p.draft == nil {
		p.voter.pass(i.view.Turn)
		return errSignedElsewhere
	}
	parts, err := p.proposedParts()
	if err == nil && !parts.HasHeader(wire.ToBlockID(i.Block).PartSetHeader) {
		err = errors.New("it differs from the state machine's")
	}
	if err == nil {
		i.content, err = io.ReadAll(parts.GetReader())
	}
	if err != nil {
		panic(fmt.Sprintf("engine: rebuild the proposed block: %v", err))
	}
	p.voter.intend(i)
	return errSignedElsewhere
}

// proposedParts returns the block that the state machine is proposing. It does not show
// a new block until it has voted on it, and the others should not wait for that.
func (s *session) proposedParts() (*types.PartSet, error) {
	if s.machine.ValidBlock != nil {
		return s.machine.ValidBlockParts, nil
	}
	lastCommit := new(types.ExtendedCommit)
	if s.state.LastBlockHeight > 0 {
		lastCommit = s.machine.LastCommit.MakeExtendedCommit(s.state.ConsensusParams.ABCI)
	}
	self := s.roster.Validators.Validators[s.roster.Seat[s.voter.self]]
	block, err := s.state.MakeBlock(s.machine.Height, types.Txs{s.draft}, lastCommit.ToCommit(), nil, self.Address)
	if err != nil {
		return nil, err
	}
	return block.MakePartSet(types.BlockPartSizeBytes)
}

package tendermint_test

import (
	"context"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/consensus/tendermint"
)

// This file runs CometBFT's own state machine for one height, as the oracle of [TestItVotesAsCometBFTDoes].
// Where a type embeds a nil interface, the methods that it leaves out are never called.

// An oracle is CometBFT's state machine as validator 0. Each of its methods returns once that has come to rest.
type oracle struct {
	machine *consensus.State
	set     *types.ValidatorSet
	fire    func(timeout)
	blocks  []signer.Block
	parts   map[signer.Block]*types.PartSet

	said    []tendermint.Action
	decided signer.Block
}

// newOracle makes so many blocks. Its application refuses the last of them.
func newOracle(t *testing.T, powers []int64, blocks int) *oracle {
	o := &oracle{parts: map[signer.Block]*types.PartSet{}, set: new(types.ValidatorSet)}
	for i, power := range powers {
		key := ed25519.PubKey(append(make([]byte, 31), byte(i)))
		o.set.Validators = append(o.set.Validators, &types.Validator{Address: key.Address(), PubKey: key, VotingPower: power})
	}
	o.set.Proposer = o.set.Validators[1]
	state := sm.State{
		Version: sm.InitStateVersion, ChainID: "test", InitialHeight: 1, LastBlockTime: time.Now().UTC(), ConsensusParams: *types.DefaultConsensusParams(),
		Validators: o.set.Copy(), NextValidators: o.set.Copy(), LastValidators: new(types.ValidatorSet),
	}
	for i := range blocks {
		block := must.Get(state.MakeBlock(1, types.Txs{{byte(blocks - 1 - i)}}, new(types.Commit), nil, o.set.Proposer.Address))
		parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
		name := wire.FromBlockID(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
		o.blocks, o.parts[name] = append(o.blocks, name), parts
	}

	pool, store := new(mempool.NopMempool), blockStore{oracle: o}
	executor := sm.NewBlockExecutor(stateStore{}, log.NewNopLogger(), application{}, pool, sm.EmptyEvidencePool{}, store)
	o.machine = consensus.NewState(config.DefaultConsensusConfig(), state, executor, store, pool, sm.EmptyEvidencePool{})
	// Its own log would open files and listen for signals, and the field has no setter.
	*(*consensus.WAL)(reflect.ValueOf(o.machine).Elem().FieldByName("wal").Addr().UnsafePointer()) = noLog{}
	trusting := o.set.Copy()
	for _, validator := range trusting.Validators {
		validator.PubKey = trustingKey{validator.PubKey}
	}
	o.machine.Votes.Reset(1, trusting)
	// It chooses a round's proposer before it sets that round's first timeout, and looks at it afterwards.
	ticker := newTicker(consensus.TimeoutTicker.ScheduleTimeout, func() { o.machine.Validators.Proposer = trusting.Validators[1].Copy() })
	o.machine.Validators.Proposer, o.fire = trusting.Validators[1].Copy(), ticker.fire
	o.machine.SetTimeoutTicker(ticker)
	o.machine.SetPrivValidator(recorder{o})
	events := types.NewEventBus()
	o.machine.SetEventBus(events)
	must.Do(errors.Join(events.Start(), o.machine.Start()))
	t.Cleanup(func() {
		_, _ = o.machine.Stop(), events.Stop()
		o.machine.Wait()
	})
	synctest.Wait()
	return o
}

func (o *oracle) round() int { return int(o.machine.Round) }

// vote gives it one of a round that it has reached. It would miss a polka of a later one, and so stay locked.
func (o *oracle) vote(validator int, s signer.Statement, inPolka bool) {
	if inPolka {
		_ = o.machine.Votes.Prevotes(int32(s.Round)).SetPeerMaj23("peer", wire.ToBlockID(s.Block))
	}
	vote := wire.ToVote(s)
	vote.ValidatorIndex, vote.ValidatorAddress = int32(validator), o.set.Validators[validator].Address
	_, _ = o.machine.AddVote(vote, "peer")
	synctest.Wait()
}

func (o *oracle) propose(s signer.Statement) {
	_ = o.machine.SetProposal(wire.ToProposal(s), "peer")
	o.offer(s.Block)
}

// offer shows it a block, which it takes only if it is waiting for that.
func (o *oracle) offer(block signer.Block) {
	synctest.Wait()
	_ = o.machine.AddProposalBlockPart(1, o.machine.Round, o.parts[block].GetPart(0), "peer")
	synctest.Wait()
}

func (o *oracle) expire(t tendermint.Timeout) {
	steps := map[tendermint.Wait]cstypes.RoundStepType{
		tendermint.ForSlot: cstypes.RoundStepNewHeight, tendermint.ForProposal: cstypes.RoundStepPropose,
		tendermint.ForPrevotes: cstypes.RoundStepPrevoteWait, tendermint.ForPrecommits: cstypes.RoundStepPrecommitWait,
	}
	o.fire(timeout{Height: 1, Round: int32(t.Round), Step: steps[t.Wait]})
	synctest.Wait()
}

// A trustingKey takes any signature, so that the test need make none.
type trustingKey struct{ crypto.PubKey }

func (trustingKey) VerifySignature(_, _ []byte) bool { return true }

// A recorder notes each vote and signs none. The test hands the state machine its own votes like any other's.
type recorder struct{ *oracle }

var errNotSigned = errors.New("not signed")

func (r recorder) GetPubKey() (crypto.PubKey, error)           { return r.set.Validators[0].PubKey, nil }
func (recorder) SignProposal(string, *cmtproto.Proposal) error { return errNotSigned }

func (r recorder) SignVote(_ string, vote *cmtproto.Vote) error {
	s, _ := wire.FromVote(vote)
	kind := tendermint.Prevote
	if s.Step == signer.Precommit {
		kind = tendermint.Precommit
	}
	// When it skips rounds it asks for one more precommit in the round that it leaves. A signer would refuse that.
	if last := len(r.said) - 1; last < 0 || r.said[last].Kind != kind || r.said[last].Round != s.Round {
		r.said = append(r.said, tendermint.Action{Kind: kind, Round: s.Round, Block: s.Block})
	}
	return errNotSigned
}

type noLog struct{ consensus.WAL }

func (noLog) Write(consensus.WALMessage) error     { return nil }
func (noLog) WriteSync(consensus.WALMessage) error { return nil }
func (noLog) FlushAndSync() error                  { return nil }
func (noLog) Stop() error                          { return nil }
func (noLog) Wait()                                {}

func (noLog) SearchForEndHeight(int64, *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return nil, false, nil
}

type blockStore struct {
	sm.BlockStore
	*oracle
}

func (blockStore) Height() int64                        { return 0 }
func (blockStore) LoadBlockMeta(int64) *types.BlockMeta { return nil }

func (b blockStore) SaveBlock(_ *types.Block, _ *types.PartSet, commit *types.Commit) {
	b.decided = wire.FromBlockID(commit.BlockID)
}

type stateStore struct{ sm.Store }

func (stateStore) Save(sm.State) error                                                { return nil }
func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

type application struct{ proxy.AppConnConsensus }

func (application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if request.Txs[0][0] == 0 {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}}, nil
}

func (application) Commit(context.Context) (*abci.ResponseCommit, error) {
	return new(abci.ResponseCommit), nil
}

// A timeout is the underlying type of the one that CometBFT does not export.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// A ticker is a [consensus.TimeoutTicker] that fires only when it is told to. That
// interface names a private type, which only a type parameter can spell.
type ticker[T ~timeout] struct {
	scheduled func()
	fired     chan T
}

// newTicker learns T from its first argument, which it does not call.
func newTicker[T ~timeout](_ func(consensus.TimeoutTicker, T), scheduled func()) *ticker[T] {
	return &ticker[T]{scheduled, make(chan T)}
}

func (t *ticker[T]) ScheduleTimeout(T)  { t.scheduled() }
func (t *ticker[T]) Chan() <-chan T     { return t.fired }
func (t *ticker[T]) fire(due timeout)   { t.fired <- T(due) }
func (*ticker[T]) Start() error         { return nil }
func (*ticker[T]) Stop() error          { return nil }
func (*ticker[T]) SetLogger(log.Logger) {}

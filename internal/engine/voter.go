package engine

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/signer"
	"tidewater.example/megablock/internal/wait"
)

const (
	// maxIntents bounds the statements that wait to be signed. Older ones are dropped:
	// the rounds moved on without them.
	maxIntents = 8
	// gatePoll is how often a waiting statement is tried again.
	gatePoll = 20 * time.Millisecond
	// blindHeights is how far above the newest certificate of a quorum a key may have
	// voted. To vote at h+2 it saw a quorum precommit h+1. They had all decided h, and
	// one of them is honest and part of any other quorum.
	blindHeights = 2
)

// An intent is a statement that the state machine wants to make.
type intent struct {
	signer.Statement
	view    view   // at the time
	content []byte // a proposal's block
}

// The voter signs intents in order, when it is safe to, and sends them to everyone,
// this node included.
//
// The state machine never asks twice for a vote that was refused, and can then wait
// for it for ever. So the voter refuses none. It keeps them until its gate opens, and
// to the algorithm a vote that is signed late is only a slow message.
//
// After a start the gate stays shut until more than two thirds of the power have
// answered a greeting. If the signer's record is lost, or the answers show a signature
// that it does not know of, the key abstains from every height where it may have voted.
type voter struct {
	engine *Engine
	self   int
	signer *signer.Signer
	chain  atomic.Pointer[Chain]
	wake   wait.Bell

	mu         sync.Mutex
	intents    []*intent
	heard      []bool // by validator
	heardPower int64
	// unknown is the latest position at which the key has signed behind the signer's back.
	unknown signer.Position
	// vetted says that what has been heard is reflected in the signer's record.
	vetted  bool
	abstain format.Height
}

func openVoter(e *Engine, key crypto.Signer, file string) (*voter, error) {
	self, validators := int(e.network.Self()), e.roster.genesis.Validators
	if self >= len(validators) || !ed25519.PublicKey(validators[self].ConsensusKey[:]).Equal(key.Public()) {
		return nil, errors.New("the consensus key is not the one that the genesis gives this node")
	}
	s, err := signer.Open(file, key, e.roster.signBytes)
	if err != nil {
		return nil, err
	}
	v := &voter{engine: e, self: self, signer: s, wake: wait.NewBell(), heard: make([]bool, len(validators))}
	// The last votes may have been saved and never sent.
	for _, step := range []signer.Step{signer.Prevote, signer.Precommit} {
		if last := s.Record().Signed[step]; last.Height > e.store.height() {
			v.intend(&intent{Statement: last})
		}
	}
	v.hear(self)
	return v, nil
}

// intend queues a statement, and does not block.
func (v *voter) intend(i *intent) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.intents = append(v.intents[max(len(v.intents)+1-maxIntents, 0):], i)
	v.wake.Ring()
}

// hear records that a validator has answered the greeting. The caller has already
// passed on the certificate and the statement in the answer.
func (v *voter) hear(validator int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.heard[validator] {
		v.heard[validator] = true
		v.heardPower += v.engine.roster.power(validator)
		v.wake.Ring()
	}
}

func (v *voter) hasHeard(validator int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.heard[validator]
}

func (v *voter) greeted() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.heardPower >= v.engine.roster.quorum
}

// witness takes a position at which the key has provably signed.
func (v *voter) witness(position signer.Position) {
	if record := v.signer.Record(); position.Height <= record.Abstain || !position.After(record.Last()) {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if position.After(v.unknown) {
		v.unknown, v.vetted = position, false
		v.wake.Ring()
	}
}

func (v *voter) witnessCertificate(c *certificate.Certificate) {
	if slices.Contains(c.Signers, v.self) {
		v.witness(signer.Position{Height: c.Height, Round: c.Round, Step: signer.Precommit})
	}
}

// objection returns why this validator may not sign at a height now, or "".
func (v *voter) objection(height format.Height) string {
	v.mu.Lock()
	vetted, abstain := v.vetted, v.abstain
	v.mu.Unlock()
	switch chain := v.chain.Load(); {
	case !vetted:
		return "waiting to hear from validators with more than two thirds of the power"
	case height <= abstain:
		return fmt.Sprintf("the signer's file was missing or out of date, so the key abstains through height %d", abstain)
	case !v.signer.Connected():
		return "the remote signer is not connected, or has just refused"
	case height < v.engine.Newest():
		return "consensus is catching up"
	case chain == nil || !(*chain).Ready():
		return "execution is catching up, or disagrees with the chain"
	}
	return ""
}

// vet opens the gate once a quorum has been heard, and deals with what they showed.
func (v *voter) vet() error {
	v.mu.Lock()
	due, unknown := !v.vetted && v.heardPower >= v.engine.roster.quorum, v.unknown
	v.mu.Unlock()
	if !due {
		return nil
	}
	if record := v.signer.Record(); record.Lost || unknown.Height > record.Abstain {
		through := max(v.engine.Newest()+blindHeights, unknown.Height)
		if err := v.signer.Abstain(through); err != nil {
			return err
		}
		v.engine.log.Warn("the signer's file is missing or out of date, or its key runs twice, so this validator abstains for now",
			"through", through, "missing", record.Lost, "recorded", record.Last(), "witnessed", unknown)
	}
	abstain := v.signer.Record().Abstain
	v.mu.Lock()
	defer v.mu.Unlock()
	v.vetted, v.abstain = v.unknown == unknown, abstain
	return nil
}

func (v *voter) run(ctx context.Context) error {
	for retry := (<-chan time.Time)(nil); ; {
		select {
		case <-v.wake:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
		if err := v.vet(); err != nil {
			return err
		}
		retry = nil
		for i := v.first(); i != nil && retry == nil; i = v.first() {
			if done, err := v.attempt(i); err != nil {
				return err
			} else if done {
				v.forget(i)
			} else {
				retry = time.After(gatePoll)
			}
		}
	}
}

func (v *voter) first() *intent {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.intents) == 0 {
		return nil
	}
	return v.intents[0]
}

func (v *voter) forget(i *intent) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.intents = slices.DeleteFunc(v.intents, func(other *intent) bool { return other == i })
}

// attempt reports whether it is done with an intent, signed or not. A proposal is
// never kept for later, since the next proposer can do as well.
func (v *voter) attempt(i *intent) (done bool, err error) {
	if i.Height < v.engine.Newest() {
		return true, nil
	}
	// What can never be signed must not hold up the first height that can be.
	sent, done := false, i.Height <= v.signer.Record().Abstain
	if v.objection(i.Height) == "" {
		began := time.Now()
		said, err := v.signer.Sign(i.Statement, v.released(i))
		switch {
		case err == nil:
			v.engine.metrics.sign.Observe(time.Since(began).Seconds())
			sent = v.send(i, said)
		case errors.Is(err, signer.ErrDisk):
			return false, err
		case errors.Is(err, signer.ErrPast):
			done = true
		default:
			v.engine.log.Warn("cannot sign", "position", i.Position, "error", err)
		}
	}
	if i.Step == signer.Propose && !sent {
		v.pass(turnOf(i.Statement))
	}
	return done || sent || i.Step == signer.Propose, nil
}

// released reports whether a polka has freed the signer from its lock.
func (v *voter) released(i *intent) bool {
	lock := v.signer.Record().Lock
	for round := i.Round; round > lock.Round && lock.Height == i.Height; round-- {
		if id, ok := i.view.set(round, signer.Prevote).TwoThirdsMajority(); ok && wire.FromBlockID(id).Hash != lock.Block.Hash {
			return true
		}
	}
	return false
}

// send fails for a proposal of another block than intended, signed before a restart.
func (v *voter) send(i *intent, said signer.Statement) bool {
	e := v.engine
	e.metrics.lastSigned.Set(float64(said.Height))
	if said.Step != signer.Propose {
		e.network.Broadcast(wire.VoteTopic, said.Append(nil))
		e.inbox.addVote(v.self, said)
		return true
	}
	if said.Block != i.Block {
		return false
	}
	p := &wire.Proposal{Statement: said, Content: i.content}
	e.network.Broadcast(wire.ProposalTopic, p.Append(nil))
	e.inbox.addProposal(p)
	return true
}

// pass gives up this validator's turn, so that nobody waits for it.
func (v *voter) pass(turn wire.Turn) {
	v.engine.network.Broadcast(wire.PassTopic, turn.Append(nil))
	v.engine.inbox.addPass(turn)
}

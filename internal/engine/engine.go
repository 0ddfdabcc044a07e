// Package engine decides one manifest at each height, and yields its certificate.
//
// The consensus algorithm is CometBFT's state machine, unchanged. Everything around
// it is replaced, because a block here is one small manifest and the validators are
// already a full mesh:
//
//	inbox    holds what peers push until the state machine can use it
//	repair   asks a peer for whatever a broken link has lost
//	pacer    owns every timeout, and with them the block interval
//	early    has the next proposer build while the height below is voted on
//	roster   says whose turn it is
//	voter    signs what the state machine wants to say, when that is safe
//	store    keeps recent certificates, the only durable state besides the
//	         signer's record and the log of the current height
//	session  is one run of the state machine, from the newest certificate
//
// The engine never waits for execution, and keeps itself at the tip of the chain.
// A little behind, it takes the missing certificates from a peer. Far behind, it
// jumps to the newest and leaves the heights between to whoever needs them.
package engine

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

// ErrNotHeld means that the engine has no certificate for a height. It has jumped
// over it or released it, or the height is not yet decided.
var ErrNotHeld = errors.New("the engine does not hold that height")

// A Config is what an engine is made from.
type Config struct {
	Genesis *genesis.Genesis
	// Dir is the engine's own directory. It may be lost at any stop.
	Dir string
	// Key is the ed25519 consensus key that the genesis gives Network.Self. It is
	// nil on a follower, whose engine only collects certificates.
	Key crypto.Signer
	// SignerFile is the file that signer.Create made for the key.
	SignerFile string
	// Network must not be running yet.
	Network mesh.Network
	Logger  *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// An Engine is one node's part in consensus. It is safe for concurrent use.
type Engine struct {
	dir      string
	network  mesh.Network
	log      *slog.Logger
	metrics  *metrics
	roster   *roster
	verifier *certificate.Verifier

	store    *store
	ahead    *ahead
	evidence *evidence
	inbox    *inbox
	voter    *voter // nil on a follower
	repair   *repair

	replayed atomic.Bool // the log of the last run has been read back
}

// New opens an engine's files and registers its topics. [Engine.Run] closes the files.
func New(config Config) (*Engine, error) {
	e := &Engine{
		dir:      config.Dir,
		network:  config.Network,
		log:      config.Logger,
		metrics:  newMetrics(config.Metrics),
		roster:   newRoster(config.Genesis),
		verifier: certificate.NewVerifier(config.Genesis),
	}
	if e.log == nil {
		e.log = slog.New(slog.DiscardHandler)
	}
	if err := e.open(config); err != nil {
		return nil, fmt.Errorf("engine: %w", err)
	}
	return e, nil
}

func (e *Engine) open(config Config) (err error) {
	if e.store, err = openStore(filepath.Join(e.dir, "certificates")); err != nil {
		return err
	}
	if e.evidence, err = openEvidence(filepath.Join(e.dir, "equivocations"), e.roster, e.log, e.metrics); err != nil {
		return err
	}
	tip := e.store.tip()
	if tip != nil {
		if tip, err = e.verifier.Verify(tip.Bytes); err != nil {
			return fmt.Errorf("%s does not belong to this genesis: %w", e.dir, err)
		}
	}
	e.ahead = newAhead(e.store)
	e.inbox = newInbox(e.roster, e.network, e.evidence, e.store.height()+1)
	if config.Key != nil {
		if e.voter, err = openVoter(e, config.Key, config.SignerFile); err != nil {
			return err
		}
		if tip != nil {
			e.voter.witnessCertificate(tip)
		}
		e.inbox.listen()
	}
	e.repair = newRepair(e)
	return nil
}

// Run takes part in consensus until ctx ends, and then returns nil. It returns an
// error if consensus fails or the disk does, and the node must then stop. It may
// be called once. A follower's chain is never used, and may be nil.
func (e *Engine) Run(ctx context.Context, chain Chain) error {
	group, running := errgroup.WithContext(ctx)
	if e.voter == nil {
		group.Go(func() error { return e.collect(running) })
	} else {
		e.voter.chain.Store(&chain)
		group.Go(func() error { return e.voter.run(running) })
		group.Go(func() error { return e.decide(running, chain) })
	}
	group.Go(func() error { e.repair.run(running); return nil })

	err := errors.Join(group.Wait(), e.store.close())
	if e.voter != nil {
		err = errors.Join(err, e.voter.signer.Close())
	}
	if err != nil {
		return fmt.Errorf("engine: %w", err)
	}
	return nil
}

// decide runs one session after another. Each ends with a jump.
func (e *Engine) decide(ctx context.Context, chain Chain) error {
	for {
		target, err := e.runSession(ctx, chain)
		if err != nil || target == nil {
			return err
		}
		if err := e.adopt(target); err != nil {
			return err
		}
	}
}

// collect is all that a follower does.
func (e *Engine) collect(ctx context.Context) error {
	for next := e.ahead.await(ctx); next != nil; next = e.ahead.await(ctx) {
		if err := e.adopt(next); err != nil {
			return err
		}
	}
	return nil
}

// adopt makes a certificate the tip, durably, unless the tip is already as high.
// It is the one write of a jump, which a crash therefore cannot leave half done.
func (e *Engine) adopt(c *certificate.Certificate) error {
	if err := e.announce(c); err != nil {
		return err
	}
	return e.store.settle()
}

// announce is adopt without the wait for the disk.
func (e *Engine) announce(c *certificate.Certificate) error {
	from := e.store.height()
	if c.Height <= from {
		return nil
	}
	if err := e.store.append(c); err != nil {
		return fmt.Errorf("save the certificate of height %d: %w", c.Height, err)
	}
	e.metrics.height.Set(float64(c.Height))
	e.metrics.rounds.Observe(float64(c.Round + 1))
	if c.Height > from+1 {
		e.metrics.jumps.Inc()
		e.log.Info("consensus jumped to the tip of the chain", "from", from, "to", c.Height)
	}
	return nil
}

// Await returns the certificate of a height as soon as it is decided. If the engine
// is past that height without it, the error is [ErrNotHeld]. The certificate's Signers
// may be nil. A power loss may take the newest one back: see [Engine.Learn].
func (e *Engine) Await(ctx context.Context, height format.Height) (*certificate.Certificate, error) {
	if err := e.store.await(ctx, height); err != nil {
		return nil, err
	}
	return e.Certificate(height)
}

// Certificate is [Engine.Await] without the wait.
func (e *Engine) Certificate(height format.Height) (*certificate.Certificate, error) {
	if c := e.store.get(height); c != nil {
		return c, nil
	}
	return nil, ErrNotHeld
}

// Release lets the engine forget the certificates below a height. Until then it
// keeps them, across restarts, but never more than the newest [maxKept].
func (e *Engine) Release(height format.Height) { e.store.release(height) }

// Learn tells the engine of a certificate that the caller has VERIFIED. It does
// not block. A caller that keeps certificates should pass on its newest at each start.
func (e *Engine) Learn(c *certificate.Certificate) {
	if e.voter != nil {
		e.voter.witnessCertificate(c)
	}
	e.ahead.add(c, time.Now())
}

// Newest returns the highest height for which this node has seen a certificate.
func (e *Engine) Newest() format.Height { return e.ahead.newest() }

// Proposes reports whether a round is a validator's turn, and is under way or about
// to be: the current round or the next, or one of the first two of the next height.
// It does not block.
func (e *Engine) Proposes(validator mesh.Peer, height format.Height, round int) bool {
	now := e.inbox.view().Turn
	if height == now.Height+1 {
		now = wire.Turn{Height: height}
	}
	return height == now.Height && (round == now.Round || round == now.Round+1) &&
		e.roster.proposer(wire.Turn{Height: height, Round: round}) == int(validator)
}

// A Status is a glance at an engine.
type Status struct {
	Height format.Height // the one being decided
	Round  int
	// Voting says whether this node would sign at Height. If not, Reason says why,
	// in words for its operator.
	Voting     bool
	Reason     string
	LastSigned format.Height
	// Equivocations has the first offence of each validator that has been caught,
	// also before the last restart.
	Equivocations []Equivocation
}

// Status returns the engine's status.
func (e *Engine) Status() Status {
	status := Status{
		Height:        e.store.height() + 1,
		Reason:        "a follower has no voting power",
		Equivocations: e.evidence.list(),
	}
	if now := e.inbox.view(); now.Height == status.Height {
		status.Round = now.Round
	}
	if e.voter != nil {
		record := e.voter.signer.Record()
		status.LastSigned, status.Reason = record.Last().Height, e.voter.objection(status.Height)
		status.Voting = status.Reason == ""
	}
	return status
}

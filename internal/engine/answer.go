package engine

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/signer"
)

const (
	// asksPerSecond is each peer's allowance: twice what an honest one can use.
	asksPerSecond = 2 * int(time.Second/repairTick)
	// runBytes ends a run of certificates, which shares a connection with votes.
	runBytes = 512 << 10
	// followerWait is how long a follower's question is held for the next certificate.
	followerWait = askTimeout / 2
)

var (
	errTooManyAsks = errors.New("too many asks")
	errStarting    = errors.New("consensus is starting")
)

// standing describes what this node has.
func (e *Engine) standing() wire.Ask {
	now := e.inbox.view()
	if next := e.store.height() + 1; now.Height != next {
		now = view{Turn: wire.Turn{Height: next}}
	}
	ask := wire.Ask{
		Turn:       now.Turn,
		Polka:      now.latest(signer.Prevote, func(types.BlockID) bool { return true }),
		Prevotes:   e.holdings(now.set(now.Round, signer.Prevote)),
		Precommits: e.holdings(now.set(now.Round, signer.Precommit)),
	}
	if p, _ := e.inbox.proposal(now.Turn); p != nil {
		ask.Proposal = p.Block
	}
	return ask
}

func (e *Engine) holdings(set *types.VoteSet) wire.Holdings {
	holdings := wire.Holdings{Quorum: set.HasTwoThirdsMajority()}
	for validator, seat := range e.roster.Seat {
		if set.GetByIndex(seat) != nil {
			holdings.Add(validator)
		}
	}
	return holdings
}

// latest returns the last round in which a quorum agrees on something suitable, or -1.
func (v view) latest(step signer.Step, suits func(types.BlockID) bool) int {
	for round := v.Round; round >= 0; round-- {
		if id, ok := v.set(round, step).TwoThirdsMajority(); ok && suits(id) {
			return round
		}
	}
	return -1
}

// A responder answers asks. It never waits for the state machine.
type responder struct {
	*Engine
	mu         sync.Mutex
	allowances map[mesh.Peer]*rate.Limiter
}

func newResponder(e *Engine) *responder {
	return &responder{Engine: e, allowances: map[mesh.Peer]*rate.Limiter{}}
}

func (r *responder) allow(peer mesh.Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.allowances[peer] == nil {
		r.allowances[peer] = rate.NewLimiter(rate.Limit(asksPerSecond), asksPerSecond)
	}
	return r.allowances[peer].Allow()
}

func (r *responder) answer(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
	if !r.allow(from) {
		return nil, errTooManyAsks
	}
	ask, err := wire.ParseAsk(request)
	if err != nil {
		return nil, err
	}
	if int(from) >= r.roster.size() {
		ctx, cancel := context.WithTimeout(ctx, followerWait)
		defer cancel()
		_ = r.store.await(ctx, ask.Height) // if the wait runs out, the answer is empty
		return wire.Answer{Certificates: r.certificates(ask)}.Append(nil), nil
	}
	// The log may hold the one vote that the asker must be shown.
	if !r.replayed.Load() {
		return nil, errStarting
	}
	now := r.inbox.view()
	answer := wire.Answer{Certificates: r.certificates(ask)}
	if ask.Greeting {
		answer.Witnessed = r.witnessed(now, int(from))
	} else if now.Height == ask.Height && answer.Certificates == nil {
		answer.Tallies = r.tallies(now, ask)
		if p, _ := r.inbox.proposal(wire.Turn{Height: now.Height, Round: max(now.Round, ask.Round)}); p != nil {
			if p.Round != ask.Round || p.Block != ask.Proposal {
				answer.Proposal = p.Proposal
			}
		}
	}
	return answer.Append(nil), nil
}

// certificates returns those that an asker lacks, or only the newest if it should jump.
func (r *responder) certificates(ask wire.Ask) (run [][]byte) {
	tip := r.store.tip()
	if tip == nil || tip.Height < ask.Height {
		return nil
	}
	if ask.Greeting || tip.Height-ask.Height >= wire.MaxCertificates || r.store.get(ask.Height) == nil {
		return [][]byte{tip.Bytes}
	}
	for height, size := ask.Height, 0; height <= tip.Height && size < runBytes; height++ {
		if c := r.store.get(height); c != nil {
			run, size = append(run, c.Bytes), size+len(c.Bytes)
		}
	}
	return run
}

// witnessed returns the latest statement of a validator that this node has seen.
func (r *responder) witnessed(now view, validator int) *signer.Statement {
	latest := r.inbox.lastFrom(validator)
	if !r.roster.signed(validator, latest) {
		latest = signer.Statement{} // passing junk on would make this node the forger
	}
	for round := max(now.Round-roundReach, 0); round <= now.Round+1; round++ {
		for _, step := range []signer.Step{signer.Prevote, signer.Precommit} {
			position := signer.Position{Height: now.Height, Round: round, Step: step}
			if vote := now.set(round, step).GetByIndex(r.roster.Seat[validator]); vote != nil && position.After(latest.Position) {
				latest = wire.FromVote(vote.ToProto())
			}
		}
	}
	if latest.Height == 0 {
		return nil
	}
	return &latest
}

// tallies returns the votes that can move an asker on.
func (r *responder) tallies(now view, ask wire.Ask) (tallies []wire.Tally) {
	var rounds []int
	add := func(round int, wanted bool) {
		if wanted && round >= 0 && !slices.Contains(rounds, round) {
			rounds = append(rounds, round)
		}
	}
	// A round that is decided, for a block that this node still lacks.
	add(now.latest(signer.Precommit, func(id types.BlockID) bool { return !id.IsZero() }), true)
	// Whatever brought this node to its round brings the asker there.
	add(now.Round, now.Round > ask.Round)
	add(now.Round-1, now.Round > ask.Round)
	add(ask.Round, true)
	// A later polka may release the asker's lock.
	polka := now.latest(signer.Prevote, func(types.BlockID) bool { return true })
	add(polka, polka > ask.Polka)

	for _, round := range rounds {
		var prevotes, precommits wire.Holdings
		if round == ask.Round {
			prevotes, precommits = ask.Prevotes, ask.Precommits
		}
		tallies = r.appendTally(tallies, now.set(round, signer.Prevote), prevotes)
		tallies = r.appendTally(tallies, now.set(round, signer.Precommit), precommits)
	}
	return tallies
}

// appendTally adds the votes that the asker lacks. If it lacks their quorum it gets
// them all, because those that it holds may be an equivocator's other votes.
func (r *responder) appendTally(tallies []wire.Tally, set *types.VoteSet, has wire.Holdings) []wire.Tally {
	id, quorum := set.TwoThirdsMajority()
	tally := wire.Tally{Quorum: quorum, Block: wire.FromBlockID(id)}
	for validator, seat := range r.roster.Seat {
		if vote := set.GetByIndex(seat); vote != nil && !has.Quorum && (quorum || !has.Has(validator)) {
			tally.Votes = append(tally.Votes, wire.Vote{Validator: validator, Statement: wire.FromVote(vote.ToProto())})
		}
	}
	if len(tally.Votes) == 0 {
		return tallies
	}
	return append(tallies, tally)
}

package engine

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/mesh"
)

const (
	repairTick = 50 * time.Millisecond
	// A node that has made no progress for stallAfter asks a peer every stallRepeat.
	stallAfter  = 250 * time.Millisecond
	stallRepeat = 100 * time.Millisecond
	askTimeout  = 3 * time.Second
	// A peer that has answered with a forgery is not asked again for this long.
	liarPause = 10 * time.Second
	// Likewise one that has voted at a later height, and cannot show how it got there.
	boastPause = 2 * time.Second
	// followerAsks is how many validators a follower waits on at once, so that one
	// that is slow does not delay it.
	followerAsks = 2
)

// repair recovers what pushing has lost. Nothing is ever sent twice unasked, and
// nothing is relayed: a node that stalls tells a random peer what it has, and is given
// the rest. So any message that one honest node holds reaches them all, in a number of
// steps that grows with the logarithm of their count, and in good times it costs nothing.
type repair struct {
	*Engine
	asking sync.WaitGroup

	mu       sync.Mutex
	busy     map[int]bool
	notUntil []time.Time // by validator
}

func newRepair(e *Engine) *repair {
	e.network.Serve(wire.AskTopic, newResponder(e).answer)
	return &repair{Engine: e, busy: map[int]bool{}, notUntil: make([]time.Time, e.roster.size())}
}

func (r *repair) run(ctx context.Context) {
	defer r.asking.Wait()
	tick := time.NewTicker(repairTick)
	defer tick.Stop()
	for stallAsked := time.Now(); ; {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		if r.voter == nil {
			if r.inFlight() < followerAsks {
				r.askAny(ctx, func(int) bool { return true })
			}
			continue
		}
		// Those who answer after the quorum may still know of a vote that it did not.
		for validator := range r.roster.size() {
			if !r.voter.hasHeard(validator) {
				r.ask(ctx, validator, true)
			}
		}
		next := r.store.height() + 1
		r.askAny(ctx, func(validator int) bool { return r.inbox.claimsAbove(validator, next) })
		if now := time.Now(); now.Sub(stallAsked) >= stallRepeat && (r.inbox.overdue(now) >= stallAfter || r.Newest() > next) {
			stallAsked = now
			r.askAny(ctx, func(int) bool { return true })
		}
	}
}

func (r *repair) inFlight() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.busy)
}

// askAny asks one random validator among those that suit, if there is one.
func (r *repair) askAny(ctx context.Context, suits func(validator int) bool) {
	for _, validator := range rand.Perm(r.roster.size()) {
		if suits(validator) && r.ask(ctx, validator, false) {
			return
		}
	}
}

// ask starts to ask a validator, unless it is unreachable, distrusted or being asked.
func (r *repair) ask(ctx context.Context, validator int, greeting bool) bool {
	if peer := mesh.Peer(validator); peer == r.network.Self() || !r.network.Up(peer) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.busy[validator] || time.Now().Before(r.notUntil[validator]) {
		return false
	}
	r.busy[validator] = true
	r.asking.Go(func() {
		pause := r.call(ctx, validator, greeting)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.busy, validator)
		r.notUntil[validator] = time.Now().Add(pause)
	})
	return true
}

// call returns how long the validator should be left alone afterwards.
func (r *repair) call(ctx context.Context, validator int, greeting bool) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	r.metrics.asks.Inc()
	ask := r.standing()
	ask.Greeting = greeting
	ahead := !greeting && r.inbox.claimsAbove(validator, ask.Height)
	reply, err := r.network.Call(ctx, mesh.Peer(validator), wire.AskTopic, ask.Append(nil))
	if err != nil {
		return stallRepeat
	}
	if err := r.accept(validator, reply); err != nil {
		r.log.Warn("a peer has answered with a forgery", "validator", r.roster.genesis.Validators[validator].Name, "error", err)
		return liarPause
	}
	if greeting {
		r.voter.hear(validator)
	}
	if ahead && r.Newest() < ask.Height {
		return boastPause
	}
	return 0
}

func (r *repair) accept(from int, reply []byte) error {
	answer, err := wire.ParseAnswer(reply)
	if err != nil {
		return err
	}
	for _, encoded := range answer.Certificates {
		c, err := certificate.Parse(encoded)
		if err != nil {
			return err
		}
		if !r.ahead.wants(c.Height) {
			continue
		}
		if c, err = r.verifier.Verify(encoded); err != nil {
			return err
		}
		r.Learn(c)
	}
	if r.voter == nil {
		return nil
	}
	if s := answer.Witnessed; s != nil {
		if !r.roster.signed(r.voter.self, *s) {
			return errors.New("it shows a statement that this key did not sign")
		}
		r.voter.witness(s.Position)
	}
	for _, tally := range answer.Tallies {
		if tally.Votes, err = r.news(tally.Votes); err != nil {
			return err
		}
		if len(tally.Votes) > 0 {
			r.inbox.addTally(from, tally)
		}
	}
	if answer.Proposal != nil {
		r.inbox.addProposal(answer.Proposal)
	}
	return nil
}

// news returns the votes of a tally that this node lacks, and fails if one is forged.
// The state machine checks signatures too, but it cannot say whose fault they are,
// and consensus waits while it does.
func (r *repair) news(votes []wire.Vote) (unknown []wire.Vote, err error) {
	now := r.inbox.view()
	if votes[0].Height != now.Height {
		return nil, nil
	}
	if len(votes) > r.roster.size() {
		return nil, errors.New("a tally with more votes than there are validators")
	}
	set := now.set(votes[0].Round, votes[0].Step)
	for _, vote := range votes {
		if vote.Validator >= r.roster.size() {
			return nil, errors.New("a tally with a vote by nobody")
		}
		if held := set.GetByIndex(r.roster.Seat[vote.Validator]); held != nil && bytes.Equal(held.Signature, vote.Signature[:]) {
			continue
		}
		if !r.roster.signed(vote.Validator, vote.Statement) {
			return nil, errors.New("a tally with a forged vote")
		}
		unknown = append(unknown, vote)
	}
	return unknown, nil
}

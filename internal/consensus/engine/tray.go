package engine

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/lane/signature"
	"tidewater.example/megablock/internal/mesh"
)

// trayWait is the longest that a vote waits for others to be checked with. Only a quorum is urgent, and that waits for nothing.
const trayWait = 20 * time.Millisecond

// A tray holds pushed votes until their signatures can be checked together, which is several times as cheap.
// That is when they would complete a quorum, or after [trayWait]. It takes only the votes of a height that goes well,
// among many validators. Their senders' allowances bound it. See journal/decisions/fixed-cost.md.
//
// It decides only when a vote is counted. A good signature is left in its [key]'s memory, and [inbox.addVote] judges every vote as ever.
type tray struct {
	mu      sync.Mutex
	waiting []wire.Vote
	heard   map[choice]*weighedSet // who has pushed each, checked or not
	armed   bool                   // a timer will empty it

	checking sync.Mutex // is held from taking votes until they are counted, and before mu
	verifier *signature.Verifier
}

// A choice is what a quorum must agree on.
type choice struct {
	signer.Position
	block signer.Block
}

func choiceOf(s signer.Statement) choice { return choice{s.Position, s.Block} }

func newTray(variant signature.Variant) *tray {
	return &tray{heard: map[choice]*weighedSet{}, verifier: signature.NewVerifier(variant, nil)}
}

// put reports whether the vote could complete a quorum together with this validator's own, and whether a timer must be started.
func (t *tray) put(r *roster, self int, vote wire.Vote) (completes, arm bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard := t.heard[choiceOf(vote.Statement)]
	if heard == nil {
		heard = new(weighedSet)
		t.heard[choiceOf(vote.Statement)] = heard
		if self < r.size() {
			heard.add(r, self)
		}
	}
	arm, t.armed, t.waiting = !t.armed, true, append(t.waiting, vote)
	return heard.add(r, vote.Validator) >= r.quorum, arm
}

// take returns the waiting votes for one choice.
func (t *tray) take(c choice) (votes []wire.Vote) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = slices.DeleteFunc(t.waiting, func(vote wire.Vote) bool {
		if choiceOf(vote.Statement) == c {
			votes = append(votes, vote)
		}
		return choiceOf(vote.Statement) == c
	})
	return votes
}

// takeAll returns every waiting vote, and forgets the heights below one.
func (t *tray) takeAll(least format.Height) (votes []wire.Vote) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.heard, func(c choice, _ *weighedSet) bool { return c.Height < least })
	votes, t.waiting, t.armed = t.waiting, nil, false
	return votes
}

// pushVote takes a vote that its author has sent, within its allowance.
func (in *inbox) pushVote(validator int, s signer.Statement) {
	r := in.at(s.Height)
	if s.Round > 0 || s.Block.IsNil() || len(r.Index) < mesh.ManyValidators || r.Seat[validator] < 0 {
		in.addVote(validator, s)
		return
	}
	t := in.tray
	completes, arm := t.put(r, int(in.network.Self()), wire.Vote{Validator: validator, Statement: s})
	if arm {
		time.AfterFunc(trayWait, in.emptyTray)
	}
	if completes {
		t.checking.Lock()
		defer t.checking.Unlock()
		if !in.hasQuorum(s) { // Those that come after it can wait.
			in.addVotes(t.take(choiceOf(s)))
		}
	}
}

func (in *inbox) emptyTray() {
	in.tray.checking.Lock()
	defer in.tray.checking.Unlock()
	in.addVotes(slices.DeleteFunc(in.tray.takeAll(in.turn().Height-1), func(vote wire.Vote) bool { return in.isSurplus(vote.Statement) }))
}

// addVotes is [inbox.addVote] for votes from the tray, whose checking lock is held.
func (in *inbox) addVotes(votes []wire.Vote) {
	var claims []format.Claim
	var keys []*key
	for _, vote := range votes {
		k, needed := in.at(vote.Height).claims(vote.Validator, vote.Statement)
		for _, c := range slices.DeleteFunc(needed, k.remembers) {
			keys, claims = append(keys, k), append(claims, c)
		}
	}
	right, _ := in.tray.verifier.Each(claims, false)
	for i, k := range keys {
		if right[i] {
			k.remember(claims[i])
		}
	}
	for _, vote := range votes {
		in.addVote(vote.Validator, vote.Statement)
	}
}

package engine

import (
	"context"
	"crypto/ed25519"
	"slices"

	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file lets the trace of a spare outlast those who have met it. It needs format 3, since an earlier release cannot read it.
//
// An answer to a greeting passes on every validator's newest stint, and the asker saves those before the answer counts. One that
// is new, wiped or rolled back vouches once a quorum of others has answered, and so has heard from one that had met the spare.
// Or that one meets the spare only later, and then tells it of the asker's new stint. The spare takes the old answer back.

// hearsay returns the newest stint of each validator, this one's included.
func (v *voter) hearsay() (all []wire.Hearsay) {
	e := v.engine
	if !e.hasFormat3(e.Newest()) {
		return nil
	}
	for validator := range e.size() {
		s := e.stints.newest(validator)
		if validator == v.self {
			s = v.signedStint()
		}
		if s.Number > 0 {
			all = append(all, wire.Hearsay{Validator: validator, Stint: s})
		}
	}
	return all
}

// learn returns once all that is news, and truly signed, would survive a power loss. The
// rest is blamed on nobody: a peer saves unchecked what a validator says of itself.
func (v *voter) learn(ctx context.Context, all []wire.Hearsay) error {
	e := v.engine
	return e.stints.learn(ctx, slices.DeleteFunc(slices.Clone(all), func(h wire.Hearsay) bool {
		if h.Validator >= e.size() || h.Validator == v.self {
			return true
		}
		signedIn := func(r *roster) bool {
			return r.power(h.Validator) > 0 && ed25519.Verify(r.members[h.Validator].NodeKey[:], h.SignBytes(e.chainID), h.Signature[:])
		}
		return h.Number > e.stints.newest(h.Validator).Number && !signedIn(e.inForce()) && !signedIn(e.vouching())
	}))
}

// count lets the answer to a greeting count, unless the stint that it named has ended. So may that of the peer.
// It is at least the one that was known when the greeting left.
func (v *voter) count(validator int, named wire.Stint, known uint64, said []wire.Hearsay, answer func()) {
	e, o := v.engine, &v.stint
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(said, func(h wire.Hearsay) bool { return h.Validator == validator }); i >= 0 {
		o.answeredIn[validator] = max(known, said[i].Number)
	} else {
		delete(o.answeredIn, validator)
	}
	counts := named.Number == o.Number
	if v.signer.Record().Lost || v.doubts() { // Otherwise it leaves no new trace.
		for peer := range e.size() {
			if number, ok := o.answeredIn[peer]; ok && number < e.stints.newest(peer).Number {
				e.greeting.withdraw(peer)
				delete(o.answeredIn, peer)
				counts = counts && peer != validator
			}
		}
	}
	if o.told[validator] = named; counts {
		answer()
	}
}

// withdraw forgets a validator's answers. What they have settled stays so, and its next answer prolongs no wait, or a liar could do that for good.
func (g *greeting) withdraw(validator int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.answered[validator], g.early[validator], g.vouched[validator] = false, false, false
	g.shown[validator], g.signed[validator], g.withdrawn[validator] = signer.Position{}, 0, true
}

package engine

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// This file notices that the key has run on another machine, which neither the record nor the [Memo] can show.
//
// A stint lasts as long as a memo. Each greeting names it, and a peer saves it before it answers. A key signs only
// once a quorum has answered, so the quorums of a spare and of the machine that comes back share a validator,
// which shows the later stint. The memo then proves nothing, and the start is like the first after a reboot.

// A stint is what a memo holds of one.
type stint struct {
	Number uint64
	// Any other above Since is news. That is Number, unless the memo was made without a stint: then it is this machine's last, or zero.
	Since uint64
}

// stintAfter returns a new stint. The clock is only a guess at the numbers that peers have yet to show.
func stintAfter(last uint64, now time.Time) stint {
	number := max(last+1, uint64(max(now.UnixNano(), 0)))
	return stint{number, number}
}

// ownStint is the stint of this run.
type ownStint struct {
	mu sync.Mutex
	stint
	signed wire.Stint
	by     ed25519.PrivateKey
	told   map[int]wire.Stint // by validator: that of the last greeting which it has answered
	// answeredIn is, by validator, the number of its own stint at that answer: see hearsay.go.
	answeredIn map[int]uint64
}

func (o *ownStint) get() stint {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stint
}

// signedStint returns what a greeting names. It is signed, so that no peer can make one up.
func (v *voter) signedStint() wire.Stint {
	o, key := &v.stint, v.keys.Load()[1].node
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.signed.Number != o.Number || !key.Equal(o.by) {
		o.signed.Number, o.by = o.Number, key
		copy(o.signed.Signature[:], ed25519.Sign(key, o.signed.SignBytes(v.engine.chainID)))
	}
	return o.signed
}

// owesStint reports whether a validator has yet to be greeted with this run's stint, as it is now.
func (v *voter) owesStint(validator int) bool {
	now := v.signedStint()
	v.stint.mu.Lock()
	defer v.stint.mu.Unlock()
	return v.stint.told[validator] != now
}

// hearStints takes those that a peer shows, before its answer counts.
func (v *voter) hearStints(shown []wire.Stint) {
	e, o := v.engine, &v.stint
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range shown {
		signedBy := func(key format.Address) bool { return ed25519.Verify(key[:], s.SignBytes(e.chainID), s.Signature[:]) }
		if s.Number > o.Since && s.Number != o.Number && slices.ContainsFunc(v.nodeKeys(), signedBy) {
			v.voidMemo(s.Number)
		}
	}
}

// voidMemo begins a stint above another machine's. The lock of [ownStint] is held.
func (v *voter) voidMemo(other uint64) {
	e, o := v.engine, &v.stint
	e.greeting.beginAnew()
	o.stint = stintAfter(max(other, o.Number), e.clock.wall())
	e.log.Warn("the key has been started on another machine, or the clock has gone back, so this start counts as a reboot")
	v.wake.Ring()
}

// awaitsStints reports whether the key is a quorum by itself, and so must ask its peers although it needs none. It waits
// for over half of the power that has ever greeted this machine, but only for [witnessPatience], since they may all be dead.
func (e *Engine) awaitsStints() bool {
	r := e.vouching()
	if e.stints == nil || r.power(e.voter.self) < r.quorum || e.greeting.sinceLastJoined() >= e.greeting.patience {
		return false
	}
	met := r.weigh(e.stints.hasMet)
	return met > 0 && !e.greeting.allTestified() && 2*r.weigh(e.greeting.hasAnswered) <= met
}

package engine

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// This file notices that the key has run on another machine which has no fence in the chain: see fence.go.
//
// A stint lasts as long as a memo. Each greeting names it, and so does each answer, and the other side saves it before
// that counts. A key signs only once a quorum has answered, so the quorums of a spare and of the machine that comes back
// share a validator, which shows the later stint. The memo then proves nothing, and the start is like the first after a reboot.
// The shared validator may have come back from a spare itself, so one that is starting counts only late: see [greeting.isPremature].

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
	told   map[int]wire.Stint    // by validator: that of the last greeting which it has answered
	kept   map[int]format.Height // by validator: the tip when that greeting left, unless the stint is of an earlier run
}

func (o *ownStint) get() stint {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stint
}

// lastKeptBy returns a height that was decided before a validator last showed that it has the stint. A recovery has
// not relied on one that never did, or that was named as gone. Of a recovery before a restart neither is known.
func (v *voter) lastKeptBy(validator int) (decided format.Height, reliedOn bool) {
	o := &v.stint
	o.mu.Lock()
	defer o.mu.Unlock()
	decided, answered := o.kept[validator]
	return decided, answered || o.stint == v.recalled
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

// saveStint returns once the stint of a peer's machine, which may be nil, would survive a power loss.
func (v *voter) saveStint(ctx context.Context, validator int, machine *wire.Machine) (err error) {
	if machine != nil {
		_, err = v.engine.stints.exchange(ctx, validator, machine.Stint)
	}
	return err
}

// count lets the answer to a greeting count, unless the stint that it named has ended. It takes the tip at the time of the ask.
func (v *voter) count(validator int, named wire.Stint, tip format.Height, answer func()) {
	o := &v.stint
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.told[validator] = named; named.Number == o.Number {
		if o.stint != v.recalled && !slices.Contains(v.began.Gone, validator) {
			o.kept[validator] = tip
		}
		answer()
	}
}

// hearStints takes those that a peer shows, before its answer counts. It reports whether they have voided the memo.
func (v *voter) hearStints(shown []wire.Stint) (voided bool) {
	e, o := v.engine, &v.stint
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range shown {
		signedBy := func(key format.Address) bool { return ed25519.Verify(key[:], s.SignBytes(e.chainID), s.Signature[:]) }
		// A run that may yet recover must not share its mark with a machine that may still owe its fence.
		alike := certificate.MarkOf(s.Number, true) == certificate.MarkOf(o.Number, true) && (v.signer.Record().Lost || v.doubts())
		if (s.Number > o.Since || alike) && s.Number != o.Number && slices.ContainsFunc(v.nodeKeys(), signedBy) {
			v.voidMemo(s.Number)
			voided = true
		}
	}
	return voided
}

// voidMemo begins a stint above another machine's. The lock of [ownStint] is held.
func (v *voter) voidMemo(other uint64) {
	e, o := v.engine, &v.stint
	v.continues.Store(false)
	e.greeting.beginAnew()
	o.stint = stintAfter(max(other, o.Number), e.clock.wall())
	e.log.Warn("the key has been started on another machine, or the clock has gone back, so this start counts as a reboot")
	v.wake.Ring()
}

// Continuity follows [Engine.Run]. It returns the stint in which this engine had found the chain and had its memo, or zero.
// An engine that the same process opens next in that stint cannot be failing back, so it does not count as starting.
func (e *Engine) Continuity() uint64 {
	_, current := e.greeting.result()
	if v := e.voter; v != nil && (current && v.secured.Load() && v.stint.get() == v.notedStint || v.continues.Load()) {
		return v.stint.get().Number
	}
	return 0
}

// awaitedByQuorumKey names the validators for which a key that is a quorum by itself waits, although it needs no votes of theirs:
// only they can show that it has run on another machine. Unless it has never signed, it must hear over half of their power from those
// whose memos prove that they have forgotten nothing, or else all, and one with a record. No timer ends that wait, since after a fail-back such a key
// would fork the chain alone. Its operator can, whose recovery hears all that are not gone.
func (e *Engine) awaitedByQuorumKey() []string {
	v := e.voter
	if v == nil || v.began.IsUnused() || v.continues.Load() || v.began.Recovering && !v.began.Unattended {
		return nil
	}
	g := e.greeting
	for _, r := range []*roster{e.inForce(), e.vouching()} {
		if own := r.power(v.self); own < r.quorum || 2*r.weigh(func(i int) bool { return g.hasVouched(i) && !g.hasDoubts(i) }) > r.members.Total()-own {
			continue
		}
		if silent := r.namesBut(func(i int) bool { return i == v.self || g.isHeard(i) }); silent != nil {
			return silent
		}
		if r.weigh(g.hasRecord) == 0 {
			return r.namesBut(func(i int) bool { return i == v.self })
		}
	}
	return nil
}

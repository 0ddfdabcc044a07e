package execute

import (
	"math/rand/v2"
	"strings"
	"time"

	"tidewater.example/megablock/format"
)

// A TurnedAwayError is a rejection that ordering would give a transaction, or a refusal
// that may pass.
type TurnedAwayError struct {
	Outcome format.Outcome
	// RetryAfter is when to send it again, if there is a better guess than the next height.
	RetryAfter time.Duration
}

func (e *TurnedAwayError) Error() string { return e.Outcome.String() }

// Admit says for each transaction why it should not go into the lane, or nil.
// It checks no signature.
func (x *Executor) Admit(txs []*format.Tx) []error {
	errs := make([]error, len(txs))
	unready := x.unready(x.source.Newest(), false)
	chainTime, now := x.current().time, x.config.Clocks.Now()
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	for i, tx := range txs {
		switch expiry := tx.ID.Expiry(); {
		case tx.Genesis() != x.genesisHash:
			errs[i] = ErrWrongNetwork
		case unready != nil:
			errs[i] = unready
		case expiry <= x.state.Height():
			errs[i] = ErrExpired
		case !x.state.Timely(expiry):
			errs[i] = ErrTooEarly
		case x.state.Has(tx.ID):
			errs[i] = ErrOrdered
		case onlySeemsTimely(tx, chainTime, now):
			errs[i] = ErrCatchingUp
		default:
			errs[i] = x.findRoom(tx)
		}
	}
	return errs
}

// onlySeemsTimely reports whether a transaction's last moment has passed, and the chain's time has yet to show that.
// Once it does, the transaction is admitted, and gets the receipt of its rejection.
func onlySeemsTimely(tx *format.Tx, chainTime int64, now time.Time) bool {
	if tx.IsPlain() {
		return false
	}
	s := tx.Sections()
	return s.HasTimes() && chainTime <= s.NotAfter && s.NotAfter < now.UnixMilli()
}

// Orderable reports whether a transaction has neither been ordered nor expired.
func (x *Executor) Orderable(id format.ID) bool {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return id.Expiry() > x.state.Height() && !x.state.Has(id)
}

// findRoom fails if a transaction's queue is too long, or if it is a bundle of which more
// arrive than settle. The state's lock is held.
func (x *Executor) findRoom(tx *format.Tx) error {
	admission := x.state.Admit(tx)
	if admission.Status != format.Applied {
		return &TurnedAwayError{Outcome: admission.Outcome}
	}
	b := admission.Bundle
	if b == nil {
		return nil
	}
	// A lot that followed from the transaction would let its sender try salts until one wins.
	retryAfter, ok := x.door.Admit(b, rand.Float64())
	if ok {
		return nil
	}
	x.metrics.surplus.Inc()
	var names []string
	for part := range b.Apps.All() {
		names = append(names, x.apps()[part].Name)
	}
	reason := "more bundles for " + strings.Join(names, " and ") + " are arriving than the network can settle"
	return &TurnedAwayError{Outcome: format.Outcome{Status: format.Refused, Code: format.CodeBacklog, Reason: reason}, RetryAfter: retryAfter}
}

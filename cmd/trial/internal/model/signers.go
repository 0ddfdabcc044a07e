package model

import (
	"crypto/sha256"
	"slices"

	"tidewater.example/megablock/format"
)

// How many ranges of references an account has room for after a cut, before format 4 and from then on, and within a cut.
const oldRangesKept, rangesKept, rangesInCut = 16, 128, 256

// mostGrowth is what a leg can buy. A transaction that asks for more is rejected before its keys or times are looked at.
const mostGrowth = 16 << 20

// Signers follows accounts' keys, references and idempotency keys, as docs/reference/charter.md has them. It leaves rows
// to [Credit], and knows no node leg but lock.
type Signers struct {
	locks, relocked map[format.Address]format.Address // before the cut, and by it
	books           map[format.Address]*references
	touched         []*references // by the cut
	keys            keys
	// OldFormat says that the network has one before 4.
	OldFormat bool
}

// references are the numbers that an account has used from its floor up, as spans that do not touch.
type references struct {
	floor uint64
	spans []span
}

type span struct{ first, last uint64 }

// NewSigners returns those of the genesis.
func NewSigners() *Signers {
	return &Signers{locks: map[format.Address]format.Address{}, relocked: map[format.Address]format.Address{}, books: map[format.Address]*references{}, keys: keys{ends: map[[16]byte]int64{}}}
}

// Concern reports whether ordering could have more to say of a transaction than where it goes.
func (s *Signers) Concern(tx *format.Tx) bool {
	_, relocked := s.locks[tx.Sender()]
	_, locks := newLock(tx)
	return relocked || locks || tx.Sections().Parties != nil || tx.Sections().Reference != 0 || tx.Sections().Once.Key != ""
}

func newLock(tx *format.Tx) (format.Address, bool) {
	if !tx.IsNode() || len(tx.Legs) > 1 {
		return format.Address{}, false
	}
	call, _ := format.ParseCall(tx.Legs[0].Call)
	if call.Method != "lock" || len(call.Args) != 1 {
		return format.Address{}, false
	}
	return call.Args[0].Address(), true
}

func actor(tx *format.Tx, leg int) format.Address {
	if s := tx.Sections(); s.Parties != nil {
		return s.Parties[s.Actors[leg]].Account
	}
	return tx.Sender()
}

func holder(tx *format.Tx) format.Address {
	if parties := tx.Sections().Parties; parties != nil {
		return parties[0].Account
	}
	return tx.Sender()
}

func policyLock(p format.Policy) format.Address {
	if len(p.Keys) == 1 {
		return p.Keys[0]
	}
	b := []byte{'K', byte(p.Threshold), byte(len(p.Keys))}
	for _, key := range p.Keys {
		b = append(b, key[:]...)
	}
	return sha256.Sum256(b)
}

// wrongKeys returns the leg at which a transaction is unauthorized, by the first of some tables that has an account.
func wrongKeys(tx *format.Tx, tables ...map[format.Address]format.Address) (leg int, wrong bool) {
	lockOf := func(account format.Address) format.Address {
		for _, locks := range tables {
			if lock, ok := locks[account]; ok {
				return lock
			}
		}
		return account
	}
	sections, sender := tx.Sections(), tx.Sender()
	for leg, i := range sections.Actors {
		if policyLock(sections.Parties[i].Policy) != lockOf(sections.Parties[i].Account) {
			return leg, true
		}
	}
	return 0, lockOf(sender) != sender && !slices.ContainsFunc(sections.Parties, func(p format.Party) bool {
		return p.Account == sender && slices.Contains(p.Policy.Keys, sender) && sections.NotAfter == 0
	})
}

// Order judges the next transaction of a cut, at a time in Unix milliseconds. Unless ordering ends it, it is left to its applications.
func (s *Signers) Order(tx *format.Tx, time int64) (_ format.Outcome, ended bool) {
	sections := tx.Sections()
	if sections.Growth > mostGrowth {
		return format.Reject(0, "unsupported", ""), true
	}
	if leg, wrong := wrongKeys(tx, s.locks); wrong {
		return format.Reject(leg, "unauthorized", ""), true
	}
	if sections.NotAfter != 0 && (time < sections.NotBefore || time > sections.NotAfter) {
		return format.Reject(0, "untimely", ""), true
	}
	if sections.Once.Key != "" && !s.keys.use(tx, time) {
		return format.Reject(0, "duplicate", ""), true
	}
	if n := sections.Reference; n != 0 {
		switch book := s.open(holder(tx)); {
		case n < book.floor:
			return format.Reject(0, "stale_reference", ""), true
		case book.find(n) >= 0:
			return format.Reject(0, "duplicate", ""), true
		default:
			book.use(n)
		}
	}
	lock, locks := newLock(tx)
	if leg, wrong := wrongKeys(tx, s.relocked, s.locks); locks && wrong {
		return format.Reject(leg, "unauthorized", ""), true
	} else if locks {
		s.relocked[actor(tx, 0)] = lock
	}
	return format.Outcome{}, locks
}

// Free gives back the reference or the idempotency key of a bundle that has ended unrun, at a time in Unix milliseconds.
func (s *Signers) Free(tx *format.Tx, time int64) {
	if tx.Sections().Once.Key != "" {
		s.keys.free(tx, time)
		return
	}
	book, n := s.open(holder(tx)), tx.Sections().Reference
	if i := book.find(n); i >= 0 {
		halves := []span{{book.spans[i].first, n - 1}, {n + 1, book.spans[i].last}}
		book.spans = slices.Replace(book.spans, i, i+1, slices.DeleteFunc(halves, func(s span) bool { return s.first > s.last })...)
		book.keep(rangesInCut)
	}
}

// Close ends a cut.
func (s *Signers) Close() {
	kept := rangesKept
	if s.OldFormat {
		kept = oldRangesKept
	}
	for _, book := range s.touched {
		book.keep(kept)
	}
	for account, lock := range s.relocked {
		s.locks[account] = lock
	}
	clear(s.relocked)
	s.touched = s.touched[:0]
}

func (s *Signers) open(account format.Address) *references {
	if s.books[account] == nil {
		s.books[account] = new(references)
	}
	s.touched = append(s.touched, s.books[account])
	return s.books[account]
}

func (r *references) find(n uint64) int {
	return slices.IndexFunc(r.spans, func(s span) bool { return s.first <= n && n <= s.last })
}

func (r *references) use(n uint64) {
	joined := span{n, n}
	var below, above []span
	for _, s := range r.spans {
		switch {
		case s.last+1 == n:
			joined.first = s.first
		case s.first == n+1:
			joined.last = s.last
		case s.last < n:
			below = append(below, s)
		default:
			above = append(above, s)
		}
	}
	r.spans = slices.Concat(below, []span{joined}, above)
	r.keep(rangesInCut)
}

func (r *references) keep(most int) {
	for len(r.spans) > most {
		r.floor, r.spans = r.spans[0].last+1, r.spans[1:]
	}
}

package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order/rowtree"
)

// A Standing is what one height says of an account, and of one of its references or idempotency keys. It stays usable when the state moves on.
type Standing struct {
	Height format.Height
	Time   int64
	Row    *format.Row // nil if the account has none
	// KeyUsed says that the key is remembered.
	KeyUsed bool

	subject format.Subject
	backlog Backlog
	rows    rowtree.Tree
}

// Standing returns that of the last height applied.
func (s *State) Standing(subject format.Subject) Standing {
	used := subject.Key != "" && s.keys.End(subject.KeyTag()).Lasts(s.time)
	return Standing{Height: s.height, Time: s.time, Row: s.Row(subject.Account), KeyUsed: used, subject: subject, backlog: s.backlog, rows: s.affairs.table.tree}
}

// IsForgotten reports whether the reference lies below those that the row remembers, so that no later height can take it.
func (s Standing) IsForgotten() bool {
	return s.subject.Reference != 0 && s.Row != nil && s.Row.Use(s.subject.Reference) == format.Forgotten
}

// IsSettled reports whether every transaction that was ordered with the reference or the key has its receipt. It reads the whole backlog.
func (s Standing) IsSettled() bool {
	return s.backlog.holderOf(s.subject) == nil
}

// ProveRow returns the proof of the account's row, or of its absence, given the record of the same height. There is none before format 4.
func (s Standing) ProveRow(record *Record) (proof format.RowProof, ok bool) {
	proof = s.rows.Prove(s.subject.Account)
	proof.Head, ok = record.ProveHeadPart(format.RowsPart)
	return proof, ok
}

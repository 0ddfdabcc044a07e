package signer

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/codec"
)

// The reasons for which a statement is refused.
var (
	// ErrPast means that the key has signed at a later position.
	ErrPast = errors.New("the key has already signed later")
	// ErrAbstaining means that the key may have signed at this height without
	// this record knowing.
	ErrAbstaining = errors.New("the key may already have signed at this height")
)

// A Record is all that a signer remembers.
type Record struct {
	// Lost says that the key may have signed anything at all. It ends with
	// [Signer.Abstain].
	Lost bool
	// Abstain is the height up to which nothing is signed.
	Abstain format.Height
	// Signed holds the last statement of each step. One without a signature was put
	// to a [Remote], whose reply has not come.
	Signed [stepCount]Statement
	// Lock is the last precommit for a block.
	Lock Statement
}

// Last returns the latest position at which the key has signed.
func (r *Record) Last() (last Position) {
	for _, s := range r.Signed {
		if s.After(last) {
			last = s.Position
		}
	}
	return last
}

// decide returns what the key may say where it is asked to say want, and whether
// it has said so before. The rules are those of [Signer.Sign].
func (r *Record) decide(want Statement, released bool) (say Statement, repeat bool, err error) {
	switch before := r.Signed[want.Step]; {
	case r.Lost || want.Height <= r.Abstain:
		return Statement{}, false, ErrAbstaining
	case before.Position == want.Position && (before.signed() || before.Position == r.Last()):
		return before, true, nil
	case !want.After(r.Last()):
		return Statement{}, false, ErrPast
	}
	if want.Step == Prevote && want.Height == r.Lock.Height && !released {
		want.Block = r.Lock.Block
	}
	return want, false, nil
}

// with returns the record after s was signed.
func (r Record) with(s Statement) Record {
	r.Signed[s.Step] = s
	if s.Step == Precommit && !s.Block.IsNil() {
		r.Lock = s
	}
	return r
}

func (r *Record) append(b []byte) []byte {
	b = codec.AppendUint(b, r.Abstain)
	for _, s := range r.Signed {
		b = s.Append(b)
	}
	return r.Lock.Append(b)
}

func readRecord(r *codec.Reader) (record Record) {
	record.Abstain = format.Height(r.Uint())
	for i := range record.Signed {
		record.Signed[i] = ReadStatement(r)
	}
	record.Lock = ReadStatement(r)
	return record
}

package signer

import (
	"errors"
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// The reasons for which a statement is refused.
var (
	// ErrPast means that the key has signed at a later position.
	ErrPast = errors.New("the key has already signed later")
	// ErrAbstaining means that the key may have signed at this position without
	// this record knowing.
	ErrAbstaining = errors.New("the key may already have signed here")
)

// A Record is all that a signer remembers.
//
// Unless it is lost, every position at which the key has ever signed is either
// barred, or not after [Record.Last].
type Record struct {
	// Lost says that the key may have signed anything at all. It ends with
	// [Signer.Abstain] or [Signer.Resume].
	Lost bool
	// Witnessed is the latest position at which the key is known to have signed behind
	// the back of this record. It is zero unless the record is lost.
	Witnessed Position
	// Recovering says that the operator has called [Recover], and Gone is its argument. It
	// outlasts Lost: until [Signer.Relock] the key may have a lock that the record lacks.
	Recovering bool
	Gone       []int
	// Unattended says that the recovery is not the operator's: see [Signer.ResumeUnattended].
	Unattended bool
	// Again says that the recovery has its lock, and must go on at the next height all the same: see [Signer.RelockHere].
	Again bool
	// Intact says that the last recovery began although nothing had shown the record to be out of date.
	Intact bool
	// Voids says that the operator has given up all that was decided above the height VoidAbove: see [Void].
	Voids     bool
	VoidAbove format.Height

	// Abstain is the height up to which every position is barred.
	Abstain format.Height
	// BarredRounds is how many rounds are barred at each of the two heights after that.
	// In the next round, which is odd, the key signs only its [Record.Opening].
	BarredRounds [2]int

	// Signed holds the last statement of each step. One without a signature was put
	// to a [Remote], whose reply has not come.
	Signed [stepCount]Statement
	// Lock is the last precommit for a block. After [Signer.Relock] it has no signature.
	Lock Statement
	// Spent, unless it is zero, is a height in whose round 0 the key precommits no block: see [SpendingRound].
	Spent format.Height

	// HandedTo, unless it is empty, names the machine that has been given this record, which is lost here: see [Give].
	HandedTo string
}

// SpendingRound is the round of one height after whose precommit a key gives up round 0 of the next.
//
// The prevotes of round 0 are made ahead, so a key may have precommitted a block one height above that at which all the others
// stand, and then have lost its record. Its recovery draws them at least to this precommit. Its forgotten one
// can then be part of no certificate, so it needs no lock there, and depends on nobody once it has said that it votes.
const SpendingRound = 2

// Last returns the latest position at which the key has signed.
func (r *Record) Last() (last Position) {
	for _, s := range r.Signed {
		if s.After(last) {
			last = s.Position
		}
	}
	return last
}

// IsUnused reports whether the key has surely never signed.
func (r *Record) IsUnused() bool {
	return !r.Lost && r.Last().Height == 0 && r.Abstain == 0 && r.BarredRounds[0] == 0
}

// Forgot reports whether the record is missing, copied or known to be out of date.
func (r *Record) Forgot() bool { return r.Lost && !r.Intact }

// ForgotAt is [Record.Forgot], and also holds at the heights from which the key then abstains.
func (r *Record) ForgotAt(height format.Height) bool {
	return r.Forgot() || height <= r.Abstain && !r.Intact
}

// remembers is false from the loss of the record until the key has voted again.
func (r *Record) remembers() bool {
	restored, precommit := r.Abstain > 0 || r.BarredRounds[0] > 0, r.Signed[Precommit]
	return r.Intact || !r.Lost && (!restored || r.Signed[Prevote].Height > 0 || precommit.Height > 0 && !precommit.IsOpening())
}

// RecoversAt reports whether the key may have a lock at a height which the record lacks. It then signs only its opening.
func (r *Record) RecoversAt(height format.Height) bool {
	return r.Recovering || r.Again && height > r.Abstain+1
}

// lose makes a record one that [Record.Forgot]. A recovery that no operator has asked for ends with that.
func (r *Record) lose() {
	r.Lost, r.Intact = true, false
	if r.Unattended {
		r.Recovering, r.Unattended = false, false
	}
}

// FirstRound returns the earliest round of a height in which the key can still sign.
func (r *Record) FirstRound(height format.Height) int {
	if last := r.Last(); last.Height == height {
		return max(last.Round, r.barredRounds(height))
	}
	return r.barredRounds(height)
}

func (r *Record) barredRounds(height format.Height) int {
	if height <= r.Abstain || height > r.Abstain+format.Height(len(r.BarredRounds)) {
		return 0
	}
	return r.BarredRounds[height-r.Abstain-1]
}

// Opening returns the first statement that a recovered key makes at a height where it has
// barred rounds. It is a nil precommit, which no lock forbids, and which shows the others
// how far they must come. Nobody has led the key to that round, so a second recovery could
// choose it again: hence it has no time, and would be the very same statement.
func (r *Record) Opening(height format.Height) (opening Statement, ok bool) {
	round := r.barredRounds(height)
	return Statement{Position: Position{Height: height, Round: round, Step: Precommit}}, round > 0
}

// Reserves reports whether a position is kept for openings. A key may have made one in any
// round, which nobody who answers its next recovery has seen, so no bar is sure to cover it.
// Hence openings lie in odd rounds, and at the heights of a recovery the key's precommit in
// every odd round has their form: if it has signed there before, it signs the same again.
func (r *Record) Reserves(p Position) bool {
	return r.barredRounds(p.Height) > 0 && p.Round%2 == 1 && p.Step == Precommit
}

// Bars reports whether the key will never sign at a position, because it may have done
// so before an earlier record was lost.
func (r *Record) Bars(p Position) bool {
	opening, ok := r.Opening(p.Height)
	return p.Height <= r.Abstain || ok && opening.After(p)
}

// explains reports whether a signature at a position would be no news to the record.
func (r *Record) explains(p Position) bool {
	opening, ok := r.Opening(p.Height)
	return r.Bars(p) || ok && p == opening.Position || !p.After(r.Last()) || !p.After(r.Witnessed)
}

// decide returns what the key may say where it is asked to say want, and whether
// it has said so before. The rules are those of [Signer.Sign].
func (r *Record) decide(want Statement, released bool) (say Statement, repeat bool, err error) {
	opening, ok := r.Opening(want.Height)
	opens := ok && want.Position == opening.Position
	if r.Reserves(want.Position) {
		want = Statement{Position: want.Position}
	} else if want.IsOpening() {
		want.Time = 1
	}
	switch before := r.Signed[want.Step]; {
	case r.Lost || r.Bars(want.Position):
		return Statement{}, false, ErrAbstaining
	case r.RecoversAt(want.Height) && !opens:
		return Statement{}, false, ErrAbstaining
	case before.Position == want.Position && (before.HasSignature() || before.Position == r.Last()):
		return before, true, nil
	case !want.After(r.Last()):
		return Statement{}, false, ErrPast
	}
	if want.Step == Prevote && want.Height == r.Lock.Height && !released {
		want.Block = r.Lock.Block
	}
	if want.Position == (Position{Height: r.Spent, Step: Precommit}) {
		want.Block = Block{}
	}
	return want, false, nil
}

// with returns the record after s was signed.
func (r Record) with(s Statement) Record {
	r.Signed[s.Step] = s
	if s.Step == Precommit && !s.Block.IsNil() {
		r.Lock = s
	}
	if !(Position{Height: s.Height, Round: SpendingRound, Step: Precommit}).After(s.Position) {
		r.Spent = s.Height + 1
	} else if !(Position{Height: r.Spent, Step: Precommit}).After(s.Position) {
		r.Spent = 0
	}
	return r
}

// resumed returns the record after [Signer.Resume].
func (r *Record) resumed(height format.Height, barredRounds [2]int) (Record, error) {
	if max(r.Abstain, r.Last().Height, r.Witnessed.Height) >= height+format.Height(len(barredRounds)) {
		return Record{}, ErrPast
	}
	for i := range barredRounds {
		at := height + format.Height(i)
		barredRounds[i] = max(barredRounds[i], r.barredRounds(at))
		for _, known := range []Position{r.Last(), r.Witnessed} {
			if known.Height == at {
				barredRounds[i] = max(barredRounds[i], known.Round+1)
			}
		}
		if i == 0 || barredRounds[i] > 0 {
			barredRounds[i] |= 1 // see Reserves
		}
	}
	return Record{Recovering: true, Gone: r.Gone, Abstain: height - 1, BarredRounds: barredRounds, Lock: r.Lock, Intact: r.remembers()}, nil
}

const tagRecord = 'V'

func (r *Record) encode() []byte {
	b := codec.AppendBool([]byte{tagRecord}, r.Lost)
	b = r.Witnessed.Append(b)
	b = codec.AppendBool(b, r.Recovering)
	b = codec.AppendList(b, r.Gone, func(validator int, b []byte) []byte { return codec.AppendUint(b, validator) })
	b = codec.AppendUint(b, r.Abstain)
	for _, rounds := range r.BarredRounds {
		b = codec.AppendUint(b, rounds)
	}
	for _, s := range r.Signed {
		b = s.Append(b)
	}
	b = r.Lock.Append(b)
	handed := r.HandedTo != ""
	if r.Unattended || r.Intact || r.Voids || r.Spent > 0 || r.Again || handed {
		b = codec.AppendUint(codec.AppendBool(codec.AppendBool(codec.AppendBool(b, r.Unattended), r.Intact), r.Voids), r.VoidAbove)
	}
	if r.Spent > 0 || r.Again || handed {
		b = codec.AppendBool(codec.AppendUint(b, r.Spent), r.Again)
	}
	if handed { // 4d36357a cannot read that, and so takes the record for lost.
		b = codec.AppendBytes(b, r.HandedTo)
	}
	return b
}

func readRecord(r *codec.Reader) (record Record) {
	r.Tag(tagRecord, "a signer's record")
	record.Lost = r.Bool()
	record.Witnessed = ReadPosition(r)
	record.Recovering = r.Bool()
	record.Gone = codec.List(r, format.MaxValidators, 1, "validators", func(r *codec.Reader) int {
		return r.Int(format.MaxValidators-1, "validator")
	})
	record.Abstain = format.Height(r.Uint())
	for i := range record.BarredRounds {
		record.BarredRounds[i] = r.Int(math.MaxInt32, "rounds")
	}
	for i := range record.Signed {
		record.Signed[i] = ReadStatement(r)
	}
	record.Lock = ReadStatement(r)
	if r.Len() > 0 {
		record.Unattended, record.Intact, record.Voids = r.Bool(), r.Bool(), r.Bool()
		record.VoidAbove = format.Height(r.Uint())
	}
	if r.Len() > 0 {
		record.Spent, record.Again = format.Height(r.Uint()), r.Bool()
	}
	if r.Len() > 0 {
		record.HandedTo = r.Text(math.MaxUint8, "receiver")
	}
	return record
}

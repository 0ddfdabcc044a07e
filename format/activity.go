package format

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
)

// A Subject is what has a history: an application, an account, or one reference or idempotency key of an account.
type Subject struct {
	Application string
	Account     Address
	Reference   uint64
	Key         string
}

// Subjects returns those whose history has a transaction that a part settled with that result. It may repeat them.
//
// One that was refused or expired is in none. Any other is in those of its sender, its parties and its applications,
// and of its reference or key if it used that. One that applied is also in that of each address in its calls and outputs.
func (tx *Tx) Subjects(part Part, result *Result) iter.Seq[Subject] {
	return func(yield func(Subject) bool) {
		outcome := &result.Outcome
		if outcome.Status > Rejected || !yield(Subject{Account: tx.Sender()}) {
			return
		}
		if payment, ok := tx.Payment(); ok && (part != NodePart || result.Marks.UsedReference || !mayPrecedeUse(outcome.Code)) && !yield(payment) {
			return
		}
		for i, leg := range tx.Legs {
			if leg.App != NodeApp && !yield(Subject{Application: leg.App}) || tx.tail != nil && !yield(Subject{Account: tx.Actor(i)}) {
				return
			}
			if outcome.Status == Applied && !yieldCall(tx.Call(i, result.Outputs), yield) {
				return
			}
		}
		for _, output := range result.Outputs {
			if !yieldOutput(output, yield) {
				return
			}
		}
	}
}

// SubjectsBy is [Tx.Subjects], given the transaction's receipt with the outputs.
func (tx *Tx) SubjectsBy(r Receipt) iter.Seq[Subject] {
	return tx.Subjects(r.Part, &Result{r.ID, r.Outcome, r.Outputs, r.Marks()})
}

// MaxWatchedAccounts bounds the accounts that one stream watches.
const MaxWatchedAccounts = 10_000

// ActivityDigest stands for the transactions that some accounts' histories have at one height. It is empty if there are none.
// Nothing signs or commits to it: nodes only compare it.
func ActivityDigest(ids []ID) []byte {
	if len(ids) == 0 {
		return nil
	}
	sum := sha256.New()
	for i := range ids {
		sum.Write(ids[i][:])
	}
	return sum.Sum(nil)
}

// Concerns reports whether a subject is among the transaction's [Tx.SubjectsBy].
func (tx *Tx) Concerns(subject Subject, r Receipt) bool {
	for s := range tx.SubjectsBy(r) {
		if s == subject {
			return true
		}
	}
	return false
}

// MayBeTurnedAway reports whether ordering may have rejected a transaction unrun. Its parties then need not have signed it.
func (r Receipt) MayBeTurnedAway() bool {
	return r.Part == NodePart && r.Outcome.Status == Rejected && !r.Marks().UsedReference && mayPrecedeUse(r.Outcome.Code)
}

// mayPrecedeUse reports whether ordering gives a code to transactions that have not used their reference or key.
func mayPrecedeUse(code string) bool {
	switch code {
	case CodeNotAdopted, CodeUnsupported, CodeUnauthorized, CodeUnknownApplication, CodeSinglesOnly, CodeTooLarge, CodeSuspended,
		CodeUntimely, CodeTableFull, CodeNoCredit, CodeDuplicate, CodeStaleReference:
		return true
	}
	return false
}

func yieldOutput(output Output, yield func(Subject) bool) bool {
	b := make([]byte, 0, 256)
	for item, isEvent := range output.All() {
		if len(item) <= len(Address{}) {
			continue
		}
		if b = append(b[:0], item...); isEvent && !yieldCall(b, yield) || !isEvent && !yieldValues(b, yield) {
			return false
		}
	}
	return true
}

func yieldCall(call []byte, yield func(Subject) bool) bool {
	_, args, err := CutMethod(call)
	return err != nil || yieldValues(args, yield)
}

// yieldValues stops at what is no value.
func yieldValues(b []byte, yield func(Subject) bool) bool {
	for len(b) > len(Address{}) {
		value, rest, err := CutValue(b)
		if err != nil {
			break
		}
		if b = rest; value.Kind == KindAddress && !yield(Subject{Account: value.Address()}) {
			return false
		}
	}
	return true
}

// A Cursor is a point in the order in which transactions are settled. It means the same to every node.
// It lies just before the receipt that has its numbers, so one with only a height lies before all of that height.
type Cursor struct {
	Height  Height
	Part    Part
	Ordered Height
	Index   int
}

// Before returns the point just before the receipt.
func (r Receipt) Before() Cursor { return Cursor{r.Height, r.Part, r.Ordered, r.Index} }

// After returns the point just after the receipt.
func (r Receipt) After() Cursor { return Cursor{r.Height, r.Part, r.Ordered, r.Index + 1} }

// Compare returns -1, 0 or 1 as c lies before, at or after other.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Part, other.Part), cmp.Compare(c.Ordered, other.Ordered), cmp.Compare(c.Index, other.Index))
}

// String returns the four numbers with dots between them, or just the height if the others are zero.
func (c Cursor) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%d.%d.%d", c.Height, c.Part, c.Ordered, c.Index), ".0.0.0")
}

// MarshalText implements [encoding.TextMarshaler].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads what [Cursor.String] wrote. Empty text is the zero cursor.
func (c *Cursor) UnmarshalText(text []byte) error {
	var numbers [4]uint64
	words := strings.SplitN(cmp.Or(string(text), "0"), ".", len(numbers))
	for i, word := range words {
		n, err := strconv.ParseUint(word, 10, 64)
		if numbers[i] = n; err != nil || n > [...]uint64{math.MaxInt64, math.MaxUint8, math.MaxInt64, math.MaxInt32}[i] || len(words) == 2 || len(words) == 3 {
			return fmt.Errorf("%w: a cursor is a height, or height.part.ordered.index, not %.80q", ErrMalformed, text)
		}
	}
	*c = Cursor{Height(numbers[0]), Part(numbers[1]), Height(numbers[2]), int(numbers[3])}
	return nil
}

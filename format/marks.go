package format

import (
	"encoding/binary"

	"tidewater.example/megablock/internal/base/codec"
)

// Marks are what a result says of a transaction beyond its outcome. Only charter format 3 gives any.
//
// A receipt has them as one more sibling in its path. So they cannot be hidden, and a verifier need not know of them.
type Marks struct {
	// RowCharge is the credit that was taken for rows which its reference or its lock legs opened.
	RowCharge uint64
	// UsedReference says that it used its reference or idempotency key, although its code is one that ordering also gives before that.
	UsedReference bool
}

// marksOffset is how many zero bytes begin a sibling that holds marks. No hash has so many.
const marksOffset = len(Hash{}) - 9

func (m Marks) sibling() (s Sibling) {
	copy(s.Hash[marksOffset:], m.append(nil))
	return s
}

func (m Marks) append(b []byte) []byte {
	return codec.AppendBool(binary.BigEndian.AppendUint64(b, m.RowCharge), m.UsedReference)
}

func readMarks(r *codec.Reader) Marks {
	var charge [8]byte
	r.Fill(charge[:])
	m := Marks{binary.BigEndian.Uint64(charge[:]), r.Bool()}
	if m == (Marks{}) {
		r.Fail("marks that say nothing")
	}
	return m
}

// Marks returns those that the receipt's path shows.
func (r Receipt) Marks() (m Marks) {
	path := r.Path
	if r.HasOutputs() {
		path = path[2:]
	}
	if len(path) > 0 && [marksOffset]byte(path[0].Hash[:]) == [marksOffset]byte{} {
		m, _ = codec.Parse(path[0].Hash[marksOffset:], readMarks) // With any others it does not verify.
	}
	return m
}

// MarkRun notes that the transaction of a result in [NodePart] got past ordering's checks, and ran.
func (r *Result) MarkRun(tx *Tx) {
	if r.Outcome.Status == Rejected && mayPrecedeUse(r.Outcome.Code) {
		_, r.Marks.UsedReference = tx.Payment()
	}
}

// encodeMarks returns the elements of the list that follows the results' outputs, and their number.
func (rs Results) encodeMarks() (count int, b []byte) {
	for segment, s := range rs {
		for index := range s.List {
			if marks := s.List[index].Marks; marks != (Marks{}) {
				count, b = count+1, marks.append(codec.AppendUint(codec.AppendUint(b, segment), index))
			}
		}
	}
	return count, b
}

package format

import (
	"cmp"
	"fmt"
	"math"

	"tidewater.example/megablock/internal/base/codec"
)

// Limits on a transcript.
const (
	MaxTranscriptBundles = 1 << 16
	MaxTranscriptBytes   = 8 << 20
)

// A Position finds a transaction in the committed order: the height whose cut
// ordered it, and its index among all the transactions of that cut.
type Position struct {
	Ordered Height
	Index   int
}

// Compare orders positions, oldest first.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Ordered, q.Ordered), cmp.Compare(p.Index, q.Index))
}

func (p Position) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, p.Ordered), p.Index)
}

func readPosition(r *codec.Reader) Position {
	return Position{Ordered: Height(r.Uint()), Index: r.Int(math.MaxInt32, "index")}
}

// A Transcript lists the bundles that a megablock runs, in the order that it
// runs them. It lets every application run its legs without hearing from the
// others.
type Transcript []Entry

// An Entry is one bundle's run.
type Entry struct {
	Bundle Position
	// Purses holds the purse after each leg that its application accepted, from
	// the first leg on. The first leg starts with an empty purse.
	Purses  []Purse
	Outcome Outcome // Applied or Rejected
	// Outputs goes with Purses, even if a later leg was rejected.
	Outputs Outputs
}

// Result returns the result of the entry's bundle, which has that ID.
func (e Entry) Result(id ID) Result {
	if e.Outcome.Status != Applied {
		return Result{ID: id, Outcome: e.Outcome}
	}
	return Result{ID: id, Outputs: e.Outputs}
}

// Encode returns the transcript's encoding.
func (t Transcript) Encode() []byte {
	const typicalEntryBytes = 64 // and as many for its outputs
	tail, count := make([]byte, 0, len(t)*typicalEntryBytes), 0
	for i := range t {
		if t[i].Outputs != nil {
			tail = t[i].Outputs.Append(codec.AppendUint(tail, i))
			count++
		}
	}
	b := append(make([]byte, 0, len(t)*typicalEntryBytes+len(tail)), tagTranscript)
	return appendTail(codec.AppendList(b, t, Entry.Append), count, tail)
}

// Append appends the entry's encoding to b. Its outputs follow all the entries.
func (e Entry) Append(b []byte) []byte {
	return e.Outcome.Append(codec.AppendList(e.Bundle.append(b), e.Purses, Purse.Append))
}

// Digest returns the hash of the encoding, or zero for an empty transcript,
// which is neither sent nor stored.
func (t Transcript) Digest() Hash {
	if len(t) == 0 {
		return Hash{}
	}
	return Sum(t.Encode())
}

// ParseTranscript decodes a transcript. An empty one has no encoding that counts,
// so that only the zero digest names it.
func ParseTranscript(b []byte) (Transcript, error) {
	if len(b) > MaxTranscriptBytes {
		return nil, fmt.Errorf("%w: a transcript of %d bytes", ErrMalformed, len(b))
	}
	return codec.Parse(b, func(r *codec.Reader) Transcript {
		r.Tag(tagTranscript, "a transcript")
		var purses codec.Slab[Purse]
		var outputs codec.Slab[Output]
		var purse purseReader
		t := codec.List(r, MaxTranscriptBundles, 4, "bundles", func(r *codec.Reader) Entry {
			return Entry{
				Bundle:  readPosition(r),
				Purses:  purses.List(r, MaxLegs, 2, "purses", purse.read),
				Outcome: readOutcome(r),
			}
		})
		if len(t) == 0 {
			r.Fail("empty transcript")
		}
		last := -1
		readTail(r, func() {
			i := r.Int(len(t)-1, "entry")
			if t[i].Outputs = readOutputsInto(&outputs, r); i <= last || len(t[i].Outputs) != len(t[i].Purses) {
				r.Fail("the outputs of entry %d are out of order, or not one for each purse", i)
			}
			last = i
		})
		return t
	})
}

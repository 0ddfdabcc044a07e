package signer

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// A Step is what a validator may sign once in a round.
type Step uint8

// The steps, in the order in which a round takes them.
const (
	Propose Step = iota
	Prevote
	Precommit
	stepCount
)

func (s Step) String() string { return [stepCount]string{"proposal", "prevote", "precommit"}[s] }

// A Position is a place for one signature. The zero Position is before all others.
type Position struct {
	Height format.Height
	Round  int
	Step   Step
}

// After reports whether p comes later than q.
func (p Position) After(q Position) bool {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step)) > 0
}

// IsFirst reports whether p is for a first statement: a proposal or prevote of round 0. Those may be made while lower heights
// are undecided, which no [Signer] could allow, so a key with a [Grant] signs them and no record has them. Nothing is below
// height 1, so its prevote is left to the signer.
func (p Position) IsFirst() bool {
	return p.Height > 0 && p.Round == 0 && (p.Step == Propose || p.Step == Prevote && p.Height > 1)
}

func (p Position) String() string {
	return fmt.Sprintf("%v at height %d, round %d", p.Step, p.Height, p.Round)
}

// Append appends the encoding of p.
func (p Position) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, p.Height), p.Round), p.Step)
}

// ReadPosition reads what [Position.Append] wrote.
func ReadPosition(r *codec.Reader) Position { return readPosition(r, stepCount) }

func readPosition(r *codec.Reader, steps Step) Position {
	return Position{
		Height: format.Height(r.Int(math.MaxInt-1, "height")),
		Round:  r.Int(math.MaxInt32-1, "round"),
		Step:   Step(r.Int(int(steps)-1, "step")),
	}
}

// A Block names a block by the hash of its header and by the parts that it is
// sent in. A vote for the zero Block is a nil vote.
type Block struct {
	Hash      format.Hash
	Parts     int
	PartsHash format.Hash
}

// IsNil reports whether b names no block.
func (b Block) IsNil() bool { return b.Parts == 0 }

// Append appends the encoding of b.
func (b Block) Append(out []byte) []byte {
	if out = codec.AppendUint(out, b.Parts); b.IsNil() {
		return out
	}
	return append(append(out, b.Hash[:]...), b.PartsHash[:]...)
}

// ReadBlock reads what [Block.Append] wrote.
func ReadBlock(r *codec.Reader) (b Block) {
	if b.Parts = r.Int(math.MaxInt32, "parts"); !b.IsNil() {
		r.Fill(b.Hash[:])
		r.Fill(b.PartsHash[:])
	}
	return b
}

// A Statement is a proposal or a vote.
type Statement struct {
	Position
	Block Block
	// ValidRound is for proposals: an earlier round in which more than two thirds
	// prevoted the block, or -1.
	ValidRound int
	Time       int64 // Unix nanoseconds: see [TimeOf]
	Signature  [ed25519.SignatureSize]byte
	// Grant names the key of a first statement's signature. If it is empty, that is the consensus key.
	Grant Grant
}

// HasSignature reports whether s has been signed. It checks nothing.
func (s Statement) HasSignature() bool { return s.Signature != [ed25519.SignatureSize]byte{} }

// IsOpening reports whether s has the form of a [Record.Opening]. A [Signer] gives that form
// only to the positions that its record [Record.Reserves], whatever it is asked.
func (s Statement) IsOpening() bool { return s.Step == Precommit && s.Block.IsNil() && s.Time == 0 }

// TimeOf returns the time of a statement that is made at a moment. A moment before 1970 or
// after 2262 gets the nearest time that there is, so that no clock or block can make it wrap.
func TimeOf(moment time.Time) int64 {
	return max(int64(moment.Sub(time.Unix(0, 0))), 1) // Sub saturates
}

// MaxStatementBytes bounds the encoding of a statement.
const MaxStatementBytes = 176 + GrantBytes

// Append appends the encoding of s. Its step says whether a grant follows.
func (s Statement) Append(b []byte) []byte {
	marked := s.Position
	if s.Grant != "" {
		marked.Step += stepCount
	}
	b = s.Block.Append(append(marked.Append(b), s.Grant...))
	if s.Step == Propose {
		b = codec.AppendUint(b, s.ValidRound+1)
	}
	return append(codec.AppendUint(b, uint64(s.Time)), s.Signature[:]...)
}

// ReadStatement reads what [Statement.Append] wrote.
func ReadStatement(r *codec.Reader) (s Statement) {
	if s.Position = readPosition(r, 2*stepCount); s.Step >= stepCount {
		s.Step -= stepCount
		s.Grant = ReadGrant(r)
	}
	s.Block = ReadBlock(r)
	if s.Step == Propose {
		s.ValidRound = r.Int(math.MaxInt32, "valid round") - 1
	}
	s.Time = int64(r.Uint())
	r.Fill(s.Signature[:])
	return s
}

package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/multisum"
)

// From charter format 4 on, the node's head commits to all rows by a binary tree. An account's [RowPlace] spells the way down to its
// page. A subtree is one page unless it has over [PageRows] rows, so the rows alone determine the root.

const (
	// RowsPart is the part of the head that begins with the root of that tree.
	RowsPart = "rows"
	// PageRows is the most rows of a page that lies above [MaxRowDepth].
	PageRows    = 8
	MaxRowDepth = 64

	tagRowPage = 'Q'
)

// RowPlace returns the bits that lead to an account's page, highest first. A one goes right.
func RowPlace(account Address) uint64 {
	sum := Sum(account[:])
	return binary.BigEndian.Uint64(sum[:])
}

// A RowPage is the encodings of some rows, each after its length, by rising account.
type RowPage []byte

// All yields each row's account and its encoding. It stops at what is malformed.
func (p RowPage) All() iter.Seq2[*Address, []byte] {
	return func(yield func(*Address, []byte) bool) {
		for rest := []byte(p); len(rest) > 0; {
			size, n := codec.CutUint(rest)
			if n == 0 || size > uint64(len(rest)-n) {
				return
			}
			row := rest[n:][:size:size]
			_, slotBytes := codec.CutUint(row)
			if rest = rest[n+len(row):]; len(row) < slotBytes+len(Address{}) || !yield((*Address)(row[slotBytes:]), row) {
				return
			}
		}
	}
}

// Find returns the encoding of an account's row, or nil.
func (p RowPage) Find(account Address) []byte {
	for whose, row := range p.All() {
		if *whose == account {
			return row
		}
	}
	return nil
}

// A RowMark stands for a row in its page's hash: its [RowPlace], and the hash of its encoding. So a proof shows nothing of the row's neighbours.
type RowMark [8 + len(Hash{})]byte

func markOf(place uint64, row []byte) (m RowMark) {
	binary.BigEndian.PutUint64(m[:], place)
	*(*Hash)(m[8:]) = Sum(row)
	return m
}

// Marks appends those of the page's rows to a buffer.
func (p RowPage) Marks(marks []RowMark) []RowMark {
	for account, row := range p.All() {
		marks = append(marks, markOf(RowPlace(*account), row))
	}
	return marks
}

// hashMarks returns a page's node in the tree, which is zero if it has no rows.
func hashMarks(marks []RowMark) Hash {
	if len(marks) == 0 {
		return Hash{}
	}
	b := append(make([]byte, 0, 1+PageRows*len(RowMark{})), tagRowPage)
	for i := range marks {
		b = append(b, marks[i][:]...)
	}
	return Sum(b)
}

// A RowHasher computes many hashes of the tree side by side, in about half the time. The zero value is ready.
type RowHasher struct {
	queue multisum.Queue
	sums  [][len(Hash{})]byte
	marks []RowMark
}

// Places appends the [RowPlace] of each account.
func (h *RowHasher) Places(places []uint64, accounts []Address) []uint64 {
	h.sums = slices.Grow(h.sums[:0], len(accounts))[:len(accounts)]
	for i := range accounts {
		h.queue.Add(&h.sums[i], accounts[i][:])
	}
	h.Flush()
	for i := range h.sums {
		places = append(places, binary.BigEndian.Uint64(h.sums[i][:]))
	}
	return places
}

// Page returns a page's node in the tree. It has so many rows.
func (h *RowHasher) Page(p RowPage, rows int) Hash {
	h.sums, h.marks = slices.Grow(h.sums[:0], rows)[:rows], slices.Grow(h.marks[:0], rows)[:rows]
	i := 0
	for account, row := range p.All() {
		h.queue.Add(&h.sums[i], account[:])
		h.queue.Add((*[len(Hash{})]byte)(h.marks[i][8:]), row)
		i++
	}
	h.Flush()
	for i := range h.marks {
		copy(h.marks[i][:8], h.sums[i][:])
	}
	return hashMarks(h.marks)
}

// Branch sets sum to the node above two others, at some time until the next [RowHasher.Flush].
func (h *RowHasher) Branch(sum *Hash, left, right Hash) { queueInner(&h.queue, sum, left, right) }

// Flush writes every sum that is still due.
func (h *RowHasher) Flush() { h.queue.Flush() }

// A RowProof shows an account's row, or that it has none, to whoever has the manifest of that height.
type RowProof struct {
	Head     HeadProof // of [RowsPart]
	Siblings []Hash    // from the root down
	Marks    []RowMark // of the page that they lead to
	// Rows has those of the page that share the account's place: its own if it has one, and almost never another.
	Rows RowPage
}

// Encode returns the proof's encoding.
func (p RowProof) Encode() []byte {
	b := codec.AppendList(codec.AppendBytes(nil, p.Head.Encode()), p.Siblings, func(h Hash, b []byte) []byte { return append(b, h[:]...) })
	return append(codec.AppendList(b, p.Marks, func(m RowMark, b []byte) []byte { return append(b, m[:]...) }), p.Rows...)
}

// ParseRowProof decodes a proof. Nothing in it is true until [RowProof.Verify] has accepted it.
func ParseRowProof(b []byte) (RowProof, error) {
	return codec.Parse(b, func(r *codec.Reader) (p RowProof) {
		var err error
		if p.Head, err = ParseHeadProof(r.Bytes(r.Len(), "head")); err != nil {
			r.Fail("%v", err)
		}
		p.Siblings = codec.List(r, MaxRowDepth, len(Hash{}), "siblings", readHash)
		p.Marks = codec.List(r, r.Len(), len(RowMark{}), "marks", func(r *codec.Reader) (m RowMark) {
			r.Fill(m[:])
			return m
		})
		p.Rows = r.Take(r.Len())
		return p
	})
}

// Verify checks the proof against a manifest's node root. It returns the account's row as its last change left it, or nil if there is none.
func (p RowProof) Verify(account Address, nodeRoot Hash) (*Row, error) {
	node, place := hashMarks(p.Marks), RowPlace(account)
	for depth := len(p.Siblings) - 1; depth >= 0; depth-- {
		if place<<depth>>63 == 0 {
			node = inner(node, p.Siblings[depth])
		} else {
			node = inner(p.Siblings[depth], node)
		}
	}
	atPlace := slices.DeleteFunc(slices.Clone(p.Marks), func(m RowMark) bool { return binary.BigEndian.Uint64(m[:]) != place })
	if !p.Head.Proves(RowsPart, nodeRoot) || !bytes.HasPrefix(p.Head.Value, node[:]) || !slices.Equal(atPlace, p.Rows.Marks(nil)) {
		return nil, errors.New("the proof of a row does not lead to the node's root")
	}
	encoded := p.Rows.Find(account)
	if encoded == nil {
		return nil, nil
	}
	row, err := ParseRow(encoded)
	return &row, err
}

package format

import (
	"encoding/binary"
	"errors"
	"iter"

	"tidewater.example/megablock/internal/base/codec"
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

// Hash returns the page's node in the tree, which is zero if it has no rows.
func (p RowPage) Hash() Hash {
	if len(p) == 0 {
		return Hash{}
	}
	return Sum(append(append(make([]byte, 0, 1024), tagRowPage), p...))
}

// RowBranch returns the node of the tree above two others.
func RowBranch(left, right Hash) Hash { return inner(left, right) }

// A RowProof shows an account's row, or that it has none, to whoever has the manifest of that height.
type RowProof struct {
	Head     HeadProof // of [RowsPart]
	Siblings []Hash    // from the root down
	Page     RowPage
}

// Encode returns the proof's encoding.
func (p RowProof) Encode() []byte {
	b := codec.AppendList(codec.AppendBytes(nil, p.Head.Encode()), p.Siblings, func(h Hash, b []byte) []byte { return append(b, h[:]...) })
	return append(b, p.Page...)
}

// VerifyRow checks an encoded [RowProof] against a manifest's node root. It returns the account's row as its last change left it, or nil if there is none.
func VerifyRow(proof []byte, account Address, nodeRoot Hash) (*Row, error) {
	r := codec.NewReader(proof)
	head, err := ParseHeadProof(r.Bytes(r.Len(), "head"))
	siblings, page := codec.List(r, MaxRowDepth, len(Hash{}), "siblings", readHash), RowPage(r.Take(r.Len()))
	if err := errors.Join(err, r.Close()); err != nil {
		return nil, err
	}
	node, place := page.Hash(), RowPlace(account)
	for depth := len(siblings) - 1; depth >= 0; depth-- {
		if place<<depth>>63 == 0 {
			node = inner(node, siblings[depth])
		} else {
			node = inner(siblings[depth], node)
		}
	}
	if !head.Proves(RowsPart, nodeRoot) || len(head.Value) < len(node) || Hash(head.Value) != node {
		return nil, errors.New("the proof of a row does not lead to the node's root")
	}
	encoded := page.Find(account)
	if encoded == nil {
		return nil, nil
	}
	row, err := ParseRow(encoded)
	return &row, err
}

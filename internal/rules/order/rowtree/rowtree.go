// Package rowtree holds the accounts' rows in the Merkle tree that [format.RowProof] describes.
//
// A tree never changes. One that is made from it shares all that it can, so a megablock that is built early and then dropped
// leaves nothing to undo. Rows are kept in their encoding, which takes half the memory, and has no pointers for the collector to follow.
package rowtree

import (
	"slices"
	"unsafe"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/prefetch"
)

// A Tree is the rows of all accounts that have one. The zero value is empty.
type Tree struct{ root *node }

// A node is a branch if it has children, and otherwise a page. Nil is an empty page.
type node struct {
	children [2]*node
	page     format.RowPage
	hash     format.Hash
}

func (n *node) isBranch() bool { return n != nil && n.page == nil }

func (n *node) rows() format.RowPage {
	if n == nil {
		return nil
	}
	return n.page
}

func (n *node) sum() format.Hash {
	if n == nil {
		return format.Hash{}
	}
	return n.hash
}

// Root returns the hash that commits to all the rows.
func (t Tree) Root() format.Hash { return t.root.sum() }

// descend returns the page of a place, and its depth.
func (t Tree) descend(place uint64) (format.RowPage, int) {
	n, depth := t.root, 0
	for ; n.isBranch(); depth++ {
		n = n.children[place<<depth>>63]
	}
	return n.rows(), depth
}

// Find returns the encoding of an account's row, or nil.
func (t Tree) Find(account format.Address) []byte {
	page, _ := t.descend(format.RowPlace(account))
	return page.Find(account)
}

// abreast is how many ways down are walked together. Nearly every step misses the processor's cache, and so their misses overlap.
const abreast = 32

// descendAll sets each of some nodes, which are at a depth, to the page of a place below it. It
// prefetches those pages, and if asked the siblings on the way, whose hashes a change will need.
func descendAll(nodes []*node, places []uint64, depth int, siblings bool) {
	for more := true; more; depth++ {
		more = false
		for i, n := range nodes {
			if !n.isBranch() {
				continue
			}
			side := places[i] << depth >> 63
			nodes[i], more = n.children[side], true
			if prefetch.At(nodes[i], int(unsafe.Sizeof(*n))); siblings {
				prefetch.At(n.children[1-side], int(unsafe.Sizeof(*n)))
			}
		}
	}
	for _, n := range nodes {
		for page := n.rows(); len(page) > 0; page = page[min(len(page), prefetch.MaxBytes):] {
			prefetch.Bytes(page)
		}
	}
}

// FindAll is [Tree.Find] for many accounts, in under half the time.
func (t Tree) FindAll(accounts []format.Address) (rows [][]byte) {
	rows = make([][]byte, 0, len(accounts))
	var nodes [abreast]*node
	for places := range slices.Chunk(new(format.RowHasher).Places(make([]uint64, 0, len(accounts)), accounts), abreast) {
		for i := range places {
			nodes[i] = t.root
		}
		descendAll(nodes[:len(places)], places, 0, false)
		for _, n := range nodes[:len(places)] {
			rows = append(rows, n.rows().Find(accounts[len(rows)]))
		}
	}
	return rows
}

// Prove returns all of a proof but its Head.
func (t Tree) Prove(account format.Address) (p format.RowProof) {
	n := t.root
	for place := format.RowPlace(account); n.isBranch(); place <<= 1 {
		p.Siblings, n = append(p.Siblings, n.children[1-place>>63].sum()), n.children[place>>63]
	}
	for whose, row := range n.rows().All() {
		if format.RowPlace(*whose) == format.RowPlace(account) {
			p.Rows = codec.AppendBytes(p.Rows, row)
		}
	}
	p.Marks = n.rows().Marks(nil)
	return p
}

// maxSweptBytes bounds what one step of a sweep adds, but for its last page.
const maxSweptBytes = 64 << 20

// Sweep appends whole pages from a place on, until it has added so many rows or [maxSweptBytes], or the places end. It returns the place to go on from, which is zero at the end.
// Pages only ever split, so in a later tree that is still where one begins.
func (t Tree) Sweep(b format.RowPage, from uint64, rows int) (_ format.RowPage, next uint64) {
	for full := len(b) + maxSweptBytes; ; {
		page, depth := t.descend(from)
		for range page.All() {
			rows--
		}
		b, from = append(b, page...), from+uint64(1)<<(format.MaxRowDepth-depth)
		if from == 0 || rows <= 0 || len(b) >= full {
			return b, from
		}
	}
}

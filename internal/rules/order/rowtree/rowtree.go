// Package rowtree holds the accounts' rows in the Merkle tree that [format.RowProof] describes.
//
// A tree never changes. One that is made from it shares all that it can, so a megablock that is built early and then dropped
// leaves nothing to undo. Rows are kept in their encoding, which takes half the memory, and has no pointers for the collector to follow.
package rowtree

import (
	"bytes"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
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

// An entry is a row on its way into a tree.
type entry struct {
	place   uint64
	account *format.Address
	row     []byte
}

// With returns the tree with some rows in place of any that their accounts had. No account may be there twice. It keeps none of their memory.
func (t Tree) With(rows format.RowPage) Tree {
	var entries []entry
	for account, row := range rows.All() {
		entries = append(entries, entry{format.RowPlace(*account), account, row})
	}
	return Tree{t.root.with(entries, 0)}
}

// jobRows is how many rows are worth a goroutine.
const jobRows = 256

// with reorders the entries.
func (n *node) with(entries []entry, depth int) *node {
	if len(entries) == 0 {
		return n
	}
	var children [2]*node
	if n.isBranch() {
		children = n.children
	} else if entries = merge(n.rows(), entries); len(entries) <= format.PageRows || depth == format.MaxRowDepth {
		return newPage(entries)
	}
	left := 0
	for i, e := range entries {
		if e.place<<depth>>63 == 0 {
			entries[i], entries[left] = entries[left], e
			left++
		}
	}
	if min(left, len(entries)-left) < jobRows {
		return newBranch(children[0].with(entries[:left], depth+1), children[1].with(entries[left:], depth+1))
	}
	return bothAtOnce(children, entries[:left], entries[left:], depth+1)
}

func bothAtOnce(children [2]*node, left, right []entry, depth int) *node {
	var beside sync.WaitGroup
	beside.Go(func() { children[0] = children[0].with(left, depth) })
	children[1] = children[1].with(right, depth)
	beside.Wait()
	return newBranch(children[0], children[1])
}

// merge returns some entries, and the rows of a page that they do not replace.
func merge(page format.RowPage, entries []entry) []entry {
	if len(page) == 0 {
		return entries
	}
	all := append(make([]entry, 0, len(entries)+format.PageRows), entries...)
	for account, row := range page.All() {
		if !slices.ContainsFunc(entries, func(e entry) bool { return *e.account == *account }) {
			all = append(all, entry{account: account, row: row})
		}
	}
	if len(all) > format.PageRows { // Only a page that splits needs their places.
		for i := len(entries); i < len(all); i++ {
			all[i].place = format.RowPlace(*all[i].account)
		}
	}
	return all
}

func newPage(entries []entry) *node {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.account[:], b.account[:]) })
	page := make([]byte, 0, 1024)
	for _, e := range entries {
		page = codec.AppendBytes(page, e.row)
	}
	return &node{page: bytes.Clone(page), hash: format.RowPage(page).Hash()}
}

func newBranch(left, right *node) *node {
	return &node{children: [2]*node{left, right}, hash: format.RowBranch(left.sum(), right.sum())}
}

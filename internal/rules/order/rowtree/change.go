package rowtree

import (
	"bytes"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// An entry is a row on its way into a tree.
type entry struct {
	place   uint64
	account *format.Address
	row     []byte
}

// With returns the tree with some rows in place of any that their accounts had. No account may be there twice. It keeps none of their memory.
func (t Tree) With(rows format.RowPage) Tree {
	var (
		entries  []entry
		accounts []format.Address
	)
	for account, row := range rows.All() {
		entries, accounts = append(entries, entry{account: account, row: row}), append(accounts, *account)
	}
	if len(entries) == 0 {
		return t
	}
	j := new(job)
	for i, place := range j.hasher.Places(nil, accounts) {
		entries[i].place = place
	}
	return Tree{j.run(t.root, entries, 0)}
}

// jobRows is how many rows are worth a goroutine.
const jobRows = 256

// A job changes a subtree on one goroutine. It hashes its branches last, a level at a time.
type job struct {
	hasher   format.RowHasher
	branches [format.MaxRowDepth][]*node // by depth
	merged   []entry                     // scratch
	page     []byte                      // scratch
}

func (j *job) run(n *node, entries []entry, depth int) *node {
	n = j.with(n, entries, depth, false)
	for _, level := range slices.Backward(j.branches[depth:]) {
		for _, b := range level {
			j.hasher.Branch(&b.hash, b.children[0].sum(), b.children[1].sum())
		}
		j.hasher.Flush()
	}
	return n
}

// with reorders the entries. Unless the ways to them have been prefetched, it does that once they are few.
func (j *job) with(n *node, entries []entry, depth int, prefetched bool) *node {
	if len(entries) == 0 {
		return n
	}
	if !prefetched && len(entries) <= abreast {
		var (
			nodes  [abreast]*node
			places [abreast]uint64
		)
		for i, e := range entries {
			nodes[i], places[i] = n, e.place
		}
		descendAll(nodes[:len(entries)], places[:], depth, true)
		prefetched = true
	}
	b := new(node)
	if n.isBranch() {
		b.children = n.children
	} else if entries = j.merge(n.rows(), entries); len(entries) <= format.PageRows || depth == format.MaxRowDepth {
		j.fill(b, entries)
		return b
	}
	left := 0
	for i, e := range entries {
		if e.place<<depth>>63 == 0 {
			entries[i], entries[left] = entries[left], e
			left++
		}
	}
	if min(left, len(entries)-left) < jobRows {
		b.children = [2]*node{j.with(b.children[0], entries[:left], depth+1, prefetched), j.with(b.children[1], entries[left:], depth+1, prefetched)}
	} else {
		b.setBothAtOnce(entries[:left], entries[left:], depth+1)
	}
	j.branches[depth] = append(j.branches[depth], b)
	return b
}

func (n *node) setBothAtOnce(left, right []entry, depth int) {
	var beside sync.WaitGroup
	beside.Go(func() { n.children[0] = new(job).run(n.children[0], left, depth) })
	n.children[1] = new(job).run(n.children[1], right, depth)
	beside.Wait()
}

// merge returns some entries, and the rows of a page that they do not replace. If those fit a page, they last until the next call.
func (j *job) merge(page format.RowPage, entries []entry) []entry {
	if len(page) == 0 {
		return entries
	}
	j.merged = append(j.merged[:0], entries...)
	for account, row := range page.All() {
		if !slices.ContainsFunc(entries, func(e entry) bool { return *e.account == *account }) {
			j.merged = append(j.merged, entry{account: account, row: row})
		}
	}
	if len(j.merged) <= format.PageRows {
		return j.merged
	}
	for i := len(entries); i < len(j.merged); i++ { // Only a page that splits needs their places.
		j.merged[i].place = format.RowPlace(*j.merged[i].account)
	}
	return slices.Clone(j.merged)
}

// fill makes a node the page of some entries.
func (j *job) fill(n *node, entries []entry) {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.account[:], b.account[:]) })
	j.page = j.page[:0]
	for _, e := range entries {
		j.page = codec.AppendBytes(j.page, e.row)
	}
	n.page, n.hash = bytes.Clone(j.page), j.hasher.Page(j.page, len(entries))
}

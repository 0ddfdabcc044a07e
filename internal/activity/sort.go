package activity

import (
	"math/bits"
	"slices"
)

// fewPostings are sorted quicker by comparing them.
const fewPostings = 24

// sortPostings sorts by [posting.compare], given room for as many. It deals them out by the highest eight bits in which
// any differ, and then sorts each pile. Dealing keeps their order, in which a busy subject's are mostly sorted already.
func sortPostings(postings, scratch []posting) {
	if len(postings) <= fewPostings {
		slices.SortFunc(postings, posting.compare)
		return
	}
	var keys, places uint64 // the bits that differ
	sorted := true
	for i, p := range postings[1:] {
		before := postings[i]
		keys, places = keys|(p.key^before.key), places|uint64(p.place^before.place)
		sorted = sorted && before.compare(p) <= 0
	}
	if sorted {
		return
	}
	if keys != 0 {
		places = 0
	}
	shift := max(bits.Len64(keys|places)-8, 0)
	pile := func(p posting) uint8 { return uint8((p.key&keys | uint64(p.place)&places) >> shift) }

	var next [256]int // by pile: its size, then its next free place, and so at last its end
	for _, p := range postings {
		next[pile(p)]++
	}
	start := 0
	for i, size := range &next {
		next[i], start = start, start+size
	}
	for _, p := range append(scratch[:0], postings...) {
		at := &next[pile(p)]
		postings[*at] = p
		*at++
	}
	start = 0
	for _, end := range &next {
		if end-start > 1 {
			sortPostings(postings[start:end], scratch)
		}
		start = end
	}
}

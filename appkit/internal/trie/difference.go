package trie

import (
	"bytes"
	"iter"
	"slices"

	"tidewater.example/megablock/internal/base/prefetch"
)

// This file compares two trees of a forest. Their nodes are long out of the cache, so it
// goes down a level at a time where it can, which lets the misses overlap.

// A difference is two unlike subtrees, either of which may be zero, at the same place in an older tree and a newer.
type difference struct {
	was, is ref
	index   int // among the children of a region
}

// children appends the differences between the children of a region, in order.
func (a *arena) children(list []difference, of difference, region Region) []difference {
	var buffers [2][Fanout]difference
	var nodes [2 * Fanout]*node
	level, depth := append(buffers[1][:0], difference{was: of.was, is: of.is}), region.depth()
	for i := range levelBits {
		next := buffers[i%2][:0]
		for _, d := range level {
			was, is := a.halves(d.was, depth+i), a.halves(d.is, depth+i)
			for side := range 2 {
				if was[side] != is[side] {
					next = append(next, difference{was[side], is[side], 2*d.index + side})
				}
			}
		}
		a.expectAll(nodes[:0], next)
		level = next
	}
	return append(list, level...)
}

// expectAll prefetches the nodes of differences, and returns the scratch.
func (a *arena) expectAll(scratch []*node, differences []difference) []*node {
	for _, d := range differences {
		scratch = append(scratch, a.node(d.was), a.node(d.is))
	}
	prefetch.Each(scratch, nodeBytes)
	return scratch[:0]
}

// ChangedSince yields the summary that each group and bucket has in an older tree of the same forest, where t
// differs: by its parent, and its index there. The bytes are lent for the call.
func (t *Tree) ChangedSince(older *Tree, yield func(parent Region, index byte, summary []byte)) {
	a, summary := &t.forest.arena, make([]byte, 0, summaryBytes)
	var groups, buckets [Fanout]difference
	for _, group := range a.children(groups[:0], difference{was: older.root, is: t.root}, 0) {
		yield(0, byte(group.index), a.appendSummary(summary, group.was))
		region := Region(0).Child(group.index)
		for _, bucket := range a.children(buckets[:0], group, region) {
			yield(region, byte(bucket.index), a.appendSummary(summary, bucket.was))
		}
	}
}

// warmBuckets is how many buckets are fetched together. What a save changes in them fits the second-level cache.
const warmBuckets = 16

// TipsSince yields, in the order of their paths, the tips of t that older lacks, and a change without a value
// for each path at which only older has one. Older is a held tree of the same forest, or nil for all tips.
// It reads no page. The bytes are lent for the call.
func (t *Tree) TipsSince(older *Tree) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		c, whole := comparison{arena: &t.forest.arena}, difference{is: t.root}
		if older != nil {
			whole.was = older.root
		}
		var buckets [Fanout]difference
		for _, group := range c.children(nil, whole, 0) {
			for some := range slices.Chunk(c.children(buckets[:0], group, Region(0).Child(group.index)), warmBuckets) {
				c.warm(some)
				for _, bucket := range some {
					if !c.tipsOf(bucket, yield) {
						return
					}
				}
			}
		}
	}
}

// A comparison has the buffers with which tips are compared.
type comparison struct {
	*arena
	was, is     walk
	level, next []difference
	nodes       []*node
	stub        [encodedStubBytes]byte
}

// warm prefetches most of the nodes in which some subtrees differ.
func (c *comparison) warm(differences []difference) {
	for c.level = append(c.level[:0], differences...); len(c.level) > 0; c.level, c.next = c.next, c.level[:0] {
		for _, d := range c.level {
			c.warmBelow(d)
		}
		c.nodes = c.expectAll(c.nodes, c.next)
	}
}

func (c *comparison) warmBelow(d difference) {
	if was, is := c.node(d.was), c.node(d.is); d.was != 0 && d.is != 0 && was.bit() == is.bit() && !is.isLeaf() {
		for side := range 2 {
			if was.child[side] != is.child[side] {
				c.next = append(c.next, difference{was: was.child[side], is: is.child[side]})
			}
		}
		return
	}
	// Their shapes differ. Nodes are not matched, so of a large subtree most would be fetched in vain.
	for _, r := range [2]ref{d.was, d.is} {
		switch n := c.node(r); {
		case r == 0:
		case n.isLeaf():
			c.nodes = append(c.nodes, n.beyond())
		case n.extent() <= pageWeight || d.was == 0:
			c.next = append(c.next, difference{is: n.child[0]}, difference{is: n.child[1]})
		}
	}
}

func (c *comparison) tipsOf(d difference, yield func(Change) bool) bool {
	c.was, c.is = c.was.from(d.was), c.is.from(d.is)
	for len(c.was)+len(c.is) > 0 {
		if len(c.was) > 0 && len(c.is) > 0 && c.was.next() == c.is.next() {
			c.was.skip()
			c.is.skip()
		} else if before, after := c.nextBit(c.was), c.nextBit(c.is); before < after {
			c.was.enter(c.arena)
		} else if after < pathBits {
			if before == after { // Then a child that they share is skipped unread, which spares a cache miss.
				c.was.enter(c.arena)
			}
			c.is.enter(c.arena)
		} else if !yield(c.takeFirst()) {
			return false
		}
	}
	return true
}

func (c *comparison) nextBit(w walk) int {
	if len(w) == 0 {
		return pathBits
	}
	return c.node(w.next()).bit()
}

// takeFirst takes the tip that comes first from the two walks, each of which is at a tip or has ended.
func (c *comparison) takeFirst() Change {
	var gone, come Change
	order := 1
	if len(c.is) > 0 {
		if n := c.node(c.is.next()); n.isStub() {
			come = n.stub().change(c.stub[:0])
		} else {
			come = Change{PathOf(n.key()), n.key(), n.value()}
		}
	}
	if len(c.was) > 0 {
		if n := c.node(c.was.next()); len(come.Key) > 0 && bytes.Equal(n.key(), come.Key) {
			order = 0
		} else if gone.Path, order = n.path(), -1; len(c.is) > 0 {
			order = bytes.Compare(gone.Path[:], come.Path[:])
		}
	}
	if order <= 0 {
		c.was.skip()
	}
	if order < 0 {
		return gone
	}
	c.is.skip()
	return come
}

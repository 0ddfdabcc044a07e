package trie

import "tidewater.example/megablock/internal/base/prefetch"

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

// A warmer has the buffers with which the nodes of a difference are prefetched.
type warmer struct {
	*arena
	level, next []difference
	nodes       []*node
}

// warm prefetches most of the nodes in which two subtrees differ.
func (c *warmer) warm(top difference) {
	for c.level = append(c.level[:0], top); len(c.level) > 0; c.level, c.next = c.next, c.level[:0] {
		for _, d := range c.level {
			c.warmBelow(d)
		}
		c.nodes = c.expectAll(c.nodes, c.next)
	}
}

func (c *warmer) warmBelow(d difference) {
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

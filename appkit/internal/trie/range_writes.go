package trie

// This file compares one range in two states, by their hashes.

import (
	"bytes"
	"errors"
	"slices"
)

// ErrNoRoom ends a comparison that has met more than a reply can hold. A [Past] may return it too.
var ErrNoRoom = errors.New("too much has changed")

// A collector gathers copies of one state's leaves, without their paths.
type collector struct {
	*Reader
	leaves []Change
	data   []byte // in which the last of them lie
	room   int    // in bytes; negative from the start for no limit
}

// all gathers the leaves under a node, which may be nil.
func (c *collector) all(n *Node) error {
	if n == nil {
		return nil
	}
	if n.IsLeaf() {
		size := len(n.Key) + len(n.Value)
		if c.room >= 0 && c.room < size {
			return ErrNoRoom
		}
		if cap(c.data)-len(c.data) < size {
			c.data = make([]byte, 0, max(size, min(2*cap(c.data), 64<<10)))
		}
		c.data = append(append(c.data, n.Key...), n.Value...)
		data := slices.Clip(c.data[len(c.data)-size:])
		c.leaves, c.room = append(c.leaves, Change{Key: data[:len(n.Key)], Value: data[len(n.Key):]}), c.room-size
		return nil
	}
	for side := range 2 {
		child, err := c.child(n, side)
		if err == nil {
			err = c.all(&child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// halves divides a subtree, whose paths agree before a bit, by their side at that bit. It leaves out a child that has the given hash.
func (c *collector) halves(n *Node, bit int, shared *[2]Hash) (halves [2]*Node, _ error) {
	if n.span() > bit {
		_, leaf, err := c.search(nil, *n, func(int) int { return 0 })
		halves[new(PathOf(leaf.Key)).side(bit)] = n
		return halves, err
	}
	for side := range 2 {
		if n.Children[side] != shared[side] {
			child, err := c.child(n, side)
			if err != nil {
				return halves, err
			}
			halves[side] = &child
		}
	}
	return halves, nil
}

// gatherDifference has each collector gather at least the leaves of its subtree that the other's lacks. Either subtree may be nil.
func gatherDifference(older, newer *collector, was, is *Node) error {
	switch {
	case was != nil && is != nil && was.hash() == is.hash():
		return nil
	case was == nil || is == nil || was.IsLeaf() && is.IsLeaf():
		return errors.Join(older.all(was), newer.all(is))
	}
	bit := min(was.span(), is.span())
	var wasChildren, isChildren [2]Hash
	if was.span() == is.span() {
		wasChildren, isChildren = was.Children, is.Children
	}
	before, err := older.halves(was, bit, &isChildren)
	if err != nil {
		return err
	}
	after, err := newer.halves(is, bit, &wasChildren)
	for side := 0; side < 2 && err == nil; side++ {
		err = gatherDifference(older, newer, before[side], after[side])
	}
	return err
}

// writesSince returns the net writes that lead to a range, which has that top, from an earlier state.
func (r *Reader) writesSince(earlier *Reader, within Range, top *Node) ([]Change, error) {
	t, err := earlier.locate(within)
	if err != nil {
		return nil, err
	}
	was := &t.top
	if t.empty {
		was = nil
	}
	older, newer := &collector{Reader: earlier, room: 2 * MaxRangeBytes}, &collector{Reader: r, room: MaxRangeBytes}
	if err := gatherDifference(older, newer, was, top); err != nil {
		return nil, err
	}
	SetPaths(older.leaves)
	SetPaths(newer.leaves)
	return Difference(Sorted(older.leaves), Sorted(newer.leaves)), nil
}

// Difference returns the changes that lead from some sorted entries to others.
func Difference(old, entries []Change) (changes []Change) {
	for len(old)+len(entries) > 0 {
		switch {
		case len(entries) == 0 || len(old) > 0 && bytes.Compare(old[0].Path[:], entries[0].Path[:]) < 0:
			changes, old = append(changes, Change{Path: old[0].Path, Key: old[0].Key}), old[1:]
		case len(old) == 0 || old[0].Path != entries[0].Path:
			changes, entries = append(changes, entries[0]), entries[1:]
		default:
			if !bytes.Equal(old[0].Value, entries[0].Value) {
				changes = append(changes, entries[0])
			}
			old, entries = old[1:], entries[1:]
		}
	}
	return changes
}

// Merged returns sorted changes with the effect of some older ones and then some newer. It also reports whether each of
// the newer changes something, if the older are all the entries that there were.
func Merged(older, newer []Change) (merged []Change, effective bool) {
	merged, effective = make([]Change, 0, len(older)+len(newer)), true
	for _, c := range newer {
		for len(older) > 0 && bytes.Compare(older[0].Path[:], c.Path[:]) < 0 {
			merged, older = append(merged, older[0]), older[1:]
		}
		var before []byte
		if len(older) > 0 && older[0].Path == c.Path {
			before, older = older[0].Value, older[1:]
		}
		merged, effective = append(merged, c), effective && !bytes.Equal(before, c.Value)
	}
	return append(merged, older...), effective
}

// Changed returns how many keys the [Tree.Apply] that has made t has really changed. The tree must not have been the head.
func (t *Tree) Changed() (count int) {
	for _, piece := range t.diff.undo {
		for ; len(piece) > 0; count++ {
			_, _, piece, _ = CutPair(piece) // It wrote them itself.
		}
	}
	return count
}

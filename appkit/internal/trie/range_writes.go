package trie

// This file compares one range in two states, by their hashes.

import (
	"bytes"
	"errors"
)

// errNoRoom ends a comparison that has met more than a reply can hold.
var errNoRoom = errors.New("too much has changed")

// A collector gathers copies of one state's leaves, without their paths.
type collector struct {
	*Reader
	leaves []Change
	room   int // in bytes; negative from the start for no limit
}

// all gathers the leaves under a node, which may be nil.
func (c *collector) all(n *Node) error {
	if n == nil {
		return nil
	}
	if n.IsLeaf() {
		size := len(n.Key) + len(n.Value)
		if c.room >= 0 && c.room < size {
			return errNoRoom
		}
		data := append(append(make([]byte, 0, size), n.Key...), n.Value...)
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

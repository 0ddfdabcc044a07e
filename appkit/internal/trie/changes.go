package trie

// This file compares and merges sorted changes.

import "bytes"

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

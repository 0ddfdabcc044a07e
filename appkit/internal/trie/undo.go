package trie

// An Undo takes a tree back to an earlier one. Its pieces, joined or not, are
// entries as [AppendEntry] writes them, in which an empty value stands for
// absence, and a later entry overrides an earlier one.
type Undo [][]byte

// Revert returns the tree that undo leads to, which the caller must release.
func (t *Tree) Revert(undo Undo) (*Tree, error) {
	var changes []Change
	for _, piece := range undo {
		for len(piece) > 0 {
			c, rest, err := cutChange(piece)
			if err != nil {
				return nil, err
			}
			changes, piece = append(changes, c), rest
		}
	}
	return t.Apply(Sorted(changes)), nil
}

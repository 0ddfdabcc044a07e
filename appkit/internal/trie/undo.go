package trie

const typicalEntryBytes = 64

// An Undo takes a tree back to an earlier one. Its pieces, joined or not, are
// entries as [AppendEntry] writes them, in which an empty value stands for
// absence, and a later entry overrides an earlier one.
type Undo [][]byte

// Bytes returns the size of its entries.
func (u Undo) Bytes() (size int) {
	for _, piece := range u {
		size += len(piece)
	}
	return size
}

// Changes returns the undo as [Tree.Apply] takes it, without copying keys or values.
func (u Undo) Changes() ([]Change, error) {
	changes, err := u.AppendEntries(make([]Change, 0, u.Bytes()/typicalEntryBytes))
	return Sorted(changes), err
}

// AppendEntries appends its entries as they come, without copying keys or values.
func (u Undo) AppendEntries(changes []Change) ([]Change, error) {
	first := len(changes)
	for _, piece := range u {
		for len(piece) > 0 {
			key, value, rest, err := CutPair(piece)
			if err != nil {
				return nil, err
			}
			changes, piece = append(changes, Change{Key: key, Value: value}), rest
		}
	}
	SetPaths(changes[first:])
	return changes, nil
}

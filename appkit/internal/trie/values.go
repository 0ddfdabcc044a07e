package trie

import (
	"bytes"
	"slices"

	"tidewater.example/megablock/internal/base/prefetch"
)

// Fill gives each change the value that its key has in t, lent until t is released. It may read
// the disk, and then does least if they are [Sorted].
func (t *Tree) Fill(changes []Change) error {
	var buffer [MaxExpected]search
	for changes := range slices.Chunk(changes, len(buffer)) {
		searches := buffer[:len(changes)]
		for i := range searches {
			searches[i].path = changes[i].Path
		}
		t.descend(searches)
		for i := range searches {
			prefetch.At(searches[i].at, nodeBytes+2*len(changes[i].Key))
		}
		for i := range searches {
			c, n := &changes[i], searches[i].at
			if c.Value = nil; n.isStub() && new(n.stub()).covers(&c.Path) {
				part, err := t.read(n)
				if err != nil {
					return err
				}
				c.Value = bytes.Clone(part.get(&c.Path, c.Key)) // It would keep the whole page in memory.
			} else if bytes.Equal(n.key(), c.Key) {
				c.Value = n.value()
			}
		}
	}
	return nil
}

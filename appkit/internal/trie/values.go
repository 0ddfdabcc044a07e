package trie

import (
	"bytes"
	"slices"

	"tidewater.example/megablock/internal/base/prefetch"
)

// Fill gives each change the value that its key has in t, lent until t is released. It may read
// the disk, and then does least if they are [Sorted]. The searches go down together, so that their cache misses overlap.
func (t *Tree) Fill(changes []Change) error {
	a := &t.forest.arena
	var buffer [MaxExpected]*node
	for changes := range slices.Chunk(changes, len(buffer)) {
		at := buffer[:len(changes)]
		for i := range at {
			at[i] = a.node(t.root)
		}
		for moved := true; moved; prefetch.Each(at, nodeBytes+unitBytes) {
			moved = false
			for i, n := range at {
				if !n.isLeaf() {
					at[i], moved = a.node(n.child[changes[i].Path.side(n.bit())]), true
				}
			}
		}
		for i, n := range at {
			c := &changes[i]
			if c.Value = nil; n.isStub() {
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

package store

import (
	"bytes"

	"tidewater.example/megablock/appkit/internal/trie"
)

// genesisWrites is how many writes of a genesis are hashed together. Fewer would
// rehash the upper levels more often; these take about 100 MB while they wait.
const genesisWrites = 1 << 19

// A Genesis is the state at height zero, being written. Its methods are those of
// a [Draft], but it has no undo and is for one goroutine.
type Genesis struct {
	forest *trie.Forest
	writes *layer
}

// Get returns a copy of the key's value, or nil if it has none.
func (g *Genesis) Get(key []byte) []byte {
	if value, written := g.writes.find(hashKey(key), key); written {
		return bytes.Clone(value)
	}
	return g.forest.Get(key)
}

// Set is like [Draft.Set].
func (g *Genesis) Set(key, value []byte) {
	mustFit(key, value)
	g.writes.add(hashKey(key), key, value)
	if len(g.writes.log) == genesisWrites {
		g.forest.Extend(stack{g.writes}.changes())
		g.writes = newLayer(genesisWrites, len(g.writes.data))
	}
}

func writeGenesis(forest *trie.Forest, write func(*Genesis) error) error {
	g := &Genesis{forest: forest, writes: newLayer(0, 0)}
	if err := write(g); err != nil {
		return err
	}
	forest.Extend(stack{g.writes}.changes())
	return nil
}

package trie

import (
	"errors"

	"tidewater.example/megablock/internal/app/proof"
)

// restoredTips is how many tips are hashed together.
const restoredTips = 1 << 15

// A Restorer makes a forest whose head has the tips that it is given.
type Restorer struct {
	forest *Forest
	shards shelf
	tips   []Change
}

// Restore begins a forest that caches so many bytes of pages and of ways through them, and calls failed, on
// any goroutine, if it cannot read one. The caller must call Finish or Abandon.
func Restore(cacheBytes int, failed func(error)) *Restorer {
	f := newForest()
	f.pages.limit, f.ways.limit, f.failed = cacheBytes/4, cacheBytes-cacheBytes/4, failed
	return &Restorer{forest: f}
}

// Add takes the next tips in the order of their paths, and keeps their bytes for a while.
func (r *Restorer) Add(tips []Change) {
	for i := range tips {
		if index := tips[i].Path.Shard(); tips[i].IsStub() {
			r.shards.count(index, r.shards.pagesOf[index]+1)
		}
	}
	if r.tips = append(r.tips, tips...); len(r.tips) >= restoredTips {
		r.forest.Extend(r.tips)
		r.tips = r.tips[:0]
	}
}

// Shelve takes the file in which the stubs of a shard are found.
func (r *Restorer) Shelve(index int, shard *Shard) { r.shards.put(index, shard) }

// Abandon frees what it has made.
func (r *Restorer) Abandon() { r.forest.Close() }

// Finish returns the forest. Stubs do not tell the size of their records, so it is told that of all.
func (r *Restorer) Finish(size Size) (*Forest, error) {
	f := r.forest
	f.Extend(r.tips)
	if f.head.size = size; r.shards.shards != [Shards]*Shard{} {
		f.head.shards = new(r.shards)
	}
	if f.head.root == 0 {
		f.Close()
		return nil, errors.New("the state is empty")
	}
	return f, nil
}

// Anchor returns the entry that every state has.
func Anchor() Change {
	key := []byte(proof.AnchorKey)
	return Change{PathOf(key), key, []byte(proof.AnchorValue)}
}

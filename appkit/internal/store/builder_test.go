package store

import (
	"fmt"
	"testing"

	"tidewater.example/megablock/appkit/internal/trie"
)

func TestTheCacheOfPagesFollowsTheMemoryThatAStateMayTake(t *testing.T) {
	for _, memory := range []int64{32 << 20, 96 << 20, 384 << 20, 4 << 30} {
		if cache := cacheBytes(memory); 3*int64(cache) > memory {
			t.Errorf("with %d MiB for the state, the cache alone may take %d", memory>>20, 3*cache>>20)
		}
	}
}

func TestAStateThatJustFitsItsMemoryHasNoPages(t *testing.T) {
	const keysEachShard, recordBytes = 2000, 250
	sizes := make([]int64, trie.Shards)
	for i := range keysEachShard * trie.Shards {
		path := trie.PathOf(fmt.Append(nil, i))
		sizes[path.Shard()] += recordBytes
	}
	for percent, wantPages := range map[int64]bool{101: false, 99: true} {
		whole := keysEachShard * trie.Shards * recordBytes * percent / 100
		b, kept, paged := newBuilder(nil, whole*4/5, nil), int64(0), false
		for _, size := range sizes {
			if b.keeps(size) {
				kept += size
			} else {
				paged = true
			}
		}
		if b.restorer.Abandon(); paged != wantPages || kept > whole {
			t.Errorf("with %d%% of the room that it needs, it keeps %d of %d bytes, and paged is %t", percent, kept, whole, paged)
		}
	}
}

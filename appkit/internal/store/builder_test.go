package store

import "testing"

func TestTheCacheOfPagesFollowsTheMemoryThatAStateMayTake(t *testing.T) {
	for _, memory := range []int64{32 << 20, 96 << 20, 384 << 20, 4 << 30} {
		if cache := cacheBytes(memory); 3*int64(cache) > memory {
			t.Errorf("with %d MiB for the state, the cache alone may take %d", memory>>20, 3*cache>>20)
		}
	}
}

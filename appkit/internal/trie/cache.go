package trie

import "sync"

// A cache keeps the values that were added last. When its newer half is full, the older is dropped.
type cache[K comparable, V interface{ bytes() int }] struct {
	limit int // in bytes

	mu           sync.Mutex
	newer, older map[K]V
	bytes        int // of newer
}

// get returns the zero value if the key has none.
func (c *cache[K, V]) get(key K) V {
	c.mu.Lock()
	defer c.mu.Unlock()
	if value, ok := c.newer[key]; ok {
		return value
	}
	return c.older[key]
}

func (c *cache[K, V]) add(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || c.bytes > c.limit/2 {
		c.newer, c.older, c.bytes = make(map[K]V, len(c.newer)), c.newer, 0
	}
	c.newer[key] = value
	c.bytes += value.bytes()
}

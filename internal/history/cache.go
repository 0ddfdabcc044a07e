package history

import (
	"container/list"
	"maps"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// Bounds on the caches. The seconds are at Tidewater's 30,000 transactions a second.
const (
	cachedHeights     = 64
	cachedSmallBytes  = 4 << 20  // certificates, and again summaries
	cachedRecordBytes = 16 << 20 // 17 s
	cachedBatchBytes  = 64 << 20 // 7 s; lets the applications of a replay share one parse
	cachedResultBytes = 64 << 20 // 15 s, with their Merkle trees
)

type subBlockKey struct {
	height format.Height
	part   format.Part
}

// forget empties the caches of the heights up to through.
func (s *Store) forget(through format.Height) {
	stale := func(height format.Height) bool { return height <= through }
	s.summaries.forget(stale)
	s.certificates.forget(stale)
	s.records.forget(stale)
	s.batches.forget(stale)
	s.results.forget(func(key subBlockKey) bool { return stale(key.height) })
}

func certificateBytes(c *certificate.Certificate) int { return 2 * len(c.Bytes) }

func recordBytes(r *order.Record) int {
	bytes := r.Size() + 5*len(r.Placement.Skipped) // An index takes 8 bytes, and not 3.
	for _, piece := range r.Pieces() {
		bytes += len(piece.Bytes)
	}
	return bytes
}

func batchBytes(batches []*format.Batch) (bytes int) {
	const parsedTxBytes = 128
	for _, batch := range batches {
		bytes += len(batch.Bytes) + len(batch.Txs)*parsedTxBytes
	}
	return bytes
}

func resultBytes(results format.Results) int {
	const resultAndTreeBytes = 96 + 64
	// Outputs keep the encoding that they were parsed from.
	return countResults(results)*resultAndTreeBytes + resultsBytes(results)
}

func countResults(results format.Results) (count int) {
	for _, segment := range results {
		count += len(segment.List)
	}
	return count
}

// A cache keeps the values that were used last, and loads each only once however
// many ask. It always has room for one. Whoever changes a value on disk
// must then have the cache forget it.
type cache[K comparable, V any] struct {
	maxCount, maxBytes int
	measure            func(V) int

	mu      sync.Mutex
	byKey   map[K]*list.Element
	byUse   list.List // of cached[K, V], the last used first
	bytes   int
	loading map[K]func() (V, error)
	changes int // calls of forget, after which a load in progress may be stale
}

type cached[K comparable, V any] struct {
	key   K
	value V
	bytes int
}

func newCache[K comparable, V any](maxCount, maxBytes int, measure func(V) int) *cache[K, V] {
	return &cache[K, V]{
		maxCount: maxCount, maxBytes: maxBytes, measure: measure,
		byKey: map[K]*list.Element{}, loading: map[K]func() (V, error){},
	}
}

func (c *cache[K, V]) get(key K, load func() (V, error)) (V, error) {
	c.mu.Lock()
	if element, ok := c.byKey[key]; ok {
		defer c.mu.Unlock()
		c.byUse.MoveToFront(element)
		return element.Value.(cached[K, V]).value, nil
	}
	shared, ok := c.loading[key]
	if !ok {
		changes := c.changes
		shared = sync.OnceValues(func() (V, error) {
			value, err := load()
			c.mu.Lock()
			defer c.mu.Unlock()
			if err == nil && changes == c.changes {
				c.add(key, value)
			}
			delete(c.loading, key)
			return value, err
		})
		c.loading[key] = shared
	}
	c.mu.Unlock()
	return shared()
}

func (c *cache[K, V]) put(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, value)
}

func (c *cache[K, V]) forget(stale func(K) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes++
	maps.DeleteFunc(c.loading, func(key K, _ func() (V, error)) bool { return stale(key) })
	for key, element := range c.byKey {
		if stale(key) {
			c.remove(element)
		}
	}
}

func (c *cache[K, V]) add(key K, value V) {
	if _, ok := c.byKey[key]; ok {
		return
	}
	entry := cached[K, V]{key, value, c.measure(value)}
	c.byKey[key] = c.byUse.PushFront(entry)
	c.bytes += entry.bytes
	for c.byUse.Len() > c.maxCount || c.bytes > c.maxBytes && c.byUse.Len() > 1 {
		c.remove(c.byUse.Back())
	}
}

func (c *cache[K, V]) remove(element *list.Element) {
	entry := c.byUse.Remove(element).(cached[K, V])
	delete(c.byKey, entry.key)
	c.bytes -= entry.bytes
}

// Package prefetch asks the processor for memory that will soon be needed, and
// does not wait for it. A store spends more time on cache misses than on
// hashing, unless they overlap with each other and with that work.
package prefetch

import "unsafe"

const (
	lineBytes = 64
	// MaxBytes is the most that one call prefetches. There the processor's own prefetcher has caught on.
	MaxBytes = 4 * lineBytes
)

// At prefetches size bytes from p on, which need not all be valid memory.
func At[T any](p *T, size int) {
	start := uintptr(unsafe.Pointer(p))
	lines(start&^(lineBytes-1), start+uintptr(min(size, MaxBytes)))
}

// Bytes prefetches b.
func Bytes(b []byte) { At(unsafe.SliceData(b), len(b)) }

// Each prefetches the first and the last line of size bytes at each pointer.
// Finding a page is slow too, and the processor overlaps those searches only
// among instructions that lie close together. So this beats as many calls of [At].
func Each[T any](pointers []*T, size int) {
	ends(unsafe.Pointer(unsafe.SliceData(pointers)), len(pointers), uintptr(size-1))
}

package trie

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// hugePageBytes is the size of a huge page on the usual platforms.
const hugePageBytes = 2 << 20

// mapMemory returns zeroed memory outside the Go heap. It costs nothing until
// it is touched, and the collector neither scans it nor lets garbage grow in
// proportion to it. Running out is fatal, as it is on the heap.
func mapMemory(size int) []byte {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("trie: map %d bytes: %v", size, err))
	}
	return b
}

func unmapMemory(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic(fmt.Sprintf("trie: unmap %d bytes: %v", len(b), err))
	}
}

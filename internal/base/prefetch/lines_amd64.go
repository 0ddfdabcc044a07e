package prefetch

import "unsafe"

// lines prefetches the cache lines from start up to end, and at least one.
func lines(start, end uintptr)

// ends prefetches at each of count pointers, and at an offset from each.
//
//go:noescape
func ends(pointers unsafe.Pointer, count int, offset uintptr)

package prefetch

// lines prefetches the cache lines from start up to end, and at least one.
func lines(start, end uintptr)

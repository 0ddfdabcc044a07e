package trie

import "golang.org/x/sys/unix"

// preferHugePages halves the cost of a cache miss in b, where the kernel obliges.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

// populate has the kernel supply b's pages now, if it can. It changes no byte.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }

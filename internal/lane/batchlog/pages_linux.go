package batchlog

import "golang.org/x/sys/unix"

// dropPages takes a file that is durable out of the page cache. It is only advice, so a failure does no harm.
func dropPages(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) }

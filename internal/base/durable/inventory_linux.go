package durable

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// hasWriter reports whether some process has a file open for writing. To write it again could undo that one's changes.
func hasWriter(file vfs.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return errors.Is(err, unix.EAGAIN)
}

// cachedIn returns whether the kernel may have some of a piece of a file in memory. Of a small file it does not ask.
func cachedIn(file vfs.File, size int64) func(at int64, length int) bool {
	if size <= 1<<20 {
		return everyPiece
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return everyPiece
	}
	page := int64(os.Getpagesize())
	pages := make([]byte, (size+page-1)/page)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&pages[0])))
	if unix.Munmap(mapped) != nil || errno != 0 {
		return everyPiece
	}
	return func(at int64, length int) bool {
		return slices.ContainsFunc(pages[at/page:(at+int64(length)+page-1)/page], func(state byte) bool { return state&1 != 0 })
	}
}

package batchlog

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// isCached reports whether a file's first page is in the page cache.
func isCached(t *testing.T, path string) bool {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer func() { must(t, unix.Munmap(page)) }()
	var state byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&state))); errno != 0 {
		t.Fatal(errno)
	}
	return state&1 != 0
}

func TestOldFilesLeaveThePageCacheAndCanStillBeRead(t *testing.T) {
	dir, volume := t.TempDir(), unix.Statfs_t{}
	if must(t, unix.Statfs(dir, &volume)); volume.Type != unix.EXT4_SUPER_MAGIC && volume.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("other file systems may ignore the advice")
	}
	l := open(t, dir, Options{FileBytes: 1})
	fill(t, l, 0, 2*recentFiles)
	cached := 0
	for _, f := range l.files[:recentFiles] {
		if isCached(t, f.path) {
			cached++
		}
	}
	if found := count(t, l, 0, 2*recentFiles); cached == recentFiles || found != 2*recentFiles {
		t.Errorf("%d old files are cached, and %d entries can be read", cached, found)
	}
}

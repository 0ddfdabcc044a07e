package volatile

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// place returns the directory for notes, or "", and what tells this boot from any other.
// It prefers the directory that systemd, or whoever starts a container, has named.
func place() (dir string, boot []byte) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", nil
	}
	for _, dir := range filepath.SplitList(os.Getenv("RUNTIME_DIRECTORY")) {
		if isPrivateMemory(dir) {
			return dir, boot
		}
	}
	return commonPlace(), boot
}

// commonPlace returns the directory that all of this user's processes find, whatever their environment, or "".
func commonPlace() string {
	dir := fmt.Sprint("/dev/shm/megablock-", os.Getuid())
	_ = os.Mkdir(dir, 0o700) // What counts is what is there now.
	if isPrivateMemory(dir) {
		return dir
	}
	return ""
}

// isPrivateMemory reports whether a directory lies on no disk, and only this user can write there.
func isPrivateMemory(dir string) bool {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if unix.Lstat(dir, &stat) != nil || unix.Statfs(dir, &system) != nil {
		return false
	}
	return system.Type == unix.TMPFS_MAGIC && stat.Mode&(unix.S_IFMT|0o022) == unix.S_IFDIR && int(stat.Uid) == os.Getuid()
}

package durable

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func identify(file vfs.File) (id identity) {
	var stat unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return identity{}
	}
	// A file system that keeps no time of birth may not keep its inode numbers either.
	if stat.Mask&unix.STATX_BTIME == 0 {
		return identity{}
	}
	return identity{Inode: stat.Ino, Born: time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()}
}

package durable

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The kernel reports a failed write to one sync, and then takes the pages for written. So a sync proves nothing
// about what another program has put into a file. Such a file is written again, once, and then synced.

// savedMark is an extended attribute of a file for which that was done, or of a directory for all of whose files it was.
// It names the inode, so it does not count on a copy.
const savedMark = "user.megablock.saved"

func stamp(file vfs.File) []byte {
	var stat unix.Stat_t
	if _ = unix.Fstat(int(file.Fd()), &stat); stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		stat.Size, stat.Mtim = 0, unix.Timespec{} // Its owner syncs what it adds.
	}
	return fmt.Append(nil, stat.Ino, identify(file).Born, stat.Size, stat.Mtim.Nano())
}

// isUnmarked is false where no mark can be kept, or every start would write everything again.
func isUnmarked(file vfs.File) bool {
	mark := make([]byte, 128)
	size, err := unix.Fgetxattr(int(file.Fd()), savedMark, mark)
	if err != nil {
		return !errors.Is(err, unix.ENOTSUP) && !errors.Is(err, unix.EBADF)
	}
	return !bytes.Equal(mark[:size], stamp(file))
}

func markSaved(file vfs.File) {
	_ = unix.Fsetxattr(int(file.Fd()), savedMark, stamp(file), 0) // Without it the file is only written once more.
}

// wasMovedIn reports whether a file is younger than its content, as after mv, cp -a or tar.
func wasMovedIn(file vfs.File) bool {
	info, err := file.Stat()
	return err == nil && identify(file).Born > info.ModTime().UnixNano()
}

// adopt writes and syncs what the kernel has of a file that another program wrote. What it has dropped is beyond help.
func adopt(disk vfs.FS, path string, file vfs.File) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || hasWriter(file) {
		return err
	}
	err = writeAgain(disk, path, file, info.Size(), cachedIn(file, info.Size()))
	if ours(err) != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.ETXTBSY) {
		return err
	} else if err != nil {
		return nil // It is not ours to write.
	}
	if err := syncNoted(disk, path, file); err != nil {
		return err
	}
	markSaved(file)
	return nil
}

func everyPiece(int64, int) bool { return true }

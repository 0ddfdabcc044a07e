package logqueue

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Go writes the report of a crash to descriptor 2 itself, and exits only then. So while
// the reader of that has stalled, the descriptor leads nowhere, and the log uses another.

var realStderr = sync.OnceValue(func() *os.File {
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), os.Stderr.Name())
})

// muteIfFull reports whether descriptor 2 would block, and so has been muted.
func muteIfFull() bool {
	if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stderr), Events: unix.POLLOUT}}, 0); ready > 0 || err != nil {
		return false
	}
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer null.Close()
	return unix.Dup2(int(null.Fd()), unix.Stderr) == nil
}

func unmute() { _ = unix.Dup2(int(realStderr().Fd()), unix.Stderr) }

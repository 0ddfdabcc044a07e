package door

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// TakesWrites reports whether the kernel has room for more of what the node sends on a
// connection, so that no write waits for its client. It is false if that cannot be known.
func TakesWrites(socket net.Conn) (takes bool) {
	if c, ok := socket.(*conn); ok {
		socket = c.socket
	}
	file, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // fails only if the socket is closed
		asked := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
		_, err := unix.Poll(asked, 0)
		takes = err == nil && asked[0].Revents == unix.POLLOUT
	})
	return takes
}

//go:build !race

package rawsock

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxBytes bounds one call, since nothing can interrupt it.
const maxBytes = 256 << 10

// Wrap returns a connection whose reads and writes bypass the runtime's bookkeeping for calls that may block.
// One that is no socket is returned as it is. No two reads may overlap, nor two writes, which TLS sees to.
func Wrap(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	c := &wrapped{Conn: conn, raw: raw, reading: transfer{call: syscall.SYS_READ}, writing: transfer{call: syscall.SYS_WRITE}}
	c.reading.attempt, c.writing.attempt = c.reading.try, c.writing.try
	return c
}

type wrapped struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// A transfer is the read or write in progress. It is kept with its connection, so that none allocates.
type transfer struct {
	call    uintptr
	attempt func(fd uintptr) bool

	buffer []byte
	moved  int
	errno  syscall.Errno
}

// try reports false if the socket is not ready.
func (t *transfer) try(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		if errno != syscall.EINTR {
			t.moved, t.errno = int(n), errno
			return errno != syscall.EAGAIN
		}
	}
}

// run moves the front of a buffer that is not empty.
func (t *transfer) run(buffer []byte, name string, await func(func(uintptr) bool) error) (int, error) {
	t.buffer = buffer[:min(len(buffer), maxBytes)]
	err := await(t.attempt)
	if t.buffer = nil; err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, &net.OpError{Op: name, Err: os.NewSyscallError(name, t.errno)}
	}
	return t.moved, nil
}

func (c *wrapped) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	n, err := c.reading.run(buffer, "read", c.raw.Read)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *wrapped) Write(buffer []byte) (written int, err error) {
	for n := 0; written < len(buffer) && err == nil; written += n {
		n, err = c.writing.run(buffer[written:], "write", c.raw.Write)
	}
	return written, err
}

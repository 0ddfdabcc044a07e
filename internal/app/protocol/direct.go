package protocol

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tidewater.example/megablock/internal/base/rawsock"
)

// A direct connection carries the service's calls without gRPC, one at a time, where both ends of a Unix socket are
// this package. gRPC passes each call through six goroutines, which costs more than most calls do.
// See journal/decisions/application-cpu.md.
//
// The node sends [directGreeting], and the application sends it back. Then requests and replies alternate, each as a
// frame: a tag, a length of four bytes, and a message. A request's tag is its method's index in [methodNames].
// A reply's is its status code, and unless that is OK its message is the error's text. Closing the connection cancels the call.
const (
	// directGreeting is as long as HTTP/2's, so that a server of that refuses it at once. Their first bytes differ.
	directGreeting = "megablock direct calls 1"
	// directTrailer is in the reply to Info, if the application takes such connections.
	directTrailer = "megablock-direct"

	frameHeaderBytes = 5
	// socketBytes lets most messages be written in one system call, if the kernel allows so much.
	socketBytes = 2 << 20
)

// methodNames may only grow at its end. A method that is not among them goes by gRPC.
var methodNames = []string{"Execute", "Expect", "Seal", "Commit", "Query"}

// A directConn reads and writes frames.
type directConn struct {
	*net.UnixConn
	quiet  net.Conn
	reader *bufio.Reader
	frame  []byte // scratch
}

// An ordinary system call wakes the runtime's monitor thread, which then wakes itself every 20 µs for a while. That took a twentieth of
// the applications' CPU on small heights. But only the monitor preempts goroutines, and reads the network while all processors are
// busy. So a call leaves it asleep only if it is small and there are processors to spare, and a server has it look every monitorEvery.
// See journal/decisions/serial-path.md.
const (
	quietBytes   = 32 << 10
	quietProcs   = 4
	monitorEvery = 250 * time.Millisecond
)

// wayFor returns the connection by which so many bytes go.
func (c *directConn) wayFor(bytes int) net.Conn {
	if bytes > quietBytes || runtime.GOMAXPROCS(0) < quietProcs {
		return c.UnixConn
	}
	return c.quiet
}

func (c *directConn) Read(b []byte) (int, error) { return c.wayFor(len(b)).Read(b) }

func newDirectConn(conn *net.UnixConn) *directConn {
	_ = conn.SetWriteBuffer(socketBytes)
	c := &directConn{UnixConn: conn, quiet: rawsock.Wrap(conn)}
	c.reader = bufio.NewReaderSize(c, quietBytes)
	return c
}

// greet sends the greeting, and reports whether the other end has too.
func (c *directConn) greet() bool {
	var heard [len(directGreeting)]byte
	_, err := io.WriteString(c, directGreeting)
	if err == nil {
		_, err = io.ReadFull(c.reader, heard[:])
	}
	return err == nil && string(heard[:]) == directGreeting
}

func (c *directConn) send(tag byte, message []byte) error {
	c.frame = binary.BigEndian.AppendUint32(append(c.frame[:0], tag), uint32(len(message)))
	frame := net.Buffers{c.frame, message}
	if len(message) <= quietBytes { // Only the ordinary way can gather.
		c.frame = append(c.frame, message...)
		frame = net.Buffers{c.frame}
	}
	_, err := frame.WriteTo(c.wayFor(len(message)))
	return broken(err)
}

// receive refuses a message that is beyond the limit for its tag before it reads it.
func (c *directConn) receive(limit func(tag byte) int) (tag byte, message []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return 0, nil, broken(err)
	}
	tag, size := header[0], int64(binary.BigEndian.Uint32(header[1:]))
	if size > int64(limit(tag)) {
		return 0, nil, tooLarge(size, limit(tag))
	}
	message = make([]byte, size)
	_, err = io.ReadFull(c.reader, message)
	return tag, message, broken(err)
}

// The errors are those that gRPC would give.

func broken(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Unavailable, err.Error())
}

func tooLarge(size int64, limit int) error {
	return status.Errorf(codes.ResourceExhausted, "message larger than max (%d vs. %d)", size, limit)
}

func undecodable(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Internal, err.Error())
}

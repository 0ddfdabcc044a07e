package mesh

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/base/must"
)

func TestOnlyVotesPassOtherPackets(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for class := range Class(classCount) {
		socket := must.Get(net.Dial("tcp", listener.Addr().String()))
		tune(socket, class)
		must.Do(must.Get(socket.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			if priority := must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY)); (priority > 0) != (class == Votes) {
				t.Errorf("%v have priority %d", class, priority)
			}
		}))
		must.Do(socket.Close())
	}
}

package testnet

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// localPortRange is IP_LOCAL_PORT_RANGE, which confines the kernel's choice of a socket's port.
const localPortRange = 51

// Some kernels choose the ports of connections from 16,384 up, where networks are laid out too.
func TestAReservedPortGoesOnlyToAListenerThatNamesIt(t *testing.T) {
	target := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	port := aReservedPortOfTheKernelsRange()
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port)).String()
	confine := func(_, _ string, c syscall.RawConn) (err error) {
		_ = c.Control(func(socket uintptr) {
			err = syscall.SetsockoptInt(int(socket), syscall.IPPROTO_IP, localPortRange, port<<16|port)
		})
		return err
	}

	for range 2 { // before its node starts, and while that is down
		if reserve(port) {
			t.Error("it was reserved twice")
		}
		conn, err := (&net.Dialer{Control: confine}).Dial("tcp", target.Addr().String())
		if errors.Is(err, syscall.ENOPROTOOPT) {
			t.Skip("this kernel's choice cannot be confined")
		}
		if err == nil {
			t.Errorf("a connection was given %v", conn.LocalAddr())
			conn.Close()
		}
		if stranger, err := (&net.ListenConfig{Control: confine}).Listen(t.Context(), "tcp", "127.0.0.1:0"); err == nil {
			t.Errorf("a listener for any port was given %v", stranger.Addr())
			stranger.Close()
		}
		must.Get(net.Listen("tcp", address)).Close()
	}
}

func aReservedPortOfTheKernelsRange() int {
	for {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		listener.Close()
		if port := listener.Addr().(*net.TCPAddr).Port; reserve(port) {
			return port
		}
	}
}

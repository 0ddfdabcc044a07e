package mesh

import (
	"log/slog"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// priorities let votes pass the machine's other packets in a queue with bands, such as fq or pfifo_fast.
// Linux calls 6 interactive. No packet is marked, so no other machine goes by it.
var priorities = [classCount]int{Votes: 6}

// tune gives a socket its class's priority, and makes the kernel give it up if its bytes go
// unacknowledged. That catches the one that dies while the peer's others work.
// Both are refinements, so failure is ignored.
func tune(socket net.Conn, class Class) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, priorities[class])
		})
	}
}

// adviseOnTCP warns if the kernel shrinks the window of a connection that has
// been idle, which no socket option prevents. BBR is exempt from that rule.
func adviseOnTCP(log *slog.Logger) {
	setting := func(name string) string {
		value, _ := os.ReadFile("/proc/sys/net/ipv4/" + name)
		return strings.TrimSpace(string(value))
	}
	if setting("tcp_slow_start_after_idle") == "1" && setting("tcp_congestion_control") != "bbr" {
		log.Warn("large messages to distant peers will take extra round trips",
			"remedy", "sysctl net.ipv4.tcp_slow_start_after_idle=0")
	}
}

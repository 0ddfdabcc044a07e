package testnet

import (
	"fmt"
	"math/rand/v2"
	"syscall"
)

// Ports are taken from below the range that most kernels give to outgoing connections,
// so that they are likely to be free still when a network is started another day.
const (
	firstPort = 10_000
	portCount = 16_000
)

// FreeAddresses returns count loopback addresses on which nothing listens now. On Linux they
// are reserved for as long as this process lives, also while their nodes are down: neither
// another caller, in any process, nor a socket that leaves its port to the kernel gets one.
func FreeAddresses(count int) ([]string, error) {
	var free []string
	start := rand.IntN(portCount)
	for i := 0; i < portCount && len(free) < count; i++ {
		if port := firstPort + (start+i)%portCount; reserve(port) {
			free = append(free, fmt.Sprint("127.0.0.1:", port))
		}
	}
	if len(free) < count {
		return nil, fmt.Errorf("found %d free ports on 127.0.0.1, and need %d", len(free), count)
	}
	return free, nil
}

// reserve binds a socket to a port that nobody has, and never listens on it. Linux lets
// a listener share such a port if both sockets have SO_REUSEADDR, as Go's listeners do.
func reserve(port int) bool {
	keeper, err := bind(port, false)
	if err != nil {
		return false
	}
	_ = syscall.SetsockoptInt(keeper, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) // the next step tests it
	if guest, err := bind(port, true); err == nil {
		syscall.Close(guest)
	} else {
		syscall.Close(keeper) // on this system it would keep the node out too
	}
	return true
}

// bind returns a TCP socket with a port on loopback.
func bind(port int, shared bool) (socket int, err error) {
	syscall.ForkLock.RLock() // so that no child inherits it
	defer syscall.ForkLock.RUnlock()
	if socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err != nil {
		return 0, err
	}
	syscall.CloseOnExec(socket)
	if shared {
		err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		syscall.Close(socket)
	}
	return socket, err
}

// LocalNodes returns one node on free ports of this machine for each power.
func LocalNodes(powers ...int64) ([]NodeSpec, error) {
	free, err := FreeAddresses(3 * len(powers))
	if err != nil {
		return nil, err
	}
	nodes := make([]NodeSpec, len(powers))
	for i, power := range powers {
		nodes[i] = NodeSpec{Power: power, Mesh: free[3*i], API: free[3*i+1], Admin: free[3*i+2]}
	}
	return nodes, nil
}

package testnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports are taken from below the range that kernels give to outgoing
// connections. A port from that range could go to one of the mesh's thousands
// of connections before its node listens, or while that node restarts.
const (
	firstPort = 10_000
	portCount = 16_000
)

// reserved keeps a UDP socket on each port that was handed out. Networks that are
// laid out at the same time, by any process, then cannot pick the same port while
// its node is down.
var reserved struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FreeAddresses returns count loopback addresses on which nothing listens now,
// and which it gives to nobody else for as long as this process lives.
func FreeAddresses(count int) ([]string, error) {
	var free []string
	start := rand.IntN(portCount)
	for i := 0; i < portCount && len(free) < count; i++ {
		address := fmt.Sprint("127.0.0.1:", firstPort+(start+i)%portCount)
		if reserve(address) {
			free = append(free, address)
		}
	}
	if len(free) < count {
		return nil, fmt.Errorf("found %d free ports on 127.0.0.1, and need %d", len(free), count)
	}
	return free, nil
}

func reserve(address string) bool {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		socket.Close()
		return false
	}
	listener.Close()
	reserved.Lock()
	defer reserved.Unlock()
	reserved.sockets = append(reserved.sockets, socket)
	return true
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

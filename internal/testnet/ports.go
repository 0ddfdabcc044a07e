package testnet

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are taken from below the range that kernels give to outgoing
// connections. A port from that range could go to one of the mesh's thousands
// of connections before its node listens, or while that node restarts.
const (
	firstPort = 10_000
	portCount = 16_000
)

// FreeAddresses returns count loopback addresses on which nothing listens now.
func FreeAddresses(count int) ([]string, error) {
	var free []string
	start := rand.IntN(portCount)
	for i := 0; i < portCount && len(free) < count; i++ {
		address := fmt.Sprint("127.0.0.1:", firstPort+(start+i)%portCount)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			free = append(free, address)
		}
	}
	if len(free) < count {
		return nil, fmt.Errorf("found %d free ports on 127.0.0.1, and need %d", len(free), count)
	}
	return free, nil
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

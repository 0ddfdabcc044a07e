package mesh

import (
	"net"
	"slices"
	"strconv"
	"sync"
)

// maxCallers bounds [Mesh.Callers]. A validator that is turned away dials again within a second.
const maxCallers = 8

type callers struct {
	mu        sync.Mutex
	addresses []string // the newest first
}

// Callers returns where the last diallers may be listening that called themselves validators, with unknown keys. They
// may have joined by charters that this node lacks. Nothing is proven, so a dialler chooses only the port, and not the host.
func (m *Mesh) Callers() []string {
	m.callers.mu.Lock()
	defer m.callers.mu.Unlock()
	return slices.Clone(m.callers.addresses)
}

func (c *callers) note(from net.Addr, port string) {
	host, _, err := net.SplitHostPort(from.String())
	if _, notPort := strconv.ParseUint(port, 10, 16); err != nil || notPort != nil {
		return
	}
	address := net.JoinHostPort(host, port)
	c.mu.Lock()
	defer c.mu.Unlock()
	others := slices.DeleteFunc(c.addresses, func(other string) bool { return other == address })
	c.addresses = append([]string{address}, others[:min(len(others), maxCallers-1)]...)
}

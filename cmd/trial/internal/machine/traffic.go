package machine

// Traffic is what passed over some TCP connections. Bytes leave out the headers
// of TCP and IP, and packets include bare acknowledgements.
type Traffic struct{ Sent, Received, PacketsSent uint64 }

// A Meter reads the kernel's counts for the TCP connections of a process. Unlike
// those of an interface they are of one process, and unlike its own they include
// TLS and every protocol. The zero value is ready.
type Meter struct {
	last map[uint64]Traffic // by socket
}

// Read adds to total what has passed since the last call. It misses the part of
// that which passed over connections that have closed.
func (m *Meter) Read(pid int, total *Traffic) error {
	now, err := connections(pid)
	if err != nil {
		return err
	}
	for socket, counts := range now {
		before := m.last[socket]
		total.Sent += counts.Sent - before.Sent
		total.Received += counts.Received - before.Received
		total.PacketsSent += uint64(uint32(counts.PacketsSent - before.PacketsSent)) // the kernel's count wraps
	}
	m.last = now
	return nil
}

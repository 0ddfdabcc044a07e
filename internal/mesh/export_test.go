package mesh

// Shares reports whether this node sends a peer its votes on a connection that the peer has dialled.
func (m *Mesh) Shares(peer Peer) bool {
	l := m.peers[peer].links[Votes]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shared != nil
}

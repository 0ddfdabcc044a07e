package mesh

// A connection that carries data one way has each write acknowledged in a packet of its own. Among many validators most
// packets are votes, so that doubles their number. Two validators therefore send their votes on one connection, where
// each vote acknowledges the other's last. See journal/decisions/packets.md.
//
// That is the connection which the one with the lower number has dialled. But a key may be running twice, and messages are
// for the process at the validator's address. So each process names itself on the votes' connections, and the
// validator with the higher number answers on another's connection only if its own leads to the same process.

import "math/rand/v2"

// newRunName returns the name of a process, which is never zero. It proves nothing: only a holder of the key can give one.
func newRunName() uint32 { return rand.Uint32() | 1 }

// offerSharing names this process to the validator at the other end, if that is the one to choose.
func (c *conn) offerSharing() {
	if p := c.link.peer; c.link.class == Votes && p.mesh.self < p.id && p.mesh.isValidator(p.id) && p.mesh.seated() >= ManyValidators {
		c.write(frame{kind: kindName, call: p.mesh.runName})
	}
}

// hearName notes the name of the process at the other end.
func (c *conn) hearName(name uint32) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.class == Votes && l.peer.id < l.peer.mesh.self && c.name == 0 {
		c.name = name
		l.chooseShared()
	}
}

// chooseShared takes the peer's newest connection that leads to the same process as the route. The caller holds l.mu.
func (l *link) chooseShared() {
	if l.route == nil || l.route.name == 0 {
		return
	}
	var newest *conn
	for _, c := range l.accepted {
		if c.name == l.route.name {
			newest = c
		}
	}
	if newest != l.shared {
		l.dropShared()
		l.shared = newest
	}
}

// dropShared returns the queue to the route. It closes the shared connection, in which the route's writer may be stuck. The caller holds l.mu.
func (l *link) dropShared() {
	if l.shared == nil {
		return
	}
	l.shared.close()
	l.shared = nil
	l.failCalls()
	for _, other := range l.peer.links {
		other.routes.Add(1) // Light messages of any class may have been on their way.
	}
}

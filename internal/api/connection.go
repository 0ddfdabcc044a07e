package api

import (
	"cmp"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/base/fair"
)

// maxConnections applies unless [Config.MaxConnections] is lower.
const maxConnections = 4096

// A connection is what the calls on one socket share.
type connection struct {
	socket net.Conn // nil in [Server.unconnected]
	holder fair.Holder
	host   *host // its address, or the last member that used it; guarded by the lock of the table
	quotas *quotas
	// resetWait is zero for the constant of that name.
	resetWait time.Duration

	calls    atomic.Int32 // under way
	lastUsed atomic.Int64 // in Unix nanoseconds
	// firstSentElsewhere is when a call was first told to use another node.
	firstSentElsewhere atomic.Pointer[time.Time]
}

// A host is an address, or a member.
type host struct {
	name        string
	member      bool
	quotas      *quotas
	connections int // guarded by the lock of the table
}

// count notes that a call has begun, with 1, or ended, with -1.
func (c *connection) count(change int32) {
	c.calls.Add(change)
	c.lastUsed.Store(time.Now().UnixNano())
}

// close never waits for the client.
func (c *connection) close() {
	if c.socket != nil {
		c.socket.Close()
	}
}

// awaitReset closes the connection if its client holds up the reset of a stream. While the socket
// has room the delay is the node's own, and then it waits as long as it would for any write.
func (c *connection) awaitReset(done <-chan struct{}) {
	step := cmp.Or(c.resetWait, resetWait)
	for waited := step; ; waited += step {
		select {
		case <-done:
			return
		case <-time.After(step):
		}
		if waited >= maxClientWait || !door.TakesWrites(c.socket) {
			c.close()
			return
		}
	}
}

// compareWorth orders connections by which to close first: those of the host with
// the most, then those without a call, and then the longest unused.
func compareWorth(a, b *connection) int {
	return cmp.Or(
		cmp.Compare(b.host.connections, a.host.connections),
		cmp.Compare(min(a.calls.Load(), 1), min(b.calls.Load(), 1)),
		cmp.Compare(a.lastUsed.Load(), b.lastUsed.Load()),
	)
}

// A connectionTable holds a bounded number. It turns no newcomer away, since
// that may be a health check, and closes another to make room.
type connectionTable struct {
	node *quotas
	most int // zero for maxConnections

	mu     sync.Mutex
	serial uint64
	open   map[net.Conn]*connection
	hosts  map[string]*host

	resetWait time.Duration // of new connections; only tests set it
}

func (t *connectionTable) add(socket net.Conn) *connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.open) >= min(cmp.Or(t.most, maxConnections), maxConnections) {
		victim := t.leastWorth()
		t.remove(victim)
		victim.close()
	}
	name := fair.HostOf(socket.RemoteAddr().String())
	if t.hosts[name] == nil {
		t.hosts[name] = &host{name: name, quotas: t.node.below(nodeLimits)}
	}
	h := t.hosts[name]
	h.connections++
	t.serial++
	c := &connection{socket: socket, holder: fair.Holder{Host: name, Connection: t.serial}, host: h, quotas: h.quotas.below(connectionLimits), resetWait: t.resetWait}
	c.lastUsed.Store(time.Now().UnixNano())
	t.open[socket] = c
	return c
}

// leastWorth spares the members while they have at most half, since strangers with enough
// addresses would each have fewer. The other half is for newcomers, who may be members too.
func (t *connectionTable) leastWorth() (least *connection) {
	members := 0
	for _, c := range t.open {
		if c.host.member {
			members++
		}
	}
	for _, c := range t.open {
		if spared := c.host.member && 2*members <= len(t.open); !spared && (least == nil || compareWorth(c, least) < 0) {
			least = c
		}
	}
	return least
}

func (t *connectionTable) remove(c *connection) {
	delete(t.open, c.socket)
	t.leaveHost(c)
}

func (t *connectionTable) leaveHost(c *connection) {
	c.host.connections--
	if c.host.connections == 0 {
		delete(t.hosts, c.host.name)
	}
}

// assign has a connection count among a member's, and no longer among its address's.
func (t *connectionTable) assign(c *connection, member *host) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open[c.socket] == c {
		t.leaveHost(c)
		c.host = member
		member.connections++
	}
}

// observe is for [http.Server.ConnState].
func (t *connectionTable) observe(socket net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.open[socket]; c != nil {
		t.remove(c)
	}
}

package meshtest

import (
	"net"
	"sync/atomic"
)

// A pipe is one relayed connection.
type pipe struct {
	dialler, listener net.Conn
	lossy             atomic.Bool // it has lost bytes, so it cannot outlast the cut
}

func (p *pipe) close() {
	_ = p.dialler.Close()
	_ = p.listener.Close()
}

// relay returns the address at which one node dials another.
func (c *Cluster) relay(from, to int) string {
	listener := c.listen()
	c.t.Cleanup(func() { _ = listener.Close() })
	c.tasks.Go(func() {
		for {
			dialler, err := listener.Accept()
			if err != nil {
				return
			}
			c.tasks.Go(func() { c.connect(dialler, from, to) })
		}
	})
	return listener.Addr().String()
}

func (c *Cluster) connect(dialler net.Conn, from, to int) {
	listener, err := new(net.Dialer).DialContext(c.t.Context(), "tcp", c.node(to).address)
	if err != nil {
		_ = dialler.Close()
		return
	}
	p := &pipe{dialler: dialler, listener: listener}
	c.mu.Lock()
	c.pipes[p] = true
	c.mu.Unlock()
	c.tasks.Go(func() { c.copy(p, dialler, listener, from, to) })
	c.copy(p, listener, dialler, to, from)
	c.mu.Lock()
	delete(c.pipes, p)
	c.mu.Unlock()
}

func (c *Cluster) copy(p *pipe, source, sink net.Conn, from, to int) {
	defer p.close()
	buffer := make([]byte, 16<<10)
	for {
		n, err := source.Read(buffer)
		if err != nil {
			return
		}
		if c.isCut(from, to) {
			p.lossy.Store(true)
		} else if _, err := sink.Write(buffer[:n]); err != nil {
			return
		}
	}
}

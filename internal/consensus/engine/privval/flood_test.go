package privval

import (
	"context"
	"net"
	"sync"
	"testing"

	p2pconn "github.com/cometbft/cometbft/p2p/conn"

	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAsManyHostsAsPlacesDoNotEndASignersHandshake(t *testing.T) {
	k, listener := newKey(), listen(t)
	k.config.MaxGuests = 2
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = k.Run(ctx, listener) })
	var conns []net.Conn // The first is the signer's.
	for host := range byte(8) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+host)}}
		conn, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
		if err != nil {
			t.Skip("this machine has one loopback address:", err)
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	bug := knownbug.Expect(t, "a flood from as many hosts as there are places keeps a pinned signer out")
	_, _ = conns[len(conns)-1].Read(make([]byte, 1)) // Then the node has taken them all.
	secret, err := p2pconn.MakeSecretConnection(conns[0], identity)
	if err == nil {
		_, err = secret.Read(make([]byte, 1))
	}
	if err != nil {
		bug.Errorf("the node has hung up on the signer")
	}
}

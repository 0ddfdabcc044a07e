package privval

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	p2pconn "github.com/cometbft/cometbft/p2p/conn"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/consensus/signer"
)

// run serves a listener until the returned function is called.
func (k *Key) run(listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx, listener) })
	return func() { cancel(); running.Wait() }
}

// shakeHandsInAFlood has more hosts than there are places connect after the signer.
func shakeHandsInAFlood(t *testing.T, k *Key) error {
	listener := listen(t)
	k.config.MaxGuests = 2
	defer k.run(listener)()
	var conns []net.Conn // The first is the signer's.
	for host := range byte(8) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+host)}}
		conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Skip("this machine has one loopback address:", err)
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	_, _ = conns[len(conns)-1].Read(make([]byte, 1)) // Then the node has taken them all.
	secret, err := p2pconn.MakeSecretConnection(conns[0], identity)
	if err == nil {
		_, err = secret.Read(make([]byte, 1))
	}
	return err
}

func TestAsManyHostsAsPlacesDoNotEndASignersHandshake(t *testing.T) {
	err := shakeHandsInAFlood(t, newKey())
	if bug := knownbug.Expect(t, "a flood from as many hosts as there are places keeps a pinned signer out that has never signed from its host"); err != nil {
		bug.Errorf("the node has hung up on the signer")
	}
}

func TestNoFloodKeepsOutAHostThatHasSignedBeforeARestart(t *testing.T) {
	t.Parallel()
	config, listener := newKey().config, listen(t)
	config.HostsFile = filepath.Join(t.TempDir(), "hosts")
	k := New(config)
	stop := k.run(listener)
	dial(t, listener, k.chainID, identity, consensusKey)
	for vote := (signer.Statement{Position: signer.Position{Height: 1, Step: signer.Prevote}, Time: 1}); ; time.Sleep(10 * time.Millisecond) {
		if _, err := k.SignStatement(vote); err == nil {
			break
		}
	}
	stop()
	if err := shakeHandsInAFlood(t, New(config)); err != nil {
		t.Error("the node has hung up on the signer:", err)
	}
}

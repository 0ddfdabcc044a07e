package e2e

import (
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"

	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	"tidewater.example/megablock/internal/node/testnet"
)

// redialling makes CometBFT's signer dial again when the node hangs up. By itself
// it does so only after a timeout, and reads a closed connection for ever.
func redialling(dial privval.SocketDialer) privval.SocketDialer {
	return func() (net.Conn, error) {
		conn, err := dial()
		return impatient{conn}, err
	}
}

type impatient struct{ net.Conn }

func (c impatient) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}

// moveKeyAway gives a validator's consensus key to CometBFT's own remote signer,
// and returns how to start that.
func (v *node) moveKeyAway(listen string, dial privval.SocketDialer) (start func() (stop func())) {
	key, err := keyfile.Load(v.home.ConsensusKeyFile())
	check(v.t, err)
	check(v.t, os.Remove(v.home.ConsensusKeyFile()))
	v.configure(func(c *config.Config) { c.Signer.Listen = listen })
	dir := v.t.TempDir()
	vault := privval.NewFilePV(ed25519.PrivKey(key), filepath.Join(dir, "key"), filepath.Join(dir, "state"))
	return func() func() {
		endpoint := privval.NewSignerDialerEndpoint(log.NewNopLogger(), redialling(dial), privval.SignerDialerEndpointConnRetries(math.MaxInt))
		server := privval.NewSignerServer(endpoint, v.genesis.Hash().String()[:50], vault)
		check(v.t, server.Start())
		stop := sync.OnceFunc(func() { check(v.t, server.Stop()) })
		v.t.Cleanup(stop)
		return stop
	}
}

func TestRemoteSigners(t *testing.T) {
	n := newNetwork(t, 1, 1) // so that every height needs both
	overTCP, overSocket := n.nodes[0], n.nodes[1]
	address, err := testnet.FreeAddresses(1)
	check(t, err)
	dir, err := os.MkdirTemp("", "signer") // short enough for a socket
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	socket := filepath.Join(dir, "socket")
	overTCP.moveKeyAway("tcp://"+address[0], privval.DialTCPFn(address[0], patience, ed25519.GenPrivKey()))()
	startSigner := overSocket.moveKeyAway("unix://"+socket, privval.DialUnixFn(socket))
	pay := func() {
		t.Helper()
		awaitReady(n.nodes...)
		_, err := n.client.Submit(patient(t), payment())
		check(t, err)
	}
	start(n.nodes...)
	stopSigner := startSigner()
	pay()

	stopSigner()
	await(t, "the node to miss its signer", func() bool {
		return strings.Contains(overSocket.status().String(), "the remote signer is not connected")
	})
	startSigner()
	pay()

	overTCP.process.stop()
	start(overTCP)
	pay()

	kill(n.nodes...) // wherever their requests have got to
	start(n.nodes...)
	pay()
}

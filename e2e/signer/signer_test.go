package signer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestRemoteSigners(t *testing.T) {
	n := NewNetwork(t, 1, 1) // so that every height needs both
	overTCP, overSocket := n.Nodes[0], n.Nodes[1]
	address, err := testnet.FreeAddresses(1)
	Check(t, err)
	dir, err := os.MkdirTemp("", "signer") // short enough for a socket
	Check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	socket := filepath.Join(dir, "socket")
	overTCP.MoveKeyAway("tcp://"+address[0], privval.DialTCPFn(address[0], Patience, ed25519.GenPrivKey()))()
	startSigner := overSocket.MoveKeyAway("unix://"+socket, privval.DialUnixFn(socket))
	pay := func() {
		t.Helper()
		AwaitReady(n.Nodes...)
		_, err := n.Client.Submit(Patient(t), Payment())
		Check(t, err)
	}
	Start(n.Nodes...)
	stopSigner := startSigner()
	pay()

	stopSigner()
	Await(t, "the node to miss its signer", func() bool {
		return strings.Contains(overSocket.Status().String(), "the remote signer is not connected")
	})
	startSigner()
	pay()

	overTCP.Process.Stop()
	Start(overTCP)
	pay()

	Kill(n.Nodes...) // wherever their requests have got to
	Start(n.Nodes...)
	pay()
}

func TestASignersPortThatOthersCanReachNeedsHosts(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	address, err := testnet.FreeAddresses(1)
	Check(t, err)
	_, port, _ := strings.Cut(address[0], ":")
	startSigner := v.MoveKeyAway("tcp://0.0.0.0:"+port, privval.DialTCPFn(address[0], Patience, ed25519.GenPrivKey()))
	if _, said, err := Try(t, "start", "--home", string(v.Home)); err == nil || !strings.Contains(said, "signer.hosts") {
		t.Errorf("without hosts the node says %q", said)
	}
	v.Configure(func(c *config.Config) { c.Signer.Hosts = []string{"127.0.0.0/8"} })
	Start(v)
	Await(t, "the node to miss its signer", func() bool { return v.Status().GetSignerAbsent() })
	startSigner()
	AwaitReady(v)
}

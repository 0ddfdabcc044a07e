package signer

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestStrangersAtTheRemoteSignersPortLeaveTheFileDescriptors(t *testing.T) {
	const limit = 1024
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	address, err := testnet.FreeAddresses(1)
	Check(t, err)
	startSigner := v.MoveKeyAway("tcp://"+address[0], privval.DialTCPFn(address[0], Patience, ed25519.GenPrivKey()))
	v.StartWithFileLimit(limit)
	startSigner()
	AwaitReady(v)
	open := func() int {
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", AwaitPID(t, v.Process.PIDFile)))
		Check(t, err)
		return len(files)
	}
	before := open()
	for range limit / 2 {
		conn, err := net.Dial("tcp", address[0])
		Check(t, err)
		defer conn.Close()
		_, _ = io.ReadFull(conn, make([]byte, 1)) // so that the node has accepted it
	}
	if taken := open() - before; taken > limit/8 {
		t.Errorf("strangers hold %d descriptors of %d", taken, limit)
	}
	v.AwaitHeight(format.Height(v.Status().GetHeight()) + 2)
}

package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestStrangersAtTheRemoteSignersPortLeaveTheFileDescriptors(t *testing.T) {
	const limit = 1024
	v := newNetworkOf(t, builtIn("ledger"), 1).nodes[0]
	address, err := testnet.FreeAddresses(1)
	check(t, err)
	startSigner := v.moveKeyAway("tcp://"+address[0], privval.DialTCPFn(address[0], patience, ed25519.GenPrivKey()))
	v.startWithFileLimit(limit)
	startSigner()
	awaitReady(v)
	open := func() int {
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", awaitPID(t, v.process.pidFile)))
		check(t, err)
		return len(files)
	}
	before := open()
	for range limit / 2 {
		conn, err := net.Dial("tcp", address[0])
		check(t, err)
		defer conn.Close()
		_, _ = io.ReadFull(conn, make([]byte, 1)) // so that the node has accepted it
	}
	if taken := open() - before; taken > limit/8 {
		t.Errorf("strangers hold %d descriptors of %d", taken, limit)
	}
	v.awaitHeight(format.Height(v.status().GetHeight()) + 2)
}

package privval

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtprivval "github.com/cometbft/cometbft/privval"
)

// The signer's identity is pinned, and the stranger has no key and sends nothing.
func TestIdleConnectionsDoNotKeepAPinnedSignerOut(t *testing.T) {
	t.Run("from one host", func(t *testing.T) { crowd(t, 100, 1) })
	t.Run("from more hosts than there are places", func(t *testing.T) { crowd(t, maxGuests+10, maxGuests+10) })
}

func crowd(t *testing.T, idle, hosts int) {
	const handshakeTimeout = 3 * time.Second // that of CometBFT's priv_val_server
	k, listener := newKey(), listen(t)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = k.Run(ctx, listener) })

	for i := range idle {
		stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(i%hosts/200), byte(2+i%hosts%200))}}
		conn, err := stranger.DialContext(ctx, "tcp", listener.Addr().String())
		if err != nil {
			t.Skip("this machine has one loopback address:", err)
		}
		running.Go(func() {
			for pace := time.Tick(100 * time.Millisecond); err == nil; conn, err = stranger.DialContext(ctx, "tcp", listener.Addr().String()) {
				used := conn
				stop := context.AfterFunc(ctx, func() { used.Close() })
				_, _ = io.Copy(io.Discard, conn)
				if stop() {
					conn.Close()
				}
				<-pace
			}
		})
	}

	dir := t.TempDir()
	endpoint := cmtprivval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), cmtprivval.DialTCPFn(listener.Addr().String(), handshakeTimeout, identity),
		cmtprivval.SignerDialerEndpointConnRetries(100))
	server := cmtprivval.NewSignerServer(endpoint, k.chainID, cmtprivval.NewFilePV(consensusKey, filepath.Join(dir, "key"), filepath.Join(dir, "state")))
	check(t, server.Start())
	for !k.Connected() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if !k.Connected() {
		t.Errorf("%d idle connections from %d hosts keep the signer from ever connecting", idle, hosts)
	}
	cancel()
	_ = server.Stop()
}

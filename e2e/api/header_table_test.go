package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

// resizeTables asks for /livez again and again on one connection, and meanwhile changes
// SETTINGS_HEADER_TABLE_SIZE back and forth, as HTTP/2 allows. It reads every reply.
func resizeTables(ctx context.Context, address string) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	go io.Copy(io.Discard, socket) //nolint:errcheck // it ends with the socket
	out := bufio.NewWriter(socket)
	framer := http2.NewFramer(out, nil)
	_, _ = out.WriteString(http2.ClientPreface)
	_ = framer.WriteSettings()
	_ = framer.WriteWindowUpdate(0, 1<<30)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for stream := uint32(1); ; stream += 2 {
		block.Reset()
		for _, f := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "a"}, {":path", "/livez"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
		for range 8 {
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0})
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 4096})
		}
		if out.Flush() != nil {
			return
		}
	}
}

// A stranger needs one connection and no key. /livez is open even where only members are served.
func TestAStrangerCannotCrashANodeByResizingItsHeaderTable(t *testing.T) {
	t.Parallel()
	t.Run("open", func(t *testing.T) { resizeTablesOf(t, StartNetwork(t, 1).Nodes[0]) })
	t.Run("members only", func(t *testing.T) {
		v := NewNetwork(t, 1).Nodes[0]
		v.Configure(func(c *config.Config) {
			c.API.Members = map[string]config.Member{"bank": {Tokens: []format.Hash{format.Sum([]byte("a secret"))}}}
		})
		Start(v)
		resizeTablesOf(t, v)
	})
}

func resizeTablesOf(t *testing.T, v *Node) {
	isReady := func() bool {
		reply, err := http.Get("http://" + v.API + "/readyz")
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}
	Await(t, "the node", isReady)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	began := time.Now()
	tasks.Go(func() {
		for ctx.Err() == nil {
			resizeTables(ctx, v.API)
		}
	})
	select {
	case <-v.Process.Done:
		t.Fatalf("the node has crashed after %v", time.Since(began).Round(time.Millisecond))
	case <-ctx.Done():
	}
	Await(t, "the node", isReady)
}

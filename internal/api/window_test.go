package api_test

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The door counts unread bodies by the connection's window. Go's bundled server gives back a body's
// part of it when the stream closes, and once more if the handler then reads the body.
func TestTheWindowOfABodyIsGivenBackOnceThoughItsStreamIsReset(t *testing.T) {
	const requests, bodyBytes, firstWindow = 200, 8 << 10, 65535
	node := apitest.NewChain(t, 1).Serve(0, nil)
	conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
	defer conn.Close()
	var out, block bytes.Buffer
	framer, encoder := http2.NewFramer(&out, conn), hpack.NewEncoder(&block)
	out.WriteString(http2.ClientPreface)
	_ = framer.WriteSettings()
	window := firstWindow
	for i := range uint32(requests) {
		block.Reset()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "node"},
			{":path", apiv1connect.NodeServiceQueryProcedure}, {"content-type", "application/proto"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(2*i+1, false, make([]byte, bodyBytes))
		_ = framer.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
		_ = framer.WritePing(false, [8]byte{})
		must.Get(io.Copy(conn, &out))
		window -= bodyBytes
		for answered := false; !answered; {
			switch frame := must.Get(framer.ReadFrame()).(type) {
			case *http2.PingFrame:
				answered = frame.IsAck()
			case *http2.WindowUpdateFrame:
				if frame.StreamID == 0 {
					window += int(frame.Increment)
				}
			}
		}
		if window > door.ReceiveWindow {
			t.Fatalf("after %d requests the window has grown by %d bytes", i+1, window-door.ReceiveWindow)
		}
	}
}

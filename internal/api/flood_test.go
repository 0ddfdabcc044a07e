package api_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// requestFlood returns all that a client says to open many streams, none of which has a body
// or a window for its reply. After each it may send another frame.
func requestFlood(headers []string, after func(*http2.Framer, uint32)) []byte {
	var block bytes.Buffer
	flood := bytes.NewBufferString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(flood, nil), hpack.NewEncoder(&block)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	headers = append([]string{
		":method", http.MethodPost, ":scheme", "http", ":authority", "node",
		":path", apiv1connect.NodeServiceGetStatusProcedure, "content-type", "application/proto",
	}, headers...)
	for stream := uint32(1); stream < 2000; stream += 2 {
		block.Reset()
		for pair := range slices.Chunk(headers, 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
		after(framer, stream)
	}
	return flood.Bytes()
}

func serveTLS(t *testing.T) (*apitest.Node, *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	node := apitest.NewChain(t, 1).Serve(0, &tls.Config{Certificates: donor.TLS.Certificates})
	return node, donor.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
}

// The door must see the frames inside TLS, and must count the requests that never come to the gate.
func TestFloodsOfEveryKindAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	const connections = 100
	nothing := func(*http2.Framer, uint32) {}
	reset := func(f *http2.Framer, stream uint32) { _ = f.WriteRSTStream(stream, http2.ErrCodeCancel) }
	for name, flood := range map[string][]byte{
		"bodies that never come": requestFlood(nil, nothing),
		"too many headers":       requestFlood(slices.Repeat([]string{"a", ""}, 440), nothing),
		"a forbidden header":     requestFlood([]string{"connection", "close"}, nothing),
		"resets":                 requestFlood(nil, reset),
	} {
		t.Run(name, func(t *testing.T) {
			node, config := serveTLS(t)
			config.NextProtos = []string{"h2"}
			config.ServerName = "example.com"
			before := runtime.NumGoroutine()
			peak := watch(10*time.Millisecond, runtime.NumGoroutine)
			var (
				conns   []*tls.Conn
				clients sync.WaitGroup
			)
			for range connections {
				conns = append(conns, must.Get(tls.Dial("tcp", strings.TrimPrefix(node.URL, "https://"), config)))
			}
			for _, conn := range conns {
				_ = conn.SetDeadline(time.Now().Add(3 * time.Second))
				clients.Go(func() { _, _ = conn.Write(flood) })
				clients.Go(func() {
					_, _ = io.Copy(io.Discard, conn)
					conn.NetConn().Close()
				})
			}
			clients.Wait()
			// A request may have a second goroutine for a moment, to interrupt it.
			grown := peak() - before
			t.Logf("the flood made %d goroutines at once", grown)
			if grown > 2*door.MaxCalls {
				t.Fail()
			}
		})
	}
}

// Each name that a Trailer header announces takes as much memory as a header does.
func TestAnnouncedTrailersCountAsHeaders(t *testing.T) {
	node, config := serveTLS(t)
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := must.Get(http.NewRequest(http.MethodGet, node.URL+"/livez", nil))
	request.Trailer = http.Header{}
	for i := range int64(1000) {
		request.Trailer[strconv.FormatInt(i, 36)] = nil
	}
	response := must.Get(transport.RoundTrip(request))
	defer response.Body.Close()
	if response.ProtoMajor != 2 || response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("got %s in %s", response.Status, response.Proto)
	}

	t.Log("fewer have a limit of their own there, so the gate ends the request")
	request.Trailer = http.Header{"A": nil}
	if response, err := transport.RoundTrip(request); err == nil {
		response.Body.Close()
		t.Errorf("got %s", response.Status)
	}
}

func TestBothProtocolsAreServedOverTLS(t *testing.T) {
	node, config := serveTLS(t)
	for _, major := range []int{1, 2} {
		transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: major == 2}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get(node.URL + "/livez")
		if err != nil || response.StatusCode != http.StatusOK || response.ProtoMajor != major {
			t.Fatalf("HTTP/%d: got %v, %v", major, response, err)
		}
		response.Body.Close()
	}
}

// A header of four bytes takes over a hundred once it is decoded.
func TestUnfinishedHeadersOfHTTP1HoldLittle(t *testing.T) {
	const connections, mostBytesEach = 200, 300 << 10
	_, node := start(t)
	request := []byte("GET /livez HTTP/1.1\r\nHost: node\r\n")
	for i := range 36 * 36 * 36 {
		request = fmt.Appendf(request, "%s:\n", strconv.FormatInt(int64(i), 36))
	}
	peak := peakMiB(func() {
		for i := range connections {
			conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
			t.Cleanup(func() { conn.Close() })
			_, _ = conn.Write(request[:8000<<(i%2)]) // just within the limit, or twice as much
		}
		must.Get(http.Get(node.URL + "/livez")).Body.Close()
	})
	if peak > connections/2*mostBytesEach>>20 {
		t.Errorf("%d connections hold %d MiB", connections, peak)
	}
}

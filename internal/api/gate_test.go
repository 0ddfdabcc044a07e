package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func envelope(flags byte, b []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(b))), b...)
}

func rawRequest(ctx context.Context, node *apitest.Node, method, contentType string, body io.Reader) *http.Request {
	r := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, node.URL+"/"+apiv1connect.NodeServiceName+"/"+method, body))
	r.Header.Set("Content-Type", contentType)
	return r
}

// rawCall returns all that a call is told: its headers, body and trailers.
func rawCall(client *http.Client, r *http.Request) (string, error) {
	response, err := client.Do(r)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.Header, string(body), response.Trailer), err
}

// oneConnection returns a client that has connected, and so will not do so again.
// It lets a node send window bytes of a reply that nobody reads.
func oneConnection(t *testing.T, node *apitest.Node, window int) *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window}}
	t.Cleanup(transport.CloseIdleConnections)
	client := &http.Client{Transport: transport}
	must.Get(rawCall(client, must.Get(http.NewRequest(http.MethodGet, node.URL+"/livez", nil))))
	return client
}

// wantServed fails unless a newcomer gets every kind of call answered.
func wantServed(t *testing.T, chain *apitest.Chain, node *apitest.Node) {
	t.Helper()
	client := chain.HTTPClient()
	for _, path := range []string{"/livez", "/readyz"} {
		response, err := client.Get(node.URL + path)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s: got %v, %v", path, response, err)
		}
		response.Body.Close()
	}
	service := apiv1connect.NewNodeServiceClient(client, node.URL)
	tx := chain.Sign(0, chain.Height()+apitest.Window, sink)
	if _, err := service.Submit(t.Context(), connect.NewRequest(&apiv1.SubmitRequest{Transaction: tx.Bytes})); err != nil {
		t.Errorf("submit: %v", err)
	}
	if _, err := service.GetMegablock(t.Context(), connect.NewRequest(&apiv1.GetMegablockRequest{WithTransactions: true})); err != nil {
		t.Errorf("megablock: %v", err)
	}
	blocks, err := service.StreamMegablocks(t.Context(), connect.NewRequest(&apiv1.StreamMegablocksRequest{}))
	if err != nil || !blocks.Receive() {
		t.Errorf("megablocks: %v, %v", err, blocks.Err())
	}
	s := openStream(t, chain, node)
	s.send(tx.Bytes)
	s.until(func() bool { return s.answered == 1 })
}

func TestUnknownFieldsAreRefused(t *testing.T) {
	chain, node := start(t)
	for _, c := range []struct{ contentType, body, want string }{
		{"application/json", `{"minheight": 1000}`, "minheight"},
		{"application/json; charset=utf-8", `{"minheight": 1000}`, "minheight"},
		{"application/json", `{"proof": {"heldheights": []}}`, "heldheights"},
		{"application/grpc+json", string(envelope(0, []byte(`{"minheight": 1000}`))), "minheight"},
		{"application/proto", "\x78\x01", "no field 15"},
		{"application/proto", "\x12\x01\x7f", "no field 2"}, // min_height, as bytes
	} {
		told, err := rawCall(chain.HTTPClient(), rawRequest(t.Context(), node, "GetRoots", c.contentType, strings.NewReader(c.body)))
		if err != nil || !strings.Contains(told, c.want) {
			t.Errorf("%q as %s: got %s, %v", c.body, c.contentType, told, err)
		}
	}
}

func TestARequestThatDoesNotDecodeIsMalformed(t *testing.T) {
	chain, node := start(t)
	if status, reply := post(t, node, "GetRoots", `{"minheight": 1000}`); status != http.StatusBadRequest || !strings.Contains(fmt.Sprint(reply), "ERROR_CODE_MALFORMED") {
		t.Errorf("got %d %v", status, reply)
	}
	unknown := []byte("\x78\x01")
	for _, protocol := range []connect.ClientOption{connect.WithClientOptions(), connect.WithGRPC(), connect.WithGRPCWeb()} {
		service := apiv1connect.NewNodeServiceClient(chain.HTTPClient(), node.URL, protocol)

		roots := &apiv1.GetRootsRequest{}
		roots.ProtoReflect().SetUnknown(unknown)
		_, err := service.GetRoots(t.Context(), connect.NewRequest(roots))
		wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_MALFORMED)

		from := &apiv1.StreamMegablocksRequest{}
		from.ProtoReflect().SetUnknown(unknown)
		blocks := must.Get(service.StreamMegablocks(t.Context(), connect.NewRequest(from)))
		blocks.Receive()
		wantRefusal(t, blocks.Err(), apiv1.ErrorCode_ERROR_CODE_MALFORMED)

		s := service.SubmitStream(t.Context())
		_ = s.Send(&apiv1.SubmitStreamRequest{Transactions: make([][]byte, 100_000)})
		_, err = s.Receive()
		wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_MALFORMED)
	}
}

func TestRequestsAreBoundedBeforeTheyAreDecoded(t *testing.T) {
	chain, node := start(t)
	empties := func(size int) []byte { return bytes.Repeat([]byte{1<<3 | 2, 0}, size/2) }
	emptyTexts := func(field string, size int) []byte {
		return []byte(`{"` + field + `": [` + strings.Repeat(`"",`, size/3) + `""]}`)
	}
	const large, dense = "of this call has at most", "too many members"
	for _, c := range []struct {
		method, contentType string
		body                []byte
		want                string
	}{
		{"GetReceipts", "application/proto", empties(40 << 10), large},
		{"GetReceipts", "application/grpc", envelope(0, empties(40<<10)), large},
		{"GetReceipts", "application/proto", empties(30 << 10), dense},
		{"GetReceipts", "application/json", emptyTexts("ids", 30<<10), dense},
		{"GetReceipts", "application/grpc-web", envelope(0, empties(30<<10)), dense},
		{"GetReceipts", "application/grpc-web", append(envelope(0, nil), envelope(0x80, []byte("a: b\r\n"))...), "one message"},
		{"GetReceipts", "application/proto", empties(2 * 257), "at most 256 IDs"},
		{"SubmitStream", "application/connect+proto", envelope(0, empties(500<<10)), dense},
		{"SubmitStream", "application/connect+json", envelope(0, emptyTexts("transactions", 500<<10)), dense},
		{"SubmitStream", "application/connect+proto", envelope(0, empties(2*4097)), "at most 4096"},
		{"SubmitStream", "application/connect+proto", []byte{0, 1, 0, 0, 0}, large},
		{"SubmitStream", "application/connect+proto", envelope(2, []byte("{}")), "only messages"},
	} {
		// With a length in the headers, and without.
		for _, body := range []io.Reader{bytes.NewReader(c.body), io.MultiReader(bytes.NewReader(c.body))} {
			told, err := rawCall(chain.HTTPClient(), rawRequest(t.Context(), node, c.method, c.contentType, body))
			if err != nil || !strings.Contains(told, c.want) {
				t.Errorf("%d bytes to %s as %s: got %.400s, %v; want %q", len(c.body), c.method, c.contentType, told, err, c.want)
			}
		}
	}
}

// silence is the rest of a body that never comes.
type silence struct {
	io.Reader
	closed chan struct{}
	once   sync.Once
}

func (s *silence) Read(b []byte) (int, error) {
	if n, _ := s.Reader.Read(b); n > 0 {
		return n, nil
	}
	<-s.closed
	return 0, io.ErrClosedPipe
}

func (s *silence) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

func TestSlowSendersGiveWay(t *testing.T) {
	for name, c := range map[string]struct {
		method, contentType         string
		start                       []byte
		connections, calls, surplus int // the calls of each, and how many in all do not fit
	}{
		"requests": {"Submit", "application/grpc", []byte{0, 0, 2, 0, 0}, 1, 600, 600 - 512},
		"batches":  {"SubmitStream", "application/connect+proto", []byte{0, 0, 8, 0, 0}, 40, 8, 320 - 256},
	} {
		t.Run(name, func(t *testing.T) {
			chain, node := start(t)
			var (
				calls   sync.WaitGroup
				refused atomic.Int64
			)
			for range c.connections {
				client := oneConnection(t, node, 0)
				for range c.calls {
					calls.Go(func() {
						body := &silence{Reader: bytes.NewReader(c.start), closed: make(chan struct{})}
						told, _ := rawCall(client, rawRequest(t.Context(), node, c.method, c.contentType, body))
						if strings.Contains(told, "has its share") || strings.Contains(told, "make room") {
							refused.Add(1)
						}
					})
				}
			}
			apitest.Await(t, "the budget is full", func() bool { return refused.Load() >= int64(c.surplus/2) })
			wantServed(t, chain, node)
			// This needs more room than the slow senders can have left.
			large := chain.Sign(1, 5, format.Leg{App: apitest.Sink, Call: make([]byte, format.MaxTxBytes-1024)})
			if _, err := node.Service.Submit(t.Context(), connect.NewRequest(&apiv1.SubmitRequest{Transaction: large.Bytes})); err != nil {
				t.Error(err)
			}
			node.Stop()
			calls.Wait()
		})
	}
}

func TestAStreamCannotStartFarAhead(t *testing.T) {
	_, node := start(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	blocks := must.Get(node.Service.StreamMegablocks(ctx, connect.NewRequest(&apiv1.StreamMegablocksRequest{FromHeight: 1 << 60})))
	blocks.Receive()
	wantRefusal(t, blocks.Err(), apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED)
}

func TestIdleStreamsLockNobodyOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	chain, node := start(t)
	next := &apiv1.StreamMegablocksRequest{FromHeight: uint64(chain.Height() + 1)}
	var (
		opening                 sync.WaitGroup
		submissions, megablocks atomic.Int64 // streams that are open
	)
	count := func(open *atomic.Int64, awaitEnd func()) {
		open.Add(1)
		go func() {
			awaitEnd()
			open.Add(-1)
		}()
	}
	park := func(connections, megablockStreams int) {
		for range connections {
			service := apiv1connect.NewNodeServiceClient(oneConnection(t, node, 0), node.URL)
			opening.Go(func() {
				for range 8 {
					s := service.SubmitStream(t.Context())
					_ = s.Send(&apiv1.SubmitStreamRequest{Transactions: [][]byte{nil}})
					_, err := s.Receive()
					count(&submissions, func() {
						for err == nil {
							_, err = s.Receive()
						}
					})
				}
				for range megablockStreams {
					if s, err := service.StreamMegablocks(t.Context(), connect.NewRequest(next)); err == nil {
						count(&megablocks, func() { s.Receive() })
					}
				}
			})
		}
		opening.Wait()
	}
	park(130, 16)
	park(8, 1000)
	wantServed(t, chain, node)
	apitest.Await(t, "the surplus has ended", func() bool { return submissions.Load() <= 1024 && megablocks.Load() <= 512 })
}

func TestIdleConnectionsLockNobodyOut(t *testing.T) {
	chain, node := start(t)
	old := openStream(t, chain, node)
	old.send(nil)
	old.until(func() bool { return old.answered == 1 })

	const connections, surplus = 4200, 100
	var closed atomic.Int64
	for range connections {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
		defer conn.Close()
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closed.Add(1)
		}()
		_, _ = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: node\r\n\r\n") // now it may idle for minutes
	}
	apitest.Await(t, "the node is full", func() bool { return closed.Load() >= surplus })
	wantServed(t, chain, node)
	old.send(nil)
	old.until(func() bool { return old.answered == 2 })
}

func TestUnreadRepliesGiveWay(t *testing.T) {
	chain, node := start(t)
	for i := range 8 {
		chain.Offer(chain.Sign(uint64(i), 5, format.Leg{App: apitest.Sink, Call: make([]byte, 120<<10)}))
	}
	chain.Commit(apitest.Plan{})
	const replies, fitting = 300, (256 << 20) / (8 * 120 << 10)
	var unread []io.ReadCloser
	for range replies {
		request := rawRequest(t.Context(), node, "GetMegablock", "application/proto", strings.NewReader("\x10\x01"))
		response, err := oneConnection(t, node, 64<<10).Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("after %d replies that nobody reads: %v, %v", len(unread), response, err)
		}
		defer response.Body.Close()
		unread = append(unread, response.Body)
	}
	wantServed(t, chain, node)
	whole := 0
	for _, body := range unread {
		if _, err := io.Copy(io.Discard, body); err == nil {
			whole++
		}
	}
	if whole > fitting {
		t.Errorf("the node held %d replies for clients that did not read them", whole)
	}
}

// No two of these transactions are malformed alike, so each refusal has its own message.
func TestUnreadRefusalsCountByTheirSize(t *testing.T) {
	chain, node := start(t)
	s := apiv1connect.NewNodeServiceClient(oneConnection(t, node, 1), node.URL).SubmitStream(t.Context())
	model := chain.Sign(0, 5, format.Leg{App: apitest.Sink, Call: make([]byte, 8)}).Bytes
	legsAt := bytes.Index(model, []byte(apitest.Sink)) - 2
	open := true
	for sent := int64(0); open; sent++ {
		if sent > 4 { // three are over the bound
			t.Fatalf("the node holds the refusals of %d batches", sent)
		}
		batch := [][]byte{chain.Sign(uint64(sent), 5, sink).Bytes}
		for i := range 2500 {
			tx := slices.Clone(model)
			binary.PutUvarint(tx[legsAt:], uint64(sent+1)*2500+uint64(i))
			batch = append(batch, tx)
		}
		_ = s.Send(&apiv1.SubmitStreamRequest{Transactions: batch})
		apitest.Await(t, "the batch is admitted, or the stream ended", func() bool {
			open = s.Send(&apiv1.SubmitStreamRequest{}) == nil
			return !open || node.Submitted.Load() > sent
		})
	}
	if node.Submitted.Load() == 0 {
		t.Error("the stream ended for some other reason")
	}
}

// A call's context ends when the node begins to stop, and its connection later.
func TestAStoppingNodeGivesItsErrorsACode(t *testing.T) {
	_, node := start(t)
	for method, body := range map[string]string{
		"Query":    `{"application": "notes", "keyText": "note a", "minHeight": 2}`,
		"GetRoots": `{"minHeight": 2}`,
	} {
		ctx, stop := context.WithCancel(t.Context())
		time.AfterFunc(50*time.Millisecond, stop) // most likely while it waits, but any moment must do
		reply := httptest.NewRecorder()
		node.Handler.ServeHTTP(reply, rawRequest(ctx, node, method, "application/json", strings.NewReader(body)))
		if !strings.Contains(reply.Body.String(), "RETRY_ELSEWHERE") {
			t.Errorf("%s: got %s", method, reply.Body)
		}
	}
}

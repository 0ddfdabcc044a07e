package client_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestALiarCannotMakeMuchOfFewBytes(t *testing.T) {
	const size = 8 << 20
	empties := func(field byte) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, size/2) }
	envelope := func(flags byte, b []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(b))), b...)
	}
	details := `{"code": "internal", "details": [` + strings.Repeat("{},", size/3) + `{}]}`

	chain := apitest.NewChain(t, 1)
	once := client.ReadOptions{Route: client.Route{Retry: client.Retry{After: fromFirst.Retry.After, Tries: 1}}}
	query := func(c *client.Client) error {
		_, err := c.Query(t.Context(), note("a"), once)
		return err
	}
	megablock := func(c *client.Client) error {
		_, err := c.Megablock(t.Context(), true, once)
		return err
	}
	submit := func(c *client.Client) error {
		done := make(chan error, 1)
		c.Start(t.Context(), client.Submission{
			Bytes: chain.Sign(0, 5, sink).Bytes, Route: once.Route,
			Done: func(_ *client.Receipt, err error) { done <- err },
		})
		return <-done
	}
	for name, lie := range map[string]struct {
		ask         func(*client.Client) error
		method      string
		status      int
		contentType string
		body        []byte
	}{
		"reads":            {query, "Query", 200, "application/proto", empties(4)},
		"parts":            {megablock, "GetMegablock", 200, "application/proto", protowire.AppendBytes([]byte{2<<3 | 2}, empties(3))},
		"an error":         {query, "Query", 500, "application/json", []byte(details)},
		"refusals":         {submit, "SubmitStream", 200, "application/connect+proto", envelope(0, empties(2))},
		"a stream's error": {submit, "SubmitStream", 200, "application/connect+proto", envelope(2, []byte(`{"error": `+details+`}`))},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasSuffix(r.URL.Path, "/"+lie.method) {
					http.NotFound(w, r)
					return
				}
				w.Header().Set("Content-Type", lie.contentType)
				w.WriteHeader(lie.status)
				_, _ = w.Write(lie.body)
			}))
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()
			c, err := client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: server.URL}}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err = lie.ask(c)
			runtime.ReadMemStats(&after)
			// Receiving takes a few times the size, in buffers that double.
			if ratio := (after.TotalAlloc - before.TotalAlloc) / size; err == nil || ratio > 16 {
				t.Errorf("got %v, and allocated %d bytes for each that was sent", err, ratio)
			}
		})
	}
}

// The certificate is true, so the client goes on to the results.
func TestALiarCannotSendMoreResultsThanASubBlockHolds(t *testing.T) {
	const count = 1<<20 + 1
	chain := apitest.NewChain(t, 1)
	chain.Offer(chain.Sign(0, 5, sink))
	chain.Commit(apitest.Plan{})
	part, _ := chain.Genesis.Part(apitest.Sink)
	for name, results := range map[string]format.Results{
		"results":  {{List: make([]format.Result, count)}},
		"segments": slices.Repeat(format.Results{{List: make([]format.Result, 1)}}, 2),
	} {
		_, url := serveLiar(t, chain.Serve(0, nil).Service, lie(func(r *apiv1.GetMegablockResponse) {
			r.Megablock.Parts[part].Results = results.Append(nil)
		}))
		c := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: url}}, Retry: client.Retry{After: time.Minute, Tries: 1}}))
		defer c.Close()
		if _, err := c.Megablock(t.Context(), false, client.ReadOptions{}); err == nil || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("too many %s: %v", name, err)
		}
	}

	// The most that can wait to settle, with a cut that overshot the bound and the height's own.
	most := max(order.MaxQueueBytes, order.MaxWaitingBytes) + 2*format.MaxCutBytes
	if smallest := chain.Sign(0, 1, format.Leg{App: "a"}); most/len(smallest.Bytes) >= count {
		t.Errorf("an honest sub-block may have %d results", most/len(smallest.Bytes))
	}
}

func TestALiarCannotSendTheClientElsewhere(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	server := httptest.NewUnstartedServer(http.RedirectHandler(chain.Serve(0, nil).URL+apiv1connect.NodeServiceGetRootsProcedure, http.StatusTemporaryRedirect))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	c := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: server.URL}}, Retry: client.Retry{After: time.Minute, Tries: 1}}))
	defer c.Close()
	if _, err := c.Sync(t.Context()); err == nil {
		t.Error("the client called an address that it was not given")
	}
}

// One connection serves an endpoint, and a node takes 1,024 calls on it.
func TestMoreReadsAtOnceThanAConnectionCarries(t *testing.T) {
	n := newNetwork(t, 1)
	c := n.client()
	var (
		reads sync.WaitGroup
		sent  atomic.Int64
	)
	o := client.ReadOptions{MinHeight: n.Height() + 1, Attempt: func(int) { sent.Add(1) }}
	for range 2500 {
		reads.Go(func() {
			if _, err := c.Roots(t.Context(), o); err != nil {
				t.Error(err)
			}
		})
	}
	apitest.Await(t, "all are sent", func() bool { return sent.Load() >= 2500 })
	n.Commit(apitest.Plan{})
	reads.Wait()
}

// Until a node's settings have come, a connection takes only a hundred calls.
func TestABurstOfReadsDoesNotUseUpTheConnectionsToAFarNode(t *testing.T) {
	n := newNetwork(t, 1)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	n.Genesis.Validators[0].API = "http://" + listener.Addr().String()
	go func() {
		for down, err := listener.Accept(); err == nil; down, err = listener.Accept() {
			up, err := net.Dial("tcp", strings.TrimPrefix(n.nodes[0].URL, "http://"))
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(up, down); up.Close() }()
			time.AfterFunc(time.Second, func() { _, _ = io.Copy(down, up); down.Close() })
		}
	}()
	c := must.Get(client.New(client.Config{Genesis: n.Genesis, Retry: client.Retry{After: time.Minute, Tries: 1}}))
	defer c.Close()
	var reads errgroup.Group
	for range 1000 {
		reads.Go(func() error {
			_, err := c.Roots(t.Context(), client.ReadOptions{})
			if err != nil && strings.Contains(err.Error(), "connections") {
				c.Close()
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		t.Error(err)
	}
}

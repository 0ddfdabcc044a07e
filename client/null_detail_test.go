package client_test

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

// serveError returns the URL of a node that fails every call with an error in JSON.
func serveError(t *testing.T, failure string) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if kind := r.Header.Get("Content-Type"); strings.HasPrefix(kind, "application/connect") {
			end := `{"error":` + failure + `}`
			w.Header().Set("Content-Type", kind)
			_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(end))), end...))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write([]byte(failure))
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// The client asks a liar first, and must go on to the honest node. It would crash on a goroutine
// of its own, where no caller can recover, so each case runs in a process of its own.
func TestAnErrorWithANullDetailDoesNotEndTheClientsProcess(t *testing.T) {
	const variable = "CLIENT_TEST_IS_CHILD"
	options := client.ReadOptions{Route: client.Route{Entry: []int{0}}}
	for name, call := range map[string]func(context.Context, *apitest.Chain, *client.Client) error{
		"read": func(ctx context.Context, _ *apitest.Chain, c *client.Client) error {
			_, err := c.Roots(ctx, options)
			return err
		},
		"submission": func(ctx context.Context, chain *apitest.Chain, c *client.Client) error {
			tx, done := chain.Sign(0, 5, apitest.Write("a", "b")), make(chan error, 1)
			chain.Offer(tx)
			chain.Commit(apitest.Plan{})
			c.Start(ctx, client.Submission{Bytes: tx.Bytes, Route: options.Route, Done: func(_ *client.Receipt, err error) { done <- err }})
			return <-done
		},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(variable) == "" {
				child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
				child.Env = append(os.Environ(), variable+"=1")
				if output, err := child.CombinedOutput(); err != nil {
					t.Fatalf("one node's reply ended the client's process: %v\n%.900s", err, output)
				}
				return
			}
			chain := apitest.NewChain(t, 1, 1, 1, 1)
			honest := chain.Serve(1, nil)
			chain.Commit(apitest.Plan{})
			c := must.Get(client.New(client.Config{
				Genesis:   chain.Genesis,
				Endpoints: []client.Endpoint{{URL: serveError(t, `{"details":[null]}`)}, {URL: honest.URL}},
			}))
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := call(ctx, chain, c); err != nil {
				t.Fatal(err)
			}
		})
	}
}

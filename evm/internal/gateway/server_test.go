package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"

	"tidewater.example/megablock/internal/base/must"
)

const (
	token   = "0123456789abcdef"
	version = `{"jsonrpc":"2.0","id":1,"method":"web3_clientVersion"}`
)

// A turnstile's calls wait until it is open.
type turnstile struct {
	entered *sync.WaitGroup
	open    chan struct{}
}

func (t turnstile) Pass(ctx context.Context) bool {
	t.entered.Done()
	select {
	case <-t.open:
	case <-ctx.Done():
	}
	return true
}

func serveTest(t *testing.T, access Access) (*server, *httptest.Server) {
	s := newServer(access, func() error { return nil })
	must.Do(s.rpc.RegisterName("web3", web3{}))
	web := httptest.NewServer(s.cors.Handler(s))
	t.Cleanup(web.Close)
	t.Cleanup(s.rpc.Stop)
	return s, web
}

// post takes headers as names and values in turn.
func post(url, body string, headers ...string) *http.Response {
	request := must.Get(http.NewRequest(http.MethodPost, url, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response := must.Get(http.DefaultClient.Do(request))
	response.Body.Close()
	return response
}

func dial(url, origin string) (*websocket.Conn, error) {
	conn, _, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(url, "http"), map[bool]http.Header{true: {"Origin": {origin}}}[origin != ""])
	return conn, err
}

func TestWhoMayUseAGateway(t *testing.T) {
	_, local := serveTest(t, Access{})
	_, public := serveTest(t, Access{Public: true})
	_, guarded := serveTest(t, Access{Tokens: []string{token}, Origins: []string{"https://*.bank.example"}})
	for name, c := range map[string]struct {
		got  *http.Response
		want int
	}{
		"locally":                {post(local.URL, version), http.StatusOK},
		"locally, by a name":     {post(local.URL, version, "Host", "page.example"), http.StatusForbidden},
		"in public, by a name":   {post(public.URL, version, "Host", "page.example"), http.StatusOK},
		"without a token":        {post(guarded.URL, version), http.StatusUnauthorized},
		"with a wrong token":     {post(guarded.URL, version, "Authorization", "Bearer x"+token), http.StatusUnauthorized},
		"with a bearer's token":  {post(guarded.URL, version, "Authorization", "Bearer "+token), http.StatusOK},
		"with a token as a path": {post(guarded.URL+"/"+token, version), http.StatusOK},
		"as a form":              {post(local.URL, version, "Content-Type", "text/plain"), http.StatusUnsupportedMediaType},
	} {
		if c.got.StatusCode != c.want {
			t.Errorf("%s: %s, want %d", name, c.got.Status, c.want)
		}
	}
	for _, c := range []struct {
		url, origin string
		allowed     bool
	}{
		{guarded.URL + "/" + token, "https://app.bank.example", true},
		{guarded.URL + "/" + token, "https://other.example", false},
		{local.URL, "https://app.bank.example", false},
	} {
		conn, err := dial(c.url, c.origin)
		if err == nil {
			conn.Close()
		}
		if page := post(c.url, version, "Origin", c.origin).Header.Get("Access-Control-Allow-Origin") != ""; page != c.allowed || (err == nil) != c.allowed {
			t.Errorf("%s: over HTTP it is allowed: %t; over a WebSocket: %v", c.origin, page, err)
		}
	}
	if _, err := dial(guarded.URL, ""); err == nil {
		t.Error("a WebSocket needs no token")
	}
}

func TestOneCallerCannotCrowdOutAnother(t *testing.T) {
	s, web := serveTest(t, Access{Tokens: []string{token, "other"}})
	gate := turnstile{new(sync.WaitGroup), make(chan struct{})}
	must.Do(s.rpc.RegisterName("test", gate))
	conn := must.Get(dial(web.URL+"/"+token, ""))
	defer conn.Close()
	const beyond = 10
	gate.entered.Add(maxRequests)
	for range maxRequests + beyond {
		must.Do(conn.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":1,"method":"test_pass"}`)))
	}
	gate.entered.Wait()
	if own, other := post(web.URL+"/"+token, version), post(web.URL+"/other", version); own.StatusCode != http.StatusTooManyRequests || other.StatusCode != http.StatusOK {
		t.Errorf("the busy caller gets %s, and another %s", own.Status, other.Status)
	}
	gate.entered.Add(beyond)
	close(gate.open)
	for i := range maxRequests + beyond {
		if _, answer, err := conn.ReadMessage(); err != nil || !strings.Contains(string(answer), `"result":true`) {
			t.Fatalf("answer %d is %s (%v)", i, answer, err)
		}
	}

	// Nothing answers a message without an ID, so that would keep its place.
	must.Do(conn.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","method":"web3_clientVersion"}`)))
	for err := error(nil); err == nil; {
		_, _, err = conn.ReadMessage()
	}
	if s.serving.Wait(); len(s.requestsOf(token)) != 0 {
		t.Errorf("%d places are not given back", len(s.requestsOf(token)))
	}
}

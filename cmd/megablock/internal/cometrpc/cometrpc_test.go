package cometrpc

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// A page whose name comes to resolve to loopback is of the same origin as the gateway, and could read and spend as its member.
func TestAGatewayOnLoopbackAnswersToNoOtherName(t *testing.T) {
	gateway := httptest.NewServer(Handler(t.Context(), Config{}))
	defer gateway.Close()
	for host, want := range map[string]int{
		gateway.Listener.Addr().String(): http.StatusOK, "localhost:26658": http.StatusOK, "LocalHost": http.StatusOK, "[::1]:26658": http.StatusOK,
		"page.example:26658": http.StatusForbidden, "localhost.page.example": http.StatusForbidden, "127.0.0.1.page.example:26658": http.StatusForbidden,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.URL, strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"health"}`))
		if err != nil {
			t.Fatal(err)
		}
		request.Host = host
		request.Header.Set("Origin", "http://"+host)
		request.Header.Set("Sec-Fetch-Site", "same-origin")
		response, err := gateway.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("as %s it answers %s", host, response.Status)
		}
	}
}

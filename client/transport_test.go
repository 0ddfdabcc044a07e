package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A proxy retires a connection after some calls, and a stream then keeps it open for as long as it lasts.
func TestStreamsOnRetiredConnectionsLeaveRoomForOtherCalls(t *testing.T) {
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	dialled := make(chan struct{}, 100*maxConnections)
	proxy.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dialled <- struct{}{}
		}
	}
	proxy.Start()
	t.Cleanup(proxy.Close)
	transport := must.Get(newTransport(t.Context(), nil))
	// hold makes calls that stay open until so many connections have been made. A call can also fail by meeting a GOAWAY.
	hold := func(procedure string, connections int) (err error) {
		for range 100 * connections {
			if len(dialled) >= connections {
				return nil
			}
			var response *http.Response
			if response, err = transport.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, proxy.URL+procedure, nil))); err == nil {
				t.Cleanup(func() { response.Body.Close() })
			}
		}
		return err
	}
	if err := hold(apiv1connect.NodeServiceStreamMegablocksProcedure, 2*maxConnections); err != nil {
		t.Fatalf("beside %d streams: %v", len(dialled), err)
	}
	if err := hold(apiv1connect.NodeServiceGetRootsProcedure, 20*maxConnections); err == nil {
		t.Errorf("reads that never end have made the client open %d connections", len(dialled))
	}
}

package api_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func hashesOf(credential []byte) []format.Hash { return []format.Hash{sha256.Sum256(credential)} }

var holdersOfTokens = map[string]api.Member{
	"bank": {Tokens: hashesOf([]byte("bank's token"))},
	"shop": {Tokens: hashesOf([]byte("shop's token"))},
	"void": {Tokens: hashesOf(nil)}, // as from a script whose variable was not set
}

func TestOnlyMembersAndProbesAreServed(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node, client := chain.ServeMembers(0, nil, holdersOfTokens), chain.HTTPClient()
	for _, c := range []struct {
		path, authorization string
		want                int
	}{
		{"/livez", "", http.StatusOK},
		{"/readyz", "Bearer wrong", http.StatusOK},
		{"/", "", http.StatusUnauthorized},
		{"/livez/../page/network", "", http.StatusUnauthorized},
		{"/page/network", "Bearer bank's token", http.StatusOK},
		{"/page/network", "", http.StatusUnauthorized}, // on the connection that the member has just used
		{"/page/network", "bearer shop's token", http.StatusOK},
		{"/page/network", "Basic OmJhbmsncyB0b2tlbg==", http.StatusOK},
		{"/page/network", "Basic Og==", http.StatusUnauthorized},
		{"/page/network", "Bearer ", http.StatusUnauthorized},
		{"/page/network", "Bearer bank's", http.StatusUnauthorized},
		{"/page/network", "Bearer " + holdersOfTokens["bank"].Tokens[0].String(), http.StatusUnauthorized},
	} {
		request := must.Get(http.NewRequest(http.MethodGet, node.URL+c.path, nil))
		request.Header.Set("Authorization", c.authorization)
		response := must.Get(client.Do(request))
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%s with %q: got %s", c.path, c.authorization, response.Status)
		}
	}

	const stranger = apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER
	tx := chain.Sign(0, apitest.Window, sink)
	wantRefusal(t, failureOf(t, node.Service.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes}), stranger)
	stream := node.Service.SubmitStream(t.Context())
	_ = stream.Send(&apiv1.SubmitStreamRequest{Transactions: [][]byte{tx.Bytes}})
	_, err := stream.Receive()
	wantRefusal(t, err, stranger)
	blocks := must.Get(node.Service.StreamMegablocks(t.Context(), connect.NewRequest(&apiv1.StreamMegablocksRequest{})))
	blocks.Receive()
	wantRefusal(t, blocks.Err(), stranger)
	if node.Submitted.Load() != 0 {
		t.Error("a stranger's transaction has reached the lane")
	}
}

func TestSharesGoByMemberAndNotByAddress(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node, proxy := chain.ServeMembers(0, nil, holdersOfTokens), chain.HTTPClient()
	poll := func(token string) error {
		service := apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(proxy, node.URL, token)), node.URL)
		return failureOf(t, service.GetStatus, &apiv1.GetStatusRequest{})
	}
	node.Server.Overdraw("127.0.0.1", api.Polling, time.Hour)
	node.Server.Overdraw("member bank", api.Polling, time.Hour)
	wantRefusal(t, poll("bank's token"), apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
	if err := poll("shop's token"); err != nil {
		t.Errorf("another member on the same connection: %v", err)
	}
}

func TestAChangeOfAudienceEndsOnlyTheStreamsThatItWouldNotLetIn(t *testing.T) {
	chain, node := start(t)
	chain.Commit(apitest.Plan{})
	type stream = connect.ServerStreamForClient[apiv1.StreamMegablocksResponse]
	follow := func(token string) *stream {
		service := apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(chain.HTTPClient(), node.URL, token)), node.URL)
		s := must.Get(service.StreamMegablocks(t.Context(), connect.NewRequest(&apiv1.StreamMegablocksRequest{FromHeight: uint64(chain.Height())})))
		if !s.Receive() {
			t.Fatal(s.Err())
		}
		return s
	}
	wantEnded := func(s *stream) {
		// A stream whose last write has not returned yet is reset, and told nothing.
		if s.Receive() {
			t.Errorf("it is sent height %d", s.Msg().GetHeight())
		} else if connect.CodeOf(s.Err()) != connect.CodeInternal {
			wantRefusal(t, s.Err(), apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER)
		}
	}
	stranger := follow("")
	node.Server.SetAudience(api.Audience{Members: holdersOfTokens})
	wantEnded(stranger)

	bank, shop := follow("bank's token"), follow("shop's token")
	node.Server.SetAudience(api.Audience{Members: map[string]api.Member{"shop": holdersOfTokens["shop"]}})
	wantEnded(bank)
	chain.Commit(apitest.Plan{})
	if !shop.Receive() {
		t.Errorf("the member that stays: %v", shop.Err())
	}
}

func newCertificate(names ...string) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: names}
	return tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, template, template, public, private))}, PrivateKey: private}
}

func TestACertificateMustBeAMembersAndComeWithItsKey(t *testing.T) {
	bank, stranger, huge := newCertificate(), newCertificate(), newCertificate(strings.Repeat("a", 16<<10))
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	node := apitest.NewChain(t, 1).ServeMembers(0, &tls.Config{Certificates: donor.TLS.Certificates}, map[string]api.Member{
		"bank": {Certificates: hashesOf(bank.Certificate[0])},
		"huge": {Certificates: hashesOf(huge.Certificate[0])},
		"shop": holdersOfTokens["shop"],
	})
	const hungUp = 0
	for name, c := range map[string]struct {
		certificate tls.Certificate
		token       string
		want        int
	}{
		"a member's":           {bank, "", http.StatusOK},
		"none":                 {tls.Certificate{}, "", http.StatusUnauthorized},
		"none, but a token":    {tls.Certificate{}, "shop's token", http.StatusOK},
		"a stranger's":         {stranger, "", hungUp},
		"without its key":      {tls.Certificate{Certificate: bank.Certificate, PrivateKey: stranger.PrivateKey}, "", hungUp},
		"with a chain":         {tls.Certificate{Certificate: [][]byte{bank.Certificate[0], stranger.Certificate[0]}, PrivateKey: bank.PrivateKey}, "", hungUp},
		"too long to be heard": {huge, "", hungUp},
	} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			transport := donor.Client().Transport.(*http.Transport).Clone()
			transport.DisableKeepAlives = true
			config := transport.TLSClientConfig
			config.MaxVersion, config.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.certificate, nil }
			client := must.Get(apicodec.WithToken(&http.Client{Transport: transport}, node.URL, c.token))
			for range 2 { // the second resumes the session
				got := hungUp
				if response, err := client.Do(must.Get(http.NewRequest(http.MethodGet, node.URL+"/page/network", nil))); err == nil {
					got = response.StatusCode
					response.Body.Close()
				}
				if got != c.want {
					t.Errorf("%s, in %s: got %d, want %d", name, tls.VersionName(version), got, c.want)
				}
			}
		}
	}
}

func TestATokenIsNotSentWhereTheNetworkCanReadIt(t *testing.T) {
	for url, safe := range map[string]bool{
		"https://node.example": true, "http://127.0.0.1:1": true, "http://[::1]:1": true, "http://localhost:1": true,
		"http://node.example": false, "http://192.0.2.1:1": false, "http://127.0.0.1@node.example": false,
	} {
		if _, err := apicodec.WithToken(http.DefaultClient, url, "secret"); (err == nil) != safe {
			t.Errorf("%s: %v", url, err)
		}
	}
}

// Connect lends the HTTP request the headers of its own, which a caller may send to another node next.
func TestATokenDoesNotStayInTheRequest(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node := chain.ServeMembers(0, nil, holdersOfTokens)
	member := apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(chain.HTTPClient(), node.URL, "bank's token")), node.URL)
	request := connect.NewRequest(&apiv1.GetStatusRequest{})
	must.Get(member.GetStatus(t.Context(), request))
	if left := request.Header().Get("Authorization"); left != "" {
		t.Errorf("the next node would be shown %q", left)
	}
}

func TestAClientIsServedSoonAfterItsCertificateIsListed(t *testing.T) {
	bank, donor := newCertificate(), httptest.NewTLSServer(nil)
	donor.Close()
	for _, http2 := range []bool{false, true} {
		node := apitest.NewChain(t, 1).Serve(0, &tls.Config{Certificates: donor.TLS.Certificates})
		transport := donor.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2 = http2
		transport.TLSClientConfig.Certificates, transport.TLSClientConfig.ClientSessionCache = []tls.Certificate{bank}, tls.NewLRUClientSessionCache(1)
		get := func() int {
			response := must.Get((&http.Client{Transport: transport}).Do(must.Get(http.NewRequest(http.MethodGet, node.URL+"/page/network", nil))))
			defer response.Body.Close()
			must.Get(io.Copy(io.Discard, response.Body))
			return response.StatusCode
		}
		get()
		node.Server.SetAudience(api.Audience{Members: map[string]api.Member{"bank": {Certificates: hashesOf(bank.Certificate[0])}}})
		for refusals := 0; get() != http.StatusOK; refusals++ {
			if refusals == 20 {
				t.Fatalf("with HTTP/2 %t it stays refused", http2)
			}
		}
		transport.CloseIdleConnections()
	}
}

func TestGuessesOfATokenAreSlowed(t *testing.T) {
	t.Parallel()
	chain := apitest.NewChain(t, 1)
	node, began := chain.ServeMembers(0, nil, holdersOfTokens), time.Now()
	guesser := apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(chain.HTTPClient(), node.URL, "a guess")), node.URL)
	for range 160 {
		wantRefusal(t, failureOf(t, guesser.GetStatus, &apiv1.GetStatusRequest{}), apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER)
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("160 guesses took %v", took)
	}
}

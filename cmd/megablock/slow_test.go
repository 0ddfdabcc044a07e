package main

import (
	"context"
	"crypto"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
)

// A slowSigner waits a minute for its approver.
type slowSigner struct{ crypto.Signer }

func (s slowSigner) Sign(random io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Minute)
	return s.Signer.Sign(random, message, o)
}

func TestTheTimeoutDoesNotCountASignersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countdown, cancel := wait.WithCountdown(t.Context(), time.Second)
		defer cancel()
		must.Get(unhurriedSigner{slowSigner{apitest.Key}, countdown}.Sign(nil, nil, crypto.Hash(0)))
		if synctest.Wait(); countdown.Err() != nil {
			t.Error(countdown.Err())
		}
	})
}

// slowLookup takes so long to find that a name has no address.
type slowLookup time.Duration

func (d slowLookup) Do(request *http.Request) (*http.Response, error) {
	ctx, trace := request.Context(), httptrace.ContextClientTrace(request.Context())
	trace.DNSStart(httptrace.DNSStartInfo{})
	defer trace.DNSDone(httptrace.DNSDoneInfo{})
	if !wait.Sleep(ctx, time.Duration(d)) {
		return nil, context.Cause(ctx)
	}
	return nil, &net.DNSError{Err: "the lookup has ended", IsNotFound: true}
}

func TestAProbeWaitsForTheLookupOfItsNodesName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := prober{urls: []string{"http://node.invalid"}, callers: []connect.HTTPClient{slowLookup(20 * time.Second)}}
		if err := p.probe(t.Context())[0].err; !strings.Contains(err.Error(), "the lookup has ended") {
			t.Error(err)
		}
	})
}

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/api/credential"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const maxStatusBytes = 1 << 20

// A prober asks nodes for their status.
type prober struct {
	urls    []string
	tls     *tls.Config
	tokens  credential.Tokens
	callers []connect.HTTPClient // one for each URL
	genesis *genesis.Genesis     // if set, the one that the nodes must report
	// renew, if set, asks the network for its validators' URLs.
	renew func(context.Context) []string
}

var errOtherGenesis = errors.New("it has another genesis than this home")

func newProber(urls []string, flags dialFlags) (p prober, err error) {
	p.urls = urls
	if p.tls, err = flags.credential().TLS(); err != nil {
		return p, err
	}
	if p.tokens, err = flags.credential().LoadTokens(); err != nil {
		return p, err
	}
	err = p.connect(nil)
	return p, err
}

// connect gives the prober callers of its own, which speak those protocols, or else HTTP/1.1.
func (p *prober) connect(protocols *http.Protocols) error {
	config := p.tls
	if protocols != nil {
		config = config.Clone() // The transport writes them into it.
	}
	p.callers = nil
	transport := &http.Transport{Protocols: protocols, TLSClientConfig: config, DisableCompression: true, MaxResponseHeaderBytes: apicodec.MaxHeaderBytes}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // or a token might follow
	for _, url := range p.urls {
		caller, err := apicodec.WithToken(&http.Client{Transport: transport, CheckRedirect: stay}, url, p.tokens.For(url))
		if err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
		p.callers = append(p.callers, caller)
	}
	return nil
}

// afterLookup gives a request a timeout that does not count the lookup of its host's name, which the resolver bounds by itself.
func afterLookup(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	countdown, cancel := wait.WithCountdown(ctx, timeout)
	return httptrace.WithClientTrace(countdown, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { countdown.Pause() },
		DNSDone:  func(httptrace.DNSDoneInfo) { countdown.Resume() },
	}), cancel
}

func (p prober) probe(ctx context.Context) networkStatus {
	all := make(networkStatus, len(p.urls))
	var ours string
	if p.genesis != nil {
		ours = p.genesis.Hash().String()
	}
	var asking sync.WaitGroup
	for i, url := range p.urls {
		asking.Go(func() {
			ctx, cancel := afterLookup(ctx, statusTimeout)
			defer cancel()
			reply, err := apicodec.NewClient(p.callers[i], url, maxStatusBytes).GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{}))
			if err == nil && ours != "" && reply.Msg.GetGenesisHash() != ours {
				err = fmt.Errorf("%w: %.12s, and not %.12s", errOtherGenesis, reply.Msg.GetGenesisHash(), ours)
			}
			all[i] = nodeStatus{url: url, err: printable.Error(err)}
			if err == nil {
				makePrintable(reply.Msg.ProtoReflect())
				all[i].GetStatusResponse, all[i].byHTTP1 = reply.Msg, reply.Header().Get(apicodec.HTTP1Header) != ""
			}
		})
	}
	asking.Wait()
	return all
}

// allOmit reports whether each node is a follower that does not run an application.
func (all networkStatus) allOmit(application string) bool {
	return !slices.ContainsFunc(all, func(node nodeStatus) bool {
		return !slices.ContainsFunc(node.GetApplications(), func(app *apiv1.ApplicationStatus) bool {
			return app.GetName() == application && app.GetState() == apiv1.ApplicationStatus_STATE_OMITTED
		})
	})
}

// unconfirmed counts the nodes that fail /readyz, for which a validator asks the others anew. Its status
// has only what they last said. A node behind a proxy that does not pass that path on is taken at its status.
func (p prober) unconfirmed(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	var (
		asking sync.WaitGroup
		count  atomic.Int32
	)
	for i, url := range p.urls {
		asking.Go(func() {
			var reply *http.Response
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/readyz", nil)
			if err == nil {
				reply, err = p.callers[i].Do(request)
			}
			if err == nil {
				defer reply.Body.Close()
			}
			if err != nil || reply.StatusCode >= http.StatusInternalServerError || reply.StatusCode == http.StatusTooManyRequests {
				count.Add(1)
			}
		})
	}
	asking.Wait()
	return int(count.Load())
}

// probeNewest is [prober.probe], but that it turns to the newest validators if some node is ready to prove them.
func (p *prober) probeNewest(ctx context.Context) networkStatus {
	all, next := p.probe(ctx), *p
	if p.renew == nil || all.count(nodeStatus.GetReady) == 0 {
		return all
	}
	if next.urls = p.renew(ctx); slices.Equal(next.urls, p.urls) || next.connect(nil) != nil {
		return all
	}
	*p = next
	return p.probe(ctx)
}

// makePrintable escapes each text of a status, which has no maps.
func makePrintable(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		escape := func(v protoreflect.Value) protoreflect.Value {
			switch held := v.Interface().(type) {
			case string:
				return protoreflect.ValueOfString(printable.Line(held))
			case protoreflect.Message:
				makePrintable(held)
			}
			return v
		}
		if !field.IsList() {
			m.Set(field, escape(value))
			return true
		}
		for i, list := 0, value.List(); i < list.Len(); i++ {
			list.Set(i, escape(list.Get(i)))
		}
		return true
	})
}

// checkHTTP2 fails unless some node can be reached by HTTP/2, as the client needs. To send
// transactions, that must hold all the way.
func (p prober) checkHTTP2(ctx context.Context, sending bool) error {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	if err := p.connect(&protocols); err != nil {
		return err
	}
	all := p.probe(ctx)
	if slices.ContainsFunc(all, func(n nodeStatus) bool {
		return n.err == nil && (!sending || !n.byHTTP1) || connect.IsWireError(n.err) || errors.Is(n.err, context.DeadlineExceeded)
	}) || ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("%s: %w", all[0].url, apicodec.ErrNeedsHTTP2)
}

// checkScheme fails if the first node, which does not answer at an http:// URL, speaks TLS there.
func (p prober) checkScheme(ctx context.Context) error {
	if len(p.urls) == 0 || !strings.HasPrefix(p.urls[0], "http://") {
		return nil
	}
	plain := p.urls[0]
	p.urls = []string{"https" + strings.TrimPrefix(plain, "http")}
	if err := p.connect(nil); err != nil {
		return err
	}
	if all := p.probe(ctx); all[0].err != nil && all.lockedOut() == nil {
		return nil
	}
	return fmt.Errorf("%s serves TLS: write %s as its api in genesis.json, which changes no hash, or give that with --node", plain, p.urls[0])
}

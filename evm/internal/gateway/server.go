package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/rs/cors"
	"golang.org/x/net/netutil"
)

const (
	maxConnections  = 4096
	maxRequestBytes = 2 << 20
	maxBatch        = 1000
	maxBatchBytes   = 25 << 20 // of its answers
	// maxRequests bounds what one caller has under way. A caller is a token, or without tokens a host.
	maxRequests  = 512
	writeTimeout = 2 * receiptWait
	maxCallers   = 1 << 14
)

// Access says who may use a gateway.
type Access struct {
	// Tokens, if there are any, are required: as "Authorization: Bearer TOKEN", or as the URL's path for a wallet that can send no header.
	Tokens []string
	// Origins are those of the web pages that may call it. One * in each stands for anything.
	Origins []string
	// Public lets anyone use it under any name. Without that or tokens it answers only to localhost and to IP addresses,
	// so that no web page can reach it by pointing its own name at this machine.
	Public bool
}

type server struct {
	Access
	rpc     *rpc.Server
	sync    func() error // must succeed before any answer leaves
	cors    *cors.Cors
	tokens  map[[sha256.Size]byte]bool // Hashed, so that the time of a look-up tells nothing.
	mu      sync.Mutex
	callers lru.BasicLRU[string, chan struct{}]
	serving sync.WaitGroup
}

// Serve answers JSON-RPC over HTTP and WebSocket until ctx ends.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, access Access) error {
	s := newServer(access, g.index.sync)
	if err := errors.Join(
		s.rpc.RegisterName("eth", eth{g}), s.rpc.RegisterName("eth", filters{g, lru.NewCache[rpc.ID, *filter](maxFilters)}),
		s.rpc.RegisterName("net", netAPI{g}), s.rpc.RegisterName("web3", web3{}), s.rpc.RegisterName("megablock", megablock{g}),
	); err != nil {
		return err
	}
	web := &http.Server{
		Handler: s.cors.Handler(s), BaseContext: func(net.Listener) context.Context { return ctx }, MaxHeaderBytes: 16 << 10,
		ReadTimeout: 30 * time.Second, WriteTimeout: writeTimeout, IdleTimeout: 2 * time.Minute,
	}
	defer g.subscribers.Wait() // All of these use the index.
	defer s.serving.Wait()
	defer s.rpc.Stop()
	defer context.AfterFunc(ctx, func() { _ = web.Close() })()
	if err := web.Serve(netutil.LimitListener(listener, maxConnections)); ctx.Err() == nil {
		return err
	}
	return nil
}

func newServer(access Access, sync func() error) *server {
	s := &server{Access: access, sync: sync, rpc: rpc.NewServer(), tokens: map[[sha256.Size]byte]bool{}, callers: lru.NewBasicLRU[string, chan struct{}](maxCallers)}
	s.rpc.SetBatchLimits(maxBatch, maxBatchBytes)
	s.rpc.SetHTTPBodyLimit(maxRequestBytes)
	options := cors.Options{AllowedOrigins: access.Origins, AllowedMethods: []string{http.MethodPost}, AllowedHeaders: []string{"*"}, MaxAge: 600}
	if len(access.Origins) == 0 { // The library would allow all.
		options.AllowOriginFunc = func(string) bool { return false }
	}
	s.cors = cors.New(options)
	for _, token := range access.Tokens {
		s.tokens[sha256.Sum256([]byte(token))] = true
	}
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.serving.Add(1)
	defer s.serving.Done()
	caller, _, _ := net.SplitHostPort(r.RemoteAddr)
	if len(s.tokens) > 0 {
		var bearer bool
		if caller, bearer = strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); !bearer {
			caller = strings.Trim(r.URL.Path, "/")
		}
		if !s.tokens[sha256.Sum256([]byte(caller))] {
			http.Error(w, "give a token, as a bearer's or as the URL's path", http.StatusUnauthorized)
			return
		}
	} else if !s.Public && !isLocalName(r.Host) {
		http.Error(w, "without --tokens or --public, this gateway answers only to localhost", http.StatusForbidden)
		return
	}
	requests := s.requestsOf(caller)
	if websocket.IsWebSocketUpgrade(r) {
		s.serveSocket(w, r, requests)
		return
	}
	select {
	case requests <- struct{}{}:
		defer func() { <-requests }()
		s.rpc.ServeHTTP(syncedWriter{w, s.sync}, r)
	default:
		w.Header().Set("Retry-After", "1")
		http.Error(w, "too many requests are under way", http.StatusTooManyRequests)
	}
}

// A syncedWriter writes no answer before its sync has succeeded.
type syncedWriter struct {
	http.ResponseWriter
	sync func() error
}

func (w syncedWriter) Write(answer []byte) (int, error) {
	if err := w.sync(); err != nil {
		w.WriteHeader(http.StatusInternalServerError)
		return 0, err
	}
	return w.ResponseWriter.Write(answer)
}

// Flush lets the RPC server send the answer to a request that has timed out.
func (w syncedWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func isLocalName(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || host == "localhost"
}

// requestsOf returns a channel that has a token for each of a caller's requests.
func (s *server) requestsOf(caller string) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	requests, ok := s.callers.Get(caller)
	if !ok {
		requests = make(chan struct{}, maxRequests)
		s.callers.Add(caller, requests)
	}
	return requests
}

package api

import (
	"context"
	"net/http"
	"slices"

	connectcors "connectrpc.com/cors"
	"github.com/rs/cors"

	"tidewater.example/megablock/internal/api/apicodec"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// preflightSeconds is how long a browser may remember that its origin is allowed. A page can go on calling for so long after its removal.
const preflightSeconds = 2

type originList struct {
	*cors.Cors
	listed  []string
	inForce context.Context
	replace context.CancelFunc
}

// SetOrigins changes the origins whose pages may call the API from a browser. Each may hold one *.
// Such a page presents a member's token itself: the browser adds no credential that it has stored.
// A change ends the calls of all such pages, so each must ask for leave again. It must not be called concurrently.
func (s *Server) SetOrigins(origins []string) {
	former := s.origins.Load()
	if former != nil && slices.Equal(former.listed, origins) {
		return
	}
	var next *originList
	if len(origins) > 0 { // The library would take none for any.
		next = &originList{listed: origins, Cors: cors.New(cors.Options{
			AllowedOrigins: origins,
			AllowedMethods: connectcors.AllowedMethods(),
			AllowedHeaders: append(connectcors.AllowedHeaders(), "Authorization"),
			ExposedHeaders: append(connectcors.ExposedHeaders(), apicodec.HTTP1Header),
			MaxAge:         preflightSeconds,
		})}
		next.inForce, next.replace = context.WithCancel(context.Background())
	}
	if s.origins.Store(next); former != nil {
		former.replace()
	}
}

// isPreflight reports whether a browser is asking for leave to make a call. It presents no credential for that.
func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != ""
}

// allowOrigin lets a listed origin read the reply, even if that is a refusal. It returns the
// request with a context that ends if the list changes, and what to call at its end.
func (s *Server) allowOrigin(w http.ResponseWriter, r *http.Request) (_ *http.Request, done func()) {
	origins := s.origins.Load()
	if origins == nil || isPreflight(r) {
		return r, func() {}
	}
	if origins.HandlerFunc(w, r); w.Header().Get("Access-Control-Allow-Origin") == "" {
		return r, func() {}
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	stop := context.AfterFunc(origins.inForce, func() { cancel(errOriginsChanged) })
	return r.WithContext(ctx), func() { stop() }
}

var errOriginsChanged = refuse(apiv1.ErrorCode_ERROR_CODE_OVERLOADED, "this node's api.origins have changed; call again")

func (s *Server) servePreflight(w http.ResponseWriter, r *http.Request) {
	if origins := s.origins.Load(); origins != nil {
		origins.HandlerFunc(w, r)
		return
	}
	http.Error(w, "this node lists no origin in api.origins", http.StatusForbidden)
}

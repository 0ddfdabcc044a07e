package api

import (
	"net/http"

	connectcors "connectrpc.com/cors"
	"github.com/rs/cors"

	"tidewater.example/megablock/internal/api/apicodec"
)

// preflightSeconds is how long a browser may remember that its origin is allowed.
const preflightSeconds = 600

// SetOrigins changes the origins whose pages may call the API from a browser. Each may hold one *.
// Such a page presents a member's token itself: the browser adds no credential that it has stored.
func (s *Server) SetOrigins(origins []string) {
	if len(origins) == 0 { // which the library would take for any
		s.origins.Store(nil)
		return
	}
	s.origins.Store(cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedMethods: connectcors.AllowedMethods(),
		AllowedHeaders: append(connectcors.AllowedHeaders(), "Authorization"),
		ExposedHeaders: append(connectcors.ExposedHeaders(), apicodec.HTTP1Header),
		MaxAge:         preflightSeconds,
	}))
}

// isPreflight reports whether a browser is asking for leave to make a call. It presents no credential for that.
func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != ""
}

// allowOrigin lets a listed origin read the reply, even if that is a refusal.
func (s *Server) allowOrigin(w http.ResponseWriter, r *http.Request) {
	if origins := s.origins.Load(); origins != nil && !isPreflight(r) {
		origins.HandlerFunc(w, r)
	}
}

func (s *Server) servePreflight(w http.ResponseWriter, r *http.Request) {
	if origins := s.origins.Load(); origins != nil {
		origins.HandlerFunc(w, r)
		return
	}
	http.Error(w, "this node lists no origin in api.origins", http.StatusForbidden)
}

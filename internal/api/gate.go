package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/base/fair"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The most bytes that a request may have. Each is room for its content in JSON.
const (
	maxTransactionRequestBytes = format.MaxTxBytes * 3 / 2
	maxQuestionRequestBytes    = 2 * maxQuestionBytes
	maxLookupRequestBytes      = 128 * maxLookups
	maxWatchRequestBytes       = 48 * format.MaxWatchedAccounts
	maxPlainRequestBytes       = 4 << 10
	maxProbeBytes              = 256
	// maxBatchBytes bounds a message of a submit stream: room for a batch of 256 KiB
	// and one more of the largest transactions.
	maxBatchBytes = 512 << 10
)

// The slack of the codecs is ample for the longest lists that the handlers allow,
// so that a caller who sends a few too many is told the limit.
const (
	requestSlack = 64 * maxLookups
	batchSlack   = 64 * maxBatchTransactions
)

func codecsFor(spec connect.Spec) []connect.HandlerOption {
	if spec.Procedure == apiv1connect.NodeServiceSubmitStreamProcedure {
		return []connect.HandlerOption{apicodec.ForHandler(batchSlack, refuseMalformed)}
	}
	return []connect.HandlerOption{apicodec.ForHandler(requestSlack, refuseMalformed)}
}

func refuseMalformed(reason string) error { return malformed("%s", reason) }

// terms are what a call must meet before its handler sees it.
type terms struct {
	places   *fair.Pool
	maxBytes int64
	// duplex marks a stream of requests, which reads its own messages and bounds its replies.
	duplex bool
	// public marks a health check or a preflight, which need not come from a member.
	public bool
}

func (p *pools) termsFor(path string) terms {
	switch path {
	case apiv1connect.NodeServiceSubmitProcedure:
		return terms{places: p.submissions, maxBytes: maxTransactionRequestBytes}
	case apiv1connect.NodeServiceSubmitStreamProcedure:
		return terms{places: p.submitStreams, maxBytes: maxBatchBytes, duplex: true}
	case apiv1connect.NodeServiceStreamMegablocksProcedure:
		return terms{places: p.megablockStreams, maxBytes: maxPlainRequestBytes}
	case apiv1connect.NodeServiceWatchProcedure:
		return terms{places: p.watchStreams, maxBytes: maxWatchRequestBytes}
	case apiv1connect.NodeServiceDryRunProcedure:
		return terms{places: p.reads, maxBytes: maxTransactionRequestBytes}
	case apiv1connect.NodeServiceQueryProcedure:
		return terms{places: p.reads, maxBytes: maxQuestionRequestBytes}
	case apiv1connect.NodeServiceGetReceiptsProcedure:
		return terms{places: p.reads, maxBytes: maxLookupRequestBytes}
	case reflectionProcedure, alphaReflectionProcedure:
		return terms{places: p.reads, maxBytes: maxPlainRequestBytes, duplex: true}
	case healthProcedure:
		return terms{places: p.probes, maxBytes: maxProbeBytes, public: true}
	case "/livez", "/readyz":
		return terms{places: p.probes, public: true}
	default:
		return terms{places: p.reads, maxBytes: maxPlainRequestBytes}
	}
}

// gate lets a call through to next once it has a place, and its request has
// arrived within its bounds.
func (s *Server) gate(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer crashOnPanic()
		growStack(r.ProtoMajor)
		// From here on each write has a bound of its own, in place of strayTimeout.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // fails only if a decorator hides the connection
		end, err := door.Begin(r.Context())
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer end()
		// No call has trailers. HTTP/2 lets their names take as much memory again as the headers.
		if len(r.Trailer) > 0 {
			panic(http.ErrAbortHandler)
		}
		if r.ProtoMajor < 2 {
			w.Header().Set(apicodec.HTTP1Header, "true")
		}
		r, done := s.allowOrigin(w, r)
		defer done()
		why := s.serve(w, r, next)
		if why == nil {
			return
		}
		// A client can leave even a refusal unread, so that wait needs a bound too.
		c := s.newCall(context.WithoutCancel(r.Context()), w, r, terms{})
		defer c.end()
		c.ignoreBody()
		if r.URL.Path == "/livez" && connect.CodeOf(why) == connect.CodeUnavailable {
			serveLiveness(c, r) // a node that is stopping is alive, and must not be killed for it
		} else {
			_ = errorWriter.Write(c, r, why) // finish knows if it failed
		}
		c.finish()
	})
}

// crashOnPanic ends the process if a handler has panicked, unless that was to abort its reply. The HTTP server would
// recover, and the node would go on with state that is half changed, and with whatever locks the handler held.
func crashOnPanic() {
	switch cause := recover(); cause {
	case nil:
	case http.ErrAbortHandler:
		panic(cause)
	default:
		report := fmt.Sprintf("%v\n\nin a call of the API:\n%s", cause, debug.Stack())
		go func() { panic(report) }()
		select {}
	}
}

// growStack gives a call's new goroutine the stack that it will need, while there are few frames to move.
// Growing it step by step took a quarter of a read's time. The argument keeps the frame from being optimized away.
//
//go:noinline
func growStack(at int) byte {
	var frame [8 << 10]byte
	return frame[at%len(frame)]
}

// serve returns why it refused a call, or nil if next has answered it.
func (s *Server) serve(w http.ResponseWriter, r *http.Request, next http.Handler) error {
	if !s.serving.TryRLock() {
		return s.refusalError(errStopping)
	}
	defer s.serving.RUnlock()
	t := s.pools.termsFor(r.URL.Path)
	if isPreflight(r) {
		t, next = terms{places: s.pools.probes, public: true}, http.HandlerFunc(s.servePreflight)
	}
	c := s.newCall(r.Context(), w, r, t)
	defer c.end()
	if err := s.checkMember(c); err != nil {
		return s.connectError(c.ctx, err)
	}
	// The body of a stream never ends, so do not wait for that of an unknown one.
	if r.Method == http.MethodPost && r.ContentLength < 0 && !isProcedure(r.URL.Path) {
		return connect.NewError(connect.CodeUnimplemented, errors.New("this node has no such method"))
	}
	if err := c.enter(); err != nil {
		return s.connectError(c.ctx, err)
	}
	r = r.WithContext(c.ctx)
	r.Body = &c.message
	next.ServeHTTP(c, r)
	c.finish()
	return nil
}

func isProcedure(path string) bool {
	if path == healthProcedure || path == reflectionProcedure || path == alphaReflectionProcedure {
		return true
	}
	method, ours := strings.CutPrefix(path, "/"+apiv1connect.NodeServiceName+"/")
	return ours && apiv1.File_megablock_api_v1_api_proto.Services().Get(0).Methods().ByName(protoreflect.Name(method)) != nil
}

func (c *call) enter() error {
	if err := c.move(c.terms.places); err != nil {
		return err
	}
	if c.terms.duplex {
		return nil
	}
	return c.readRequest()
}

package apicodec

import (
	"context"
	"encoding/binary"
	"net/http"

	"connectrpc.com/connect"
)

// Handler wraps a Connect handler that has the options of [ForHandler], and keeps its replies from Connect.
//
// Connect puts whatever a codec returns into a [sync.Pool]. There it outlives a collection, which
// puts off the next, so that under a flood of large replies the heap triples each time. Nor can the
// buffers be reused, since a small reply that nobody reads would hold a large one.
// So Connect sends one byte in each reply's stead, and the reply is written in place of that.
// It comes to the writer in one piece, with its prefix if it has one.
func Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := &replyWriter{ResponseWriter: w}
		next.ServeHTTP(writer, r.WithContext(context.WithValue(r.Context(), writerKey{}, writer)))
	})
}

type writerKey struct{}

func writerOf(ctx context.Context) *replyWriter { return ctx.Value(writerKey{}).(*replyWriter) }

// A replyWriter passes on all but the stand-in for a reply.
type replyWriter struct {
	http.ResponseWriter
	envelope []byte // of the reply that Connect is about to send, or nil
	prefixed bool   // Connect has written a prefix for its stand-in
}

func (w *replyWriter) Write(b []byte) (int, error) {
	switch {
	case w.envelope == nil:
		return w.ResponseWriter.Write(b)
	case len(b) == len(Prefix{}):
		w.prefixed = true
		return len(b), nil
	}
	encoded := w.envelope
	if !w.prefixed {
		encoded = encoded[len(Prefix{}):]
	}
	w.envelope, w.prefixed = nil, false
	if _, err := w.ResponseWriter.Write(encoded); err != nil {
		return 0, err
	}
	return len(b), nil
}

// Flush implements [http.Flusher]. A failure shows at the next write.
func (w *replyWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// A reply is what Connect hands to a handler's codec.
type reply struct {
	message any
	to      *replyWriter
}

// Marshal leaves a reply with its writer, and returns the stand-in.
func (c handlerCodec) Marshal(m any) ([]byte, error) {
	r, ok := m.(*reply)
	if !ok { // the status of a failed call in gRPC, which goes into a trailer
		return c.encoding.MarshalAppend(nil, m)
	}
	envelope, err := c.encoding.MarshalAppend(make([]byte, len(Prefix{})), r.message)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(envelope[1:], uint32(len(envelope)-len(Prefix{})))
	r.to.envelope, r.message = envelope, nil
	return make([]byte, 1), nil
}

// replier is the interceptor that makes a [reply] of each message that a handler sends.
type replier struct{}

func (replier) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return unaryReply{response, &reply{response.Any(), writerOf(ctx)}}, nil
	}
}

type unaryReply struct {
	connect.AnyResponse
	reply *reply
}

func (r unaryReply) Any() any { return r.reply }

func (replier) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, replyingConn{conn, writerOf(ctx)})
	}
}

func (replier) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type replyingConn struct {
	connect.StreamingHandlerConn
	writer *replyWriter
}

func (c replyingConn) Send(m any) error {
	if m == nil { // only the headers
		return c.StreamingHandlerConn.Send(nil)
	}
	return c.StreamingHandlerConn.Send(&reply{m, c.writer})
}

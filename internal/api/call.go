package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/api/scope"
	"tidewater.example/megablock/internal/base/fair"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxClientWait is how long a client may take to send a message that it has
	// begun, or to read one. It has a second more for each MiB of a reply.
	maxClientWait = 10 * time.Second
	// A call that has been ended has farewellWait for each write of its error.
	farewellWait = 250 * time.Millisecond
	// An interrupted write resets its stream. A client that reads nothing from its
	// socket holds up even that, so its connection is closed if it is full after resetWait.
	resetWait = time.Second
	// A write of up to smallWriteBytes is covered by the call's place.
	smallWriteBytes = 4 << 10
)

type (
	connectionKey struct{}
	callKey       struct{}
)

// A call is the HTTP side of an RPC, which Connect hides. It stands between the
// handler and the client, so that whenever the node waits for the client:
//
//  1. the wait is bounded;
//  2. what it holds meanwhile is claimed from a pool;
//  3. the wait ends soon after that pool evicts the call.
//
// One goroutine may read while another writes.
type call struct {
	http.ResponseWriter
	request    *http.Request
	connection *connection
	pools      *pools
	budget     *budget
	terms      terms

	// These are the connection's, unless the caller is a member.
	holder fair.Holder
	quotas *quotas
	scope  *scope.Scope // nil if it may read everything
	kind   kind         // of the latest work that it has paid for, if any

	ctx    context.Context
	cancel context.CancelCauseFunc
	place  *fair.Claim
	leave  func() bool // stops watching its pass, if it has one

	// message is the request's body as Connect sees it: what has arrived whole.
	message      message
	messageBytes *fair.Claim
	// streaming is set by the handler that will read a duplex call's messages.
	streaming bool

	// preparing releases what covers the next reply, until Write claims its bytes.
	preparing []func()
	unclaimed int // bytes of that reply, too few to be worth a claim yet

	broken error // of a write, after which nothing more may be written
}

type message struct{ bytes.Reader }

func (*message) Close() error { return nil }

func (s *Server) newCall(ctx context.Context, w http.ResponseWriter, r *http.Request, t terms) *call {
	c := &call{ResponseWriter: w, request: r, pools: &s.pools, budget: s.budget, terms: t}
	c.ctx, c.cancel = context.WithCancelCause(context.WithValue(ctx, callKey{}, c))
	c.connection, _ = ctx.Value(connectionKey{}).(*connection)
	if c.connection == nil {
		c.connection = s.unconnected
	}
	c.holder, c.quotas = c.connection.holder, c.connection.quotas
	c.connection.count(+1)
	return c
}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// end gives back all that the call holds.
func (c *call) end() {
	c.cancel(nil)
	if c.leave != nil {
		c.leave()
	}
	c.dropMessage()
	c.endPreparing()
	if c.place != nil {
		c.place.Release()
	}
	c.connection.count(-1)
}

func (c *call) claim(pool *fair.Pool, size int64) (*fair.Claim, error) {
	claim, err := pool.Take(c.ctx, c.holder, size, func() { c.cancel(errEvicted) })
	if errors.Is(err, fair.ErrOverShare) {
		return nil, errOverShare
	}
	return claim, err
}

// move takes a place in a pool, and then leaves the one that the call had.
func (c *call) move(to *fair.Pool) error {
	place, err := c.claim(to, 1)
	if err != nil {
		return err
	}
	if c.place != nil {
		c.place.Release()
	}
	c.place = place
	return nil
}

// readRequest reads the whole of a body that holds one message.
func (c *call) readRequest() error {
	defer c.ignoreBody()
	switch length := c.request.ContentLength; {
	case length == 0:
		return nil
	case length > c.terms.maxBytes:
		return c.tooLarge()
	case enveloped(c.request.Header.Get("Content-Type")):
		return c.receive(c.readOnlyEnvelope)
	default:
		return c.receive(c.readBare)
	}
}

// enveloped reports whether messages of a content type come in envelopes.
func enveloped(contentType string) bool {
	contentType = strings.ToLower(strings.TrimSpace(contentType))
	return strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect")
}

func (c *call) readBare() error {
	room := c.request.ContentLength
	if room < 0 {
		room = c.terms.maxBytes
	}
	// One byte more shows whether the body ends there.
	b, err := c.allocate(c.pools.requestBytes, room+1)
	if err != nil {
		return err
	}
	for n := 0; n < len(b); {
		more, err := c.request.Body.Read(b[n:])
		n += more
		switch {
		case errors.Is(err, io.EOF) && n < len(b):
			c.message.Reset(b[:n])
			return nil
		case err != nil && n < len(b):
			return errBrokenOff
		}
	}
	return c.tooLarge()
}

func (c *call) readOnlyEnvelope() error {
	var prefix apicodec.Prefix
	if _, err := io.ReadFull(c.request.Body, prefix[:]); err != nil {
		return errBrokenOff
	}
	if err := c.readEnvelope(prefix, c.pools.requestBytes); err != nil {
		return err
	}
	if _, err := io.ReadFull(c.request.Body, prefix[:1]); !errors.Is(err, io.EOF) {
		return malformed("this call takes one message")
	}
	return nil
}

// readBatch waits, holding nothing, for the next message of a duplex call, and
// reads it. It returns [io.EOF] after the last. Its caller interrupts it with
// ignoreBody once the call has ended, which costs each batch less than receive would.
func (c *call) readBatch() error {
	c.dropMessage()
	var prefix apicodec.Prefix
	switch _, err := io.ReadFull(c.request.Body, prefix[:]); {
	case errors.Is(err, io.EOF):
		return io.EOF
	case err != nil:
		return errBrokenOff
	}
	late := time.AfterFunc(maxClientWait, func() { c.cancel(errSlowSender) })
	defer late.Stop()
	return c.readEnvelope(prefix, c.pools.batchBytes)
}

func (c *call) readEnvelope(prefix apicodec.Prefix, pool *fair.Pool) error {
	if !prefix.Message() {
		return malformed("a request holds only messages")
	}
	if prefix.Size() > c.terms.maxBytes {
		return c.tooLarge()
	}
	b, err := c.allocate(pool, int64(len(prefix))+prefix.Size())
	if err != nil {
		return err
	}
	copy(b, prefix[:])
	if _, err := io.ReadFull(c.request.Body, b[len(prefix):]); err != nil {
		return errBrokenOff
	}
	c.message.Reset(b)
	return nil
}

// allocate returns room for a message, which counts against a pool until it is dropped.
func (c *call) allocate(pool *fair.Pool, size int64) ([]byte, error) {
	claim, err := c.claim(pool, size)
	if err != nil {
		return nil, err
	}
	c.messageBytes = claim
	return make([]byte, size), nil
}

func (c *call) dropMessage() {
	c.message.Reset(nil)
	if c.messageBytes != nil {
		c.messageBytes.Release()
		c.messageBytes = nil
	}
}

func (c *call) tooLarge() refusal {
	return refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "a message of this call has at most %d bytes", c.terms.maxBytes)
}

// ignoreBody keeps HTTP/2 from buffering a window of bytes that nobody will read.
// HTTP/1 buffers none, and closing there would wait for them.
func (c *call) ignoreBody() {
	if c.request.ProtoMajor >= 2 {
		c.request.Body.Close()
	}
}

// receive runs read, and interrupts it if the client is too slow or the call must end.
func (c *call) receive(read func() error) error {
	ctx, cancel := context.WithTimeoutCause(c.ctx, maxClientWait, errSlowSender)
	defer cancel()
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(time.Now()) // fails only if a decorator hides the connection
	})
	err := read()
	if stop() {
		return err
	}
	<-interrupted // the response writer must not outlive the handler
	if c.request.ProtoMajor < 2 {
		c.Header().Set("Connection", "close") // the deadline was the socket's
	}
	return context.Cause(ctx)
}

// keepUntilEncoded puts off release until the next reply has been encoded. Connect
// does that after the handler, and it takes the most memory.
func (c *call) keepUntilEncoded(release func()) { c.preparing = append(c.preparing, release) }

// growReply claims the memory of a part of a reply, while the rest is being made.
func (c *call) growReply(size int) error {
	c.unclaimed += size
	if c.unclaimed <= smallWriteBytes {
		return nil
	}
	claim, err := c.claim(c.pools.unreadBytes, int64(c.unclaimed))
	c.unclaimed = 0
	if err == nil {
		c.keepUntilEncoded(claim.Release)
	}
	return err
}

func (c *call) endPreparing() {
	for _, release := range c.preparing {
		release()
	}
	c.preparing = nil
}

// Write implements [http.ResponseWriter].
func (c *call) Write(b []byte) (n int, err error) {
	c.endPreparing()
	c.chargeReply(len(b))
	if len(b) > smallWriteBytes && !c.terms.duplex && c.broken == nil {
		// The largest megablocks would never fit beside anything else.
		var unread *fair.Claim
		unread, c.broken = c.claim(c.pools.unreadBytes, min(int64(len(b)), maxUnreadBytes/2))
		if c.broken == nil {
			defer unread.Release()
		}
	}
	c.send(maxClientWait+time.Duration(len(b)>>20)*time.Second, func() error {
		n, err = c.ResponseWriter.Write(b)
		return err
	})
	return n, c.broken
}

// Flush implements [http.Flusher].
func (c *call) Flush() { c.send(maxClientWait, http.NewResponseController(c.ResponseWriter).Flush) }

// finish sends the rest of the reply, while the call still has its place. A reply
// with a part missing must not end as if it were whole.
func (c *call) finish() {
	c.Flush()
	if c.broken != nil {
		panic(http.ErrAbortHandler)
	}
}

// send runs write, and interrupts it if the client is too slow or the call must end.
func (c *call) send(patience time.Duration, write func() error) {
	if c.broken != nil {
		return
	}
	if c.terms.duplex && !c.streaming {
		c.ignoreBody() // Connect is refusing the stream
	}
	ctx := c.ctx
	if ctx.Err() != nil {
		ctx = context.WithoutCancel(ctx)
		patience = farewellWait
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	closing := make(chan chan struct{}, 1)
	stop := context.AfterFunc(ctx, func() {
		reset := make(chan struct{})
		go c.connection.awaitReset(reset)
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Now()) // fails only if a decorator hides the connection
		closing <- reset
	})
	c.broken = write()
	if !stop() {
		close(<-closing) // the response writer must not outlive the handler
		c.broken = context.Cause(ctx)
	}
}

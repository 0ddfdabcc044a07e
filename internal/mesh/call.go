package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
)

const (
	// MaxCalls bounds our calls in progress to one peer in one class. More wait.
	MaxCalls = 16
	// MaxSyncCalls takes its place for history. A call brings one height, and a node
	// with a single peer must fetch all that a chain decides in a round trip of seconds.
	MaxSyncCalls = 64
	// maxFailureBytes bounds the text of a remote error.
	maxFailureBytes = 512
)

// Calls returns how many calls to one peer may be in progress in the class.
func (c Class) Calls() int {
	if c == Sync {
		return MaxSyncCalls
	}
	return MaxCalls
}

// Answers bounds a peer's calls in progress here in the class. More are
// refused. It exceeds [Class.Calls] because cancelled calls take a while to end.
func (c Class) Answers() int { return 2 * c.Calls() }

// ErrDown means that a call found its link down or its queue full, or that the
// link failed before the reply came. The peer may have acted on the request.
var ErrDown = errors.New("the link to the peer is down")

var (
	errConnected  = errors.New("that is the address of a peer which is connected")
	errOwnAddress = errors.New("that is this node's own address")
)

// A RemoteError is the text of the error with which a peer answered a call.
// It is as trustworthy as that peer.
type RemoteError string

// ErrNotServed is the answer of a peer that has no such topic, or none for the caller. Every release has these words.
const ErrNotServed RemoteError = "the topic is not served to this peer"

func (e RemoteError) Error() string { return fmt.Sprintf("the peer answered %q", string(e)) }

// A call is a request of ours that waits for its reply.
type call struct {
	maxBytes int
	done     chan callResult // holds one; sent to by whoever removes the call from its link
}

type callResult struct {
	reply []byte
	err   error
}

// Call implements [Network]. A peer may never answer, so ctx should have a deadline.
func (m *Mesh) Call(ctx context.Context, to Peer, topic Topic, request []byte) ([]byte, error) {
	if len(request) > topic.MaxBytes {
		return nil, fmt.Errorf("request of %d bytes on topic %#x, which allows %d", len(request), topic.ID, topic.MaxBytes)
	}
	p := m.peer(to)
	if p == nil || !p.up() || !p.mayUse(topic) {
		return nil, ErrDown
	}
	l := p.links[topic.Class]
	select {
	case l.calling <- struct{}{}:
		defer func() { <-l.calling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}

	c := &call{maxBytes: topic.MaxBytes, done: make(chan callResult, 1)}
	number := l.addCall(c)
	defer l.removeCall(number)
	if !l.push(frame{kind: kindRequest, topic: topic.ID, call: number, body: request}, true) {
		return nil, ErrDown
	}
	select {
	case result := <-c.done:
		return result.reply, result.err
	case <-ctx.Done():
		l.push(frame{kind: kindCancel, call: number}, true)
		return nil, ctx.Err()
	}
}

// CallEarly calls a validator before the mesh runs, over a connection that carries nothing else.
// The peer goes on taking this node for down, and cannot reach its handlers.
func (m *Mesh) CallEarly(ctx context.Context, to Peer, topic Topic, request []byte) ([]byte, error) {
	p := m.peer(to)
	if p == nil || p.address() == "" {
		return nil, ErrDown
	}
	return p.callOnce(ctx, topic, request)
}

// anybody is whoever listens at an address.
const anybody Peer = -1

// CallAt is [Mesh.CallEarly] to whoever listens at an address, also while the mesh runs. That may
// have any key, so the reply must prove itself. It must admit this node's.
// A listed follower cannot so call a validator to which it is connected, since that would end its other connection.
func (m *Mesh) CallAt(ctx context.Context, address string, topic Topic, request []byte) ([]byte, error) {
	p := newPeer(m, anybody, nil)
	p.at.Store(address)
	return p.callOnce(ctx, topic, request)
}

func (p *peer) callOnce(ctx context.Context, topic Topic, request []byte) ([]byte, error) {
	c, err := p.links[topic.Class].dial(ctx, p.address(), farDialTimeout)
	if err != nil {
		return nil, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if !c.write(frame{kind: kindRequest, topic: topic.ID, body: request}) {
		return nil, ErrDown
	}
	for {
		var raw [headerBytes]byte
		if _, err := io.ReadFull(c.stream, raw[:]); err != nil {
			return nil, err
		}
		switch h := parseHeader(&raw); h.kind {
		case kindReply:
			return h.readBody(c.stream, topic.MaxBytes)
		case kindFailure:
			text, err := h.readBody(c.stream, maxFailureBytes)
			return nil, cmp.Or(err, error(RemoteError(text)))
		default: // A follower is sent everything on its own connections.
			if err := h.skipBody(c.stream); err != nil {
				return nil, err
			}
		}
	}
}

func (l *link) addCall(c *call) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastCall++
	l.calls[l.lastCall] = c
	return l.lastCall
}

// removeCall returns the call of that number, or nil if it is no longer waiting.
func (l *link) removeCall(number uint32) *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.calls[number]
	delete(l.calls, number)
	return c
}

// failCalls ends every waiting call. The caller holds l.mu.
func (l *link) failCalls() {
	for _, c := range l.calls {
		c.done <- callResult{err: ErrDown}
	}
	clear(l.calls)
}

// readReply takes replies only on the connections that carry the calls. A peer could
// otherwise leave one unfinished on each of its own as well.
func (c *conn) readReply(h header) error {
	if !c.carriesCalls() {
		return h.skipBody(c.stream)
	}
	waiting := c.link.removeCall(h.call)
	if waiting == nil {
		return h.skipBody(c.stream)
	}
	limit := waiting.maxBytes
	if h.kind == kindFailure {
		limit = maxFailureBytes
	}
	body, err := h.readBody(c.stream, limit)
	switch {
	case err != nil:
		waiting.done <- callResult{err: fmt.Errorf("%w: %w", ErrDown, err)}
	case h.kind == kindFailure:
		waiting.done <- callResult{err: RemoteError(body)}
	default:
		waiting.done <- callResult{reply: body}
	}
	return err
}

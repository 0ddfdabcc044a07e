package mesh

import (
	"context"
	"errors"
	"strconv"

	"golang.org/x/sync/semaphore"

	"tidewater.example/megablock/internal/base/fair"
)

const (
	// maxHeldBytes bounds the requests being answered and the replies not yet written,
	// of all peers together. Beyond it, the peer with the most loses a connection. Honest
	// peers stay below it, even if a hundred fetch the largest transcript at once.
	maxHeldBytes = 800 << 20
	// A request or reply of up to smallBytes is covered by its call's token.
	smallBytes = 4 << 10
)

// roomBytes bounds one peer's replies in each class. A reply counts as the largest that
// its topic allows until it is built, and then by its size until it is written. Calls
// wait for room, so a slow reader delays only itself, and loses nothing that was built.
var roomBytes = [classCount]int64{Votes: 12 << 20, Batches: 12 << 20, Sync: 40 << 20}

// roomFor returns the room that a call needs. A topic with brief replies needs none,
// so that it never waits behind a large one.
func roomFor(topic Topic) int64 {
	if topic.MaxBytes <= chunkBytes {
		return 0
	}
	return min(int64(topic.MaxBytes), roomBytes[topic.Class])
}

var errReplyTooLarge = errors.New("the reply is too large")

type service struct {
	topic  Topic
	answer func(context.Context, Peer, []byte) ([]byte, error)
}

// Serve implements [Network].
func (m *Mesh) Serve(topic Topic, answer func(ctx context.Context, from Peer, request []byte) ([]byte, error)) {
	m.services[topic.ID].Store(&service{topic, answer})
}

// A reservation is the part of a link's room that one call holds.
type reservation struct {
	room  *semaphore.Weighted
	bytes int64
}

type reservationKey struct{}

// take waits for room. The reservation must be empty.
func (r *reservation) take(ctx context.Context, bytes int64) error {
	if bytes == 0 {
		return nil // the semaphore would queue even this
	}
	if err := r.room.Acquire(ctx, bytes); err != nil {
		return err
	}
	r.bytes = bytes
	return nil
}

// shrink gives back all beyond bytes.
func (r *reservation) shrink(bytes int64) {
	if bytes < r.bytes {
		r.room.Release(r.bytes - bytes)
		r.bytes = bytes
	}
}

// Idle runs wait, during which the call that is being answered leaves the room for
// its reply to the peer's other calls. The answer must have built nothing so far, and
// must return the error if there is one.
func Idle(ctx context.Context, wait func()) error {
	r, ok := ctx.Value(reservationKey{}).(*reservation)
	if !ok {
		wait()
		return nil
	}
	bytes := r.bytes
	r.shrink(0)
	wait()
	return r.take(ctx, bytes)
}

// hold counts bytes against [maxHeldBytes] until they are released.
func (c *conn) hold(ctx context.Context, bytes int64) (release func(), err error) {
	if bytes <= smallBytes {
		return func() {}, nil
	}
	p := c.link.peer
	holder := fair.Holder{Host: strconv.Itoa(int(p.id)), Connection: 1 + uint64(c.link.class)}
	claim, err := p.mesh.held.Take(ctx, holder, bytes, c.close)
	if err != nil {
		return nil, err
	}
	return claim.Release, nil
}

func (c *conn) readRequest(ctx context.Context, h header) error {
	m := c.link.peer.mesh
	service := m.services[h.topic].Load()
	if service == nil || !c.offers(service.topic) {
		return c.refuse(h, string(ErrNotServed))
	}
	select {
	case c.link.answering <- struct{}{}:
	default:
		return c.refuse(h, "too many calls in progress")
	}
	release, err := c.hold(ctx, min(h.size, int64(service.topic.MaxBytes)))
	if err != nil {
		<-c.link.answering
		return c.refuse(h, err.Error())
	}
	request, err := h.readBody(c.stream, service.topic.MaxBytes)
	if err != nil {
		release()
		<-c.link.answering
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	c.answers.Store(h.call, cancel)
	m.tasks.Go(func() {
		defer func() { <-c.link.answering }()
		defer release()
		defer c.answers.Delete(h.call)
		defer cancel()
		if err := c.reply(ctx, h, service, request); err != nil {
			c.fail(h, err.Error())
		}
	})
	return nil
}

// reply builds and writes the reply to a request, or returns why there is none.
func (c *conn) reply(ctx context.Context, h header, service *service, request []byte) error {
	l := c.link
	reserved := &reservation{room: l.room}
	defer reserved.shrink(0)
	if err := reserved.take(ctx, roomFor(service.topic)); err != nil {
		return err
	}
	reply, err := service.answer(context.WithValue(ctx, reservationKey{}, reserved), l.peer.id, request)
	if err != nil {
		return err
	}
	if !l.peer.mesh.fits(service.topic, reply) {
		return errReplyTooLarge
	}
	reserved.shrink(int64(len(reply)))
	release, err := c.hold(ctx, int64(len(reply)))
	if err != nil {
		return err
	}
	defer release()
	c.write(frame{kind: kindReply, topic: h.topic, call: h.call, body: reply})
	return nil
}

func (c *conn) refuse(request header, reason string) error {
	if err := request.skipBody(c.stream); err != nil {
		return err
	}
	c.fail(request, reason)
	return nil
}

func (c *conn) fail(request header, reason string) {
	text := []byte(reason[:min(len(reason), maxFailureBytes)])
	c.write(frame{kind: kindFailure, topic: request.topic, call: request.call, body: text})
}

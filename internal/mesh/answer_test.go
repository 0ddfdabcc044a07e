package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/must"
)

// hundred returns a mesh that is not running, of the last of a hundred validators.
func hundred() *Mesh {
	var config Config
	for i := range byte(100) {
		config.Key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{i}, ed25519.SeedSize))
		config.Validators = append(config.Validators, Validator{Key: config.Key.Public().(ed25519.PublicKey), Address: "192.0.2.1:1"})
	}
	return must.Get(New(config))
}

// ask connects a peer, which makes calls and has read nothing so far. Their requests are body.
func ask(t *testing.T, p *peer, topic Topic, calls int, body []byte) (far net.Conn, closed *atomic.Bool) {
	near, far := net.Pipe()
	closed = new(atomic.Bool)
	go func() {
		_ = newConn(p.links[topic.Class], near, near).read(t.Context())
		closed.Store(true)
	}()
	for call := range uint32(calls) {
		_, _ = far.Write(frame{kind: kindRequest, topic: topic.ID, call: call, body: body}.appendHeader(nil, 0))
		if len(body) > 0 {
			_, _ = far.Write(body)
		}
	}
	synctest.Wait()
	return far, closed
}

func TestAPeerThatDoesNotReadHasNoMoreRepliesBuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Batches, MaxBytes: 8 << 20}
		reply := make([]byte, topic.MaxBytes)
		var built atomic.Int64
		m.Serve(topic, func(context.Context, Peer, []byte) ([]byte, error) {
			built.Add(1)
			return reply, nil
		})
		// Honest peers may all want the largest transcript at once, and none may lose it.
		var (
			far    net.Conn
			closed [99]*atomic.Bool
		)
		for i := range closed {
			far, closed[i] = ask(t, m.peers[i], topic, topic.Class.Answers(), nil)
		}
		for i := range closed {
			if closed[i].Load() {
				t.Errorf("peer %d lost its connection", i)
			}
		}
		if built.Load() != 99 {
			t.Errorf("%d replies were built for 99 peers", built.Load())
		}
		must.Get(io.CopyN(io.Discard, far, int64(topic.Class.Answers()*(headerBytes+len(reply)))))
	})
}

func TestBriefCallsDoNotWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, large, brief := hundred(), Topic{ID: 1, Class: Batches, MaxBytes: 8 << 20}, Topic{ID: 2, Class: Batches, MaxBytes: 32 << 10}
		m.Serve(large, func(context.Context, Peer, []byte) ([]byte, error) { return make([]byte, large.MaxBytes), nil })
		var answered atomic.Bool
		m.Serve(brief, func(context.Context, Peer, []byte) ([]byte, error) { answered.Store(true); return nil, nil })
		ask(t, m.peers[0], large, 2, nil)
		ask(t, m.peers[0], brief, 1, nil)
		if !answered.Load() {
			t.Error("a brief call waits behind a large one")
		}
	})
}

func TestThePeerThatHoldsTheMostGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Sync, MaxBytes: 4 << 20}
		reply := make([]byte, topic.MaxBytes)
		m.Serve(topic, func(context.Context, Peer, []byte) ([]byte, error) { return reply, nil })
		_, early := ask(t, m.peers[0], topic, 1, nil)
		var hoarders []*atomic.Bool
		for _, p := range m.peers[2:35] {
			for range topic.Class.Answers() { // each on its own pipe, since a wait for a mutex would stop the fake clock
				_, closed := ask(t, p, topic, 1, nil)
				hoarders = append(hoarders, closed)
			}
		}
		late, _ := ask(t, m.peers[1], topic, 1, nil)
		var raw [headerBytes]byte
		must.Get(io.ReadFull(late, raw[:]))
		if h := parseHeader(&raw); h.kind != kindReply || early.Load() {
			t.Errorf("a modest peer got a frame of kind %d, and another's connection is closed: %t", h.kind, early.Load())
		}
		if !slices.ContainsFunc(hoarders, (*atomic.Bool).Load) {
			t.Errorf("33 peers hold %d MiB each, and none gave way", roomBytes[Sync]>>20)
		}
	})
}

func TestRequestsCountWhileTheyAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Sync, MaxBytes: 1 << 20}
		m.held = fair.NewPool(4<<20, 4<<20)
		var answering atomic.Int64
		m.Serve(topic, func(ctx context.Context, _ Peer, _ []byte) ([]byte, error) {
			answering.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		far, _ := ask(t, m.peers[0], topic, 5, make([]byte, topic.MaxBytes))
		var raw [headerBytes]byte
		must.Get(io.ReadFull(far, raw[:]))
		if h := parseHeader(&raw); h.kind != kindFailure || answering.Load() != 4 {
			t.Errorf("with room for 4 requests, %d are being answered", answering.Load())
		}
	})
}

func TestIdleCallsHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Votes, MaxBytes: 8 << 20}
		var (
			waiting, built atomic.Int64
			news           = make(chan struct{})
			reply          = make([]byte, topic.MaxBytes)
		)
		m.Serve(topic, func(ctx context.Context, _ Peer, _ []byte) ([]byte, error) {
			if err := Idle(ctx, func() { waiting.Add(1); <-news }); err != nil {
				return nil, err
			}
			built.Add(1)
			return reply, nil
		})
		ask(t, m.peers[0], topic, topic.Class.Answers(), nil)
		close(news)
		synctest.Wait()
		if waiting.Load() != int64(topic.Class.Answers()) || built.Load() != 1 {
			t.Errorf("%d calls waited at once, and then %d replies were built", waiting.Load(), built.Load())
		}
	})
}

func TestAPeerHasOneLargeMessageUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Batches, MaxBytes: 1 << 20}
		var handled atomic.Int64
		m.Handle(topic, func(Peer, []byte) { handled.Add(1) })
		body := make([]byte, topic.MaxBytes)
		begin := func(p *peer) net.Conn {
			far, _ := ask(t, p, topic, 0, nil)
			must.Get(far.Write(frame{kind: kindMessage, topic: topic.ID, body: body}.appendHeader(nil, 0)))
			synctest.Wait()
			return far
		}
		unfinished := []net.Conn{begin(m.peers[1])}
		for range maxAccepted {
			unfinished = append(unfinished, begin(m.peers[0]))
		}
		for i, far := range unfinished {
			_, err := far.Write(body)
			if kept := i == 0 || i == maxAccepted; kept != (err == nil) {
				t.Errorf("finishing message %d gave %v", i, err)
			}
			synctest.Wait()
		}
		if handled.Load() != 2 {
			t.Errorf("%d messages were handled, want each peer's latest", handled.Load())
		}
	})
}

// Room for the largest reply is needed only until the real one is built.
func TestASmallUnreadReplyLeavesRoomForTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Batches, MaxBytes: 8 << 20}
		var built atomic.Int64
		m.Serve(topic, func(context.Context, Peer, []byte) ([]byte, error) {
			built.Add(1)
			return make([]byte, 100), nil
		})
		ask(t, m.peers[0], topic, 1, nil)
		ask(t, m.peers[0], topic, 1, nil)
		if built.Load() != 2 {
			t.Errorf("%d replies of two were built", built.Load())
		}
	})
}

// A handler may make its peer wait, as that of transcripts does. The peer can then send one message on
// each of many new connections, and closing those would free nothing while their readers waited too.
func TestAClosedConnectionKeepsNoMessageWaitingForItsHandler(t *testing.T) {
	for size, want := range map[int]int64{chunkBytes: maxAccepted, 8 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			m, topic := hundred(), Topic{ID: 1, Class: Batches, MaxBytes: size}
			l, paid := m.peers[0].links[topic.Class], make(chan struct{})
			var handled, readers atomic.Int64
			m.Handle(topic, func(Peer, []byte) { <-paid; handled.Add(1) })
			message := frame{kind: kindMessage, topic: topic.ID, body: make([]byte, size)}
			for range 5 * maxAccepted {
				near, far := net.Pipe()
				readers.Add(1)
				go func() {
					defer readers.Add(-1)
					_ = l.listen(t.Context(), newConn(l, near, near))
				}()
				must.Get(far.Write(append(message.appendHeader(nil, 0), message.body...)))
				synctest.Wait()
			}
			if waiting := readers.Load() - 1; waiting != want {
				t.Errorf("%d messages of %d bytes wait for the handler, want %d", waiting, size, want)
			}
			close(paid)
			if synctest.Wait(); handled.Load() != 1+want {
				t.Errorf("%d messages were handled, want the first and the last %d", handled.Load(), want)
			}
		})
	}
}

// buffered is a stream that, like one of TLS, may still have something to say once it is closed.
type buffered struct {
	net.Conn
	says *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.says.Read(p) }

// Everyone who needs the pool waits until an evicted claim is released. So that must not
// depend on the reader of its connection, which the peer can keep busy.
func TestAnEvictedPeerCannotHoldUpTheOthers(t *testing.T) {
	const size = 1 << 20
	calls, messages := Topic{ID: 1, Class: Batches, MaxBytes: size}, Topic{ID: 2, Class: Batches}
	request := frame{kind: kindRequest, topic: calls.ID, body: make([]byte, size)}
	smaller := frame{kind: kindRequest, topic: calls.ID, body: request.body[:size/2]}
	for name, lastWords := range map[string][]byte{
		"its reader is in a handler": frame{kind: kindMessage, topic: messages.ID}.appendHeader(nil, 0),
		// It is stuck in a refusal until the eviction, and then finds the next request in its buffer.
		"its reader waits for the pool": smaller.appendHeader(frame{kind: kindRequest}.appendHeader(nil, 0), 0),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := hundred()
				m.held = fair.NewPool(4*size, 4*size)
				m.Handle(messages, func(Peer, []byte) { <-t.Context().Done() })
				m.Serve(calls, func(ctx context.Context, from Peer, _ []byte) ([]byte, error) {
					if from == 0 {
						<-ctx.Done() // as behind a reply that it reads slowly on another connection
					}
					return make([]byte, 2*smallBytes), ctx.Err()
				})
				near, far := net.Pipe()
				go func() {
					_ = newConn(m.peers[0].links[Batches], near, buffered{near, bufio.NewReader(near)}).read(t.Context())
				}()
				for range 4 {
					must.Get(far.Write(append(request.appendHeader(nil, 0), request.body...)))
				}
				must.Get(far.Write(lastWords))
				synctest.Wait()

				honest, _ := ask(t, m.peers[1], calls, 1, nil)
				_ = honest.SetReadDeadline(time.Now().Add(time.Hour))
				var raw [headerBytes]byte
				if _, err := io.ReadFull(honest, raw[:]); err != nil || parseHeader(&raw).kind != kindReply {
					t.Errorf("another peer gets no reply: %v", err)
				}
			})
		})
	}
}

// The call ends when its caller gives up, but the reader keeps its buffer until the reply is whole.
func TestAPeerHasOneReplyUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		l := hundred().peers[0].links[Votes]
		waiting := &call{maxBytes: size, done: make(chan callResult, 1)}
		reply := frame{kind: kindReply, call: l.addCall(waiting), body: make([]byte, size)}
		begin := func(serve func(context.Context, *conn) error) net.Conn {
			near, far := net.Pipe()
			go func() { _ = serve(t.Context(), newConn(l, near, near)) }()
			must.Get(far.Write(reply.appendHeader(nil, 0)))
			synctest.Wait()
			return far
		}
		if begin(l.listen); len(l.calls) == 0 {
			t.Fatal("it takes a reply on a connection that carries no calls")
		}
		must.Get(begin(l.carry).Write(reply.body))
		if result := <-waiting.done; len(result.reply) != size {
			t.Errorf("the true reply is lost: %v", result.err)
		}
	})
}

func TestAsManyCallsForHistoryAreAnsweredAsANodeMayMake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, topic := hundred(), Topic{ID: 1, Class: Sync, MaxBytes: 1}
		var answering atomic.Int64
		m.Serve(topic, func(ctx context.Context, _ Peer, _ []byte) ([]byte, error) {
			answering.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		ask(t, m.peers[0], topic, MaxSyncCalls, nil)
		if may := cap(m.peers[0].links[Sync].calling); may != MaxSyncCalls || answering.Load() != MaxSyncCalls {
			t.Errorf("a node may make %d calls, and %d are being answered", may, answering.Load())
		}
	})
}

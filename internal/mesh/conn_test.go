package mesh

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"testing"
	"time"
)

// pair returns a mesh that is not running, and its view of one other validator.
func pair(t testing.TB) (*Mesh, *peer) {
	t.Helper()
	var config Config
	for i := range byte(2) {
		config.Key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{i}, ed25519.SeedSize))
		config.Validators = append(config.Validators, Validator{Key: config.Key.Public().(ed25519.PublicKey), Address: "127.0.0.1:1"})
	}
	m, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return m, m.peers[0]
}

// script is a stream that says fixed bytes and ignores what it is told.
type script struct {
	net.Conn
	says io.Reader
}

func (s script) Read(b []byte) (int, error)     { return s.says.Read(b) }
func (script) Write(b []byte) (int, error)      { return len(b), nil }
func (script) SetWriteDeadline(time.Time) error { return nil }
func (script) Close() error                     { return nil }

func FuzzFrames(f *testing.F) {
	for kind := range kindName + 2 {
		f.Add(append(frame{kind: kind, topic: 1, call: 1, body: []byte("body")}.appendHeader(nil, 0), "body"...))
	}
	m, p := pair(f)
	topic := Topic{ID: 1, Class: Votes, MaxBytes: 8}
	f.Fuzz(func(t *testing.T, input []byte) {
		check := func(body []byte) {
			if len(body) > topic.MaxBytes {
				t.Errorf("let %d bytes through", len(body))
			}
		}
		m.Handle(topic, func(_ Peer, message []byte) { check(message) })
		m.Serve(topic, func(_ context.Context, _ Peer, request []byte) ([]byte, error) {
			check(request)
			return request, nil
		})
		l := newLink(p, Votes)
		waiting := &call{maxBytes: topic.MaxBytes, done: make(chan callResult, 1)}
		l.addCall(waiting)
		stream := script{says: bytes.NewReader(input)}
		_ = l.carry(t.Context(), newConn(l, stream, stream))
		check((<-waiting.done).reply)
		if m.tasks.Wait(); len(l.answering) > 0 {
			t.Error("a call's token was not returned")
		}
	})
}

func TestHealth(t *testing.T) {
	for name, c := range map[string]struct {
		frame    func(p *peer, tick int64)
		downTick int64 // zero for never
	}{
		"healthy": {func(p *peer, _ int64) { p.hear(heartbeatTicks) }, 0},
		"silent":  {func(*peer, int64) {}, silenceTicks + 1},
		"deaf":    {func(p *peer, tick int64) { p.hear(uint8(tick)) }, heartbeatTicks + silenceTicks + 1},
		"twins":   {func(p *peer, _ int64) { p.hear(0); p.hear(255) }, 0},
	} {
		m, p := pair(t)
		p.links[Votes].attach(newConn(p.links[Votes], script{}, script{}))
		p.hear(0)
		var downTick int64
		for tick := int64(1); tick <= 2*resetTicks; tick++ {
			if m.advance(); tick%heartbeatTicks == 0 {
				c.frame(p, tick)
			}
			if !m.Up(p.id) && downTick == 0 {
				downTick = tick
			}
		}
		if downTick != c.downTick || p.connected.Load() != (c.downTick == 0) {
			t.Errorf("%s: down at tick %d, and connected is %v", name, downTick, p.connected.Load())
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	_, p := pair(t)
	p.connected.Store(true)
	for _, body := range [][]byte{nil, make([]byte, 1<<20)} {
		l, queued := newLink(p, Votes), 0
		for l.push(frame{body: body}, true) {
			if queued += len(body) + headerBytes; queued > queueBytes[Votes] {
				t.Fatal("the queue has no end")
			}
		}
	}
}

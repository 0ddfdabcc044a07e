package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipeThrough returns the ends of one direction over in-memory connections,
// on which a fake clock can be exact.
func pipeThrough(t *testing.T, path *Path) (in io.WriteCloser, out io.Reader) {
	sender, from := net.Pipe()
	to, receiver := net.Pipe()
	p := newPipe(from, to, Route{path})
	go p.fill(t.Context())
	go func() {
		p.drain(t.Context())
		_ = to.Close()
	}()
	return sender, receiver
}

func TestConditionsSetTheTimeOfArrival(t *testing.T) {
	for name, c := range map[string]struct {
		conditions Conditions
		want       time.Duration
	}{
		"perfect": {Conditions{}, 0},
		"delayed": {Conditions{Delay: 40 * time.Millisecond}, 40 * time.Millisecond},
		"capped":  {Conditions{Delay: 40 * time.Millisecond, Mbit: 8}, 1040 * time.Millisecond},
		"cut":     {Conditions{Cut: true}, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var path Path
			path.Set(c.conditions)
			defer time.AfterFunc(time.Minute, func() { path.Set(Conditions{}) }).Stop()
			in, out := pipeThrough(t, &path)
			began, sent := time.Now(), make([]byte, 1_000_000)
			_, _ = rand.Read(sent)
			go func() {
				_, _ = in.Write(sent)
				_ = in.Close()
			}()
			got, _ := io.ReadAll(out)
			if took := time.Since(began); !bytes.Equal(got, sent) || took != c.want {
				t.Errorf("%s: %d bytes after %v, want all after %v", name, len(got), took, c.want)
			}
		})
	}
}

func TestLossStallsItsShareOfPackets(t *testing.T) {
	c, r := Conditions{Loss: 0.05, RoundTrip: 80 * time.Millisecond}, mathrand.New(mathrand.NewPCG(1, 1))
	stalled := 0
	for range 100_000 {
		if stall := c.stall(100, r.Float64); stall >= minTimeout+c.RoundTrip {
			stalled++
		}
	}
	if stalled < 4700 || stalled > 5300 {
		t.Errorf("%d of 100,000 stalled, want about 5,000", stalled)
	}
}

func TestAOneWayCutStopsOneDirection(t *testing.T) {
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	server := listen()
	relay := Relay{Listener: listen(), Target: server.Addr().String(), Forth: Route{{}}}
	relay.Forth[0].Set(Conditions{Cut: true})
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- relay.Run(ctx) }()

	near, _ := net.Dial("tcp", relay.Listener.Addr().String())
	far, _ := server.Accept()
	_, _ = near.Write([]byte("a"))
	_, _ = far.Write([]byte("b"))
	got := make([]byte, 2)
	_, _ = near.Read(got[1:])
	relay.Forth[0].Set(Conditions{})
	_, _ = far.Read(got[:1])
	stop()
	if err := <-done; err != nil || string(got) != "ab" {
		t.Errorf("got %q, %v", got, err)
	}
}

package mesh_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

var (
	votes   = mesh.Topic{ID: 1, Class: mesh.Votes, MaxBytes: 1 << 10}
	batches = mesh.Topic{ID: 2, Class: mesh.Batches, MaxBytes: 1 << 20}
	history = mesh.Topic{ID: 3, Class: mesh.Sync, MaxBytes: 4 << 20, Followers: true}
)

func echo(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) { return request, nil }

// run starts a mesh outside any cluster, which nobody dials.
func run(t *testing.T, config mesh.Config) *mesh.Mesh {
	t.Helper()
	m, err := mesh.New(config)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = m.Run(t.Context(), listener) })
	t.Cleanup(running.Wait)
	return m
}

// callUntilAnswered retries past ErrDown, which a busy machine can cause at any time.
func callUntilAnswered(t *testing.T, m *mesh.Mesh, to mesh.Peer, topic mesh.Topic, request []byte) (reply []byte, err error) {
	t.Helper()
	meshtest.Await(t, "an answer", func() bool {
		reply, err = m.Call(t.Context(), to, topic, request)
		return !errors.Is(err, mesh.ErrDown)
	})
	return reply, err
}

func counter(t *testing.T, registry *prometheus.Registry, name string) (sum float64) {
	t.Helper()
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestBroadcastsArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	const nodes, messages = 4, 300
	cluster := meshtest.New(t, nodes, 0)
	message := func(i uint32) []byte { return bytes.Repeat(binary.BigEndian.AppendUint32(nil, i), int(i*i%20000)) }
	var received atomic.Int64
	for i := range nodes {
		var next [nodes]uint32
		cluster.Mesh(i).Handle(batches, func(from mesh.Peer, got []byte) {
			if !bytes.Equal(got, message(next[from])) {
				t.Errorf("node %d: message %d from %d is wrong", i, next[from], from)
			}
			next[from]++
			received.Add(1)
		})
	}
	cluster.Start()
	for i := range uint32(messages) {
		cluster.Mesh(0).Broadcast(batches, message(i))
		cluster.Mesh(1).BroadcastSoon(batches, message(i))
	}
	meshtest.Await(t, "every message", func() bool { return received.Load() == 2*(nodes-1)*messages })
}

func TestOnlyLightMessagesTravelAmongTheVotesAndAVoteGoesFirst(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	vote := mesh.Topic{ID: 0xe0, Class: mesh.Votes, MaxBytes: 1}
	light := mesh.Topic{ID: 0xe1, Class: mesh.Batches, MaxBytes: 1 << 20, Light: true}
	heavy := mesh.Topic{ID: 0xe2, Class: mesh.Batches, MaxBytes: 1 << 20}
	arrived := make(chan byte, 1000)
	for _, topic := range []mesh.Topic{vote, light, heavy} {
		cluster.Mesh(1).Handle(topic, func(_ mesh.Peer, message []byte) { arrived <- message[0] })
	}
	cluster.Start()
	oversized := light.WithVotes()
	oversized.MaxBytes++
	// A tick of the mesh's clock may part any two of them.
	meshtest.Await(t, "a vote to pass what rides with it", func() bool {
		cluster.Mesh(0).Send(1, heavy.WithVotes(), []byte{'h'})
		cluster.Mesh(0).Send(1, oversized, make([]byte, mesh.LightBytes+1))
		cluster.Mesh(0).Send(1, light.WithVotes(), []byte{'l'})
		cluster.Mesh(0).Send(1, vote, []byte{'v'})
		got := string([]byte{<-arrived, <-arrived})
		if got != "vl" && got != "lv" {
			t.Fatalf("it has handled %q", got)
		}
		return got == "vl"
	})
}

func TestCalls(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	started, cancelled := make(chan struct{}), make(chan struct{})
	cluster.Mesh(1).Serve(history, func(ctx context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
		switch string(request) {
		case "fail":
			return nil, errors.New("pruned")
		case "hang":
			close(started)
			<-ctx.Done()
			close(cancelled)
		}
		return request, nil
	})
	cluster.Start()
	caller := cluster.Mesh(0)

	large := bytes.Repeat([]byte("x"), history.MaxBytes)
	if reply, err := callUntilAnswered(t, caller, 1, history, large); err != nil || !bytes.Equal(reply, large) {
		t.Errorf("largest call: %d bytes, %v", len(reply), err)
	}
	if _, err := callUntilAnswered(t, caller, 1, history, []byte("fail")); !errors.Is(err, mesh.RemoteError("pruned")) {
		t.Errorf("failing call: %v", err)
	}
	if _, err := callUntilAnswered(t, caller, 1, votes, nil); err == nil {
		t.Error("a topic that nobody serves was answered")
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-started; cancel() }()
	meshtest.Await(t, "the cancelled call", func() bool {
		_, err := caller.Call(ctx, 1, history, []byte("hang"))
		return errors.Is(err, context.Canceled)
	})
	<-cancelled
}

func TestOneWayCutDownsBothEndsUntilHealed(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 3, 0)
	cluster.Mesh(1).Serve(batches, echo)
	cluster.Start()
	cluster.Cut(0, 1)
	meshtest.Await(t, "both ends to notice", func() bool { return !cluster.Mesh(0).Up(1) && !cluster.Mesh(1).Up(0) })
	if _, err := cluster.Mesh(0).Call(t.Context(), 1, batches, nil); !errors.Is(err, mesh.ErrDown) {
		t.Errorf("call across the cut: %v", err)
	}
	cluster.Heal()
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 1, batches, nil); err != nil {
		t.Error(err)
	}
}

func TestRestartedPeerComesBack(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	cluster.Start()
	cluster.Stop(1)
	meshtest.Await(t, "the loss to be noticed", func() bool { return !cluster.Mesh(0).Up(1) })
	cluster.Mesh(1).Serve(history, echo)
	cluster.Start()
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 1, history, nil); err != nil {
		t.Error(err)
	}
}

func TestStalledClassHoldsUpNeitherSenderNorVotes(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	cluster.Mesh(1).Handle(batches, func(mesh.Peer, []byte) { <-t.Context().Done() })
	cluster.Mesh(1).Serve(votes, echo)
	cluster.Start()
	message := make([]byte, batches.MaxBytes)
	for range 10_000 {
		cluster.Mesh(0).Send(1, batches, message)
	}
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 1, votes, nil); err != nil {
		t.Error(err)
	}
}

func TestFollowersUseOnlyTheirTopics(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 2)
	cluster.Mesh(0).Serve(batches, echo)
	cluster.Mesh(0).Serve(history, func(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
		return []byte{byte(from)}, nil
	})
	follower := cluster.Mesh(3)
	follower.Serve(history, echo)
	cluster.Start()
	if reply, err := callUntilAnswered(t, follower, 0, history, nil); err != nil || reply[0] != 3 {
		t.Errorf("follower's call: %v, %v", reply, err)
	}
	if _, err := callUntilAnswered(t, follower, 0, batches, nil); err == nil {
		t.Error("a follower used a validators' topic")
	}
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 3, history, nil); err != nil {
		t.Errorf("call to a follower: %v", err)
	}
}

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*mesh.Config){
		"unknown key":   func(c *mesh.Config) { c.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) },
		"other genesis": func(c *mesh.Config) { c.Genesis[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := meshtest.New(t, 1, 1)
			registry := prometheus.NewRegistry()
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			config := cluster.Config(0)
			config.Metrics = registry
			validator, err := mesh.New(config)
			if err != nil {
				t.Fatal(err)
			}
			validator.Handle(history, func(mesh.Peer, []byte) { t.Error("a stranger was heard") })
			var running sync.WaitGroup
			running.Go(func() { _ = validator.Run(t.Context(), listener) })
			t.Cleanup(running.Wait)

			config = cluster.Config(1)
			config.Validators = []mesh.Validator{{Key: config.Validators[0].Key, Address: listener.Addr().String()}}
			spoil(&config)
			stranger := run(t, config)
			meshtest.Await(t, "refusals", func() bool {
				stranger.Send(0, history, []byte("hello"))
				if stranger.Up(0) {
					t.Fatal("a stranger's link is up")
				}
				return counter(t, registry, "megablock_mesh_refused_total") >= 2
			})
		})
	}
}

func TestJunkIsHungUpOn(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	cluster.Mesh(1).Serve(votes, echo)
	cluster.Start()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Config(0).Validators[1].Address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	_, _ = socket.Write(bytes.Repeat([]byte("junk"), 100))
	if got, _ := io.ReadAll(socket); len(got) > 7 { // a TLS alert at most
		t.Errorf("junk was answered with %q", got)
	}
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 1, votes, nil); err != nil {
		t.Error(err)
	}
}

func TestKeyRunTwiceIsHeardTwice(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	var heard [2]atomic.Bool
	cluster.Mesh(0).Handle(votes, func(_ mesh.Peer, message []byte) { heard[message[0]].Store(true) })
	cluster.Mesh(1).Serve(votes, echo)
	cluster.Start()
	twin := run(t, cluster.Config(1))
	meshtest.Await(t, "both processes", func() bool {
		cluster.Mesh(1).Broadcast(votes, []byte{0})
		twin.Broadcast(votes, []byte{1})
		return heard[0].Load() && heard[1].Load()
	})
	if _, err := callUntilAnswered(t, cluster.Mesh(0), 1, votes, nil); err != nil {
		t.Error(err)
	}
}

func TestOversizedMessageIsNotDelivered(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	var delivered atomic.Bool
	cluster.Mesh(1).Handle(votes, func(_ mesh.Peer, message []byte) {
		if len(message) > votes.MaxBytes {
			t.Errorf("got %d bytes", len(message))
		}
		delivered.Store(true)
	})
	cluster.Start()
	lax := votes
	lax.MaxBytes++
	cluster.Mesh(0).Send(1, lax, make([]byte, lax.MaxBytes))
	meshtest.Await(t, "a later message", func() bool {
		cluster.Mesh(0).Send(1, votes, nil)
		return delivered.Load()
	})
}

func TestANodeCallsBeforeItRuns(t *testing.T) {
	t.Parallel()
	cluster := meshtest.New(t, 2, 0)
	hanging, hang := context.WithCancel(t.Context())
	cluster.Mesh(1).Serve(votes, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if cluster.Mesh(1).Up(from) {
			t.Error("a node that does not run passes for up")
		}
		switch string(request) {
		case "fail":
			return nil, errors.New("refused")
		case "hang":
			hang()
			<-ctx.Done()
		}
		return request, nil
	})
	cluster.StartNode(1)
	caller := cluster.Mesh(0)

	if reply, err := caller.CallEarly(t.Context(), 1, votes, []byte("echo")); err != nil || string(reply) != "echo" {
		t.Errorf("the reply is %q, %v", reply, err)
	}
	if reply, err := caller.CallEarly(t.Context(), 1, votes, []byte("fail")); err == nil {
		t.Errorf("a refusal passes for the reply %q", reply)
	}
	small := votes
	small.MaxBytes = 3
	if _, err := caller.CallEarly(t.Context(), 1, small, []byte("echo")); err == nil {
		t.Error("a reply that is too large was read")
	}
	if _, err := caller.CallEarly(hanging, 1, votes, []byte("hang")); err == nil {
		t.Error("a call that was given up has a reply")
	}
}

package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A failover goes wrong: a copy of validator 3 is started while the original runs on,
// and only some of the others are pointed at it.
func TestTwinsAreNoticed(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	original, twin := n.nodes[3], n.nodes[3].clone()
	start(n.nodes...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	stop := b.keepPaying()
	b.awaitMore(10)

	if original.sawItsKeyElsewhere() {
		t.Fatal("a validator that runs once has seen a twin")
	}
	start(twin)
	for _, v := range n.nodes[:2] {
		v.process.stop()
		v.configure(func(c *config.Config) { c.Mesh.Dial = map[string]string{original.name: twin.Mesh} })
		start(v)
	}
	// The first to notice falls silent, so the other may never.
	twins := []*node{twin, original}
	await(t, "a twin to see the other's votes", func() bool { return slices.ContainsFunc(twins, (*node).sawItsKeyElsewhere) })
	b.awaitMore(50)
	stop()
	b.checkReceipts(n.nodes[:3]...)
	b.checkNewest(n.nodes[:3]...)

	for _, v := range append(twins, n.nodes[:3]...) {
		v.process.stop()
		if saw, abstained := v.sawItsKeyElsewhere(), v.hasAbstained(); saw != abstained || saw && !slices.Contains(twins, v) {
			t.Errorf("%s saw its key elsewhere: %t, and abstained: %t", v.name, saw, abstained)
		}
	}
}

var keyElsewhere = regexp.MustCompile(`its key runs twice`)

func (v *node) sawItsKeyElsewhere() bool {
	log, _ := os.ReadFile(v.home.Path("node.log"))
	return keyElsewhere.Match(log)
}

// hasAbstained reads the signer's record of a node that has stopped.
func (v *node) hasAbstained() bool {
	s, err := signer.Open(nil, v.signerDir(), nil, nil)
	check(v.t, err)
	defer s.Close()
	record := s.Record()
	if record.Lost && record.Witnessed.Height == 0 {
		v.t.Fatalf("%s has no signer's record", v.name)
	}
	// A twin that reaches too few of the others abstains without an end in sight.
	return record.Abstain > 0 || record.Lost
}

// clone copies a node that has not started, keys and all, and gives the copy ports of its own.
func (v *node) clone() *node {
	specs, err := testnet.LocalNodes(v.Power)
	check(v.t, err)
	twin := &node{network: v.network, NodeSpec: specs[0], name: "twin", home: config.Home(filepath.Join(filepath.Dir(string(v.home)), "twin"))}
	twin.raw = rawClient(twin.API)
	check(v.t, exec.Command("cp", "-Rp", string(v.home), string(twin.home)).Run())
	twin.configure(func(c *config.Config) { c.Mesh.Listen, c.API.Listen, c.Admin.Listen = twin.Mesh, twin.API, twin.Admin })
	return twin
}

// A thief has copied validator 3's keys, and votes beside it without a signer's scruples.
func TestEquivocationIsShownToTheOperator(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	victim, witness := n.nodes[3], n.nodes[0]
	thief := n.intrude(victim.key(victim.home.NodeKeyFile()))
	key, chainID := victim.key(victim.home.ConsensusKeyFile()), comet.NewNetwork(n.genesis).ChainID
	await(t, "the alarm", func() bool {
		status := witness.status()
		vote := signer.Statement{
			Position: signer.Position{Height: format.Height(status.GetHeight() + 2), Step: signer.Prevote},
			Block:    signer.Block{Hash: format.Hash{1}, Parts: 1},
		}
		copy(vote.Signature[:], ed25519.Sign(key, wire.SignBytes(chainID, vote)))
		thief.Send(0, wire.VoteTopic, vote.Append(nil))
		return len(status.GetEquivocations()) > 0 && strings.Contains(run(t, "status", "--wait", "--home", string(witness.home)), "equivocation")
	})

	witness.process.stop()
	start(witness)
	awaitReady(witness)
	wantText(t, run(t, "status", "--wait", "--home", string(witness.home)), "ALARM", victim.name+" signed two prevotes")
	(&books{network: n}).checkNewest(n.nodes[:3]...)
}

func TestPaymentsGoOnThroughAJunkFlood(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	honest, traitor := n.nodes[:3], n.nodes[3]
	start(honest...)
	awaitReady(honest...)
	n.client = n.connect(honest...)
	b := &books{network: n}
	stop := b.keepPaying()

	insider := n.intrude(traitor.key(traitor.home.NodeKeyFile()))
	ctx, cancel := context.WithCancel(t.Context())
	var (
		flood sync.WaitGroup
		waves atomic.Int64
	)
	for peer, v := range honest {
		flood.Go(func() {
			for pace := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-pace {
				sendJunk(ctx, insider, mesh.Peer(peer))
				waves.Add(1)
			}
		})
		for _, address := range []string{v.Mesh, v.API, v.Admin} {
			flood.Go(func() { loiter(ctx, address) })
		}
	}
	await(t, "the flood", func() bool { return waves.Load() > 500 })
	b.awaitMore(50)
	cancel()
	flood.Wait()
	stop()
	b.checkNewest(honest...)
}

func TestPaymentsGoOnThroughAFloodOfPolls(t *testing.T) {
	n := startNetwork(t, 1)
	v, b := n.nodes[0], &books{network: n}
	ctx, cancel := context.WithCancel(t.Context())
	var (
		flood sync.WaitGroup
		polls atomic.Int64
	)
	for range 64 {
		poller := apiv1connect.NewNodeServiceClient(&http.Client{Transport: new(http.Transport)}, "http://"+v.API)
		flood.Go(func() {
			for ; ctx.Err() == nil; polls.Add(1) {
				_, _ = poller.GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{}))
				_, _ = poller.GetReceipts(ctx, connect.NewRequest(&apiv1.GetReceiptsRequest{Ids: []string{format.ID{7: 99}.String()}}))
			}
		})
	}
	await(t, "the flood", func() bool { return polls.Load() > 1000 })
	stop := b.keepPaying()
	b.awaitMore(50)
	stop()
	b.checkReceipts(v)
	cancel()
	flood.Wait()
}

// sendJunk sends noise as a message and as a call, on every topic that a package may use.
func sendJunk(ctx context.Context, from mesh.Network, to mesh.Peer) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for _, topic := range allTopics() {
		junk := make([]byte, mathrand.IntN(1<<mathrand.IntN(5)))
		rand.Read(junk)
		from.Send(to, topic, junk)
		calls.Go(func() { _, _ = from.Call(ctx, to, topic, junk) })
	}
	calls.Wait()
}

func allTopics() (topics []mesh.Topic) {
	for first, class := range map[uint8]mesh.Class{0x10: mesh.Votes, 0x20: mesh.Batches, 0x30: mesh.Batches, 0x40: mesh.Sync} {
		for id := first; id < first+8; id++ {
			topics = append(topics, mesh.Topic{ID: id, Class: class, MaxBytes: 8 << 20})
		}
	}
	return topics
}

// loiter keeps many connections open to a port. Half send noise, and half nothing.
func loiter(ctx context.Context, address string) {
	var held [64]net.Conn
	for i, pace := 0, time.Tick(5*time.Millisecond); ctx.Err() == nil; <-pace {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			continue
		}
		if i = (i + 1) % len(held); held[i] != nil {
			held[i].Close()
		}
		if held[i] = conn; i%2 == 0 {
			_, _ = conn.Write([]byte(rand.Text() + "\r\n\r\n"))
		}
	}
	for _, conn := range held {
		if conn != nil {
			conn.Close()
		}
	}
}

var refusals = regexp.MustCompile(`(?m)^megablock_mesh_refused\w* [1-9]`)

func TestAStrangerGetsNothing(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	b.pay(n.client)
	v := n.nodes[0]

	t.Log("the mesh refuses one that knows the genesis and the protocol")
	stranger := n.intrude(testnet.Key("e2e", "stranger"))
	await(t, "refusals", func() bool {
		if _, err := stranger.Call(patient(t), 0, wire.AskTopic, wire.Ask{Turn: wire.Turn{Height: 1}}.Append(nil)); err == nil {
			t.Fatal("a stranger's call was answered")
		}
		metrics, _ := get("http://" + v.Admin + "/metrics")
		return refusals.MatchString(metrics)
	})

	t.Log("the public port has no metrics and no profiles")
	for _, path := range []string{"/metrics", "/debug/pprof/"} {
		if _, ok := get("http://" + v.API + path); ok {
			t.Errorf("the API serves %s", path)
		}
	}

	t.Log("keys and application sockets are their owner's alone")
	socket, err := v.home.Socket("ledger")
	check(t, err)
	for _, path := range []string{v.home.NodeKeyFile(), v.home.ConsensusKeyFile(), socket} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	b.checkNewest(v)
}

func get(url string) (body string, ok bool) {
	reply, err := http.Get(url)
	if err != nil {
		return "", false
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	return string(content), err == nil && reply.StatusCode == http.StatusOK
}

func (v *node) key(file string) ed25519.PrivateKey {
	key, err := keyfile.Load(file)
	check(v.t, err)
	return key
}

// intrude dials the first three validators with a key, in the place of the last.
func (n *network) intrude(key ed25519.PrivateKey) mesh.Network {
	c := mesh.Config{Genesis: n.genesis.Hash(), Key: key, Logger: slog.New(slog.DiscardHandler)}
	for _, v := range n.genesis.Validators {
		c.Validators = append(c.Validators, mesh.Validator{Key: v.NodeKey[:], Address: v.Mesh})
	}
	last := &c.Validators[len(c.Validators)-1]
	last.Key = key.Public().(ed25519.PublicKey)
	// It takes that validator's port too, if that is free.
	listener, err := net.Listen("tcp", last.Address)
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	check(n.t, err)
	m, err := mesh.New(c)
	check(n.t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = m.Run(n.t.Context(), listener) })
	n.t.Cleanup(running.Wait)
	return m
}

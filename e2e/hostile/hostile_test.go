package hostile

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A failover goes wrong: a copy of validator 3 is started while the original runs on,
// and only some of the others are pointed at it.
func TestTwinsAreNoticed(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	original, twin := n.Nodes[3], n.Nodes[3].Clone()
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	b.AwaitMore(10)

	if original.SawItsKeyElsewhere() {
		t.Fatal("a validator that runs once has seen a twin")
	}
	Start(twin)
	for _, v := range n.Nodes[:2] {
		v.Process.Stop()
		v.Configure(func(c *config.Config) { c.Mesh.Dial = map[string]string{original.Name: twin.Mesh} })
		Start(v)
	}
	// The first to notice falls silent, so the other may never.
	twins := []*Node{twin, original}
	Await(t, "a twin to see the other's votes", func() bool { return slices.ContainsFunc(twins, (*Node).SawItsKeyElsewhere) })
	b.AwaitMore(50)
	stop()
	b.CheckReceipts(n.Nodes[:3]...)
	b.CheckNewest(n.Nodes[:3]...)

	for _, v := range append(twins, n.Nodes[:3]...) {
		v.Process.Stop()
		if saw, abstained := v.SawItsKeyElsewhere(), v.HasAbstained(); saw != abstained || saw && !slices.Contains(twins, v) {
			t.Errorf("%s saw its key elsewhere: %t, and abstained: %t", v.Name, saw, abstained)
		}
	}
}

// A thief has copied validator 3's keys, and votes beside it without a signer's scruples.
func TestEquivocationIsShownToTheOperator(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	victim, witness := n.Nodes[3], n.Nodes[0]
	thief := n.Intrude(victim.Key(victim.Home.NodeKeyFile()))
	key, chainID := victim.Key(victim.Home.ConsensusKeyFile()), comet.NewNetwork(n.Genesis).ChainID
	Await(t, "the alarm", func() bool {
		status := witness.Status()
		vote := signer.Statement{
			Position: signer.Position{Height: format.Height(status.GetHeight() + 2), Step: signer.Prevote},
			Block:    signer.Block{Hash: format.Hash{1}, Parts: 1},
		}
		copy(vote.Signature[:], ed25519.Sign(key, wire.SignBytes(chainID, vote)))
		thief.Send(0, wire.VoteTopic, vote.Append(nil))
		return len(status.GetEquivocations()) > 0 && strings.Contains(Run(t, "status", "--wait", "--home", string(witness.Home)), "equivocation")
	})

	witness.Process.Stop()
	Start(witness)
	AwaitReady(witness)
	WantText(t, Run(t, "status", "--wait", "--home", string(witness.Home)), "ALARM", victim.Name+" signed two prevotes")
	(&Books{Network: n}).CheckNewest(n.Nodes[:3]...)
}

func TestPaymentsGoOnThroughAJunkFlood(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	honest, traitor := n.Nodes[:3], n.Nodes[3]
	Start(honest...)
	AwaitReady(honest...)
	n.Client = n.Connect(honest...)
	b := &Books{Network: n}
	stop := b.KeepPaying()

	insider := n.Intrude(traitor.Key(traitor.Home.NodeKeyFile()))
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
	Await(t, "the flood", func() bool { return waves.Load() > 500 })
	b.AwaitMore(50)
	cancel()
	flood.Wait()
	stop()
	b.CheckNewest(honest...)
}

func TestPaymentsGoOnThroughAFloodOfPolls(t *testing.T) {
	n := StartNetwork(t, 1)
	v, b := n.Nodes[0], &Books{Network: n}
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
	Await(t, "the flood", func() bool { return polls.Load() > 1000 })
	stop := b.KeepPaying()
	b.AwaitMore(50)
	stop()
	b.CheckReceipts(v)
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
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	b.Pay(n.Client)
	v := n.Nodes[0]

	t.Log("the mesh refuses one that knows the genesis and the protocol")
	stranger := n.Intrude(testnet.Key("e2e", "stranger"))
	Await(t, "refusals", func() bool {
		if _, err := stranger.Call(Patient(t), 0, wire.AskTopic, wire.Ask{Turn: wire.Turn{Height: 1}}.Append(nil)); err == nil {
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
	socket, err := v.Home.Socket("ledger")
	Check(t, err)
	for _, path := range []string{v.Home.NodeKeyFile(), v.Home.ConsensusKeyFile(), socket} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	b.CheckNewest(v)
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

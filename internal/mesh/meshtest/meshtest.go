// Package meshtest runs real meshes on loopback, with links that a test can cut.
//
//	cluster := meshtest.New(t, 4, 0)
//	cluster.Mesh(0).Handle(topic, handler)
//	cluster.Start()
//	cluster.Isolate(3)
package meshtest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

// patience is how long Await waits. It is far beyond need, for busy machines.
const patience = 2 * time.Minute

// A Cluster is some validators, and after them some followers that every
// validator admits. It stops when its test ends.
type Cluster struct {
	t          testing.TB
	validators int
	configs    []mesh.Config
	tasks      sync.WaitGroup

	mu    sync.Mutex
	nodes []node
	cut   map[[2]int]bool
	pipes map[*pipe]bool
}

type node struct {
	mesh    *mesh.Mesh
	address string // of its listener, while it runs
	stop    func()
}

// New returns a cluster that is not yet running, so that handlers can be set.
func New(t testing.TB, validators, followers int) *Cluster {
	t.Helper()
	n := validators + followers
	c := &Cluster{t: t, validators: validators, nodes: make([]node, n), cut: map[[2]int]bool{}, pipes: map[*pipe]bool{}}
	t.Cleanup(c.tasks.Wait)
	var keys []ed25519.PublicKey
	for i := range n {
		seed := sha256.Sum256(fmt.Append(nil, "node ", i))
		key := ed25519.NewKeyFromSeed(seed[:])
		keys = append(keys, key.Public().(ed25519.PublicKey))
		c.configs = append(c.configs, mesh.Config{Key: key})
	}
	for from := range n {
		config := &c.configs[from]
		config.Followers = keys[validators:]
		for to := range validators {
			config.Validators = append(config.Validators, mesh.Validator{Key: keys[to], Address: c.relay(from, to)})
		}
		c.Stop(from)
	}
	t.Cleanup(func() {
		for i := range n {
			c.Stop(i)
		}
	})
	return c
}

// NewPairAmong is [New] for two validators that take themselves for the first of many. The others never answer.
// A whole cluster of that size would use up a machine's ports within a few tests.
func NewPairAmong(t testing.TB, validators int) *Cluster {
	t.Helper()
	c := New(t, 2, 0)
	silent := c.listen()
	t.Cleanup(func() { _ = silent.Close() })
	for i := range c.configs {
		for absent := len(c.configs); absent < validators; absent++ {
			seed := sha256.Sum256(fmt.Append(nil, "node ", absent))
			key := ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
			c.configs[i].Validators = append(c.configs[i].Validators, mesh.Validator{Key: key, Address: silent.Addr().String()})
		}
		c.Stop(i)
	}
	return c
}

// Config returns node i's configuration, from which a test can make an impostor or a twin.
func (c *Cluster) Config(i int) mesh.Config { return c.configs[i] }

// Mesh returns node i's current mesh.
func (c *Cluster) Mesh(i int) *mesh.Mesh { return c.node(i).mesh }

func (c *Cluster) node(i int) node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i]
}

// Start runs every node that is not running, and waits until all links are up
// but those that are cut.
func (c *Cluster) Start() {
	c.t.Helper()
	for i := range c.nodes {
		c.StartNode(i)
	}
	for from := range c.nodes {
		for to := range c.validators {
			Await(c.t, fmt.Sprintf("the link between %d and %d", from, to), func() bool {
				return c.isCut(from, to) || c.isCut(to, from) ||
					c.Mesh(from).Up(mesh.Peer(to)) && c.Mesh(to).Up(mesh.Peer(from))
			})
		}
	}
}

// StartNode runs node i, unless it is running, and does not wait for its links.
func (c *Cluster) StartNode(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &c.nodes[i]
	if n.stop != nil {
		return
	}
	m, listener := n.mesh, c.listen()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := m.Run(ctx, listener); err != nil {
			c.t.Errorf("mesh %d: %v", i, err)
		}
	})
	n.address = listener.Addr().String()
	n.stop = func() { cancel(); running.Wait() }
}

// Stop ends node i and gives it a fresh mesh without handlers, as a restart would.
func (c *Cluster) Stop(i int) {
	if stop := c.node(i).stop; stop != nil {
		stop()
	}
	m, err := mesh.New(c.configs[i])
	if err != nil {
		c.t.Fatal(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[i] = node{mesh: m}
}

// Cut silently loses all that one node sends to another, until Heal.
func (c *Cluster) Cut(from, to int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut[[2]int{from, to}] = true
}

// Isolate cuts all of node i's links, in both directions.
func (c *Cluster) Isolate(i int) {
	for other := range c.nodes {
		c.Cut(i, other)
		c.Cut(other, i)
	}
}

// Heal ends every cut. It does not wait for the links to come back.
func (c *Cluster) Heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cut)
	for p := range c.pipes {
		if p.lossy.Load() {
			p.close()
		}
	}
}

func (c *Cluster) isCut(from, to int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cut[[2]int{from, to}]
}

func (c *Cluster) listen() net.Listener {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	return listener
}

// Await polls until condition holds, and fails the test if it never does.
func Await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	poll := time.NewTicker(2 * time.Millisecond)
	defer poll.Stop()
	for deadline := time.Now().Add(patience); !condition(); <-poll.C {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

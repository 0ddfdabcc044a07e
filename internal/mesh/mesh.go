package mesh

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/internal/base/fair"
)

// The mesh counts time in ticks of its own clock, which stands still while the
// process does. A node that is starved of CPU therefore does not blame its peers.
const (
	tick           = 40 * time.Millisecond // BroadcastSoon waits two at most
	guestTicks     = 4                     // or one more than this, for a vote
	heartbeatTicks = 6                     // an idle Votes connection carries a heartbeat this often
	silenceTicks   = 25                    // after this long without proof of life, a peer is not up
	resetTicks     = 75                    // after this long its connections are dialled afresh
)

const classCount = int(Sync) + 1

var classNames = [classCount]string{"votes", "batches", "sync"}

// String returns the class's name in logs and metrics.
func (c Class) String() string { return classNames[c] }

// A Validator is a node that every other node dials. The zero value is a vacant slot.
type Validator struct {
	Key ed25519.PublicKey
	// Address is the host and port at which this node dials it.
	Address string
	// Former may be where it was before. That is dialled too while the address does not answer, since that may be a slip.
	Former []string
	// Next may be set while the key is being replaced. Either then stands for the validator.
	Next ed25519.PublicKey
}

// Config describes one node's place in the mesh.
type Config struct {
	// Genesis is the hash of the genesis. Nodes that differ in it do not connect.
	Genesis [32]byte
	// Key identifies this node. If it is no validator's, the node is a follower.
	Key ed25519.PrivateKey
	// Validators are by slot. See [Mesh.SetValidators].
	Validators []Validator
	// Followers may dial this node. Follower i is peer len(Validators)+i. See [Mesh.SetFollowers].
	Followers []ed25519.PublicKey
	// MaxGuests, unless zero, lowers the bound on connections that have yet to authenticate.
	// Strangers may have so many, and so may the hosts of peers.
	MaxGuests int

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Mesh is the [Network] over TCP and TLS 1.3.
//
// A node dials each validator once for each class, and sends its messages and
// requests on the connections that it dialled. Replies return the way that the
// request came. Followers cannot be dialled, so everything for a follower
// travels on the follower's own connections. Among [ManyValidators], two of them share
// one connection for their votes: see share.go.
type Mesh struct {
	self       Peer
	runName    uint32 // see share.go
	validators int
	peers      []*peer    // the validators; nil for this node
	listing    sync.Mutex // held while the directory is replaced
	identity   *identity
	log        *slog.Logger
	metrics    *metrics

	familiar, strangers lobby
	callers             callers
	held                *fair.Pool // see [maxHeldBytes]

	handlers [256]atomic.Pointer[handler]
	services [256]atomic.Pointer[service]
	now      atomic.Int64 // ticks
	tasks    sync.WaitGroup
}

var _ Network = (*Mesh)(nil)

type handler struct {
	topic  Topic
	handle func(Peer, []byte)
}

// New returns a mesh that connects to nothing until it runs.
func New(config Config) (*Mesh, error) {
	if len(config.Key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the node key has %d bytes, not %d", len(config.Key), ed25519.PrivateKeySize)
	}
	m := &Mesh{
		self:       Peer(len(config.Validators)),
		runName:    newRunName(),
		validators: len(config.Validators),
		log:        config.Logger,
		metrics:    newMetrics(config.Metrics),
		familiar:   newLobby(config.MaxGuests),
		strangers:  newLobby(config.MaxGuests),
		held:       fair.NewPool(maxHeldBytes, maxHeldBytes),
	}
	if m.log == nil {
		m.log = slog.New(slog.DiscardHandler)
	}
	var port string
	for i, validator := range config.Validators {
		if validator.Key.Equal(config.Key.Public()) || validator.Next.Equal(config.Key.Public()) {
			m.self = Peer(i)
			_, port, _ = net.SplitHostPort(validator.Address)
			m.peers = append(m.peers, nil)
			continue
		}
		if _, _, err := net.SplitHostPort(validator.Address); err != nil && validator.Address != "" {
			return nil, fmt.Errorf("address of validator %d: %w", i, err)
		}
		m.peers = append(m.peers, newPeer(m, Peer(i), nil))
	}
	var err error
	if m.identity, err = newIdentity(config.Key, config.Genesis, port); err != nil {
		return nil, err
	}
	if err := m.SetValidators(config.Validators); err != nil {
		return nil, err
	}
	if err := m.SetFollowers(config.Followers); err != nil {
		return nil, err
	}
	return m, nil
}

// Run keeps the mesh connected until ctx ends, and returns nil once every
// handler has returned. It closes the listener. A follower needs none, unless it feeds others.
func (m *Mesh) Run(ctx context.Context, listener net.Listener) error {
	if listener == nil && m.isValidator(m.self) {
		return errors.New("a validator's mesh needs a listener")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer m.tasks.Wait()
	defer cancel()

	adviseOnTCP(m.log)
	if listener != nil {
		m.tasks.Go(func() { m.accept(ctx, listener) })
	}
	for _, p := range m.peers {
		if p == nil {
			continue
		}
		for _, l := range p.links {
			m.tasks.Go(func() { l.keepDialled(ctx) })
		}
	}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			m.advance()
		}
	}
}

// advance moves the clock on by one tick.
func (m *Mesh) advance() {
	now, up := m.now.Add(1), 0
	for _, peers := range [][]*peer{m.peers, m.identity.directory.Load().followers} {
		for _, p := range peers {
			if p != nil && p.watch(now) {
				up++
			}
		}
	}
	for _, v := range m.identity.directory.Load().visitors {
		v.watch(now)
	}
	m.metrics.peersUp.Set(float64(up))
}

func (m *Mesh) isValidator(id Peer) bool { return int(id) < m.validators }

// peer returns the other node of that number, or nil.
func (m *Mesh) peer(id Peer) *peer {
	if visitors, i := m.identity.directory.Load().visitors, int(id)-m.validators-MaxFollowers; i >= 0 && i < len(visitors) {
		return visitors[i].peer
	}
	peers, i := m.peers, int(id)
	if !m.isValidator(id) {
		peers, i = m.identity.directory.Load().followers, i-m.validators
	}
	if i < 0 || i >= len(peers) {
		return nil
	}
	return peers[i]
}

// Self implements [Network].
func (m *Mesh) Self() Peer { return m.self }

// Up implements [Network].
func (m *Mesh) Up(id Peer) bool {
	p := m.peer(id)
	return id == m.self || p != nil && p.up()
}

// Connections implements [Network].
func (m *Mesh) Connections(id Peer, class Class) uint64 {
	if p := m.peer(id); p != nil {
		return p.links[class].routes.Load()
	}
	return 0
}

// Send implements [Network]. A message to this node itself is dropped.
func (m *Mesh) Send(to Peer, topic Topic, message []byte) {
	if p := m.peer(to); p != nil && !p.isVacant() && p.mayUse(topic) && m.fits(topic, message) {
		p.links[topic.Class].push(topic.frame(message), !topic.Rides)
	}
}

// Broadcast implements [Network].
func (m *Mesh) Broadcast(topic Topic, message []byte) { m.broadcast(topic, message, !topic.Rides) }

// BroadcastSoon implements [Network].
func (m *Mesh) BroadcastSoon(topic Topic, message []byte) {
	if topic.Light && len(message) <= LightBytes && m.seated() >= ManyValidators {
		topic = topic.WithVotes()
	}
	m.broadcast(topic, message, false)
}

// seated counts the validators, whose slots may be many more.
func (m *Mesh) seated() (validators int) {
	for _, p := range m.peers {
		if p == nil || !p.isVacant() {
			validators++
		}
	}
	return validators
}

func (m *Mesh) broadcast(topic Topic, message []byte, urgent bool) {
	if !m.fits(topic, message) {
		return
	}
	// Each node starts at its successor, so that no validator is last for all.
	for i := range m.validators {
		if p := m.peers[(int(m.self)+1+i)%m.validators]; p != nil && !p.isVacant() {
			p.links[topic.Class].push(topic.frame(message), urgent)
		}
	}
}

func (m *Mesh) fits(topic Topic, message []byte) bool {
	if len(message) > topic.MaxBytes {
		m.log.Error("dropped a message that is too large for its topic",
			"topic", topic.ID, "bytes", len(message), "limit", topic.MaxBytes)
		return false
	}
	return true
}

// Handle implements [Network].
func (m *Mesh) Handle(topic Topic, handle func(from Peer, message []byte)) {
	m.handlers[topic.ID].Store(&handler{topic, handle})
}

// Package relay lets followers feed each other, so that a validator's load does not grow with their number.
//
// A follower with a [pass.Pass] dials no validator unless that has a seat for it. Every node has a few seats at its
// [desk], and refers whoever finds them full to the followers that hold them. Each follower keeps two [sources].
//
// A source stands in a validator's slot of the follower's mesh, so the engine and catch-up ask it as they would ask
// a validator, and check its answers against certificates as they always do. Only freshness cannot be checked so.
// For that a follower gets a [stamp]: the signatures of a quorum over a nonce of its own. No clock of its own decides anything but a timeout.
package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

var (
	topicSeat    = mesh.Topic{ID: 0x70, Class: mesh.Votes, MaxBytes: 16 << 10, Followers: true}
	topicStamp   = mesh.Topic{ID: 0x71, Class: mesh.Votes, MaxBytes: 64 << 10, Followers: true}
	topicWitness = mesh.Topic{ID: 0x72, Class: mesh.Votes, MaxBytes: 128}
	topicInquiry = mesh.Topic{ID: 0x73, Class: mesh.Votes, MaxBytes: pass.MaxBytes + len(format.Hash{}), Followers: true}
	topicRoll    = mesh.Topic{ID: 0x74, Class: mesh.Sync, MaxBytes: maxRollBytes}
)

// A Mesh is the part of [mesh.Mesh] that is not a [mesh.Network].
type Mesh interface {
	Visitor(peer mesh.Peer) (credential []byte, isVisitor bool)
	SetDoor(door mesh.Door)
	SetValidators(validators []mesh.Validator) error
	CallAt(ctx context.Context, address string, topic mesh.Topic, request []byte) ([]byte, error)
}

// Config is what a [Relay] works with.
type Config struct {
	Book    *genesis.Book
	Key     func() ed25519.PrivateKey // the node key in force
	Mesh    Mesh
	Network mesh.Network
	// Validators is nil, unless this is a follower with a pass. It returns where that begins to look for sources.
	Validators func() []mesh.Validator

	Logger  *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

// Heights say how far a node has come. None of them may block.
type Heights struct {
	// Greeted reports whether a validator has heard where the network is since its start.
	Greeted func() bool
	// Newest returns the highest height known to be decided, and Held the highest in history.
	Newest, Held func() format.Height
}

// A Relay is one node's part in feeding followers. It is also that node's network, on which a
// follower without a seat may only ask for one, and a source may ask for nothing.
type Relay struct {
	mesh.Network
	config   Config
	network  format.Hash
	heights  Heights
	audience Audience // nil on a follower

	inquiring []*semaphore.Weighted // by slot: see [maxInquiries]
	findings  findings
	rolls     rolls
	desk      desk
	notary    notary
	sources   *sources // nil unless this is a follower with a pass
}

// New returns a relay for a validator, or for a follower with a pass.
func New(c Config) *Relay {
	r := &Relay{Network: c.Network, config: c, network: c.Book.Genesis().Hash()}
	r.desk, r.notary = newDesk(validatorSeats, validatorSeats/2, r.Up), newNotary(r.canvass)
	if c.Validators != nil {
		r.sources = newSources(r)
		r.desk, r.notary = newDesk(followerSeats, followerSeats, r.Up), newNotary(r.sources.fetchStamp)
	} else {
		r.Network.Serve(topicWitness, r.newWitness())
		r.Network.Serve(topicRoll, r.answerRoll)
		for range c.Book.Slots() {
			r.inquiring = append(r.inquiring, semaphore.NewWeighted(maxInquiries))
		}
	}
	r.Network.Serve(topicSeat, r.answerSeat)
	r.Serve(topicStamp, r.answerStamp)
	r.Serve(topicInquiry, r.answerInquiry)
	c.Mesh.SetDoor(door{r})
	gauge := func(name, help string, count func() int) {
		promauto.With(c.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(count()) })
	}
	gauge("megablock_relay_seated", "Followers with a pass that this node feeds.", func() int { return len(r.desk.seated(time.Now())) })
	if r.sources != nil {
		gauge("megablock_relay_sources", "Nodes that feed this follower.", func() int { return len(r.sources.current()) })
	}
	return r
}

// Watch must be called once, before the network runs.
func (r *Relay) Watch(heights Heights) { r.heights = heights }

// An Audience is whom a validator's API serves now. Its methods must not block.
type Audience interface {
	ServesAnyone() bool
	Members() []string
}

// SpeakFor must be called once on a validator, before the network runs.
func (r *Relay) SpeakFor(audience Audience) { r.audience = audience }

// Run returns nil when ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { r.notary.run(ctx, r.stampPause); return nil })
	group.Go(func() error { r.watchPasses(ctx); return nil })
	if r.sources != nil {
		group.Go(func() error { return r.sources.run(ctx) })
	} else {
		group.Go(func() error { r.gatherRolls(ctx); return nil })
	}
	return group.Wait()
}

var errNoSeat = errors.New("this node does not feed that one")

// serves reports whether a peer may use anything but [topicSeat].
func (r *Relay) serves(peer mesh.Peer) bool {
	if _, isVisitor := r.config.Mesh.Visitor(peer); isVisitor {
		return r.desk.holds(peer, time.Now())
	}
	return r.sources == nil
}

// Serve implements [mesh.Network].
func (r *Relay) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	r.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if !r.serves(from) {
			return nil, errNoSeat
		}
		return answer(ctx, from, request)
	})
}

// Handle implements [mesh.Network].
func (r *Relay) Handle(topic mesh.Topic, handle func(mesh.Peer, []byte)) {
	r.Network.Handle(topic, func(from mesh.Peer, message []byte) {
		if r.serves(from) {
			handle(from, message)
		}
	})
}

// Lobby returns the network on which a follower is answered without a seat. Its pass must still hold,
// since the mesh remembers a key that it has admitted once.
func (r *Relay) Lobby() mesh.Network { return lobby{r.Network, r} }

type lobby struct {
	mesh.Network
	relay *Relay
}

func (l lobby) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	l.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if credential, isVisitor := l.relay.config.Mesh.Visitor(from); isVisitor {
			if _, err := l.relay.admit(ctx, credential); err != nil {
				return nil, err
			}
		}
		return answer(ctx, from, request)
	})
}

// PassOn has a follower answer a topic's calls by making each of one of its sources.
func (r *Relay) PassOn(topic mesh.Topic, timeout time.Duration) {
	r.Serve(topic, func(ctx context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		slot, ok := r.sources.pick()
		if !ok {
			return nil, mesh.ErrDown
		}
		return r.Call(ctx, slot, topic, request)
	})
}

// IsFed reports whether a follower has a source.
func (r *Relay) IsFed() bool { return len(r.sources.current()) > 0 }

// Distrust has a follower leave the source in a slot, which has lied, and keep away from it for a while.
func (r *Relay) Distrust(slot int) { r.sources.ban(mesh.Peer(slot)) }

// checkPass returns a pass that holds now.
func (r *Relay) checkPass(encoded []byte) (*pass.Pass, error) {
	p, err := pass.Parse(r.network, encoded)
	if err != nil {
		return nil, err
	}
	return p, p.Holds(r.config.Book.Now(), time.Now())
}

type door struct{ *Relay }

func (d door) Admits(key ed25519.PublicKey, credential []byte) bool {
	p, err := d.checkPass(credential)
	return err == nil && key.Equal(ed25519.PublicKey(p.Follower[:]))
}

func (d door) Keeps(visitor mesh.Peer) bool { return d.desk.holds(visitor, time.Now()) }

// answerSeat gives or renews a seat if it can. A follower gives none while nobody feeds it.
// The request is empty, unless the one who asks has no other source.
func (r *Relay) answerSeat(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
	credential, isVisitor := r.config.Mesh.Visitor(from)
	if !isVisitor && r.serves(from) { // It is listed, and so needs none.
		return offer{seated: true, height: r.heights.Held()}.encode(), nil
	}
	p, err := r.admit(ctx, credential)
	if err != nil {
		r.desk.unseat(from)
		return nil, err
	}
	now := time.Now()
	o, fed := offer{height: r.heights.Held()}, true
	if r.sources != nil {
		o.above, fed = r.sources.above()
	}
	o.seated = fed && !o.isBelow(p.Follower) && r.desk.seat(from, seat{Pass: p, only: len(request) > 0}, now)
	for _, other := range r.desk.seated(now) {
		if other.Address != "" && other.Follower != p.Follower {
			o.referrals = append(o.referrals, other.Bytes)
		}
	}
	return o.encode(), nil
}

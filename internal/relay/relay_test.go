package relay

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

const tip = 100

// A scene is two validators, of which followers can reach the first, over real sockets. The chain stands at its tip.
type scene struct {
	*testing.T
	book       *genesis.Book
	validators []mesh.Validator
	nodes      int
	running    sync.WaitGroup
	removed    atomic.Bool // the validators' one member
}

func (*scene) ServesAnyone() bool { return false }

func (s *scene) Members() []string {
	if s.removed.Load() {
		return nil
	}
	return []string{"bank"}
}

type actor struct {
	*Relay
	key  format.Address
	held atomic.Uint64
}

func newScene(t *testing.T) *scene {
	s, g := &scene{T: t}, &genesis.Genesis{BlockInterval: genesis.Duration{Duration: 200 * time.Millisecond}}
	t.Cleanup(s.running.Wait)
	ports := []net.Listener{s.listen(), s.listen()}
	for i, port := range ports {
		key := format.AddressOf(keyOf(i))
		g.Validators = append(g.Validators, genesis.Validator{Name: string(rune('a' + i)), Power: 1, NodeKey: key})
		s.validators = append(s.validators, mesh.Validator{Key: key[:], Address: port.Addr().String()})
	}
	s.book = genesis.NewBook(g)
	for _, port := range ports {
		s.start(port, nil)
	}
	return s
}

func (s *scene) listen() net.Listener {
	return must.Get(new(net.ListenConfig).Listen(s.Context(), "tcp", "127.0.0.1:0"))
}

// start runs the next node. A follower without a port feeds none.
func (s *scene) start(port net.Listener, corrupt func(*Relay)) *actor {
	key, network := keyOf(s.nodes), s.book.Genesis().Hash()
	a, dialled := &actor{key: format.AddressOf(key)}, s.validators
	c := Config{Book: s.book, Key: func() ed25519.PrivateKey { return key }, Logger: slog.New(slog.DiscardHandler)}
	if s.nodes++; s.nodes > len(s.validators) {
		dialled, c.Validators = make([]mesh.Validator, len(dialled)), func() []mesh.Validator { return s.validators[:1] }
	}
	m := must.Get(mesh.New(mesh.Config{Genesis: network, Key: key, Validators: dialled}))
	if p := (pass.Pass{Follower: a.key, Member: "bank", Expiry: time.Now().Add(time.Hour)}); c.Validators != nil {
		if port != nil {
			p.Address = port.Addr().String()
		}
		must.Do(m.SetCredential(pass.Issue(network, keyOf(1), p)))
	}
	c.Mesh, c.Network = m, m
	a.Relay = New(c)
	a.SpeakFor(s)
	a.held.Store(tip)
	a.Watch(Heights{func() bool { return true }, func() format.Height { return tip }, func() format.Height { return format.Height(a.held.Load()) }})
	if corrupt != nil {
		corrupt(a.Relay)
	}
	s.running.Go(func() { must.Do(m.Run(s.Context(), port)) })
	s.running.Go(func() { must.Do(a.Run(s.Context())) })
	return a
}

func (s *scene) await(what string, condition func() bool) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	defer cancel()
	for !condition() {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			s.Fatalf("it never came to pass that %s", what)
		}
	}
}

func (a *actor) isFedBy(key format.Address) bool {
	a.sources.mu.Lock()
	defer a.sources.mu.Unlock()
	for slot, source := range a.sources.bySlot {
		if source.key == key && a.Up(slot) {
			return true
		}
	}
	return false
}

func (a *actor) hearsTheTip(ctx context.Context) bool {
	reply, err := a.Witnesses().Call(ctx, 1, mesh.Topic{}, nil)
	return err == nil && string(reply) == string(codec.AppendUint(nil, tip))
}

// below starts followers that take the validator's two seats for their member.
func (s *scene) below(corrupt func(*Relay)) (first, second *actor) {
	first, second = s.start(s.listen(), corrupt), s.start(s.listen(), nil)
	validator := format.Address(s.validators[0].Key)
	s.await("both sit at the validator", func() bool { return first.isFedBy(validator) && second.isFedBy(validator) })
	return first, second
}

func TestAFollowerLeavesASourceThatReplaysAStamp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := newScene(t)
	liar, honest := s.below(func(r *Relay) {
		old := stamp{lists: [][]format.Hash{{{7}}}}
		for slot := range 2 {
			signature := ed25519.Sign(keyOf(slot), witnessed(r.network, sumOf(old.lists[0]), tip-50, false))
			old.words = append(old.words, word{slot, tip - 50, [64]byte(signature), false})
		}
		r.Serve(topicStamp, func(context.Context, mesh.Peer, []byte) ([]byte, error) { return old.encode(), nil })
	})
	victim := s.start(nil, nil)
	s.await("it has both for sources", func() bool { return victim.isFedBy(liar.key) && victim.isFedBy(honest.key) })
	s.await("it has left the liar", func() bool {
		if reply, err := victim.Witnesses().Call(t.Context(), 1, mesh.Topic{}, nil); err == nil && reply[0] != tip {
			t.Fatalf("it hears of height %d", reply[0])
		}
		return !victim.isFedBy(liar.key)
	})
	s.await("it hears the tip", func() bool { return victim.hearsTheTip(t.Context()) })
}

func TestAFollowerLeavesASourceThatLagsForAnother(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := newScene(t)
	laggard, sound := s.below(nil)
	victim := s.start(nil, nil)
	s.await("it has both for sources", func() bool { return victim.isFedBy(laggard.key) && victim.isFedBy(sound.key) })
	spare := s.start(s.listen(), nil)
	laggard.held.Store(tip - 20)
	s.await("it has the spare in the laggard's place", func() bool {
		return victim.hearsTheTip(t.Context()) && victim.isFedBy(spare.key) && !victim.isFedBy(laggard.key)
	})
}

package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
)

// This file finds the nodes that may have the links which this one lacks, before a start and after.

const (
	// seekPatience is how long a search goes on after the first peer has answered in vain. Silence denies nothing, so it starts only then.
	seekPatience = 10 * time.Second
	// seekPause lies between two questions to one peer.
	seekPause = 500 * time.Millisecond
)

// A strangerError says that the home names a validator or an application of which it has no charter.
type strangerError struct{ error }

// findSettings is [loadSettings], for a home that may lack the links which explain it.
// A node that reopens has been following the chain, and its peers may all be reopening too.
func findSettings(ctx context.Context, home config.Home, kept *inForce, log *slog.Logger) (*settings, error) {
	s, err := settingsWith(home, kept)
	if _, stranger := errors.AsType[strangerError](err); !stranger && (err != nil || kept != nil || len(s.awaited()) == 0) {
		return s, err
	}
	if s.awaitsCharter(err) {
		log.Warn("no charter in this home names its keys, so the node waits for a peer that has one: if the genesis is the right one and this lasts, list a running validator in mesh.seeds")
		if err := errors.Join(s.awaitLinks(ctx, s.isNamed), ctx.Err()); err != nil {
			return nil, err
		}
		// That ends at the link with its keys, and its config may name a validator of a later one.
		s, err = settingsWith(home, kept)
		if _, stranger := errors.AsType[strangerError](err); !stranger || !s.isNamed() {
			return s, err
		}
	}
	if err := errors.Join(s.fetchLinks(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	return settingsWith(home, kept)
}

// awaitsCharter reports whether the error of [loadSettings] is that of a validator's home, neither of whose keys any known charter has.
func (s *settings) awaitsCharter(err error) bool {
	if _, stranger := errors.AsType[strangerError](err); !stranger || s.isNamed() {
		return false
	}
	if s.consensusKey == nil {
		return s.config.Signer.Listen != ""
	}
	return !slices.ContainsFunc(s.book.Coming(), func(v genesis.Validator) bool { return v.ConsensusKey == format.AddressOf(s.consensusKey) })
}

func (s *settings) isNamed() bool {
	slot, _ := s.book.Holder(format.AddressOf(s.nodeKey))
	return slot >= 0
}

// hasGrown returns whether the book has more charters than now.
func (s *settings) hasGrown() func() bool {
	had := len(s.book.Charters())
	return func() bool { return len(s.book.Charters()) > had }
}

// fetchLinks asks once at every address that a stopped node knows, until one has shown links that explain its certificate and this node.
func (s *settings) fetchLinks(ctx context.Context) error {
	return s.seekLinks(ctx, false, func() bool { return s.isNamed() || s.consensusKey == nil })
}

// awaitLinks also asks those who dial it. It asks again and again, until the book has enough or [seekPatience] is over.
func (s *settings) awaitLinks(ctx context.Context, enough func() bool) error {
	return s.seekLinks(ctx, true, enough)
}

func (s *settings) seekLinks(ctx context.Context, patient bool, enough func() bool) error {
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var listening, asking errgroup.Group
	sources := slices.Concat(s.sourcesAs(s.nodeKey, s.addresses()), s.sourcesAsSuccessor(s.addresses()))
	var answered atomic.Pointer[time.Time]              // first
	if len(sources)+len(s.config.Mesh.Followers) == 0 { // It may be all of the network.
		answered.Store(new(time.Now()))
	}
	if patient {
		sources = append(sources, s.awaitCallers(ctx, &listening)...)
	}
	for _, source := range sources {
		noting := func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
			reply, err := source(ctx, topic, request)
			if err == nil || mesh.IsRefusal(err) {
				answered.CompareAndSwap(nil, new(time.Now()))
			}
			return reply, err
		}
		asking.Go(func() error {
			for {
				c, err := s.links.Fetch(ctx, noting)
				if err != nil || (c != nil || patient) && enough() {
					cancel()
				}
				if first := answered.Load(); !patient || first != nil && time.Since(*first) > seekPatience || !wait.Sleep(ctx, seekPause) {
					return err
				}
			}
		})
	}
	if err = asking.Wait(); reopens(err) {
		err = nil
	}
	cancel()
	return errors.Join(err, listening.Wait(), unlock())
}

// awaitCallers listens at a validator's address until ctx ends. It returns as sources its followers, which cannot be dialled and
// may have the only links that are left, and validators that it has yet to hear of. The mesh serves nothing but links, and keeps no connection.
func (s *settings) awaitCallers(ctx context.Context, listening *errgroup.Group) []links.Source {
	if s.consensusKey == nil && s.config.Signer.Listen == "" {
		return nil
	}
	validators := s.peers(0)
	for slot := range validators {
		validators[slot].Address = ""
	}
	if own := format.AddressOf(s.nodeKey); !s.isValidator() {
		validators = append(validators, mesh.Validator{Key: own[:]})
	}
	m, err := mesh.New(mesh.Config{Genesis: s.genesisHash, Key: s.nodeKey, Validators: validators, Followers: followerKeys(s.config.Mesh.Followers), MaxGuests: descriptors(guestShare)})
	if err != nil {
		return nil // The start says why.
	}
	port, err := new(net.ListenConfig).Listen(ctx, "tcp", s.config.Mesh.Listen)
	if err != nil {
		return nil // likewise
	}
	s.links.Serve(m, func() []byte { return nil })
	listening.Go(func() error { return m.Run(ctx, port) })
	sources := []links.Source{someCaller(m)}
	for _, follower := range m.Followers() {
		sources = append(sources, sourceAt(m, follower.Peer))
	}
	return sources
}

var errLinksAside = errors.New("links above this node's history have been set aside")

// doubtLinks sets aside the links that a node has fetched ahead of its history, if the certificates of those heights are gone.
// That is how an operator gives heights up, and what they announced is then void. Otherwise the peers supply them again.
func (n *node) doubtLinks() error {
	if n.doubtedLinks || n.consensus.Newest() > 0 || n.executed() == 0 {
		return nil
	}
	if some, err := n.links.SetAsideAbove(n.executed()); err != nil || !some {
		return err
	}
	n.log.Warn(errLinksAside.Error() + ", since its certificates are gone")
	return errLinksAside
}

// addresses returns all at which a validator may be, but for this one.
func (s *settings) addresses() []string {
	all := slices.Concat(s.config.Mesh.Seeds, slices.Collect(maps.Values(s.config.Mesh.Dial)))
	for _, v := range slices.Concat(s.book.Now(), s.book.Coming()) {
		if !v.IsVacant() && v.Name != s.validator.Name && s.config.Mesh.Dial[v.Name] == "" {
			all = append(all, v.Mesh)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// sourcesAs returns callers that present a key, each over a connection of its own.
func (s *settings) sourcesAs(key ed25519.PrivateKey, addresses []string) []links.Source {
	if key == nil {
		return nil
	}
	own, presented := format.AddressOf(s.nodeKey), format.AddressOf(key)
	self := mesh.Validator{Key: own[:], Next: presented[:]} // One of the addresses may be its own.
	caller, err := mesh.New(mesh.Config{Genesis: s.genesisHash, Key: key, Validators: []mesh.Validator{self}})
	if err != nil {
		return nil
	}
	// Without it no validator may know a follower. If it is unreadable, the start says why.
	if p, _ := s.readPass(); p != nil && key.Equal(s.nodeKey) && caller.SetCredential(p.Bytes) != nil {
		return nil
	}
	return callersOf(caller, addresses)
}

// sourcesAsSuccessor presents the key that waits, if any. A node that was away while its keys were replaced is admitted only with that.
func (s *settings) sourcesAsSuccessor(addresses []string) []links.Source {
	next, _ := keyfile.Load(s.home.Successor().NodeKeyFile())
	return s.sourcesAs(next, addresses)
}

func callersOf(caller *mesh.Mesh, addresses []string) (sources []links.Source) {
	for _, address := range addresses {
		sources = append(sources, func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
			return caller.CallAt(ctx, address, topic, request)
		})
	}
	return sources
}

// someCaller asks one of [mesh.Mesh.Callers]. It draws anew for each link.
func someCaller(m *mesh.Mesh) links.Source {
	var address string
	return func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
		if callers := m.Callers(); len(callers) == 0 {
			return nil, mesh.ErrDown
		} else if !links.Continues(request) {
			address = callers[rand.IntN(len(callers))]
		}
		return m.CallAt(ctx, address, topic, request)
	}
}

func sourceAt(network mesh.Network, peer mesh.Peer) links.Source {
	return func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
		return network.Call(ctx, peer, topic, request)
	}
}

// linkSources returns the peers that are up, and the addresses at which none is: a validator with another key may be there.
func (n *node) linkSources() (sources []links.Source) {
	addresses := n.addresses()
	for slot, v := range n.peers(n.executed()) {
		if peer := mesh.Peer(slot); peer != n.network.Self() && n.network.Up(peer) {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == v.Address })
			sources = append(sources, sourceAt(n.network, peer))
		}
	}
	for _, follower := range n.mesh.Followers() {
		if n.network.Up(follower.Peer) {
			sources = append(sources, sourceAt(n.network, follower.Peer))
		}
	}
	if n.isValidator() && len(n.mesh.Callers()) > 0 {
		sources = append(sources, someCaller(n.mesh))
	}
	switch {
	case n.isValidator():
		return slices.Concat(sources, n.sourcesAs(n.keyInForce(), addresses), n.sourcesAsSuccessor(addresses))
	case n.pass == nil:
		return append(sources, callersOf(n.mesh, addresses)...)
	case sources == nil: // Only its own mesh presents the pass, and a second connection to a source would end the first.
		return callersOf(n.mesh, n.addresses())
	}
	return sources
}

package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
)

const (
	// spareSlots is how many validators can be added during one run. The next has the node open itself again.
	spareSlots = 16
	// seekTimeout bounds the search for links before a start.
	seekTimeout = 10 * time.Second
)

// A strangerError says that the home names a validator or an application of which it has no charter.
type strangerError struct{ error }

// findSettings is [loadSettings], for a home that may lack the links which explain it.
func findSettings(ctx context.Context, home config.Home) (*settings, error) {
	s, err := loadSettings(home)
	if _, stranger := errors.AsType[strangerError](err); !stranger && (err != nil || len(s.awaited()) == 0) {
		return s, err
	}
	if err := s.fetchLinks(ctx); err != nil {
		return nil, err
	}
	return loadSettings(home)
}

// fetchLinks asks at every address that the node knows, until one has shown links that explain its certificate and this node.
func (s *settings) fetchLinks(ctx context.Context) error {
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, seekTimeout)
	defer cancel()
	var asking errgroup.Group
	for _, source := range s.sourcesAs(s.nodeKey, s.addresses()) {
		asking.Go(func() error {
			c, err := s.links.Fetch(ctx, source)
			if slot, _ := s.book.Holder(format.AddressOf(s.nodeKey)); c != nil && (slot >= 0 || s.consensusKey == nil) {
				cancel()
			}
			return err
		})
	}
	if err = asking.Wait(); reopens(err) {
		err = nil
	}
	return errors.Join(err, unlock())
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
	caller, err := mesh.New(mesh.Config{Genesis: s.genesisHash, Key: key})
	if err != nil {
		return nil // There is no such key.
	}
	return callersOf(caller, addresses)
}

func callersOf(caller *mesh.Mesh, addresses []string) (sources []links.Source) {
	for _, address := range addresses {
		sources = append(sources, func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
			return caller.CallAt(ctx, address, topic, request)
		})
	}
	return sources
}

// peers returns the validators as the mesh should see them now. New ones, and new keys, are admitted from
// their announcement, so that they are connected when they start. A key that is replaced is admitted until then.
//
// One that is removed stays, without power, until this node has executed [genesis.Notice] heights more. It may have the only
// copy of the last heights' data, its lane drains, and its clients see a certificate that leads them to its successors.
func (s *settings) peers(executed format.Height) []mesh.Validator {
	era, coming := s.book.Era(s.book.Reached()+1), s.book.Coming()
	now, before := era.Roster, s.book.Era(max(era.Start, 1)-1).Roster
	peers := make([]mesh.Validator, len(now))
	own, _ := s.book.Holder(format.AddressOf(s.nodeKey))
	for slot, v := range now {
		next := coming[slot]
		if now.SlotOf(next.NodeKey) >= 0 {
			next = genesis.Validator{}
		}
		if slot == own && s.isValidator() {
			v, next = s.validator, genesis.Validator{}
		} else if v.IsVacant() && !next.IsVacant() {
			v, next = next, v
		} else if left := before[slot]; v.IsVacant() && executed < era.Start+genesis.Notice && coming.SlotOf(left.NodeKey) < 0 {
			v = left
		}
		if !v.IsVacant() && !s.isImpersonated(v) {
			peers[slot] = mesh.Validator{Key: v.NodeKey[:], Address: cmp.Or(s.config.Mesh.Dial[v.Name], v.Mesh)}
		}
		if !next.IsVacant() && !s.isImpersonated(next) {
			peers[slot].Next = next.NodeKey[:]
		}
	}
	return peers
}

// isImpersonated reports whether this node is a follower, whose key an operator has given to its validator.
func (s *settings) isImpersonated(by genesis.Validator) bool {
	return !s.isValidator() && by.NodeKey == format.AddressOf(s.nodeKey)
}

// executed returns the last height in history.
func (n *node) executed() format.Height {
	height, _ := n.history.Last()
	return height
}

// addHandover has the node follow the changes of validators.
func (n *node) addHandover(executor *execute.Executor) {
	network := n.network
	if n.relay != nil { // A follower may need links to find a seat.
		network = n.relay.Lobby()
	}
	n.links.Serve(network, func() []byte {
		if c, err := n.consensus.Certificate(n.consensus.Newest()); err == nil {
			return c.Bytes
		}
		return nil
	})
	n.add("links", links.Follower{
		Store: n.links, Height: executor.Height, Patience: time.Second + 2*n.genesis.BlockInterval.Duration, Lag: n.genesis.MaxLag(),
		Sources: n.linkSources, Learn: n.consensus.Learn,
	}.Run)
	if n.isValidator() {
		n.add("keys", n.followKeys)
	}
	if n.pass == nil { // With one, its mesh has no validators.
		n.add("handover", n.followRosters)
	}
}

// linkSources returns the peers that are up, and the addresses at which none is: a validator with another key may be there.
func (n *node) linkSources() (sources []links.Source) {
	addresses := n.addresses()
	for slot, v := range n.peers(n.executed()) {
		if peer := mesh.Peer(slot); peer != n.network.Self() && n.network.Up(peer) {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == v.Address })
			sources = append(sources, func(ctx context.Context, topic mesh.Topic, request []byte) ([]byte, error) {
				return n.network.Call(ctx, peer, topic, request)
			})
		}
	}
	if n.pass != nil { // Only its own mesh presents that, and a second connection to a source would end the first.
		if sources == nil {
			return callersOf(n.mesh, n.addresses())
		}
		return sources
	}
	// A node that was away while its keys were replaced is admitted only with the next.
	next, _ := keyfile.Load(n.home.Successor().NodeKeyFile())
	return slices.Concat(sources, n.sourcesAs(n.keyInForce(), addresses), n.sourcesAs(next, addresses))
}

// followRosters keeps the mesh to the book.
func (n *node) followRosters(ctx context.Context) error {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		changed := n.book.Changed()
		if err := n.mesh.SetValidators(n.peers(n.executed())); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
	}
}

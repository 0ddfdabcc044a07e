package mesh

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
)

// MaxFollowers bounds the followers that one run can have listed, at once or one after another.
// Their numbers are below that of the validators plus this.
const MaxFollowers = 4096

// A Follower is a node without voting power that may dial this one.
type Follower struct {
	Peer Peer
	Key  ed25519.PublicKey
}

// A directory says who may dial this node. It is never changed, only replaced.
type directory struct {
	// followers has all that have been listed since the start, in the order of their numbers. No
	// number passes to another key, so what other packages remember of a peer stays true.
	followers []*peer
	listed    []Follower
	admitted  map[string]admission // by key, with the validators
}

// An admission lasts until its peer is taken off the list.
type admission struct {
	*peer
	life context.Context
	end  context.CancelFunc
}

// admit lets a peer dial in, under the admission that it had before, if any.
func (d *directory) admit(p *peer, before *directory) error {
	if len(p.key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of peer %d has %d bytes, not %d", p.id, len(p.key), ed25519.PublicKeySize)
	}
	if other, taken := d.admitted[string(p.key)]; taken {
		return fmt.Errorf("peer %d and another have the same key, %x", other.id, p.key)
	}
	a, kept := before.admitted[string(p.key)]
	if !kept {
		a.peer = p
		a.life, a.end = context.WithCancel(context.Background())
	}
	d.admitted[string(p.key)] = a
	return nil
}

// Followers returns those that may dial this node now, in the order of their list, which must not
// be changed. A key keeps its number for as long as the mesh exists, and a new one gets the next.
func (m *Mesh) Followers() []Follower { return m.identity.directory.Load().listed }

// SetFollowers replaces the list of followers, and hangs up on those that are no longer on it.
// After an error the old list holds. It does nothing on a follower, which nobody dials.
func (m *Mesh) SetFollowers(keys []ed25519.PublicKey) error {
	if !m.isValidator(m.self) {
		keys = nil
	}
	m.listing.Lock()
	defer m.listing.Unlock()
	before := m.identity.directory.Load()
	d := &directory{followers: slices.Clone(before.followers), admitted: map[string]admission{}}
	peers := slices.DeleteFunc(slices.Clone(m.peers), func(p *peer) bool { return p == nil })
	for _, key := range keys {
		i := slices.IndexFunc(d.followers, func(p *peer) bool { return p.key.Equal(key) })
		if i < 0 {
			i = len(d.followers)
			if i == MaxFollowers {
				return fmt.Errorf("a node can list at most %d different followers between two starts", MaxFollowers)
			}
			d.followers = append(d.followers, newPeer(m, Peer(m.validators+i), key, ""))
		}
		peers, d.listed = append(peers, d.followers[i]), append(d.listed, Follower{d.followers[i].id, key})
	}
	for _, p := range peers {
		if err := d.admit(p, before); err != nil {
			return err
		}
	}
	m.identity.directory.Store(d)
	for _, a := range before.admitted {
		if _, kept := d.admitted[string(a.key)]; !kept {
			a.end()
		}
	}
	return nil
}

// carryWhileListed serves a follower's connection until it fails, or the follower is taken off the list.
func (m *Mesh) carryWhileListed(ctx context.Context, c *conn) error {
	a, listed := m.identity.directory.Load().admitted[string(c.link.peer.key)]
	if !listed {
		c.close()
		return errUnknownKey
	}
	defer context.AfterFunc(a.life, c.close)()
	return c.link.carry(ctx, c)
}

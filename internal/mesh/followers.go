package mesh

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
)

// MaxFollowers bounds the followers that one run can have listed, at once or one after another.
// Their numbers are below that of the validators plus this, and those of visitors above.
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
	followers  []*peer
	listed     []Follower
	serving    []Follower // those listed that have not become validators
	validators []Validator
	admitted   map[string]admission // by key, with the validators
	// promoted has the followers that have proven their keys at a validator's address.
	promoted []Peer
	// visitors have been admitted by the door, in the order of their numbers. Those do pass to other keys.
	visitors    []visitor
	lastVisitor int // the one that came last
}

// An admission lasts until its peer is taken off the list.
type admission struct {
	*peer
	life context.Context
	end  context.CancelFunc
}

// admit lets a peer dial in, under the admission that it had before, if any.
func (d *directory) admit(p *peer, key ed25519.PublicKey, before *directory) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("the key of peer %d has %d bytes, not %d", p.id, len(key), ed25519.PublicKeySize)
	}
	if other, taken := d.admitted[string(key)]; taken {
		return fmt.Errorf("peer %d and another have the same key, %x", other.id, key)
	}
	a, kept := before.admitted[string(key)]
	if !kept || a.peer != p {
		a.peer = p
		a.life, a.end = context.WithCancel(context.Background())
	}
	d.admitted[string(key)] = a
	return nil
}

// Followers returns those that may dial this node now, in the order of their list, which must not
// be changed. A key keeps its number for as long as the mesh exists, and a new one gets the next.
func (m *Mesh) Followers() []Follower { return m.identity.directory.Load().serving }

// Listed is [Mesh.Followers] with those that have proven to be validators.
func (m *Mesh) Listed() []Follower { return m.identity.directory.Load().listed }

// SetFollowers replaces the list of followers, and hangs up on those that are no longer on it.
// After an error the old list holds. It does nothing on a follower, which only visitors dial.
func (m *Mesh) SetFollowers(keys []ed25519.PublicKey) error {
	if !m.isValidator(m.self) {
		keys = nil
	}
	m.listing.Lock()
	defer m.listing.Unlock()
	before := m.identity.directory.Load()
	d := &directory{followers: slices.Clone(before.followers), promoted: before.promoted, validators: before.validators, visitors: before.visitors, lastVisitor: before.lastVisitor}
	for _, key := range keys {
		i := slices.IndexFunc(d.followers, func(p *peer) bool { return p.key.Equal(key) })
		if i < 0 {
			i = len(d.followers)
			if i == MaxFollowers {
				return fmt.Errorf("a node can list at most %d different followers between two starts", MaxFollowers)
			}
			d.followers = append(d.followers, newPeer(m, Peer(m.validators+i), key))
		}
		d.listed = append(d.listed, Follower{d.followers[i].id, key})
	}
	return m.publish(d, before)
}

// SetValidators replaces the validators' keys and addresses, in as many slots as there were at first. It hangs up
// on keys that have left, and dials those that have come.
func (m *Mesh) SetValidators(validators []Validator) error {
	m.listing.Lock()
	defer m.listing.Unlock()
	before := m.identity.directory.Load()
	d := *before
	d.validators = validators
	if err := m.publish(&d, before); err != nil {
		return err
	}
	for slot, p := range m.peers {
		if p != nil {
			p.former.Store(&validators[slot].Former)
			p.move(validators[slot].Address)
		}
	}
	return nil
}

// promote has a key that a validator's address has proven stand for that validator, if it stood for a follower.
func (m *Mesh) promote(key string) error {
	m.listing.Lock()
	defer m.listing.Unlock()
	before := m.identity.directory.Load()
	follower := before.admitted[key].peer
	if follower == nil || m.isValidator(follower.id) {
		return nil
	}
	d := *before
	d.promoted = append(slices.Clip(d.promoted), follower.id)
	return m.publish(&d, before)
}

// publish makes d the directory. Any operator can name a follower's key as its validator's,
// so that stays the follower's until [Mesh.promote].
func (m *Mesh) publish(d, before *directory) error {
	d.admitted, d.serving = map[string]admission{}, nil
	for slot, v := range d.validators {
		for _, key := range []ed25519.PublicKey{v.Key, v.Next} {
			if p := m.peers[slot]; p != nil && key != nil && !d.keepsForFollower(key) {
				if err := d.admit(p, key, before); err != nil {
					return err
				}
			}
		}
	}
	for _, f := range d.listed {
		if holder := d.admitted[string(f.Key)].peer; holder != nil && m.isValidator(holder.id) {
			continue
		}
		d.serving = append(d.serving, f)
		if err := d.admit(d.followers[int(f.Peer)-m.validators], f.Key, before); err != nil {
			return err
		}
	}
	for _, v := range d.visitors {
		_ = d.admit(v.peer, v.key, before) // If its key is now another peer's, that prevails.
	}
	m.identity.directory.Store(d)
	for key, a := range before.admitted {
		if d.admitted[key].peer != a.peer {
			a.end()
		}
	}
	return nil
}

func (d *directory) keepsForFollower(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(d.listed, func(f Follower) bool { return f.Key.Equal(key) && !slices.Contains(d.promoted, f.Peer) })
}

// names reports whether a peer is a validator that has a key.
func (d *directory) names(peer Peer, key string) bool {
	return key != "" && peer >= 0 && int(peer) < len(d.validators) && (key == string(d.validators[peer].Key) || key == string(d.validators[peer].Next))
}

// whileAdmitted serves a connection until it fails, or its key no longer stands for the peer.
func (m *Mesh) whileAdmitted(ctx context.Context, c *conn, serve func(context.Context, *conn) error) error {
	a := m.identity.directory.Load().admitted[c.key]
	if a.peer != c.link.peer {
		c.close()
		return errUnknownKey
	}
	defer context.AfterFunc(a.life, c.close)()
	return serve(ctx, c)
}

package mesh

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"slices"
)

// maxVisitors bounds the unlisted followers that a node knows at once. Their numbers follow those of all listed ones.
const maxVisitors = 64

// A Door admits followers that nobody has listed, by the credential that each presents. Its methods must not block.
type Door interface {
	// Admits reports whether a credential admits a key.
	Admits(key ed25519.PublicKey, credential []byte) bool
	// Keeps reports whether a visitor must stay. The number of any other may pass to a newcomer.
	Keeps(visitor Peer) bool
}

// A visitor is a follower that a [Door] has admitted.
type visitor struct {
	*peer
	credential []byte
}

// SetDoor must be called before the mesh runs.
func (m *Mesh) SetDoor(door Door) { m.identity.door = door }

// SetCredential sets what this node presents to the doors of others, from its next connections on.
func (m *Mesh) SetCredential(credential []byte) error {
	return m.identity.certify(m.identity.certificate.Load().PrivateKey.(ed25519.PrivateKey), credential)
}

// Visitor returns the credential that a peer has last presented, if it is one that the door has admitted.
func (m *Mesh) Visitor(id Peer) (credential []byte, isVisitor bool) {
	visitors, i := m.identity.directory.Load().visitors, int(id)-m.validators-MaxFollowers
	if i < 0 || i >= len(visitors) {
		return nil, false
	}
	return visitors[i].credential, true
}

// credentialOf returns what a dialler has presented, if that admits it. It travels in its certificate.
func (id *identity) credentialOf(state tls.ConnectionState) []byte {
	if id.door == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	if c := state.PeerCertificates[0].SubjectKeyId; len(c) > 0 && id.door.Admits(ed25519.PublicKey(keyOf(state)), c) {
		return c
	}
	return nil
}

// admitVisitor gives a number to a key that a handshake has proven, unless it is a validator's or is listed.
func (m *Mesh) admitVisitor(key ed25519.PublicKey, credential []byte) error {
	m.listing.Lock()
	defer m.listing.Unlock()
	before := m.identity.directory.Load()
	d := *before
	d.visitors = slices.Clone(d.visitors)
	i := slices.IndexFunc(d.visitors, func(v visitor) bool { return v.key.Equal(key) })
	switch {
	case i >= 0:
		d.visitors[i].credential = credential
		return m.publish(&d, before)
	case before.admitted[string(key)].peer != nil:
		return nil
	case len(d.visitors) < maxVisitors:
		i, d.visitors = len(d.visitors), append(d.visitors, visitor{})
	default: // They go in turn, so that a newcomer has time to ask for something.
		for step := 1; i < 0 && step <= maxVisitors; step++ {
			if next := (d.lastVisitor + step) % maxVisitors; !m.identity.door.Keeps(d.visitors[next].id) {
				i = next
			}
		}
		if i < 0 {
			return errors.New("there is no room for another follower")
		}
	}
	d.visitors[i], d.lastVisitor = visitor{newPeer(m, Peer(m.validators+MaxFollowers+i), key), credential}, i
	return m.publish(&d, before)
}

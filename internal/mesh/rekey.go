package mesh

import "crypto/ed25519"

// SetKey has a validator present the key that its peers know as [Validator.Next]. Each connection with
// another validator is replaced while it still works, so neither sees the other go down when the old key retires.
func (m *Mesh) SetKey(key ed25519.PrivateKey) error {
	if err := m.identity.certify(key, nil); err != nil {
		return err
	}
	for _, p := range m.peers {
		if p != nil {
			p.renew("")
		}
	}
	return nil
}

// noteKey is told of the key with which a validator has dialled. If that is its next, it now answers with that too.
func (p *peer) noteKey(key string) {
	if key == string(p.mesh.identity.directory.Load().validators[p.id].Next) {
		p.renew(key)
	}
}

// renew has the routes to a peer dialled afresh, but for those on which it has proven a key.
func (p *peer) renew(unless string) {
	for _, l := range p.links {
		l.mu.Lock()
		if l.route != nil && l.route.key != unless {
			l.route.outdated.Ring()
		}
		l.mu.Unlock()
	}
}

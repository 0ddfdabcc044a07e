package engine

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file makes first statements, with keys that the consensus key has granted: see [signer.Grant].
// Such a key never leaves the memory of the run that drew it, so no other run can sign at its heights.

// grants are what one run may make first statements with, and how far it has.
type grants struct {
	held     atomic.Pointer[[2]grantedKey] // the last two
	settled  atomic.Uint64                 // the height of the last position at which it has got a grant, or found that it cannot
	prevoted atomic.Uint64                 // the height of its last first prevote
	proposed []signer.Statement            // its first proposals above the tip; they belong to the session's goroutine
}

type grantedKey struct {
	at    signer.Position
	by    format.Address
	key   ed25519.PrivateKey
	grant signer.Grant
}

// awaitsGrant reports whether it is too early to say if this run has a key for a height.
func (v *voter) awaitsGrant(height format.Height) bool {
	return uint64(signer.GrantAt(height).Height) > v.grants.settled.Load()
}

// obtainGrants comes before the key signs at a height, where nothing objects. It asks once for each grant that would be out of reach afterwards.
func (v *voter) obtainGrants(height format.Height) error {
	for _, covered := range []format.Height{height, height + signer.GrantLead} {
		if !v.awaitsGrant(covered) {
			continue
		}
		at, record := signer.GrantAt(covered), v.signer.Record()
		if at.After(record.Last()) && !record.Bars(at) && v.engine.greeting.permits(at.Height) {
			_, key, _ := ed25519.GenerateKey(nil) // It never fails.
			want := signer.Granting(at, format.AddressOf(key))
			switch said, err := v.sign(&intent{Statement: want}); {
			case errors.Is(err, signer.ErrDisk):
				return err
			case err != nil || said.Time != want.Time:
				v.engine.log.Warn("cannot sign", "position", at, "error", err)
			default:
				v.grants.held.Store(&[2]grantedKey{v.grants.held.Load()[1], {at, v.keysAt(at.Height).address, key, signer.GrantOf(said)}})
			}
		}
		v.grants.settled.Store(uint64(at.Height))
		v.engine.inbox.news.Ring()
	}
	return nil
}

// grantFor returns this run's key for a height, or nil.
func (v *voter) grantFor(height format.Height) *grantedKey {
	for _, held := range v.grants.held.Load() {
		if held.at == signer.GrantAt(height) && held.by == v.engine.at(height).members[v.self].ConsensusKey {
			return &held
		}
	}
	return nil
}

// hasPrevoted reports whether this run has made a first prevote at a height or above, on whatever parent.
func (v *voter) hasPrevoted(height format.Height) bool {
	return v.grants.prevoted.Load() >= uint64(height)
}

// sayFirst signs and sends a first statement, and reports whether it might. It waits for no disk or signer.
func (v *voter) sayFirst(i *intent) bool {
	said, held, g := i.Statement, v.grantFor(i.Height), &v.grants
	if held == nil || v.objection(i.Height) != "" || i.Step == signer.Prevote && v.hasPrevoted(i.Height) {
		return false
	}
	if said.Grant = held.grant; i.Step == signer.Prevote {
		g.prevoted.Store(uint64(i.Height))
	} else if slices.ContainsFunc(g.proposed, said.Competes) {
		return false
	} else {
		g.proposed = append(slices.DeleteFunc(g.proposed, func(s signer.Statement) bool { return s.Height <= v.engine.store.height() }), said)
	}
	copy(said.Signature[:], ed25519.Sign(held.key, v.engine.signBytes(said)))
	return v.send(i, said)
}

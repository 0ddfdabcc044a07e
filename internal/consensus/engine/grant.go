package engine

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/contract"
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

// obtainGrant asks once for the grant of a height, unless that is settled. It comes before the key signs at or above the grant's position, and only where nothing objects.
// It returns an intent's statement, if that is not nil and could share the grant's syncs.
func (v *voter) obtainGrant(covered format.Height, i *intent) (said signer.Statement, err error) {
	at, record := signer.GrantAt(covered), v.signer.Record()
	if !v.awaitsGrant(covered) {
		return said, nil
	}
	defer v.engine.inbox.news.Ring()
	defer v.grants.settled.Store(uint64(at.Height))
	if !at.After(record.Last()) || record.Bars(at) || !v.engine.greeting.permits(at.Height) {
		return said, nil
	}
	_, key, _ := ed25519.GenerateKey(nil) // It never fails.
	granting := signer.Granting(at, format.AddressOf(key))
	if i != nil && i.Height == at.Height && i.After(at) {
		said, err = v.sign(i, &granting)
	} else {
		granting, err = v.sign(&intent{Statement: granting}, nil)
	}
	if grant := signer.GrantOf(granting); err == nil && grant.For(covered) == granting {
		v.grants.held.Store(&[2]grantedKey{v.grants.held.Load()[1], {at, v.keysAt(at.Height).address, key, grant}})
	}
	return said, err
}

// signGranting is [voter.sign], and first obtains the grants that would be out of reach afterwards.
func (v *voter) signGranting(i *intent) (signer.Statement, error) {
	for _, covered := range []format.Height{i.Height, i.Height + signer.GrantLead} {
		if said, err := v.obtainGrant(covered, i); err != nil || said.HasSignature() {
			return said, err
		}
	}
	return v.sign(i, nil)
}

// catchUpWithGrants obtains those of the heights in flight, if no vote has brought them, and reports whether it must be called again.
func (v *voter) catchUpWithGrants(open format.Height) (waiting bool, err error) {
	for _, covered := range []format.Height{open, open + contract.Depth - 1} {
		if !v.awaitsGrant(covered) || !v.isSeated(open) {
			continue
		}
		if err := v.heedFence(); err != nil || v.objection(open) != "" {
			return true, err
		}
		if _, err := v.obtainGrant(covered, nil); errors.Is(err, signer.ErrDisk) {
			return false, err
		} else if err != nil {
			v.engine.log.Warn("cannot sign", "position", signer.GrantAt(covered), "error", err)
		}
	}
	return false, nil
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

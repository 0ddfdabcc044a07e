package appkit

// This file applies an issuer's policy to what a leg moves. See orders.go for how a policy gets here.

import (
	"fmt"

	"tidewater.example/megablock/format"
)

// A policy is an asset's. An asset that has none is free, and has no standings either.
type policy struct {
	paused     bool
	restricted bool // only the accounts that are allowed may hold it
}

// A standing is one account's under an asset's policy.
type standing struct{ frozen, allowed bool }

type assetName struct{ asset string }

type holder struct {
	asset   string
	account Address
}

var (
	policies  = NewTable[assetName, policy]("issuer_policy")
	standings = NewTable[holder, standing]("issuer_standing")
)

// A policyCache spares each leg of a call the reading of its assets' policies. It serves one goroutine.
type policyCache struct {
	// stale means that a leg has heeded an order, which may be undone at any time. Nothing is kept from then on.
	stale bool
	known []knownPolicy
}

type knownPolicy struct {
	asset string
	policy
	exists bool
}

// maxKnownPolicies keeps the search through the cache shorter than a read.
const maxKnownPolicies = 16

func (l *Leg) policyOf(asset string) (_ policy, exists bool) {
	cache := l.policies
	for i := 0; i < len(cache.known) && !cache.stale; i++ {
		if known := &cache.known[i]; known.asset == asset {
			return known.policy, known.exists
		}
	}
	p, exists := peek(l, policies, assetName{asset})
	if len(cache.known) < maxKnownPolicies {
		cache.known = append(cache.known, knownPolicy{asset, p, exists})
	}
	return p, exists
}

// peek reads a record of a policy, and charges nothing, so that no result depends on the cache.
// Only an order changes such a record, and [execution.post] takes no rehearsal after one. So a rehearsal, which must read nothing else, may read it.
func peek[K, R any](l *Leg, t *Table[K, R], key K) (record R, exists bool) {
	l.scratch = t.appendKey(l.scratch[:0], &key)
	decode := func(_ int, value []byte) {
		if value != nil {
			record, exists = t.decode(value)
		}
	}
	l.inView = true
	if r, ok := l.view.(*rehearsal); ok {
		r.draft.LendEach([][]byte{l.scratch}, decode)
	} else {
		decode(0, l.view.Get(l.scratch))
	}
	l.inView = false
	return record, exists
}

// Moves says that the leg takes some of an asset from an account, or gives it some. If the asset's issuer has barred
// that, the leg is rejected with [CodeBarred] once its method has succeeded. It does nothing before [App.PolicyRules].
//
// [Leg.Give] and [Leg.Take] call it for the sender. Call it for whatever moves within the application, and for any other owner.
// From [App.SecondKitRules] on it rejects nothing in a step of an [Agenda], where one holder would stop everybody's work. Ask [Leg.Barred] there.
func (l *Leg) Moves(asset string, account Address) {
	if l.barred == nil && !l.inStep && l.policies != nil && !l.hasWarrant(asset) {
		l.barred = l.barOn(asset, account)
	}
}

// Barred reports whether an asset's issuer has barred an account from moving it, with or without a warrant in the bundle. It rejects nothing.
func (l *Leg) Barred(asset string, account Address) bool { return l.barOn(asset, account) != nil }

func (l *Leg) barOn(asset string, account Address) *Rejection {
	if l.policies == nil || len(asset) > format.MaxNameBytes {
		return nil
	}
	p, exists := l.policyOf(asset)
	if !exists {
		return nil
	}
	l.Charge(ReadCost)
	switch s, _ := peek(l, standings, holder{asset, account}); {
	case p.paused:
		return &Rejection{CodeBarred, fmt.Sprintf("the issuer has paused %s", asset)}
	case s.frozen:
		return &Rejection{CodeBarred, fmt.Sprintf("the issuer has frozen the %s of @%s", asset, account)}
	case p.restricted && !s.allowed:
		return &Rejection{CodeBarred, fmt.Sprintf("the issuer has not allowed @%s to hold %s", account, asset)}
	}
	return nil
}

// IssuerOf returns the name of the application that issues an asset, or "": see [genesis.Genesis.IssuerOf].
func (l *Leg) IssuerOf(asset string) string { return l.network.IssuerOf(asset) }

type seizure struct {
	from   Address
	asset  string
	amount uint64 `decimals:"6" unit_of:"asset"`
}

var seized = NewEvent[seizure]("seized")

// Warranted rejects a leg unless its bundle has the issuer's warrant for an asset. The asset's policy does not bind such a bundle.
func (l *Leg) Warranted(asset string) error {
	if !l.hasWarrant(asset) {
		return Reject(CodeNoWarrant, "an earlier leg must give the issuer's warrant for %+.32q", asset)
	}
	return nil
}

// Seize is [Leg.Give] for a clawback, and rejects unless the leg is [Leg.Warranted]. The method must take the
// amount from its owner's record. An event names that owner, so the clawback is in its history.
func (l *Leg) Seize(owner Address, asset string, amount uint64) error {
	if err := l.Warranted(asset); err != nil {
		return err
	}
	seized.Emit(l, seizure{owner, asset, amount})
	l.Give(asset, amount)
	return nil
}

package appkit

// An application cannot read another's state, so each keeps its own copy of an asset's policy. This file keeps the copies alike.
//
// The issuer's application puts an order into a bundle's purse, as an obligation. The node lets no other application add,
// change or remove that, so it cannot be forged. Each application that follows in the bundle heeds it, and the issuer's own
// comes last and discharges it. So all the copies change at one height, or none does. See journal/decisions/issuers.md.

import (
	"errors"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// An order is an obligation whose terms are "order asset subject @account on". The account is zero unless the subject is a standing's.
type order struct {
	asset, subject string
	account        Address
	on             bool
}

// The subjects of orders.
const (
	subjectPaused     = "paused"
	subjectRestricted = "restricted"
	subjectFrozen     = "frozen"
	subjectAllowed    = "allowed"
	subjectWarrant    = "warrant"
)

const orderName = "order"

var orderLayout = layoutOf[order]()

// orderIn returns the order that an obligation holds, if that comes from its asset's issuer.
func (l *Leg) orderIn(o format.Obligation) (_ order, ok bool) {
	name, terms, err := format.CutMethod([]byte(o.Terms))
	if err != nil || name != orderName {
		return order{}, false
	}
	found, ok := orderLayout.decode(terms)
	return found, ok && format.ValidName(found.asset) && l.IssuerOf(found.asset) == o.Issuer
}

func (l *Leg) hasWarrant(asset string) bool {
	return slices.ContainsFunc(l.purse.Obligations, func(obligation format.Obligation) bool {
		o, ok := l.orderIn(obligation)
		return ok && o.asset == asset && o.subject == subjectWarrant
	})
}

// decree puts an order into the purse, in place of any on the same matter, since a purse does not keep their sequence.
func (l *Leg) decree(o order) error {
	if err := l.controls(l, o.asset); err != nil {
		return err
	}
	if !format.ValidName(o.asset) || l.IssuerOf(o.asset) != l.app {
		return Reject(CodeNoWarrant, "%s does not issue %+.32q", l.app, o.asset)
	}
	if l.single {
		return Reject(format.CodeUnpaidObligation, "an order needs a bundle in which each application heeds it, and %s last", l.app)
	}
	for _, obligation := range l.purse.Obligations {
		if old, ok := l.orderIn(obligation); ok && old.asset == o.asset && old.subject == o.subject && old.account == o.account {
			l.purse = l.purse.WithoutObligation(obligation)
		}
	}
	l.purse = l.purse.WithObligation(format.Obligation{Issuer: l.app, Terms: string(orderLayout.append(format.EncodeCall(orderName), &o))})
	return nil
}

// heed applies the orders in the purse, and discharges the application's own. A single of one leg has none, so it changes nothing.
func heed(l *Leg, _ struct{}) error {
	var heeded []order
	for _, obligation := range l.purse.Obligations {
		o, ok := l.orderIn(obligation)
		if !ok {
			continue
		}
		if obligation.Issuer == l.app {
			l.purse = l.purse.WithoutObligation(obligation)
		}
		if o.subject != subjectWarrant {
			l.policies.stale = true
			o.apply(l)
			heeded = append(heeded, o)
		}
		if !l.secondKit && o.subject == subjectFrozen && o.on && l.frozen != nil {
			l.frozen(l, o.asset, o.account)
		}
	}
	if l.secondKit && heeded != nil {
		l.enforce(heeded)
	}
	return nil
}

// enforce follows the storing of some orders. However many accounts they bar, and whatever those own, it does not fail the leg.
func (l *Leg) enforce(orders []order) {
	l.bars = !slices.ContainsFunc(orders, func(o order) bool { return o.subject == subjectAllowed && o.on })
	l.output.dropsEvents = true
	for _, o := range orders {
		l.budget = MeterLimit
		delisted := o.subject == subjectAllowed && !o.on && policies.Get(l, assetName{o.asset}).restricted
		if l.frozen != nil && (delisted || o.subject == subjectFrozen && o.on) {
			l.enforcing = true
			l.frozen(l, o.asset, o.account)
			l.enforcing = false
		}
	}
}

func (o order) apply(l *Leg) {
	key := holder{o.asset, o.account}
	p, s := policies.Get(l, assetName{o.asset}), standings.Get(l, key)
	before := s
	switch o.subject {
	case subjectPaused:
		p.paused = o.on
	case subjectRestricted:
		p.restricted = o.on
	case subjectFrozen:
		s.frozen = o.on
	case subjectAllowed:
		s.allowed = o.on
	}
	policies.Set(l, assetName{o.asset}, p)
	switch s {
	case before:
	case standing{}:
		standings.Delete(l, key)
	default:
		standings.Set(l, key, s)
	}
}

func ofAsset(subject string, on bool) func(*Leg) error {
	return Method(func(l *Leg, a assetName) error { return l.decree(order{asset: a.asset, subject: subject, on: on}) })
}

func ofHolder(subject string, on bool) func(*Leg) error {
	return Method(func(l *Leg, a holder) error { return l.decree(order{a.asset, subject, a.account, on}) })
}

var (
	holdersMethods = Methods{schema.Heed: Method(heed)}
	issuersMethods = Methods{
		schema.Heed: Method(heed),
		"freeze":    ofHolder(subjectFrozen, true), "unfreeze": ofHolder(subjectFrozen, false),
		"allow": ofHolder(subjectAllowed, true), "disallow": ofHolder(subjectAllowed, false),
		"pause": ofAsset(subjectPaused, true), "resume": ofAsset(subjectPaused, false),
		"restrict": ofAsset(subjectRestricted, true), "unrestrict": ofAsset(subjectRestricted, false),
		"warrant": ofAsset(subjectWarrant, true),
	}
)

func (a *App) hasPolicies(rules uint64) bool { return a.PolicyRules != 0 && rules >= a.PolicyRules }

// policyMethods returns those that the kit adds under [App.PolicyRules].
func (a *App) policyMethods() Methods {
	if a.Controls != nil {
		return issuersMethods
	}
	return holdersMethods
}

// run runs a leg's method. It looks among the kit's only for one that the application lacks, so that the others pay nothing.
func (a *App) run(l *Leg) error {
	err := a.Run(l)
	if err == nil || l.policies == nil {
		return err
	}
	if rejection, ok := errors.AsType[*Rejection](err); ok && rejection.Code == CodeUnknownMethod {
		if method, found := a.policyMethods()[l.Method]; found {
			return method(l)
		}
	}
	return err
}

// describePolicies adds to a schema what the kit adds to an application.
func (a *App) describePolicies(s *schema.Schema) {
	Schema{policies, standings, seized}.declare(s)
	added := maps.Clone(a.policyMethods())
	maps.DeleteFunc(added, func(name string, _ func(*Leg) error) bool { return slices.Contains(s.Methods.Names(), name) })
	s.Methods = append(s.Methods, takeSurvey(func(state state) error { return added.Run(&Leg{state: state}) })...)
}

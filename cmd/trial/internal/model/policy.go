package model

import (
	"bytes"
	"slices"
	"strconv"

	"tidewater.example/megablock/format"
)

// An order is one of the issuer's, in a purse.
type order struct {
	asset   int
	subject string
	account format.Address
	on      bool
}

type (
	policy     struct{ Paused, Restricted string }
	standing   struct{ Frozen, Allowed string }
	standingID struct {
		Asset   string
		Account format.Address
	}
)

const yes, no = "true", "false"

// policies are an application's copy of the issuer's.
type policies struct {
	since     uint64 // the first rules that have them
	assets    *table[string, policy]
	standings *table[standingID, standing]
}

func foundPolicies(app *application) {
	app.policies = policies{
		since:     3,
		assets:    newTable(app, "issuer_policy", func(string) (policy, bool) { return policy{}, false }, nil),
		standings: newTable(app, "issuer_standing", func(standingID) (standing, bool) { return standing{}, false }, nil),
	}
	if slices.Contains([]string{"escrow", "auction", "invoices"}, app.name) {
		app.policies.since = 4
	}
	app.onIssuers("heed", func(l *leg) {
		orders := slices.SortedFunc(slices.Values(l.purse.orders), func(a, b order) int { return bytes.Compare(l.terms(a), l.terms(b)) })
		for _, o := range orders {
			app.policies.apply(l.nameOf(o.asset), o)
		}
		for _, o := range orders {
			delisted := app.rules >= 5 && o.subject == "allowed" && !o.on && app.policies.assets.get(l.nameOf(o.asset)).Restricted == yes
			if (delisted || o.subject == "frozen" && o.on) && app.frozen != nil {
				app.frozen(l, o.asset, o.account)
			}
		}
		if app.issuer {
			l.purse.orders = nil
		}
	})
}

// terms returns those of an order's obligation, by which a purse sorts them.
func (l *leg) terms(o order) []byte {
	return format.EncodeCall("order", format.Text(l.nameOf(o.asset)), format.Text(o.subject), o.account.Value(), format.Text(strconv.FormatBool(o.on)))
}

// onIssuers defines a method that came with the policies.
func (app *application) onIssuers(heading string, run func(*leg)) {
	app.onSince(policyRules, heading, run)
}

// policyRules stands for an application's own [policies.since], which is not known while it is founded.
const policyRules = ^uint64(0)

// has reports whether a method of some rules exists.
func (app *application) has(rules uint64) bool {
	if rules == policyRules {
		return app.rules >= app.policies.since || app.issuer && app.model.format >= 4
	}
	return app.rules >= rules
}

func (p policies) apply(name string, o order) {
	if o.subject == "warrant" {
		return
	}
	on := strconv.FormatBool(o.on)
	asset, known := p.assets.lookup(name)
	if !known {
		asset = policy{no, no}
	}
	holder, known := p.standings.lookup(standingID{name, o.account})
	if !known {
		holder = standing{no, no}
	}
	*map[string]*string{"paused": &asset.Paused, "restricted": &asset.Restricted, "frozen": &holder.Frozen, "allowed": &holder.Allowed}[o.subject] = on
	if p.assets.set(name, asset); holder != (standing{no, no}) {
		p.standings.set(standingID{name, o.account}, holder)
	} else if known {
		p.standings.delete(standingID{name, o.account})
	}
}

// foundOrders gives the ledger the issuer's methods.
func foundOrders(app *application, x ledger) {
	define := func(heading, subject string, on bool) {
		app.onIssuers(heading, func(l *leg) {
			o := order{asset: x.known(l, 0, "denied"), subject: subject, on: on}
			if len(l.args) > 1 {
				o.account = l.address(1)
			}
			require(l.sender == x.issuerOf(l, o.asset), "denied")
			replaced := func(old order) bool { old.on = on; return old == o }
			l.purse.orders = append(slices.DeleteFunc(slices.Clone(l.purse.orders), replaced), o)
			require(l.purse.obligations() <= 8, "purse")
		})
	}
	define("freeze asset @account", "frozen", true)
	define("unfreeze asset @account", "frozen", false)
	define("allow asset @account", "allowed", true)
	define("disallow asset @account", "allowed", false)
	define("pause asset", "paused", true)
	define("resume asset", "paused", false)
	define("restrict asset", "restricted", true)
	define("unrestrict asset", "restricted", false)
	define("warrant asset", "warrant", true)
}

func (l *leg) hasWarrant(asset int) bool {
	return slices.Contains(l.purse.orders, order{asset: asset, subject: "warrant", on: true})
}

// moves notes that the leg is barred, if some of the owners may not move the asset.
func (l *leg) moves(asset int, owners ...format.Address) {
	for _, owner := range owners {
		l.barred = l.barred || l.isBarred(asset, owner) && !l.hasWarrant(asset)
	}
}

func (l *leg) isBarred(asset int, owner format.Address) bool {
	p := l.app.policies
	if p.assets.size() == 0 || !l.app.has(policyRules) {
		return false
	}
	terms, s := p.assets.get(l.nameOf(asset)), p.standings.get(standingID{l.nameOf(asset), owner})
	return terms.Paused == yes || s.Frozen == yes || terms.Restricted == yes && s.Allowed != yes
}

// warranted returns the asset that an argument names, if the purse has its warrant.
func (l *leg) warranted(i int) int {
	asset := l.app.model.assetOf(l.text(i))
	require(l.hasWarrant(asset), "no_warrant")
	return asset
}

// seize gives an owner's money to the purse. The caller takes it from its record.
func (l *leg) seize(owner format.Address, asset int, n uint64) {
	require(l.hasWarrant(asset), "no_warrant")
	require(n > 0, "funds")
	l.emit("seized", owner.Value(), format.Text(l.nameOf(asset)), format.Uint(n))
	l.give(asset, n)
}

// seizeAll does so with all the dollars in a field.
func (l *leg) seizeAll(owner format.Address, held *uint64) {
	l.seize(owner, usd, *held)
	*held = 0
}

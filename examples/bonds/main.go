// Bonds is a registry of bonds that pays their coupons as they fall due. docs/use/guide-bond.md walks through it.
package main

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

func main() { appkit.Main(app) }

var app = appkit.App{
	Name: "bonds", Version: "3", Rules: 3, KitRules: 2,
	Run: appkit.Methods{
		"issue":    appkit.Method(issue),
		"transfer": appkit.Method(transfer),
		"withdraw": appkit.Method(withdraw),
		"deposit":  appkit.Method(deposit),
		"declare":  appkit.Method(declare),
		"collect":  appkit.Returning(collect),
		schema.Due: coupons.Method(pay),
	}.Run,
	Query:  appkit.Queries{schema.Due: coupons.Query()}.Run,
	Schema: appkit.Schema{bonds, holdings, coupons, paid, appkit.AssetDecimals(6)},
}

var (
	bonds    = appkit.NewTable[string, bond]("bond")
	holdings = appkit.Sorted(appkit.NewTable[holder, holding]("holding"))
	coupons  = appkit.NewAgenda[coupon]("coupon")
	paid     = appkit.NewEvent[payout]("paid")
)

type bond struct {
	issuer appkit.Address
	face   uint64 `decimals:"6" unit:"USD"`
	due    uint64 `unit:"time"` // of a coupon that has yet to be paid, or zero
}

type holder struct {
	asset   string
	account appkit.Address
}

type holding struct {
	amount uint64 `decimals:"6" unit_of:"asset"`
	owed   uint64 `decimals:"6" unit:"USD"`
}

type sum struct {
	asset  string
	amount uint64 `decimals:"6" unit_of:"asset"`
}

func issue(leg *appkit.Leg, a sum) error {
	if _, taken := bonds.Lookup(leg, a.asset); taken || !format.ValidName(a.asset) || format.IssuerOf(a.asset) != "bonds" {
		return appkit.Reject("name", "a bond needs a new name, such as bonds-XS2")
	}
	bonds.Set(leg, a.asset, bond{issuer: leg.Sender, face: a.amount})
	holdings.Set(leg, holder{a.asset, leg.Sender}, holding{amount: a.amount})
	return nil
}

// post changes an account's holding. The register is closed while a coupon is paid, or a bond could earn it twice.
func post(leg *appkit.Leg, key holder, debit, credit uint64) error {
	b, ok := bonds.Lookup(leg, key.asset)
	h := holdings.Get(leg, key)
	switch {
	case !ok:
		return appkit.Reject("not_found", "there is no bond %+.32q", key.asset)
	case b.due != 0 && leg.Now >= b.due:
		return appkit.Reject("closed", "a coupon is being paid")
	case debit > h.amount || debit+credit == 0:
		return appkit.Reject("funds", "an amount is more than 0, and the sender has %d", h.amount)
	}
	h.amount = appkit.Add(h.amount-debit, credit)
	holdings.Set(leg, key, h)
	return nil
}

func transfer(leg *appkit.Leg, a struct {
	asset string
	lots  []struct {
		to     appkit.Address
		amount uint64 `decimals:"6" unit_of:"asset"`
	}
}) error {
	var total, had uint64
	if leg.Rules >= 3 {
		had = holdings.Get(leg, holder{a.asset, leg.Sender}).amount
	}
	for _, lot := range a.lots {
		// Unless the sender is known to have the amounts, an overflow would tell it what the payee holds.
		if leg.Rules >= 3 && appkit.Add(total, lot.amount) > had {
			return appkit.Reject("funds", "the sender has %d", had)
		}
		if err := post(leg, holder{a.asset, lot.to}, 0, lot.amount); err != nil {
			return err
		}
		total = appkit.Add(total, lot.amount)
	}
	return post(leg, holder{a.asset, leg.Sender}, total, 0)
}

// withdraw takes bonds off the register and into the purse, for the ledger or escrow to hold. They earn nothing there.
func withdraw(leg *appkit.Leg, a sum) error {
	leg.Give(a.asset, a.amount)
	return post(leg, holder{a.asset, leg.Sender}, a.amount, 0)
}

func deposit(leg *appkit.Leg, key holder) error {
	amount, err := leg.Take(key.asset, appkit.All())
	if err != nil {
		return err
	}
	return post(leg, key, 0, amount)
}

// A coupon is a task of the agenda. It notes how far it has come.
type coupon struct {
	payout
	cash uint64 `decimals:"6" unit:"USD"`
	next appkit.Address
}

type payout struct {
	asset   string
	holders uint64
	amount  uint64 `decimals:"6" unit:"USD"`
}

// declare takes the purse's dollars, to be shared among a bond's holders after some seconds.
func declare(leg *appkit.Leg, a struct {
	asset   string
	seconds uint64
}) error {
	b := bonds.Get(leg, a.asset)
	if b.issuer != leg.Sender || b.due != 0 || b.face == 0 {
		return appkit.Reject("denied", "only a bond's issuer declares its coupons, one at a time")
	}
	cash, err := leg.Take("USD", appkit.All())
	if err != nil {
		return err
	}
	b.due = appkit.Add(leg.Now, a.seconds)
	bonds.Set(leg, a.asset, b)
	coupons.Add(leg, b.due, coupon{payout: payout{asset: a.asset}, cash: cash})
	return nil
}

// pay is one step of a coupon, which credits up to 64 holders.
func pay(leg *appkit.Leg, c *coupon) (done bool) {
	b, room := bonds.Get(leg, c.asset), 64
	for key, h := range holdings.From(leg, holder{c.asset, c.next}) {
		if key.asset != c.asset {
			break
		}
		if room--; room < 0 {
			c.next = key.account
			return false
		}
		share := appkit.MulDiv(c.cash, h.amount, b.face)
		h.owed, c.amount, c.holders = h.owed+share, c.amount+share, c.holders+1
		holdings.Set(leg, key, h)
	}
	finish(leg, b, c)
	return true
}

// finish returns what is left of a coupon to the issuer, and opens the register again.
func finish(leg *appkit.Leg, b bond, c *coupon) {
	key := holder{c.asset, b.issuer}
	h := holdings.Get(leg, key)
	h.owed += c.cash - c.amount
	holdings.Set(leg, key, h)
	b.due = 0
	bonds.Set(leg, c.asset, b)
	paid.Emit(leg, c.payout)
}

type cash struct {
	amount uint64 `decimals:"6" unit:"USD"`
}

// collect gives the purse what the sender's bonds have earned.
func collect(leg *appkit.Leg, a struct{ asset string }) (cash, error) {
	key := holder{a.asset, leg.Sender}
	h := holdings.Get(leg, key)
	if h.owed == 0 {
		return cash{}, appkit.Reject("funds", "there is nothing to collect")
	}
	leg.Give("USD", h.owed)
	holdings.Set(leg, key, holding{amount: h.amount})
	return cash{h.owed}, nil
}

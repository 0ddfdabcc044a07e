// Package till is the cash box of an application that keeps no balance for each
// account. The till receives fees, and pays tips: a reward, put up by sponsors,
// for an operation that is open to anyone. It deals in [Asset] alone.
package till

import (
	"reflect"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/genesis"
)

const (
	// Asset is what a till holds.
	Asset = "USD"
	// Opening is what it holds at a genesis with demonstration money.
	Opening = 1_000_000_000_000_000
	// MaxTip is the most that one leg may draw from it, if it has opened with money, and its [Config] does not say otherwise.
	MaxTip = 1000
)

type box struct {
	operator appkit.Address
	balance  uint64 `decimals:"6" unit:"USD"`
}

var (
	cell   = appkit.NewCell[box]("till")
	maxTip = appkit.NewTable[string, uint64]("max_tip") // by asset, if it was configured
)

// A Config is the config in a genesis of an application with a till.
type Config struct {
	MaxTip *uint64 `json:"max_tip"`
}

// Schema is what every application with a till has.
var Schema = appkit.Schema{cell, maxTip, rule.Took}

// Paid is what a method returns that gives an amount which its call does not name.
type Paid struct {
	Amount uint64 `decimals:"6" unit:"USD"`
}

// Pay gives an amount to the purse.
func Pay(leg *appkit.Leg, amount uint64) Paid {
	leg.Give(Asset, amount)
	return Paid{amount}
}

// Genesis returns a genesis function that opens the till and then calls rest.
func Genesis(rest func(g *appkit.Genesis, operator appkit.Address)) func(*appkit.Genesis) error {
	return func(g *appkit.Genesis) error {
		operator, err := rule.Operator(g)
		if err != nil {
			return err
		}
		var config Config
		if err := g.Config(&config); err != nil {
			return err
		}
		if config.MaxTip == nil && g.Section.Holdings[Asset] == 0 && g.Network.Format >= genesis.Format5 {
			config.MaxTip = new(uint64) // The council may install it under earlier rules than [rule.Mended].
		}
		if config.MaxTip != nil {
			maxTip.Set(g, Asset, *config.MaxTip)
		}
		cell.Set(g, box{operator, g.Section.Holdings[Asset]})
		rest(g, operator)
		return nil
	}
}

// With adds the till's own methods to an application's, given its [appkit.App.PolicyRules].
func With(policyRules uint64, methods appkit.Methods) appkit.Methods {
	methods["seize_till"] = appkit.Since(policyRules, appkit.Method(seizeTill))
	methods["sponsor"], methods["sweep"] = appkit.Method(sponsor), appkit.Method(sweep)
	return methods
}

// IsDemonstration reports whether the application runs on demonstration money, which alone opens a till with any.
func IsDemonstration(leg *appkit.Leg) bool { return leg.OpeningHoldings(Asset) > 0 }

// OnlyOperator rejects a leg unless the application's operator has sent it.
func OnlyOperator(leg *appkit.Leg) error { return rule.Only(leg, "operator", cell.Get(leg).operator) }

// Credit adds to the till an amount that the leg has taken from the purse.
func Credit(leg *appkit.Leg, amount uint64) {
	b := cell.Get(leg)
	rule.Credit(&b.balance, amount)
	cell.Set(leg, b)
}

// Collect moves a portion from the purse into the till, and returns the amount.
func Collect(leg *appkit.Leg, portion appkit.Portion) (uint64, error) {
	amount, err := rule.Take(leg, Asset, portion)
	if err == nil {
		Credit(leg, amount)
	}
	return amount, err
}

// Tip moves a tip, which may be zero, from the till into the purse.
func Tip(leg *appkit.Leg, tip uint64) error {
	if tip == 0 {
		return nil
	}
	most, configured := maxTip.Lookup(leg, Asset)
	if !configured && (leg.Rules < rule.Mended || IsDemonstration(leg)) {
		most = MaxTip
	}
	if tip > most {
		return appkit.Reject(rule.Limit, "a tip is at most %d", most)
	}
	return payOut(leg, tip)
}

func payOut(leg *appkit.Leg, amount uint64) error {
	b := cell.Get(leg)
	if err := rule.Debit(&b.balance, amount); err != nil {
		return err
	}
	cell.Set(leg, b)
	leg.Moves(Asset, b.operator)
	leg.Give(Asset, amount)
	return nil
}

// Seize gives all of an amount to the purse under the issuer's warrant, and leaves zero in its place.
func Seize(leg *appkit.Leg, owner appkit.Address, held *uint64) error {
	amount := *held
	*held = 0
	if err := leg.Seize(owner, Asset, amount); err != nil || amount > 0 {
		return err
	}
	return appkit.Reject(rule.Funds, "there is nothing to seize")
}

func seizeTill(leg *appkit.Leg, _ struct{}) error {
	b := cell.Get(leg)
	err := Seize(leg, b.operator, &b.balance)
	cell.Set(leg, b)
	return err
}

// These arguments are no structs, since a field's name would enter the reason for a malformed call, which is hashed.
type (
	gift  [1]appkit.Portion
	swept uint64
)

func (gift) SchemaTag() reflect.StructTag  { return `decimals:"6" unit:"USD"` }
func (swept) SchemaTag() reflect.StructTag { return `name:"amount" decimals:"6" unit:"USD"` }

func sponsor(leg *appkit.Leg, portion gift) error {
	_, err := Collect(leg, portion[0])
	return err
}

func sweep(leg *appkit.Leg, argument swept) error {
	amount := uint64(argument)
	if err := rule.Positive("the amount", amount); err != nil {
		return err
	}
	if err := OnlyOperator(leg); err != nil {
		return err
	}
	return payOut(leg, amount)
}

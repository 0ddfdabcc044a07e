// Package rule holds the rejection codes and the small checks that Tidewater's
// applications have in common.
package rule

import (
	"errors"
	"slices"

	"tidewater.example/megablock/appkit"
)

// The rejection codes. Clients act on them, so they never change.
const (
	Invalid  = "invalid"   // an argument could never be right
	NotFound = "not_found" // the object does not exist
	Taken    = "taken"     // the name or ID is in use
	Changed  = "changed"   // the object is not what the sender took it for
	Denied   = "denied"    // the sender may not do this
	Funds    = "funds"     // a balance is too small
	Limit    = "limit"     // an amount is beyond a bound
	Closed   = "closed"    // it is too late
	Early    = "early"     // it is too soon
)

// Mended are the rules that all twelve have after their rules 3 or 4. Those that had no rules 4 skip that number.
const Mended = 5

// Positive rejects zero.
func Positive(what string, n uint64) error {
	if n == 0 {
		return appkit.Reject(Invalid, "%s must not be 0", what)
	}
	return nil
}

// Debit lowers a balance by amount, or rejects.
func Debit(balance *uint64, amount uint64) error {
	if amount > *balance {
		return appkit.Reject(Funds, "%d is needed, and there is %d", amount, *balance)
	}
	*balance -= amount
	return nil
}

// Credit raises a balance by amount.
func Credit(balance *uint64, amount uint64) { *balance = appkit.Add(*balance, amount) }

// Took says how much a leg took when its call said only "all".
var Took = appkit.NewEvent[took]("took")

type took struct {
	asset  string
	amount uint64 `decimals:"6" unit_of:"asset"`
}

// Take is [appkit.Leg.Take], and emits [Took].
func Take(leg *appkit.Leg, asset string, portion appkit.Portion) (uint64, error) {
	amount, err := leg.Take(asset, portion)
	if err == nil && portion == appkit.All() {
		Took.Emit(leg, took{asset, amount})
	}
	return amount, err
}

// Only rejects a leg unless one of allowed sent it.
func Only(leg *appkit.Leg, role string, allowed ...appkit.Address) error {
	if !slices.Contains(allowed, leg.Sender) {
		return appkit.Reject(Denied, "only the %s may %s", role, leg.Method)
	}
	return nil
}

// Before rejects a leg whose time is end or later.
func Before(leg *appkit.Leg, end uint64) error {
	if leg.Now >= end {
		return appkit.Reject(Closed, "it ended at %d", end)
	}
	return nil
}

// Operator returns the account that starts with every privilege: the first.
func Operator(g *appkit.Genesis) (appkit.Address, error) {
	if len(g.Accounts) == 0 {
		return appkit.Address{}, errors.New("it needs at least one genesis account, to be its operator")
	}
	return g.Accounts[0], nil
}

// RoomForAccounts is the [appkit.App.Room] of an application that starts with a record for each account.
func RoomForAccounts(accounts uint64) uint64 { return 256 * accounts }

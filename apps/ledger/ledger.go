// Package ledger issues Tidewater's assets and keeps each account's balances.
package ledger

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

// App is the ledger.
var App = appkit.App{
	Name: "ledger", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	LeastRules: TallyRules, Genesis: genesis, Recount: recount, Room: rule.RoomForAccounts,
	PolicyRules: issuerRules, Controls: controls,
	Run: appkit.Methods{
		"transfer": appkit.Method(transfer),
		"withdraw": appkit.Method(withdraw),
		"deposit":  appkit.Method(deposit),
		"issue":    appkit.Method(issue),
		"burn":     appkit.Method(burn),
		"create":   appkit.Since(issuerRules, appkit.Method(create)),
		"seize":    appkit.Since(issuerRules, appkit.Method(seize)),
	}.Run,
	Query: appkit.Queries{"balance": appkit.Answer(balance)}.Run,
	Schema: appkit.Schema{
		accounts, issuer, supply, issuers, holdings, issued, appkit.DeclaredSince(2, recounted), appkit.DeclaredSince(issuerRules, registrar),
		rule.Took, appkit.AssetDecimals(Decimals),
	},
}

type payment struct {
	to appkit.Address
	asset.Sum
}

func transfer(leg *appkit.Leg, a payment) error {
	u, err := findSum(leg, a.Sum)
	if err != nil {
		return err
	}
	if a.to == leg.Sender {
		return appkit.Reject(rule.Invalid, "the sender is the recipient")
	}
	if err := u.post(leg, Posting{Account: leg.Sender, Amount: a.Amount, Debit: true, Counterparty: a.to}); err != nil {
		return err
	}
	u.credit(leg, a.to, a.Amount)
	return nil
}

func withdraw(leg *appkit.Leg, a asset.Sum) error {
	u, err := findSum(leg, a)
	if err != nil {
		return err
	}
	if err := u.debit(leg, a.Amount); err != nil {
		return err
	}
	leg.Give(a.Asset, a.Amount)
	return nil
}

func deposit(leg *appkit.Leg, a struct {
	to appkit.Address
	asset.Draw
}) error {
	u, err := find(leg, a.Asset)
	if err != nil {
		return err
	}
	amount, err := rule.Take(leg, a.Asset, a.Portion)
	if err != nil {
		return err
	}
	u.credit(leg, a.to, amount)
	return nil
}

func issue(leg *appkit.Leg, a payment) error {
	u, err := findOwn(leg, a.Sum)
	if err != nil {
		return err
	}
	if err := rule.Only(leg, "issuer", u.issuer(leg)); err != nil {
		return err
	}
	u.setSupply(leg, appkit.Add(u.supply(leg), a.Amount))
	u.credit(leg, a.to, a.Amount)
	return nil
}

func burn(leg *appkit.Leg, a asset.Sum) error {
	u, err := findOwn(leg, a)
	if err != nil {
		return err
	}
	if err := u.debit(leg, a.Amount); err != nil {
		return err
	}
	u.setSupply(leg, appkit.Sub(u.supply(leg), a.Amount))
	return nil
}

func balance(q *appkit.Query, a holder) (quantity, error) {
	u, err := find(q, a.asset)
	if err != nil {
		return 0, err
	}
	return quantity(u.balance(q, a.account)), nil
}

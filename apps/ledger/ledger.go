// Package ledger issues Tidewater's assets and keeps each account's balances.
package ledger

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

// App is the ledger.
var App = appkit.App{
	Name: "ledger", Version: "2", Genesis: genesis, Room: rule.RoomForAccounts,
	Run: appkit.Methods{
		"transfer": appkit.Method(transfer),
		"withdraw": appkit.Method(withdraw),
		"deposit":  appkit.Method(deposit),
		"issue":    appkit.Method(issue),
		"burn":     appkit.Method(burn),
	}.Run,
	Query: appkit.Queries{"balance": appkit.Answer(balance)}.Run,
}

var (
	accounts = appkit.NewTable[appkit.Address, asset.Amounts]("account")
	issuer   = appkit.NewCell[appkit.Address]("issuer")
	// The supply is all balances here, and all that other applications hold.
	supply = appkit.NewCell[asset.Amounts]("supply")
)

func genesis(g *appkit.Genesis) error {
	operator, err := rule.Operator(g)
	if err != nil {
		return err
	}
	for _, address := range g.Accounts {
		accounts.Set(g, address, asset.Each(asset.Funding))
	}
	total := asset.Each(appkit.Mul(uint64(len(g.Accounts)), asset.Funding))
	for _, section := range g.Network.Applications {
		for id, name := range asset.Names {
			rule.Credit(&total[id], section.Holdings[name])
		}
	}
	issuer.Set(g, operator)
	supply.Set(g, total)
	return nil
}

type payment struct {
	to appkit.Address
	asset.Sum
}

func transfer(leg *appkit.Leg, a payment) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	if a.to == leg.Sender {
		return appkit.Reject(rule.Invalid, "the sender is the recipient")
	}
	if err := debit(leg, id, a.Amount); err != nil {
		return err
	}
	credit(leg, a.to, id, a.Amount)
	return nil
}

func withdraw(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	if err := debit(leg, id, a.Amount); err != nil {
		return err
	}
	leg.Give(a.Asset, a.Amount)
	return nil
}

func deposit(leg *appkit.Leg, a struct {
	to appkit.Address
	asset.Draw
}) error {
	id, amount, err := a.Take(leg)
	if err != nil {
		return err
	}
	credit(leg, a.to, id, amount)
	return nil
}

func issue(leg *appkit.Leg, a payment) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	if err := rule.Only(leg, "issuer", issuer.Get(leg)); err != nil {
		return err
	}
	total := supply.Get(leg)
	rule.Credit(&total[id], a.Amount)
	supply.Set(leg, total)
	credit(leg, a.to, id, a.Amount)
	return nil
}

func burn(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	if err := debit(leg, id, a.Amount); err != nil {
		return err
	}
	total := supply.Get(leg)
	total[id] = appkit.Sub(total[id], a.Amount)
	supply.Set(leg, total)
	return nil
}

func balance(q *appkit.Query, a struct {
	account appkit.Address
	asset   string
}) (uint64, error) {
	id, err := asset.Parse(a.asset)
	if err != nil {
		return 0, err
	}
	return accounts.Get(q, a.account)[id], nil
}

func debit(leg *appkit.Leg, id asset.ID, amount uint64) error {
	balances := accounts.Get(leg, leg.Sender)
	if err := rule.Debit(&balances[id], amount); err != nil {
		return err
	}
	accounts.Set(leg, leg.Sender, balances)
	return nil
}

func credit(leg *appkit.Leg, to appkit.Address, id asset.ID, amount uint64) {
	balances := accounts.Get(leg, to)
	rule.Credit(&balances[id], amount)
	accounts.Set(leg, to, balances)
}

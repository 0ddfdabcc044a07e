// Package lending lends assets against collateral, at interest, and without
// collateral for the length of one bundle.
//
// A single cannot bring money with it, so it works on a balance that its sender
// has deposited.
package lending

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

// App is lending.
var App = appkit.App{
	Name: "lending", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: genesis, Room: rule.RoomForAccounts,
	Run: appkit.Methods{
		"supply":    inMarket(supply),
		"withdraw":  inMarket(withdraw),
		"borrow":    inMarket(borrow),
		"repay":     inMarket(repay),
		"liquidate": appkit.Returning(liquidate),
		"price":     appkit.Method(setPrice),
		"deposit":   appkit.Method(deposit),
		"payout":    appkit.Method(payout),
		"flash":     appkit.Method(flash),
		"settle":    appkit.Returning(settle),
		"seize":     appkit.Since(issuerRules, appkit.Method(seize)),
		"unwind":    appkit.Since(issuerRules, appkit.Returning(unwind)),
	}.Run,
	Query:  appkit.Queries{"position": appkit.Answer(showPosition), "market": appkit.Answer(showMarket)}.Run,
	Schema: appkit.Schema{accounts, books, operator, rule.Took},
}

const (
	codeLiquidity = "liquidity" // the market has lent too much to pay this
	codeUnhealthy = "unhealthy" // the sender's collateral would not cover its debts
	codeHealthy   = "healthy"   // the borrower cannot be liquidated
)

type account struct {
	balances asset.Amounts // idle
	shares   asset.Amounts `unit:""` // supplied, and serving as collateral
	scaled   asset.Amounts `unit:""` // borrowed
}

var (
	accounts = appkit.NewTable[appkit.Address, account]("account")
	books    = appkit.NewCell[record]("markets")
	operator = appkit.NewCell[appkit.Address]("operator")
)

// genesis opens empty markets without prices, unless lending has the holdings of demonstration money.
func genesis(g *appkit.Genesis) error {
	first, err := rule.Operator(g)
	if err != nil {
		return err
	}
	operator.Set(g, first)
	if len(g.Section.Holdings) == 0 {
		m := totals{index: indexUnit}
		books.Set(g, record{markets: markets{m, m, m, m}})
		return nil
	}
	m := genesisMarket(len(g.Accounts))
	books.Set(g, record{markets: markets{m, m, m, m}})
	balance, supplied, borrowed := genesisPosition(len(g.Accounts))
	for _, address := range g.Accounts {
		accounts.Set(g, address, account{asset.Each(balance), asset.Each(supplied), asset.Each(borrowed)})
	}
	return Holdings(len(g.Accounts)).CheckHoldings(g)
}

// inMarket returns a method with the arguments "asset amount", which changes the
// sender's account and the accrued book.
func inMarket[V any](change func(b *book, a *account, id asset.ID, amount uint64) (V, error)) func(*appkit.Leg) error {
	return appkit.Returning(func(leg *appkit.Leg, sum asset.Sum) (values V, err error) {
		id, err := sum.Check()
		if err != nil {
			return values, err
		}
		b, a := accrued(leg, leg.Now, leg.Rules), accounts.Get(leg, leg.Sender)
		before := a
		if values, err = change(&b, &a, id, sum.Amount); err != nil {
			return values, err
		}
		leg.Moves(sum.Asset, leg.Sender)
		if a.balances[id] > before.balances[id] {
			a.leansOnCollateral(leg, &b)
		}
		books.Set(leg, b.record)
		accounts.Set(leg, leg.Sender, a)
		return values, nil
	})
}

// A stake is the shares of a market that a leg has bought, sold or seized.
type stake struct {
	shares uint64 `decimals:"6"`
}

func supply(b *book, a *account, id asset.ID, amount uint64) (stake, error) {
	if err := rule.Debit(&a.balances[id], amount); err != nil {
		return stake{}, err
	}
	m := b.market(id)
	if m.price == 0 { // Its debts would count as nothing.
		return stake{}, appkit.Reject(rule.Early, "the operator has not priced %s", id)
	}
	if m.saturates && m.add(m.value(), amount) > mostSupplied {
		return stake{}, appkit.Reject(rule.Limit, "a market takes no supply beyond a value of %d", uint64(mostSupplied))
	}
	shares := appkit.MulDiv(amount, m.shares, m.value())
	if m.shares == 0 {
		m.shares = firstLockedShares
		shares = amount - min(amount, firstLockedShares)
	}
	if err := rule.Positive("the shares that it buys", shares); err != nil {
		return stake{}, err
	}
	rule.Credit(&a.shares[id], shares)
	rule.Credit(&m.shares, shares)
	rule.Credit(&m.cash, amount)
	return stake{shares}, nil
}

func withdraw(b *book, a *account, id asset.ID, amount uint64) (stake, error) {
	m := b.market(id)
	shares := appkit.MulDivUp(amount, m.shares, m.value())
	if err := rule.Debit(&a.shares[id], shares); err != nil {
		return stake{}, err
	}
	m.shares = appkit.Sub(m.shares, shares)
	if err := m.release(&a.balances[id], amount); err != nil {
		return stake{}, err
	}
	return stake{shares}, b.position(a).healthy()
}

// A debt is what the sender owes in a market after a leg.
type debt struct {
	owed uint64 `decimals:"6" unit_of:"asset"`
}

func borrow(b *book, a *account, id asset.ID, amount uint64) (debt, error) {
	m := b.market(id)
	if err := m.release(&a.balances[id], amount); err != nil {
		return debt{}, err
	}
	scaled := appkit.MulDivUp(amount, indexUnit, m.index)
	rule.Credit(&a.scaled[id], scaled)
	rule.Credit(&m.scaled, scaled)
	if err := b.position(a).healthy(); err != nil {
		return debt{}, err
	}
	return debt{m.owed(a.scaled[id])}, nil
}

func repay(b *book, a *account, id asset.ID, amount uint64) (debt, error) {
	m := b.market(id)
	err := m.payOff(&a.scaled[id], &a.balances[id], amount)
	return debt{m.owed(a.scaled[id])}, err
}

// liquidate pays up to half of an unhealthy borrower's debt in one asset, for
// collateral that is worth a little more.
func liquidate(leg *appkit.Leg, a struct {
	borrower appkit.Address
	asset.Sum
	seized string
}) (stake, error) {
	id, err := a.Check()
	if err != nil {
		return stake{}, err
	}
	b := accrued(leg, leg.Now, leg.Rules)
	seizedID, err := asset.Parse(a.seized)
	if err != nil {
		return stake{}, err
	}
	borrower, sender := accounts.Get(leg, a.borrower), accounts.Get(leg, leg.Sender)
	m, seized := b.market(id), b.market(seizedID)
	switch {
	case a.borrower == leg.Sender:
		return stake{}, appkit.Reject(rule.Invalid, "the sender is the borrower")
	case b.position(&borrower).within(liquidationLimit):
		return stake{}, appkit.Reject(codeHealthy, "its debts are within %d%% of its collateral", liquidationLimit)
	case a.Amount > appkit.MulDivUp(m.owed(borrower.scaled[id]), 1, 2):
		return stake{}, appkit.Reject(rule.Limit, "that is more than half of the debt")
	}
	if err := m.payOff(&borrower.scaled[id], &sender.balances[id], a.Amount); err != nil {
		return stake{}, err
	}
	worth := appkit.MulDiv(appkit.MulDiv(a.Amount, m.price, seized.price), liquidationBonus, 100)
	shares := appkit.MulDiv(worth, seized.shares, seized.value())
	// Settling for what is left would rob a liquidator whom another has just beaten to it.
	if err := rule.Debit(&borrower.shares[seizedID], shares); err != nil {
		return stake{}, err
	}
	rule.Credit(&sender.shares[seizedID], shares)
	leg.Moves(a.Asset, leg.Sender)
	leg.Moves(a.seized, leg.Sender)
	leg.Moves(a.seized, a.borrower)
	books.Set(leg, b.record)
	accounts.Set(leg, a.borrower, borrower)
	accounts.Set(leg, leg.Sender, sender)
	return stake{shares}, nil
}

func setPrice(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	if err := rule.Only(leg, "operator", operator.Get(leg)); err != nil {
		return err
	}
	b := accrued(leg, leg.Now, leg.Rules)
	b.markets[id].price = a.Amount
	books.Set(leg, b.record)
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
	leg.Moves(a.Asset, a.to)
	recipient := accounts.Get(leg, a.to)
	rule.Credit(&recipient.balances[id], amount)
	accounts.Set(leg, a.to, recipient)
	return nil
}

func payout(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	owner := accounts.Get(leg, leg.Sender)
	if err := rule.Debit(&owner.balances[id], a.Amount); err != nil {
		return err
	}
	accounts.Set(leg, leg.Sender, owner)
	leg.Give(a.Asset, a.Amount)
	return nil
}

// flash lends against an obligation. It leaves the market's cash alone: either
// the money is back by the end of the bundle or none of it happened, and lowering
// the cash meanwhile would let the legs between buy shares below their worth.
func flash(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	b := books.Get(leg)
	earlier, _ := leg.Discharge(a.Asset)
	loan := appkit.Add(earlier, a.Amount)
	if err := b.markets[id].covers(loan); err != nil {
		return err
	}
	leg.Give(a.Asset, a.Amount)
	leg.Oblige(a.Asset, loan)
	return nil
}

type repayment struct {
	loan, fee uint64 `decimals:"6" unit_of:"asset"`
}

// settle repays a flash loan with all that the purse holds of its asset. The
// sender's balance gets what is left over, or makes up what is short.
func settle(leg *appkit.Leg, a struct {
	asset string
	least uint64 `decimals:"6" unit_of:"asset"`
}) (repayment, error) {
	id, err := asset.Parse(a.asset)
	if err != nil {
		return repayment{}, err
	}
	loan, ok := leg.Discharge(a.asset)
	if !ok {
		return repayment{}, appkit.Reject(rule.NotFound, "the purse has no flash loan of %s", a.asset)
	}
	amount, err := rule.Take(leg, a.asset, appkit.All())
	if err != nil {
		return repayment{}, err
	}
	if amount < a.least {
		return repayment{}, appkit.Reject(rule.Limit, "the purse holds %d %s, less than %d", amount, a.asset, a.least)
	}
	fee := appkit.MulDivUp(loan, flashFee, basisPoints)
	sender := accounts.Get(leg, leg.Sender)
	rule.Credit(&sender.balances[id], amount)
	if err := rule.Debit(&sender.balances[id], appkit.Add(loan, fee)); err != nil {
		return repayment{}, err
	}
	b := accrued(leg, leg.Now, leg.Rules)
	rule.Credit(&b.markets[id].cash, fee)
	books.Set(leg, b.record)
	accounts.Set(leg, leg.Sender, sender)
	return repayment{loan, fee}, nil
}

func showPosition(q *appkit.Query, address appkit.Address) (position, error) {
	b, a := accrued(q, q.Now, q.Rules), accounts.Get(q, address)
	return b.position(&a), nil
}

type summary struct {
	price, cash, debt uint64 `decimals:"6"`
	rate              uint64 `decimals:"2" unit:"%"`
}

func showMarket(q *appkit.Query, name asset.Name) (summary, error) {
	id, err := asset.Parse(string(name))
	if err != nil {
		return summary{}, err
	}
	b := accrued(q, q.Now, q.Rules)
	m := b.market(id)
	return summary{m.price, m.cash, m.debt(), m.rate()}, nil
}

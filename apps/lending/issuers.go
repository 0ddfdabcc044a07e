package lending

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// leansOnCollateral follows a leg that has drawn money from a market. If the sender is left with a debt,
// that has spent its collateral, as surely as a sale would have. From [rule.Mended] on, that is so only if its debts need what is barred.
func (a *account) leansOnCollateral(leg *appkit.Leg, b *book) {
	if a.scaled == (asset.Amounts{}) {
		return
	}
	if leg.Rules >= rule.Mended {
		free := *a
		for id, shares := range a.shares {
			if shares > 0 && leg.Barred(asset.Names[id], leg.Sender) {
				free.shares[id] = 0
			}
		}
		if free == *a || b.position(&free).within(borrowLimit) {
			return
		}
	}
	for id, shares := range a.shares {
		if shares > 0 {
			leg.Moves(asset.Names[id], leg.Sender)
		}
	}
}

type claim struct {
	from appkit.Address
	asset.Sum
}

// seize takes from an idle balance, under the issuer's warrant.
func seize(leg *appkit.Leg, a claim) error {
	id, err := a.Check()
	if err == nil {
		err = leg.Seize(a.from, a.Asset, a.Amount)
	}
	if err != nil {
		return err
	}
	owner := accounts.Get(leg, a.from)
	err = rule.Debit(&owner.balances[id], a.Amount)
	accounts.Set(leg, a.from, owner)
	return err
}

// unwind withdraws an owner's supply to its balance, so that the issuer can seize that.
// It leaves what covers the owner's debts, or the other lenders would bear the loss.
func unwind(leg *appkit.Leg, a claim) (stake, error) {
	id, err := a.Check()
	if err == nil {
		err = leg.Warranted(a.Asset)
	}
	if err != nil {
		return stake{}, err
	}
	b, owner := accrued(leg, leg.Now, leg.Rules), accounts.Get(leg, a.from)
	sold, err := withdraw(&b, &owner, id, a.Amount)
	books.Set(leg, b.record)
	accounts.Set(leg, a.from, owner)
	return sold, err
}

package exchange

import (
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

// seize takes from a balance, under the issuer's warrant.
func seize(leg *appkit.Leg, a struct {
	from appkit.Address
	asset.Sum
}) error {
	err := checkSum(leg, a.Sum)
	if err == nil {
		err = leg.Seize(a.from, a.Asset, a.Amount)
	}
	if err != nil {
		return err
	}
	w := wallet{leg: leg, owner: a.from}
	err = w.debit(a.Asset, a.Amount)
	w.save()
	return err
}

// unwind turns all of an owner's shares of a pool into its balances, so that the issuer of one side can seize that.
// The other side stays the owner's, so its policy has no say.
func unwind(leg *appkit.Leg, a struct {
	owner appkit.Address
	pool  uint64
	asset string
}) (sums [2]asset.Sum, _ error) {
	if err := leg.Warranted(a.asset); err != nil {
		return sums, err
	}
	p, err := pools.Find(leg, a.pool)
	if err != nil {
		return sums, err
	}
	w := wallet{leg: leg, owner: a.owner}
	shares := w.shares(a.pool)
	if !slices.Contains(p.assets[:], a.asset) || shares == 0 {
		return sums, appkit.Reject(rule.Funds, "it has no %s in that pool", a.asset)
	}
	return w.redeem(p, stake{pool: a.pool, shares: shares})
}

type withdrawal struct {
	owner appkit.Address
	asset string
	pools uint64 // how many
}

var unwound = appkit.NewEvent[withdrawal]("unwound")

// withdrawFrozen takes a barred account out of every pool of that asset, where a friend could otherwise buy its share out.
// It adds no record, since whoever has paid into a pool has a balance of both its sides.
func withdrawFrozen(leg *appkit.Leg, name string, owner appkit.Address) {
	w, left := wallet{leg: leg, owner: owner}, withdrawal{owner: owner, asset: name}
	var ids []uint64
	for id, shares := range w.open().shares {
		if shares > 0 {
			ids = append(ids, uint64(id))
		}
	}
	for _, id := range append(ids, staked.Get(leg, owner).pools...) {
		if p := pools.Get(leg, id); slices.Contains(p.assets[:], name) {
			_, _ = w.redeem(p, stake{pool: id, shares: w.shares(id)}) // It has them, and asks for no least.
			left.pools++
		}
	}
	if left.pools > 0 {
		unwound.Emit(leg, left)
	}
}

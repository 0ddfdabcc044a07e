package protocol

import (
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Terms are one application's place in a network's charters.
type Terms struct {
	Book *genesis.Book
	Part format.Part
}

func (t *Terms) at(height format.Height) genesis.Tenant {
	if t == nil {
		return genesis.Tenant{}
	}
	return t.Book.At(height).Tenant(t.Part)
}

// complete says from which height a program can run, if it has dropped some rules. No operator need know that.
func (t *Terms) complete(info *Info) {
	if t == nil || info.OldestRules == 0 {
		return
	}
	first, given := t.Book.FirstWith(t.Part, info.OldestRules)
	if !given {
		first = math.MaxInt64
	}
	info.RulesFrom = max(info.RulesFrom, first)
}

// limit sets the bounds on growth. Until then an item's LegGrowth is what its transaction has bought.
func (t *Terms) limit(request *ExecuteRequest) {
	if t == nil {
		return
	}
	tenant := t.at(request.Height)
	if request.Rules > 0 {
		request.MaxGrowth = tenant.MaxGrowth
	}
	unbounded := request.Rules == 0 || tenant.FreeGrowth >= genesis.MaxMaxGrowth
	if unbounded && !slices.ContainsFunc(request.Items, func(item Item) bool { return item.LegGrowth != nil }) {
		return
	}
	request.Items = slices.Clone(request.Items)
	for i := range request.Items {
		switch item := &request.Items[i]; {
		case unbounded && (request.Rules == 0 || len(t.Book.Genesis().Founders) == 0):
			item.LegGrowth = nil
		case unbounded: // What it has bought, if anything, admits it to the reserve.
		case item.LegGrowth == nil:
			item.LegGrowth = &tenant.FreeGrowth
		default:
			item.LegGrowth = new(tenant.FreeGrowth + *item.LegGrowth)
		}
	}
}

// Bought returns the [Item.LegGrowth] of a transaction's legs, before [Terms] have added what is free.
func Bought(tx *format.Tx) *uint64 {
	if growth := tx.Growth(); growth > 0 {
		return new(growth)
	}
	return nil
}

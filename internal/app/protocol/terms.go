package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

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

func (t *Terms) intervalAt(height format.Height) time.Duration {
	if t == nil {
		return 0
	}
	return t.Book.At(height).BlockInterval.Duration
}

// complete adds what only the charters can tell of a program.
func (t *Terms) complete(info *Info) {
	if t != nil {
		first := t.firstHeightFor(info.OldestRules)
		info.RulesFrom, info.Voted = max(info.RulesFrom, first), first > info.RulesFrom
		info.Usage.Limit = t.limitAt(info.Height+1, info.Usage.Limit)
	}
}

// firstHeightFor returns the first height that a program with no older rules can run, or zero if it can run all.
func (t *Terms) firstHeightFor(rules uint64) format.Height {
	switch first, given := t.Book.FirstWith(t.Part, rules); {
	case !given:
		return math.MaxInt64
	case rules == 0 || first == t.Book.Absent(t.Part)+1: // The application was added with them.
		return 0
	default:
		return first
	}
}

// limitAt returns the limit of the state at a height, given the one under the application's first max_growth.
func (t *Terms) limitAt(height format.Height, first uint64) uint64 {
	tenant := t.at(height)
	if first == 0 || tenant.Rules == 0 || tenant.MaxGrowth == 0 {
		return first
	}
	growth := cmp.Or(t.Book.Network().Applications[t.Part].MaxGrowth, genesis.DefaultMaxGrowth)
	return first - min(first, growth) + tenant.MaxGrowth
}

// limit sets the format, and the bounds on growth. Until then an item's LegGrowth is what its transaction has bought.
func (t *Terms) limit(request *ExecuteRequest) {
	if t == nil {
		return
	}
	tenant := t.at(request.Height)
	if number := t.Book.At(request.Height).Format; tenant.SinglesOnly && number >= genesis.Format5 {
		request.Format = number
	}
	if request.Rules > 0 {
		request.MaxGrowth = tenant.MaxGrowth
	}
	unbounded := request.Rules == 0 || tenant.FreeGrowth >= genesis.MaxMaxGrowth
	bought := request.Singles != nil && request.Singles.bounded || slices.ContainsFunc(request.Items, func(item Item) bool { return item.LegGrowth != nil })
	if unbounded && !bought {
		return
	}
	if !unbounded && t.Book.At(request.Height).Format >= genesis.Format3 {
		request.FreeGrowth = &tenant.FreeGrowth
	}
	bound := func(bought *uint64) *uint64 {
		switch {
		case unbounded && (request.Rules == 0 || len(t.Book.Genesis().Founders) == 0):
			return nil
		case unbounded: // What it has bought, if anything, admits it to the reserve.
			return bought
		case bought == nil:
			return &tenant.FreeGrowth
		}
		return new(tenant.FreeGrowth + *bought)
	}
	if request.Singles != nil {
		request.Singles = request.Singles.withGrowth(bound)
	}
	request.Items = slices.Clone(request.Items)
	for i := range request.Items {
		request.Items[i].LegGrowth = bound(request.Items[i].LegGrowth)
	}
}

// Bought returns the [Item.LegGrowth] of a transaction's legs, before [Terms] have added what is free.
func Bought(tx *format.Tx) *uint64 {
	if growth := tx.Growth(); growth > 0 {
		return new(growth)
	}
	return nil
}

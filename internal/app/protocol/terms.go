package protocol

import (
	"math"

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
	return t.Book.At(height).Applications[t.Part]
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

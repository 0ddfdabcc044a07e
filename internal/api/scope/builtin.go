package scope

import "maps"

// builtIn is what the built-in applications share unless the operator says otherwise: their terms,
// their totals, and the directories that exist to be looked at. Nothing here is one account's money.
var builtIn = Shared{
	"ledger":   {"asset", "issued", "issuer", "registrar", "supply"},
	"exchange": {"created", "pool", "quote"},
	"lending":  {"market", "markets", "operator"},
	"names":    {"max_tip", "name", "resolve"},
	"escrow":   {"max_tip"},
	"auction":  {"max_tip"},
	"invoices": {"max_tip"},
	"vesting":  {"max_tip"},
	"oracle":   {"feed", "max_tip", "price", "restricted"},
	"voting":   {"max_tip", "poll", "winner"},
	"notary":   {"book", "max_tip"},
	"loyalty":  {"max_tip"},
}

// OverBuiltIn returns what is shared if an operator lists this. Its list for an application replaces the built-in one.
func (s Shared) OverBuiltIn() Shared {
	all := maps.Clone(builtIn)
	maps.Copy(all, s)
	return all
}

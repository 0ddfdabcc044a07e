package scope

import (
	"maps"
	"slices"
)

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

// Names are what an operator's lists are held against.
type Names struct {
	// Applications are the network's, as far as the node knows.
	Applications []string
	// Replaced are those whose built-in list the operator has ever replaced.
	Replaced []string
}

// OverBuiltIn returns what is shared if an operator lists this. Its list for an application replaces the built-in one.
// A slip never shares more than was meant: a list that was lost, or that may be misspelt, still takes the built-in one away.
func (s Shared) OverBuiltIn(names Names) Shared {
	all := Shared{}
	if len(s.Unknown(names)) == 0 {
		all = maps.Clone(builtIn)
	}
	for _, name := range s.Lost(names) {
		delete(all, name)
	}
	maps.Copy(all, s)
	return all
}

// Replaced returns the built-in applications that it lists.
func (s Shared) Replaced() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return builtIn[name] == nil })
}

// Unknown returns the applications that it lists, and that are neither built in nor the network's.
func (s Shared) Unknown(names Names) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return builtIn[name] != nil || slices.Contains(names.Applications, name) })
}

// Lost returns the built-in applications that it no longer lists.
func (s Shared) Lost(names Names) []string {
	return slices.DeleteFunc(slices.Clone(names.Replaced), func(name string) bool { _, listed := s[name]; return listed })
}

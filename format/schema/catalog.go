package schema

import (
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Catalog is the schemas of a network's applications.
type Catalog struct {
	Genesis *genesis.Genesis
	// Of returns an application's schema, or nil if it has none at hand.
	Of func(application string) *Schema
}

// Issuer returns the name of the application that issues an asset, or "".
func (c Catalog) Issuer(asset string) string {
	issuer := c.Genesis.IssuerOf(asset)
	if _, ok := c.Genesis.Part(issuer); ok {
		return issuer
	}
	return ""
}

// Coin returns an amount with the decimals that its issuer gives it, as in "12.50 USD".
// If that has no schema it is "12500000 units of USD".
func (c Catalog) Coin(coin format.Coin) string {
	if s := c.Of(c.Issuer(coin.Asset)); s != nil {
		return Field{Decimals: s.AssetDecimals}.number(format.Uint(coin.Amount), coin.Asset)
	}
	return Field{}.number(format.Uint(coin.Amount), "units of "+coin.Asset)
}

// amountDecimals are what a field gives an amount of whichever asset another field names.
const amountDecimals = 6

// Bind returns an application's schema, or nil. It shows amounts of assets that other applications issue as [Catalog.Coin] does.
func (c Catalog) Bind(application string) *Schema {
	s := c.Of(application)
	if s == nil {
		return nil
	}
	bound := *s
	bound.foreign = func(coin format.Coin) (string, bool) {
		if issuer := c.Issuer(coin.Asset); issuer == "" || issuer == application {
			return "", false
		}
		return c.Coin(coin), true
	}
	return &bound
}

// rescale gives the amounts of a record their issuers' decimals.
func (s *Schema) rescale(r Record) Record {
	for i, l := range r {
		if s.foreign == nil || l.amount.Asset == "" {
			continue
		}
		if text, is := s.foreign(l.amount); is && strings.HasPrefix(l.Text, "-") {
			r[i].Text = "-" + text
		} else if is {
			r[i].Text = text
		}
	}
	return r
}

// Purse is like [format.Purse.String], with each coin as [Catalog.Coin] gives it.
func (c Catalog) Purse(p format.Purse) string {
	var parts []string
	for _, coin := range p.Coins {
		parts = append(parts, c.Coin(coin))
	}
	if p.Coins = nil; parts == nil || !p.IsEmpty() {
		parts = append(parts, p.String())
	}
	return strings.Join(parts, ", ")
}

// Arguments labels the arguments of a call of a method. It returns nil if the schema is nil or does not describe them.
func (s *Schema) Arguments(call format.Call) Record {
	if s == nil {
		return nil
	}
	entry, _ := s.Methods.Find(call.Method)
	return s.rescale(entry.LabelArguments(call.Args))
}

// Answer labels the value of a key, or the answer to a named query. It returns nil if the
// schema is nil or does not describe them.
func (s *Schema) Answer(question []byte, isQuery bool, value []byte) Record {
	call, err := format.ParseCall(question)
	if s == nil || err != nil {
		return nil
	}
	entries := s.Tables
	if isQuery {
		entries = s.Queries
	}
	entry, _ := entries.Find(call.Method)
	values, _ := format.ParseValues(value)
	return s.rescale(entry.LabelValues(call.Args, values))
}

package format

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/megablock/internal/base/codec"
)

// Limits on a purse.
const (
	MaxCoins       = 16
	MaxObligations = 8
	MaxTermsBytes  = 128
)

// A Coin is an amount of an asset.
type Coin struct {
	Asset  string
	Amount uint64
}

// An Obligation is a debt in a purse. Only the application that issued it can
// remove it, and only that application knows what Terms means.
type Obligation struct {
	Issuer string
	Terms  string
}

func (o Obligation) compare(other Obligation) int {
	return cmp.Or(strings.Compare(o.Issuer, other.Issuer), strings.Compare(o.Terms, other.Terms))
}

// A Purse is what a bundle carries from leg to leg. The zero value is empty.
//
// Coins are sorted by asset, each asset appears once, and no amount is zero.
// Obligations are sorted, and may repeat. The methods keep that so, and never
// change the purse that they are called on.
type Purse struct {
	Coins       []Coin
	Obligations []Obligation
}

// IsEmpty reports whether the purse holds neither coins nor obligations.
func (p Purse) IsEmpty() bool { return len(p.Coins)+len(p.Obligations) == 0 }

// Leftover returns the rejection of a last leg that leaves the purse, which is not empty.
func (p Purse) Leftover() (code, reason string) {
	if len(p.Obligations) > 0 {
		return CodeUnpaidObligation, "an obligation to " + p.Obligations[0].Issuer + " is left in the purse"
	}
	return CodePurseNotEmpty, p.Coins[0].Asset + " is left in the purse"
}

// Equal reports whether two purses hold the same.
func (p Purse) Equal(q Purse) bool {
	return slices.Equal(p.Coins, q.Coins) && slices.Equal(p.Obligations, q.Obligations)
}

// Amount returns how much of asset the purse holds.
func (p Purse) Amount(asset string) uint64 {
	for _, coin := range p.Coins {
		if coin.Asset == asset {
			return coin.Amount
		}
	}
	return 0
}

// WithAmount returns the purse with exactly amount of asset in it.
func (p Purse) WithAmount(asset string, amount uint64) Purse {
	at, found := slices.BinarySearchFunc(p.Coins, asset, func(c Coin, asset string) int { return strings.Compare(c.Asset, asset) })
	before, after := p.Coins[:at], p.Coins[at:]
	if found {
		after = after[1:]
	}
	if amount == 0 {
		p.Coins = slices.Concat(before, after)
	} else {
		p.Coins = slices.Concat(before, []Coin{{asset, amount}}, after)
	}
	return p
}

// WithObligation returns the purse with o added.
func (p Purse) WithObligation(o Obligation) Purse {
	at, _ := slices.BinarySearchFunc(p.Obligations, o, Obligation.compare)
	p.Obligations = slices.Concat(p.Obligations[:at], []Obligation{o}, p.Obligations[at:])
	return p
}

// WithoutObligation returns the purse with one o fewer, if it has any.
func (p Purse) WithoutObligation(o Obligation) Purse {
	if at := slices.Index(p.Obligations, o); at >= 0 {
		p.Obligations = slices.Concat(p.Obligations[:at], p.Obligations[at+1:])
	}
	return p
}

// Valid reports whether the purse is in canonical order and within its limits.
func (p Purse) Valid() bool {
	for i, coin := range p.Coins {
		if !ValidName(coin.Asset) || coin.Amount == 0 || i > 0 && p.Coins[i-1].Asset >= coin.Asset {
			return false
		}
	}
	for _, o := range p.Obligations {
		if !ValidName(o.Issuer) || len(o.Terms) > MaxTermsBytes {
			return false
		}
	}
	return len(p.Coins) <= MaxCoins && len(p.Obligations) <= MaxObligations &&
		slices.IsSortedFunc(p.Obligations, Obligation.compare)
}

func (p Purse) String() string {
	var parts []string
	for _, coin := range p.Coins {
		parts = append(parts, fmt.Sprintf("%d %s", coin.Amount, coin.Asset))
	}
	for _, o := range p.Obligations {
		parts = append(parts, "an obligation to "+o.Issuer)
	}
	return cmp.Or(strings.Join(parts, ", "), "empty")
}

// Append appends the purse's encoding to b.
func (p Purse) Append(b []byte) []byte {
	b = codec.AppendList(b, p.Coins, func(c Coin, b []byte) []byte {
		return codec.AppendUint(codec.AppendBytes(b, c.Asset), c.Amount)
	})
	return codec.AppendList(b, p.Obligations, func(o Obligation, b []byte) []byte {
		return codec.AppendBytes(codec.AppendBytes(b, o.Issuer), o.Terms)
	})
}

// ParsePurse decodes a purse.
func ParsePurse(b []byte) (Purse, error) { return codec.Parse(b, readPurse) }

func readPurse(r *codec.Reader) Purse { return new(purseReader).read(r) }

// A purseReader has many purses share their allocations.
type purseReader struct {
	coins       codec.Slab[Coin]
	obligations codec.Slab[Obligation]
}

func (s *purseReader) read(r *codec.Reader) Purse {
	p := Purse{
		Coins: s.coins.List(r, MaxCoins, 2, "coins", func(r *codec.Reader) Coin {
			return Coin{Asset: r.View(MaxNameBytes, "asset"), Amount: r.Uint()}
		}),
		Obligations: s.obligations.List(r, MaxObligations, 2, "obligations", func(r *codec.Reader) Obligation {
			return Obligation{Issuer: r.View(MaxNameBytes, "issuer"), Terms: r.View(MaxTermsBytes, "terms")}
		}),
	}
	if !p.Valid() {
		r.Fail("purse not canonical")
	}
	return p
}

// IssuerOf returns the name of the application that issues an asset which the genesis does not list. That is what
// comes before the last hyphen, as bonds in bonds-XS2, or "" if there is nothing before or after one.
func IssuerOf(asset string) string {
	if hyphen := strings.LastIndexByte(asset, '-'); hyphen > 0 && hyphen < len(asset)-1 {
		return asset[:hyphen]
	}
	return ""
}

// Package notary timestamps documents in hash-chained books. A book keeps only
// its head; whoever has the entries can prove from it who stamped what, and when.
package notary

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// App is the notary.
var App = appkit.App{
	Name: "notary", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"stamp":   registry.Returning(books, stamp),
		"certify": registry.Returning(books, certify),
	}).Run,
	Schema: appkit.Schema{books, till.Schema},
}

type hash = [sha256.Size]byte

type book struct {
	entries uint64
	head    hash
	fees    uint64 `decimals:"6" unit:"USD"`
}

func (b *book) append(leg *appkit.Leg, digest hash) {
	entry := slices.Concat(b.head[:], leg.Sender[:], digest[:], binary.BigEndian.AppendUint64(nil, leg.Now))
	b.head = sha256.Sum256(entry)
	b.entries++
}

var books = registry.New[book]("book")

func genesis(g *appkit.Genesis, _ appkit.Address) { books.Fill(g, book{}) }

// A place is the number of an entry in its book, from 1.
type place struct{ entry uint64 }

func stamp(leg *appkit.Leg, b *book, a struct {
	digest hash
	tip    uint64 `decimals:"6" unit:"USD"`
}) (place, error) {
	b.append(leg, a.digest)
	return place{b.entries}, till.Tip(leg, a.tip)
}

func certify(leg *appkit.Leg, b *book, a struct {
	digest  hash
	portion appkit.Portion `decimals:"6" unit:"USD"`
}) (place, error) {
	fee, err := till.Collect(leg, a.portion)
	if err != nil {
		return place{}, err
	}
	b.append(leg, a.digest)
	rule.Credit(&b.fees, fee)
	return place{b.entries}, nil
}

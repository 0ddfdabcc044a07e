package client

import (
	"errors"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// A leg is free at first, costs 10 from height 100, and 30 from 300.
func TestAChargeFollowsTheCharterOfTheHeightThatOrdered(t *testing.T) {
	g := must.Get(genesis.Load("../genesis/testdata/genesis.json"))
	g.Window = 50
	book, previous := genesis.NewBook(g), g.Hash()
	for _, step := range [][2]uint64{{100, 10}, {300, 30}} {
		c := g.Charter()
		c.Previous, c.Format, c.Start, c.Applications[0].LegPrice = previous, genesis.Format, format.Height(step[0]), step[1]
		must.Get(0, book.Add(c))
		previous = c.Hash()
	}
	leg, applied := Leg("ledger", "any"), format.Outcome{}
	rejected := func(code string) format.Outcome { return format.Reject(0, code, "") }
	expired := format.Outcome{Status: format.Expired, Code: format.CodeExpired}
	const unknown, unasked = 1 << 60, 1 << 60
	for _, c := range []struct {
		what          string
		legs          int
		part          format.Part
		outcome       format.Outcome
		height, inner format.Height // of the receipt's segment, and by the transcript
		want          uint64
	}{
		{"a single before prices", 1, 0, applied, 99, unasked, 0},
		{"a single that its application rejects", 1, 0, rejected(format.CodeUnauthorized), 100, unasked, 10},
		{"one with wrong keys", 1, format.NodePart, rejected(format.CodeUnauthorized), 200, 0, 0},
		{"a duplicate", 1, format.NodePart, rejected(format.CodeDuplicate), 300, 0, 30},
		{"a far reference", 1, format.NodePart, format.Reject(0, format.CodeUnsupported, "the account's next reference is at most 1 above 2"), 300, 0, 30},
		{"a suspended single", 1, format.NodePart, rejected(format.CodeSuspended), 200, 0, 0},
		{"an unfunded bundle", 2, format.NodePart, format.Outcome{Status: format.Refused, Code: format.CodeUnfunded}, 200, unasked, 0},
		{"a free bundle that is rejected", 2, format.NodePart, rejected("funds"), 60, unasked, 0},
		{"a bundle", 2, format.NodePart, applied, 200, unasked, 40},
		{"one that waited past a change", 2, format.NodePart, applied, 305, 299, 40},
		{"one that its application rejects", 2, format.NodePart, rejected(format.CodeUnauthorized), 200, 200, 40},
		{"one that expired", 2, format.NodePart, expired, 200, unasked, 40},
		{"one that expired past a change", 2, format.NodePart, expired, 305, unasked, unknown},
		{"a suspended one", 2, format.NodePart, rejected(format.CodeSuspended), 200, 0, unknown},
	} {
		tx := must.Get(format.Draft{Expiry: c.height + 1, Legs: []format.Leg{leg, leg}[:c.legs]}.Blank(format.Address{1}))
		receipt := format.Receipt{ID: tx.ID, Outcome: c.outcome, Height: c.height, Part: c.part, Ordered: c.height}
		got, err := charge(book, tx, receipt, func() (format.Height, error) {
			if c.inner == unasked {
				t.Errorf("%s: the megablock is fetched", c.what)
			}
			return c.inner, nil
		})
		if errors.Is(err, ErrChargeUnknown) {
			got = unknown
		}
		if got != c.want {
			t.Errorf("%s: the charge is %d, %v, want %d", c.what, got, err, c.want)
		}
	}
}

func TestAFileOfOneLegMayHavePaidBeforeASuspensionEndedIt(t *testing.T) {
	g := &genesis.Genesis{Window: 50, Applications: []genesis.Application{{Name: "ledger"}}}
	book, c := genesis.NewBook(g), g.Charter()
	c.Previous, c.Format, c.Start, c.Applications[0].LegPrice = g.Hash(), genesis.Format3, 100, 10
	must.Get(0, book.Add(c))
	d := format.Draft{Expiry: 201, Legs: []format.Leg{Leg("ledger", "any")}}
	d.Parties, d.Actors, d.Reference, d.NotAfter = []format.Party{format.OneKey(format.Address{1}).Party()}, []uint8{0}, 1, 1
	d.Seals = []format.Seal{{}}
	tx := must.Get(d.Blank(format.Address{1}))
	receipt := format.Receipt{ID: tx.ID, Outcome: format.Reject(0, format.CodeSuspended, ""), Height: 200, Part: format.NodePart, Ordered: 200}
	if got, err := charge(book, tx, receipt, func() (format.Height, error) { return 0, nil }); !errors.Is(err, ErrChargeUnknown) {
		t.Errorf("the charge is %d, %v", got, err)
	}
}

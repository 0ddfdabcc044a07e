package genesis_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// sampleCharter uses every field.
func sampleCharter() (*genesis.Genesis, *genesis.Charter) {
	g := must.Get(genesis.Load("testdata/genesis.json"))
	c := g.Charter()
	c.Previous, c.Start, c.Format, c.Council = g.Hash(), 300, genesis.Format, format.Address{1}
	c.Roster[0].Mesh, c.Roster[0].API, c.Operators[0] = "a:1", "https://a", genesis.Operator{Key: format.Address{2}, Rotated: 3}
	c.Applications[0] = genesis.Tenant{
		Application: g.Applications[0], Rules: 4, Schema: format.Hash{5}, Suspended: true,
		FreeGrowth: 6, LegPrice: 7, TimeShare: 8, ByteShare: 9, PublicRate: 10,
	}
	c.BytePrice, c.GrowthPrice, c.RowPrice, c.MaxRows, c.Cashier = 11, 12, 13, 14, g.Applications[0].Name
	return g, c
}

func TestCharterVector(t *testing.T) {
	_, c := sampleCharter()
	want := strings.TrimSpace(string(must.Get(os.ReadFile("testdata/charter.txt"))))
	if got := hex.EncodeToString(c.Encode()); got != want {
		t.Errorf("the encoding has changed to %s", got)
	}
	if parsed := must.Get(genesis.ParseCharter(c.Encode())); parsed.Hash() != c.Hash() {
		t.Errorf("it is read back as %+v", parsed)
	}
}

func TestCopiesOfOneGenesisHaveOneCharter(t *testing.T) {
	g, _ := sampleCharter()
	want := g.Charter().Hash()
	g.Validators[0].Mesh, g.Validators[0].API = "elsewhere:1", "http://elsewhere"
	if g.Charter().Hash() != want {
		t.Error("directions have changed the charter")
	}
}

func FuzzParseCharter(f *testing.F) {
	_, c := sampleCharter()
	f.Add(c.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := genesis.ParseCharter(b); err == nil && !bytes.Equal(c.Encode(), b) {
			t.Errorf("%x is a second encoding of %x", b, c.Encode())
		}
	})
}

func TestBookGivesEachHeightItsCharter(t *testing.T) {
	g, first := sampleCharter()
	second := first.Clone()
	second.Previous, second.Start = first.Hash(), 400
	rival := first.Clone()
	rival.Council = format.Address{9}

	book := genesis.NewBook(g)
	for i, step := range []struct {
		charter *genesis.Charter
		follows bool
	}{{second, false}, {first, true}, {rival, false}, {second, true}, {first, true}} {
		if err := book.Add(step.charter); (err == nil) != step.follows {
			t.Errorf("step %d: %v", i, err)
		}
	}
	if book.At(299).Adopted() || book.At(300) != first || book.At(399) != first || book.At(400) != second || len(book.Charters()) != 2 {
		t.Errorf("the book holds %+v", book.Charters())
	}
}

func TestRosterThresholds(t *testing.T) {
	for total := int64(2); total < 20; total++ {
		r := genesis.Roster{{Power: 1}, {Power: total - 1}}
		if c := r.Credible(); 3*c <= total || 3*(c-1) > total {
			t.Errorf("%d of %d is not the least above a third", c, total)
		}
		if b := r.Blocking(); total-b >= r.Quorum() || total-b+1 < r.Quorum() {
			t.Errorf("%d of %d is not the least that blocks", b, total)
		}
	}
}
